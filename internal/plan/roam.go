package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// A failure moves the paths that crossed it, but a new link or policy draws paths off hops that have nothing in common.
// What it moves is close to a rectangle: some vantage points times some origins. So a few moved destinations are scouted
// from every vantage point, and one at which they move searches all the suspect origins, and around each find in its tree.

const (
	// scouts is how many moved destinations every vantage point tries.
	scouts = 48
	// roamAfter gives the leads time to explain the first finds.
	roamAfter = 2 * time.Second
	// A search takes in roamFloor paths around a find, and roamRatio more for each that has moved there.
	roamFloor = 256
	roamRatio = 64
	// Of a large origin's destinations, each vantage point tries one in thinning, until many have moved.
	thinning = 128
	// An AS with more than smallAS known hops has too much behind it to narrow anything down.
	smallAS = 800
)

// roaming is a search's progress beyond its leads.
type roaming struct {
	// finds holds the unexpected moves whose neighbours have not been taken in.
	finds []routeset.Pos
	// suspects counts the inquiry's suspect origins that have been.
	suspects int
	active   bool
}

// drawn reports whether the event's changes have only their new route in common. The first few may well share an old
// one too, so for a small event a new link will do.
func (q *inquiry) drawn() bool {
	if q.dark() || len(q.event.Causes) == 0 {
		return false
	}
	return !slices.ContainsFunc(q.event.Causes[0], func(m event.Mark) bool { return !m.Joined }) || q.size() < leadFloor && q.onNewLink(q.event.Causes[0])
}

// onNewLink reports whether marks join a hop that no stored route crossed, and most of the event's traces do.
func (q *inquiry) onNewLink(marks event.Marks) bool {
	return slices.ContainsFunc(marks, func(m event.Mark) bool {
		return m.Joined && q.drewOnto(m.Hop) && 2*int(q.hops[m.Hop].joined) > q.lessons
	})
}

// roam widens a search in which paths have moved that no lead accounts for.
func (s *search) roam(now route.Time) {
	q, r := s.q, &s.roaming
	if len(r.finds) > 0 && now.Sub(q.opened) < roamAfter {
		s.remind(q.opened.Add(roamAfter))
		return
	}
	wide := q.event.Origin == 0
	r.active = r.active || wide && len(r.finds) > 0 && q.drawn()
	more, room := roaring.New(), roamFloor+roamRatio*max(s.paths, int(s.seen[moved].GetCardinality()))
	if !wide {
		room /= roamFloor / 8
	}
	for _, pos := range r.finds {
		if x, _ := s.score(pos, false); q.p.uses(neighbours) && (x.share == 0 || r.active) && !more.Contains(uint32(pos)) {
			s.around(more, pos, room)
			r.active = wide
		}
	}
	r.finds = nil
	var dests []routeset.Dest
	for ; r.active && r.suspects < len(q.notes.suspects); r.suspects++ {
		dests = append(dests, q.p.origins.dests[q.notes.suspects[r.suspects]]...)
	}
	more.Or(positionsOf(s.tree, dests))
	s.widen(more)
}

// around adds about n paths around one in the tree, which are those that share most of its route.
func (s *search) around(paths *roaring.Bitmap, pos routeset.Pos, n int) {
	paths.AddRange(uint64(max(int(pos)-n/2, 0)), uint64(min(int(pos)+n/2, s.tree.Paths())))
}

// scout makes candidates of some destinations at every vantage point, or each at one in so many.
func (q *inquiry) scout(dests []routeset.Dest, oneIn int) {
	var some []routeset.Dest
	for _, v := range q.p.vantages {
		some = some[:0]
		for i := (v.Index*q.p.cfg.Shards + q.p.cfg.Shard) % oneIn; i < len(dests); i += oneIn {
			some = append(some, dests[i])
		}
		if paths := positionsOf(v.tree, some); !paths.IsEmpty() {
			q.search(v).widen(paths)
		}
		q.p.work += uint64(len(some))
	}
}

// scoutOrigin searches the one origin that an event concerns, the more of it the more has moved.
func (q *inquiry) scoutOrigin() {
	dests := q.p.origins.dests[q.p.origins.byAS[q.event.Origin]]
	oneIn := min(1+len(dests)/(8+q.notes.movedDests*q.notes.movedDests/4), thinning)
	if q.thinned == 0 || oneIn <= q.thinned/2 {
		q.thinned = oneIn
		q.scout(dests, oneIn)
	}
}

// suspectBehind makes suspects of the origins behind the ASes that a path now enters by a new link.
func (q *inquiry) suspectBehind(ch *change, z route.Zone) {
	p := q.p
	novel := slices.IndexFunc(z.New, func(h route.Addr) bool { return h.Answers() && p.crossing(h) == 0 })
	if novel < 0 || !p.uses(follow) || ch.new.Stop.Broken() {
		return
	}
	if q.event.Origin != 0 {
		q.tryCustomers(ch)
		return
	}
	if q.lostBorder() {
		return // the detours are new to this shard, but are no new links
	}
	for _, hop := range z.New[novel:] {
		as := p.cfg.ASOf(hop)
		if as == 0 || p.enters(ch.old.Hops[:z.OldAt], as) || slices.Contains(q.entered, as) {
			continue
		}
		q.entered = append(q.entered, as)
		for o := range roaring.Values(p.originsBehind(as)) {
			q.suspect(origin(o)).near = true
		}
		q.version++
	}
}

// tryCustomers checks a few of the other origins behind an event's own, if a path now enters that by a new border.
// A new peering moves those too, and the event is then part of a wide one.
func (q *inquiry) tryCustomers(ch *change) {
	const most = 12
	p, as := q.p, q.event.Origin
	border := func(m event.Mark) bool { return m.Joined && m.Border[0] != 0 && slices.Contains(m.Border[:], as) }
	if slices.Contains(q.entered, as) || !slices.ContainsFunc(ch.marks, border) {
		return
	}
	q.entered = append(q.entered, as)
	for _, o := range p.some(p.originsBehind(as), most) {
		if dests := p.origins.dests[o]; p.origins.as[o] != as {
			p.checkHinted(p.state.Now(), ch.v, dests[p.rng.IntN(len(dests))], func(route.Addr) bool { return true })
		}
	}
}

// originsBehind returns the origins that some stored route reaches through an AS.
func (p *Planner) originsBehind(as route.ASN) *roaring.Bitmap {
	set, hops := roaring.New(), p.owners.hops(p, as)
	if o, ok := p.origins.byAS[as]; ok {
		set.Add(uint32(o))
	}
	if len(hops) > smallAS {
		return set
	}
	for _, v := range p.vantages[:min(len(p.vantages), smallAS*32/(len(hops)+1))] {
		for _, id := range hops {
			for _, n := range v.tree.FindID(id) {
				// A hop that much of the tree lies behind is on the vantage point's own way up.
				for pos, hi := v.tree.Span(n); pos < hi && int(hi-pos) <= v.tree.Paths()/16+16; pos++ {
					set.Add(uint32(p.origins.of[v.tree.Dest(pos)]))
					p.work++
				}
			}
		}
		p.work += uint64(4 * len(hops))
	}
	return set
}
