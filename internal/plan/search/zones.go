package search

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// zone is where one of the event's traced paths has moved, in any shard. Every path that crosses it is a candidate.
type zone struct {
	// hops are those that the path left or, if the ground is crossesEnds, those before and after.
	hops   []route.Addr
	ground ground
	// stray says that no site explains it. Its origin's paths are then listed too, if dest is known.
	stray bool
	dest  route.Addr
	// repeat says that an earlier zone has the same hops.
	repeat bool
	// level says that both ways are equally long, as those of an equal-cost set are.
	level bool
	// index is its place among the event's, and ids are the numbers of its hops.
	index int
	ids   []routeset.HopID
	// yields holds what the shard's checks have found of the paths that cross one of its hops, two, and so on. Then come its origin's.
	yields []yield
}

func (z *zone) yieldsOf(kin bool) []yield {
	if kin {
		return z.yields[len(z.hops):]
	}
	return z.yields[:len(z.hops)]
}

// numbered returns its ids. A hop that no route has crossed may get one later.
func (z *zone) numbered(table *routeset.Table) []routeset.HopID {
	if z.ids == nil {
		z.ids = make([]routeset.HopID, len(z.hops))
	}
	for i, id := range z.ids {
		if id == 0 {
			z.ids[i], _ = table.HopID(z.hops[i])
		}
	}
	return z.ids
}

// begin gives a zone its own yields.
func (e *Search) begin(z *zone) {
	z.yields = nil
	for _, kin := range []bool{false, true} {
		for crossed := 1; crossed <= len(z.hops) && (z.stray || !kin); crossed++ {
			z.yields = append(z.yields, yield{above: e.yieldOf(rankKey{class: z.key(crossed, kin).class}), share: float64(crossed) / float64(len(z.hops))})
		}
	}
}

// zones are all that an event is searched by.
type zones struct {
	list []*zone
	// left holds the hops that their paths have left. joined and routers are those of the zones at sites.
	left, joined map[route.Addr]bool
	routers      map[routeset.HopID]bool
	known        map[zoneKey]bool
	// atSites counts those that a site explains.
	atSites int
}

func newZones() zones {
	return zones{left: map[route.Addr]bool{}, joined: map[route.Addr]bool{}, routers: map[routeset.HopID]bool{}, known: map[zoneKey]bool{}}
}

type zoneKey struct {
	first, last route.Addr
	ground      ground
	stray       bool
	origin      atlas.Origin
	dest        route.Addr
}

// A site has the paths of its own zones, and those differ only in where they rejoin.
const mostAtSites, mostZones = 64, 1024

// FollowUp searches by a change that the event has taken, in every shard.
func (e *Search) FollowUp(a *report.Account, c *scene.Change) {
	if len(e.Sites()) == 0 || c.Imported && c.Stale || c.Key.At.Sub(e.Began) > searchFor {
		return
	}
	stray := !a.BelievesMoved(c.Dest)
	if s := &e.canvassOf(a).strays; s.seen.Contains(uint32(c.Dest)) {
		s.taken++
	}
	for _, z := range c.Zones {
		if len(c.Zones) > 1 && c.LooksStale(z) {
			continue
		}
		told := pool.Zone{Site: e.Sites()[0].ID, Dest: e.p.Table.Addr(c.Dest), Zone: z, Stray: stray}
		if c.New.Stop.Broken() && len(z.Old) > 0 { // all that lay beyond the cut is lost with it
			told.Zone.Old = z.Old[:min(len(z.Old), 2)]
		}
		// A private address means something at one vantage point alone.
		local := z.Branch.Local() || slices.ContainsFunc(z.Old, route.Addr.Local)
		if e.AddZone(told) && !local && !e.Background {
			e.p.Outbox.Bulletin.Zones = append(e.p.Outbox.Bulletin.Zones, told)
		}
	}
}

// AddZone makes candidates of the paths that cross a zone, and reports whether that is news.
func (e *Search) AddZone(told pool.Zone) (news bool) {
	z, all := told.Zone, &e.zones
	if all.known == nil || len(all.list) >= mostZones || !told.Stray && all.atSites >= mostAtSites {
		return false
	}
	left := (route.Zone{New: z.Old}).Joined()
	level := len(z.Old) == len(z.New) && e.p.evidence.Diamond(z)
	if len(left) > 0 {
		news = e.addZone(&zone{hops: left, ground: crossesZone, stray: told.Stray, dest: told.Dest})
	}
	// The paths that take another way of an equal-cost set, or a silent hop, share only the ends.
	if ends := (route.Zone{New: []route.Addr{z.Branch, z.Join}}).Joined(); len(ends) == 2 && level || len(ends) > 0 && len(left) == 0 {
		if ends[len(ends)-1] == told.Dest && len(ends) == 2 {
			ends, level = ends[:1], false
		}
		news = e.addZone(&zone{hops: ends, ground: crossesEnds, stray: told.Stray, dest: told.Dest, level: level}) || news
	}
	if !told.Stray { // or one mistake would lead to the next
		for _, hop := range slices.Concat(z.Old, z.New, []route.Addr{z.Branch}) {
			all.routers[e.p.Router(hop)] = true
		}
		delete(all.routers, 0)
		for _, hop := range z.Joined() {
			all.joined[hop] = true
		}
	}
	for _, hop := range left {
		all.left[hop] = true
	}
	if d, ok := e.p.Table.DestOf(told.Dest); ok && told.Stray {
		e.NoteMoved(d)
	}
	return news
}

func (e *Search) addZone(z *zone) bool {
	all := &e.zones
	shape := zoneKey{first: z.hops[0], last: z.hops[len(z.hops)-1], ground: z.ground, stray: z.stray}
	own := shape
	if d, ok := e.p.Table.DestOf(z.dest); ok && z.stray && e.AboutDests() {
		own.dest = z.dest
	} else if ok && z.stray {
		own.origin = e.p.Atlas.Class(d).Origin
	}
	if all.known[own] {
		return false
	}
	e.begin(z)
	z.repeat, z.index, all.list = all.known[shape], len(all.list), append(all.list, z)
	if all.known[shape], all.known[own] = true, true; !z.stray {
		all.atSites++
	}
	for _, a := range e.Accounts() {
		a.Rouse()
	}
	return true
}

// aim returns how many of the zone's hops a route crosses, and the TTL that shows whether it has moved there.
func (z *zone) aim(r route.Route) (crossed, ttl int) {
	first := 0
	for i, hop := range r.Hops {
		if hop.Answers() && slices.Contains(z.hops, hop) {
			if crossed, ttl = crossed+1, i+1; crossed == 1 {
				first = ttl
			}
		}
	}
	switch {
	case crossed == 0 || z.ground == crossesZone:
		return crossed, ttl // a path may leave its route sooner or later than the traced one did, but rejoins where that did
	case z.level && r.At(ttl) == z.hops[1]:
		return crossed, len(route.Trim(r.Hops[:ttl-1]))
	case r.At(first) == z.hops[0]:
		return crossed, term.Answering(r, first+1)
	}
	return crossed, ttl
}

func (z *zone) key(crossed int, kin bool) rankKey {
	crossed = min(crossed, len(z.hops)) // a route may loop
	return rankKey{class{z.ground, crossed == len(z.hops), kin, z.stray}, z, crossed}
}
