package feed

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// announced knows which prefixes the routers have, and by which ends of AS paths. Each pair of those has a number, so that
// a further peer's full table costs a bit for each route.
type announced struct {
	mu      sync.Mutex
	numbers map[netip.Prefix][]announcement
	next    uint32
	tables  map[view]*roaring.Bitmap
	sources map[source]doubts
	// count is how many numbers are in use, and swept how many were when those of no table were last forgotten.
	count, swept int
	// most stands in for mostAnnounced, unless it is zero.
	most int
	// lossy are the sessions whose routes did not fit, and are not kept.
	lossy map[*session]bool
	// arriving has when each session's first tables count as whole, unless more of them comes.
	arriving map[*session]time.Time
	// stopped has the routers that may no longer send routes after policy, until one comes.
	stopped map[scope]bool
	// connected has every session that has spoken.
	connected map[*session]*roster
}

// roster is what one session has said of its peers.
type roster struct {
	// instance is of the router's name.
	instance uint32
	// up has the tables of each, and down those that it had when it went down.
	up, down map[peerKey][]rib
	// views lets a peer's tables be dropped without a walk over those of all others.
	views map[peerKey]map[view]bool
}

// enrol must be called with the lock held, by the session's own goroutine.
func (a *announced) enrol(s *session) *roster {
	if a.tables == nil {
		a.numbers, a.tables, a.lossy, a.sources = map[netip.Prefix][]announcement{}, map[view]*roaring.Bitmap{}, map[*session]bool{}, map[source]doubts{}
		a.stopped, a.connected = map[scope]bool{}, map[*session]*roster{}
	}
	if a.connected[s] == nil {
		a.connected[s] = &roster{crc32.ChecksumIEEE([]byte(s.name)), map[peerKey][]rib{}, map[peerKey][]rib{}, map[peerKey]map[view]bool{}}
	}
	return a.connected[s]
}

// connect notes a router that has yet to send a route.
func (a *announced) connect(s *session) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.enrol(s)
}

// scope is one family of a router's routes.
type scope struct {
	session *session
	afi     uint16
}

type announcement struct {
	asn.Ends
	number uint32
}

// source is one of a router's tables.
type source struct {
	session *session
	peer    peerKey
	rib
}

func (s source) String() string {
	if !s.peer.address.IsValid() {
		return fmt.Sprintf("the Loc-RIB of router %v", s.session.router)
	}
	return fmt.Sprintf("the routes that router %v has from %v", s.session.router, s.peer.address)
}

// doubts are the reasons not to sync from a source.
type doubts struct {
	damaged, twoReadings bool
	// began is when its first route came.
	began time.Time
}

// view is a source's routes with one path id, or with none.
type view struct {
	source
	withIDs bool
	pathID  uint32
}

// update takes in some routes, unless they are a VRF's or what a router sends. Two readings are both kept until one is ruled out.
func (a *announced) update(now time.Time, from source, readings []reading, ends asn.Ends, withdrawn bool) {
	if !from.peer.global() || from.outward {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	peers := a.enrol(from.session)
	if _, known := a.sources[from]; !known && !a.lossy[from.session] {
		peers.up[from.peer] = append(peers.up[from.peer], from.rib)
		if peers.down[from.peer] = slices.DeleteFunc(peers.down[from.peer], func(table rib) bool { return table == from.rib }); len(peers.down[from.peer]) == 0 {
			delete(peers.down, from.peer)
		}
		a.boundPeers()
	}
	if a.lossy[from.session] {
		return
	}
	if from.accepted {
		delete(a.stopped, scope{from.session, from.afi})
	}
	was, known := a.sources[from]
	if was.twoReadings && len(readings) == 1 {
		for v := range peers.views[from.peer] {
			if v.source == from && v.withIDs != readings[0].withIDs {
				a.dropView(v)
			}
		}
	}
	if is := (doubts{was.damaged || len(readings) == 0, len(readings) > 1, cmp.Or(was.began, now)}); !known || is != was {
		a.sources[from] = is
	}
	defer a.keepInBounds()
	for _, r := range readings {
		for _, p := range r.paths {
			if !p.prefix.Addr().Is4In6() {
				a.put(view{from, r.withIDs, p.id}, p.prefix, ends, withdrawn)
			}
		}
	}
}

func (a *announced) mayHaveEnded(from source) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, known := a.sources[from]; known {
		a.stopped[scope{from.session, from.afi}] = true
	}
}

