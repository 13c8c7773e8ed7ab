package feed

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// mostAnnounced is over twice a full table. It bounds the prefixes, and the tables that hold them.
const mostAnnounced = 3_000_000

// announced knows which prefixes the routers have, and from which origins. Each pair of those has a number, so that
// a further peer's full table costs a bit for each route.
type announced struct {
	mu      sync.Mutex
	numbers map[netip.Prefix][]announcement
	next    uint32
	tables  map[view]*roaring.Bitmap
	// swept is how many prefixes were left when those of no table were last forgotten.
	swept int
	// lossy are the sessions of which some routes did not fit.
	lossy map[*session]bool
}

type announcement struct {
	origin route.ASN
	number uint32
}

// view is one of a router's tables. With ADD-PATH, each path id makes one.
type view struct {
	session *session
	peer    peerKey
	// accepted says that its routes have passed the router's policy.
	accepted bool
	pathID   uint32
}

// update takes in an UPDATE, unless it is about a VRF or about what a router sends.
func (a *announced) update(s *session, peer bmp.BMPPeerHeader, body []byte) {
	own := peer.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB
	if peer.PeerDistinguisher != 0 || !own && peer.IsAdjRIBOut() {
		return
	}
	v, size := view{session: s, peer: keyOf(peer), accepted: own || peer.IsPostPolicy()}, 4
	if !own && peer.Flags&bmp.BMP_PEER_FLAG_TWO_AS != 0 {
		size = 2
	}
	all, _ := routesIn(body)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range all {
		prefixes, ids := r.identified(s.addPath[v.peer])
		for i, prefix := range prefixes {
			if v.pathID = 0; ids != nil {
				v.pathID = ids[i]
			}
			a.put(v, prefix, asn.OriginOf(r.asPath, size), r.withdrawn)
		}
	}
}

// identified returns the likelier reading of some routes, with their path ids if that has any.
func (r routes) identified(expectIDs bool) (prefixes []netip.Prefix, ids []uint32) {
	for _, withIDs := range []bool{expectIDs, !expectIDs} {
		if prefixes, ok := r.read(withIDs); ok && plausible(prefixes) {
			var id uint32
			var bits uint8
			for withIDs && r.data.ReadUint32(&id) && r.data.ReadUint8(&bits) && r.data.Skip((int(bits)+7)/8) {
				ids = append(ids, id)
			}
			return prefixes, ids
		}
	}
	return nil, nil
}

func (a *announced) put(v view, prefix netip.Prefix, origin route.ASN, withdrawn bool) {
	if a.tables == nil {
		a.numbers, a.tables, a.lossy = map[netip.Prefix][]announcement{}, map[view]*roaring.Bitmap{}, map[*session]bool{}
	}
	if len(a.numbers) > a.swept+mostAnnounced/8 {
		a.sweep()
	}
	table, known := a.tables[v], a.numbers[prefix]
	if table == nil {
		table = roaring.New()
		a.tables[v] = table
	}
	for _, earlier := range known {
		table.Remove(earlier.number)
	}
	switch i := slices.IndexFunc(known, func(k announcement) bool { return k.origin == origin }); {
	case withdrawn:
	case max(len(a.numbers), len(a.tables)) > mostAnnounced:
		a.lossy[v.session] = true
	case i >= 0:
		table.Add(known[i].number)
	default:
		a.next++
		table.Add(a.next)
		a.numbers[prefix] = append(known, announcement{origin, a.next})
	}
	if table.IsEmpty() {
		delete(a.tables, v)
	}
}

func (a *announced) sweep() {
	held := roaring.FastOr(slices.Collect(maps.Values(a.tables))...)
	for prefix, known := range a.numbers {
		if kept := slices.DeleteFunc(known, func(k announcement) bool { return !held.Contains(k.number) }); len(kept) == 0 {
			delete(a.numbers, prefix)
		} else if len(kept) < len(known) {
			a.numbers[prefix] = kept
		}
	}
	a.swept = len(a.numbers)
}

func (a *announced) dropPeer(s *session, peer peerKey) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.tables, func(v view, _ *roaring.Bitmap) bool { return v.session == s && v.peer == peer })
}

func (a *announced) drop(s *session) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if maps.DeleteFunc(a.tables, func(v view, _ *roaring.Bitmap) bool { return v.session == s }); a.lossy[s] {
		delete(a.lossy, s)
		a.sweep()
	}
}

// Announced returns the prefixes that the connected routers have. Of several origins, the one that was heard first counts.
// Routes from before policy count only for a router that sends no others.
func (f *Feeds) Announced() (*asn.Table, error) {
	a := &f.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.lossy) > 0 {
		return nil, fmt.Errorf("routers have sent over %d prefixes or path ids by BMP, and some were not kept", mostAnnounced)
	}
	filters := map[*session]bool{}
	for v := range a.tables {
		filters[v.session] = filters[v.session] || v.accepted
	}
	var counted []*roaring.Bitmap
	for v, table := range a.tables {
		if v.accepted || !filters[v.session] {
			counted = append(counted, table)
		}
	}
	held, table := roaring.FastOr(counted...), &asn.Table{}
	for prefix, known := range a.numbers {
		if i := slices.IndexFunc(known, func(k announcement) bool { return held.Contains(k.number) }); i >= 0 {
			table.Add(prefix, known[i].origin)
		}
	}
	return table, nil
}
