package feed

import (
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

// Answer tells a planner of the routers that are connected, and of the changes to their routes.
func (f *Feeds) Answer(q *bestpath.Question) *bestpath.Answer { return f.routes.Answer(time.Now(), q) }

// ways keeps one router's routes for the planners: its Loc-RIB, or with none each neighbour's after policy.
type ways struct {
	feed   *bestpath.Feed
	tables map[peerKey]*bestpath.Table
	chosen bool
	as     route.ASN
	addrs  map[route.Addr]bool
	// described is the inventory by which the feed was last described. It is nil if that must be done again.
	described *inventory
	inventory *atomic.Pointer[inventory]
}

func (f *Feeds) newWays(router netip.Addr) ways {
	return ways{feed: f.routes.Connect(), tables: map[peerKey]*bestpath.Table{}, addrs: map[route.Addr]bool{route.AddrOf(router): true}, inventory: &f.inventory}
}

// peerUp takes in what the router has said of itself to a peer, and its end of their session.
func (w *ways) peerUp(peer peerKey, ours offer, own netip.Addr) {
	if peer.global() {
		if w.as == 0 {
			w.as = route.ASN(ours.as)
		}
		w.knowBy(netip.AddrFrom4(ours.id))
		w.knowBy(own)
	}
}

func (w *ways) knowBy(addr netip.Addr) {
	if addr.IsGlobalUnicast() && len(w.addrs) < mostPeers && !w.addrs[route.AddrOf(addr)] {
		w.addrs[route.AddrOf(addr)], w.described = true, nil
	}
}

// peerDown withdraws a neighbour's routes. A Loc-RIB that is no longer sent still forwards.
func (w *ways) peerDown(now time.Time, peer peerKey) {
	if t := w.tables[peer]; t != nil {
		t.Close(now, !w.chosen)
		delete(w.tables, peer)
	}
}

// describe adds the addresses that the inventory has for the router.
func (w *ways) describe() {
	inv := w.inventory.Load()
	if inv == w.described {
		return
	}
	addrs := maps.Clone(w.addrs)
	for own := range w.addrs {
		for i, r := 0, inv.byAddress[own]; r != nil && i < len(r.all); i++ {
			addrs[r.all[i]] = true
		}
	}
	w.described = inv
	w.feed.Describe(bestpath.Router{AS: w.as, Addrs: slices.SortedFunc(maps.Keys(addrs), route.Addr.Compare), Chosen: w.chosen})
}

// tableOf returns the table for some routes, or nil if they are not kept.
func (w *ways) tableOf(now time.Time, h bmp.BMPPeerHeader, f family) *bestpath.Table {
	peer, table := keyOf(h), ribOf(h, f)
	own := peer.kind == bmp.BMP_PEER_TYPE_LOCAL_RIB
	if !peer.global() || !table.accepted || table.outward || f.safi != bgp.SAFI_UNICAST || w.chosen && !own {
		return nil
	}
	if own && !w.chosen {
		for _, t := range w.tables {
			t.Close(now, false)
		}
		clear(w.tables)
		w.chosen, w.as, w.described = true, route.ASN(h.PeerAS), nil
		w.knowBy(h.PeerBGPID)
	}
	if w.describe(); w.tables[peer] == nil && len(w.tables) < mostPeers {
		w.tables[peer] = w.feed.Open()
	}
	return w.tables[peer]
}

// update takes in some routes. It returns the prefixes that no planner will hear of, and whether one will hear of any other.
func (w *ways) update(now time.Time, h bmp.BMPPeerHeader, p *peering, r routes, readings []reading) (untold []netip.Prefix, told bool) {
	var prefixes []netip.Prefix
	for _, reading := range readings {
		for _, path := range reading.paths {
			// A prefix that ends in a zero byte passes for an id and the default route, which would hint at everything.
			if (len(readings) == 1 || path.prefix.Bits() > 0) && !path.prefix.Addr().Is4In6() {
				prefixes = append(prefixes, path.prefix)
			}
		}
	}
	// With path ids a prefix has several ways at once, and short AS numbers hide some ASes.
	way, readable := wayOf(r)
	if !readable || len(readings) != 1 || readings[0].withIDs || p.twoBytes || h.PeerType != bmp.BMP_PEER_TYPE_LOCAL_RIB && h.Flags&bmp.BMP_PEER_FLAG_TWO_AS != 0 {
		return prefixes, false
	}
	t := w.tableOf(now, h, r.family)
	if t == nil {
		return prefixes, false
	}
	if len(way.Path) > 0 && way.Path[0] == w.as { // FRR 8 writes a route as it would pass it on
		way.Path = way.Path[1:]
	}
	untold = t.Update(now, prefixes, way)
	return untold, len(untold) < len(prefixes)
}

// wayOf reads the next hop and the AS path of some routes. Packets cross no AS of a set for sure, and a confederation is one AS.
func wayOf(r routes) (way bestpath.Way, ok bool) {
	if r.withdrawn {
		return bestpath.Way{Withdrawn: true}, true
	}
	// A global IPv6 address may be followed by a link-local one.
	if next, ok := netip.AddrFromSlice(r.nextHop[:min(len(r.nextHop), 16)]); ok && next.IsGlobalUnicast() {
		way.Next = route.AddrOf(next)
	}
	for path := r.asPath; !path.Empty(); {
		var kind, count uint8
		var segment cryptobyte.String
		if !path.ReadUint8(&kind) || !path.ReadUint8(&count) || !path.ReadBytes((*[]byte)(&segment), 4*int(count)) {
			return way, false
		}
		for as := uint32(0); kind == bgp.BGP_ASPATH_ATTR_TYPE_SEQ && segment.ReadUint32(&as); {
			if as != 0 && len(way.Path) < route.MaxHops && !slices.Contains(way.Path, route.ASN(as)) {
				way.Path = append(way.Path, route.ASN(as))
			}
		}
	}
	return way, r.asPath != nil
}