func (a *announced) put(v view, prefix netip.Prefix, ends asn.Ends, withdrawn bool) {
	if len(a.numbers[prefix]) >= mostEnds {
		a.thin(prefix)
	}
	if a.lossy[v.session] {
		return
	}
	table, known := a.tables[v], a.numbers[prefix]
	if table == nil {
		table = roaring.New()
		a.tables[v] = table
		if views := a.connected[v.session].views; views[v.peer] == nil {
			views[v.peer] = map[view]bool{v: true}
		} else {
			views[v.peer][v] = true
		}
	}
	for _, earlier := range known {
		table.Remove(earlier.number)
	}
	switch i := slices.IndexFunc(known, func(k announcement) bool { return k.Ends == ends }); {
	case withdrawn:
	case i >= 0:
		table.Add(known[i].number)
	default:
		a.next, a.count = a.next+1, a.count+1
		table.Add(a.next)
		a.numbers[prefix] = append(known, announcement{ends, a.next})
	}
	if table.IsEmpty() {
		a.dropView(v)
	}
}

func (a *announced) dropView(v view) {
	delete(a.tables, v)
	delete(a.connected[v.session].views[v.peer], v)
}

func (a *announced) dropPeer(s *session, peer peerKey) {
	a.mu.Lock()
	defer a.mu.Unlock()
	peers := a.enrol(s)
	if tables := peers.up[peer]; tables != nil {
		a.boundDown()
		peers.down[peer] = append(peers.down[peer], tables...)
	}
	a.forgetPeer(s, peer)
}

func (a *announced) forgetPeer(s *session, peer peerKey) {
	peers := a.connected[s]
	for v := range peers.views[peer] {
		delete(a.tables, v)
	}
	for _, table := range peers.up[peer] {
		delete(a.sources, source{s, peer, table})
	}
	delete(peers.views, peer)
	delete(peers.up, peer)
}

func (a *announced) drop(s *session) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.arriving, s)
	delete(a.lossy, s)
	a.enrol(s)
	a.forget(s)
	delete(a.connected, s)
}

func (a *announced) forget(s *session) {
	maps.DeleteFunc(a.stopped, func(of scope, _ bool) bool { return of.session == s })
	for peer := range a.connected[s].up {
		a.forgetPeer(s, peer)
	}
	clear(a.connected[s].down)
}

// counts returns a test for the sources that are gone by. Routes from before policy count only for a router that sends no others of their family.
func (a *announced) counts() func(source) bool {
	filters := map[scope]bool{}
	for from := range a.sources {
		if from.accepted {
			filters[scope{from.session, from.afi}] = true
		}
	}
	return func(from source) bool { return from.accepted || !filters[scope{from.session, from.afi}] }
}

// counted returns the tables that a sync goes by.
func (a *announced) counted() (map[view]*roaring.Bitmap, error) {
	for s := range a.lossy {
		return nil, fmt.Errorf("routers have sent over %d prefixes, %d tables of neighbours or %d path ids by BMP, or over %d paths to one prefix, and those of router %v were not kept",
			mostAnnounced, mostSources, mostAnnounced, mostEnds/2, s.router)
	}
	counts := a.counts()
	for from, doubt := range a.sources {
		if counts(from) && doubt.damaged {
			return nil, fmt.Errorf("a BMP message about %v could not be read: have the router connect again, or sync from an MRT dump", from)
		} else if counts(from) && doubt.twoReadings {
			return nil, fmt.Errorf("%v can so far be read both with path ids and without: sync later, or from an MRT dump", from)
		} else if from.accepted && a.stopped[scope{from.session, from.afi}] {
			return nil, fmt.Errorf("router %v has begun to send routes before policy, and has sent none after policy since: have it connect again", from.session.router)
		}
	}
	counted := maps.Clone(a.tables)
	maps.DeleteFunc(counted, func(v view, _ *roaring.Bitmap) bool { return !counts(v.source) })
	return counted, nil
}

// Announced returns the prefixes that the connected routers have. Of several origins, the commonest counts.
func (f *Feeds) Announced() (*asn.Table, error) {
	a := &f.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	counted, err := a.counted()
	if err != nil {
		return nil, err
	}
	tables := slices.Collect(maps.Values(counted))
	held, table := roaring.FastOr(tables...), &asn.Table{}
	for prefix, known := range a.numbers {
		if slices.ContainsFunc(known, func(k announcement) bool { return held.Contains(k.number) }) {
			table.Add(prefix, commonest(known, tables))
		}
	}
	return table, nil
}

// commonest returns the origin of a prefix that some of the tables hold.
func commonest(known []announcement, tables []*roaring.Bitmap) route.ASN {
	if len(known) == 1 {
		return known[0].Origin
	}
	var votes asn.Votes
	for _, k := range known {
		for _, table := range tables {
			if table.Contains(k.number) {
				votes = votes.With(asn.Vote{Origin: k.Origin, Routes: 1})
			}
		}
	}
	return votes.Commonest()
}
