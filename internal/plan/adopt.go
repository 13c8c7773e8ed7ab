package plan

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// firstSightings of an event go to the catalog even if they bring no lead, since they narrow down its cause.
const firstSightings = 6

// Beyond manyLeads, a change that crosses one brings no more.
const manyLeads = 24

// nearBranch is how many of a zone's first hops are always worth following.
const nearBranch = 3

const headStart = 3 * time.Second

// adopt makes a measured change part of the event, and learns from it.
func (q *inquiry) adopt(now route.Time, ch *change) {
	p, s := q.p, q.search(ch.v)
	expected := s.expected(ch.key.Dest)
	q.member(now, ch)
	p.fate(ch.key, shard.InEvent, q.event.ID)
	if q.staleness = max(q.staleness-1, -3); !expected && p.corrects(ch) {
		// It may be part of the event, but must not lead it astray.
		q.staleness += 2
		return
	}
	z, ok := q.zoneOf(ch)
	if !ok || p.dim(ch) && !q.dark() {
		return
	}
	q.weigh(ch.old, ch.new, 1)
	if !expected && p.uses(neighbours) {
		s.suspectNeighbours(ch.key.Dest, z)
		s.suspectBehind(ch, z)
	}

	q.countOrigin(ch.key.Dest, z)
	sighting := p.sighting(ch, z, func(hop route.Addr) bool {
		return p.affords(hop, q.panel.paths) || q.hops[hop].origins[2] != 0 && q.staleness <= 0
	})
	sighting.Of = q.event.ID
	if ch.since == ch.key.At && ch.new.Stop != route.Loop && ch.since < q.event.Began.Add(-resendAfter) {
		// Only a passing loop or black hole shows that the event began much earlier. Anything else may be a look-alike.
		s.hush(ch.key.Dest)
		return
	}
	if p.uses(learnRates) {
		sighting.Leads, sighting.Ends = q.needed(now, sighting.Leads, ch, expected), q.endsOf(now, ch, z)
	}
	news := ch.marks.Fit(q.event.Causes) < event.Whole || len(q.sighted) < firstSightings || ch.since < q.event.Began
	fresh := slices.ContainsFunc(sighting.Leads, func(h route.Addr) bool { return !q.leads[h] })
	key := fingerprint(z) + uint64(len(sighting.Leads))
	if len(sighting.Ends) > 0 {
		fresh, key = true, ^key
	}
	if len(q.sighted) < firstSightings {
		// Like zones of other origins show that the cause is not that one origin's.
		key += uint64(p.cfg.ASOf(sighting.Dest)) << 8
	}
	if (fresh || news) && (!q.sighted[key] || ch.since < q.event.Began) {
		q.sighted[key] = true
		p.report.Sightings = append(p.report.Sightings, sighting)
	}
}

// needed cuts a change's leads down to those that would tell something new. Each lead splits the pools,
// and so thins out their evidence.
func (q *inquiry) needed(now route.Time, leads []route.Addr, ch *change, expected bool) []route.Addr {
	if expected || q.explains(ch) || len(q.leads) > manyLeads && q.leftLead(ch) || q.dark() && len(q.ends) > 0 && slices.ContainsFunc(ch.old.Hops, q.isEnd) {
		return nil
	}
	// The cause lies near the branch, or is common to the changes. The rest of a long zone merely lies behind it.
	// At first the few leads there are get time to prove themselves, since one failed link makes the others needless.
	near := nearBranch
	if len(q.leads) > manyLeads {
		near = 1
	}
	// While only one origin has moved, each vantage point leaves other hops on the way to it, and none is the cause.
	if now.Sub(q.opened) < headStart && len(q.leads) > 0 || q.event.OneOrigin() && len(q.leads) >= nearBranch {
		near = 0
	}
	var kept []route.Addr
	for i, h := range leads {
		if i < near || q.event.OneOrigin() && q.p.cfg.ASOf(h) == q.p.cfg.ASOf(q.p.table.Addr(ch.key.Dest)) || (event.Marks{{Hop: h}}).Fit(q.event.Causes) > event.NoFit {
			kept = append(kept, h)
		}
	}
	return kept
}

// countOrigin notes the origin of a path that left a zone. A hop that several origins have left is worth following, however busy.
func (q *inquiry) countOrigin(d routeset.Dest, z route.Zone) {
	if int(d) >= len(q.p.origins.of) {
		return
	}
	for _, hop := range z.Left() {
		r, o := q.hops[hop], q.p.origins.of[d]+1
		if free := slices.Index(r.origins[:], 0); free >= 0 && !slices.Contains(r.origins[:], o) {
			r.origins[free] = o
			q.hops[hop] = r
		}
	}
}

// suspectNeighbours makes suspects of a few paths at doubling distances in the tree, behind the hop that a path left.
// That is how an event that has no leads yet is felt out.
func (s *search) suspectNeighbours(d routeset.Dest, z route.Zone) {
	pos, ok := s.tree.Pos(d)
	if s.q.felt++; !ok || s.q.felt > 16+s.q.origins()*4 {
		return
	}
	n := s.tree.Leaf(pos)
	for s.tree.Depth(n) > z.OldAt+1 {
		n = s.tree.Parent(n)
	}
	lo, hi := s.tree.Span(n)
	near := roaring.New()
	for step := routeset.Pos(1); step < 1<<10; step *= 2 {
		if pos-lo >= step {
			near.Add(uint32(pos - step))
		}
		if pos+step < hi {
			near.Add(uint32(pos + step))
		}
	}
	s.widen(near)
}

// enrol makes a measured change part of the event, and learns nothing from it.
func (q *inquiry) enrol(now route.Time, ch *change) {
	q.member(now, ch)
	q.p.fate(ch.key, shard.InEvent, q.event.ID)
}

// member records that a trace showed the path moved.
func (q *inquiry) member(now route.Time, ch *change) {
	ch.placed = true
	s := q.search(ch.v)
	if s.before == nil {
		s.before = routes{}
	}
	s.before[ch.key.Dest] = ch.old
	if s.tracedAt == nil {
		s.tracedAt = map[routeset.Dest]route.Time{}
	}
	if delete(s.tracedAt, ch.key.Dest); ch.key.At.Sub(q.event.Began) < memory {
		s.tracedAt[ch.key.Dest] = ch.key.At
	}
	ch.v.claim(ch.key.Dest, q.slot)
	s.record(now, ch.key.Dest, ch.key.At, moved, nil)
	if ch.new.Stop == route.Dark && (!q.dark() || ch.old.Stop != route.Reached) {
		s.hush(ch.key.Dest)
	}
}

// returned records that a trace showed the path back on its old route.
func (q *inquiry) returned(now route.Time, ch *change) {
	if q.live {
		q.letGo(now, ch)
	}
	q.p.cameBack(now, ch, q.event.ID)
}

// cameBack rules that a change is a return, also for any other event whose detour the path has wholly left.
func (p *Planner) cameBack(now route.Time, ch *change, id event.ID) {
	ch.placed = true
	p.fate(ch.key, shard.Undo, id)
	for _, other := range ch.v.Reporting(ch.key.Dest) {
		q := p.inquiries.byID[other]
		if q == nil || !q.live || !q.traced(ch.v, ch.key.Dest) {
			continue
		}
		before := q.existing(ch.v).before[ch.key.Dest]
		brought := func(h route.Addr) bool {
			return h.Answers() && ch.stored.Crosses(h) && !before.Crosses(h) && q.hops[h].joined > 0
		}
		unheard := slices.ContainsFunc(route.Diff(ch.stored, ch.new), func(z route.Zone) bool { return slices.Contains(z.New, route.Silent) })
		if slices.ContainsFunc(ch.stored.Hops, brought) && !slices.ContainsFunc(ch.new.Hops, brought) && (!unheard || !q.firm) {
			q.letGo(now, ch)
		}
	}
}

func (q *inquiry) letGo(now route.Time, ch *change) {
	s, d := q.search(ch.v), ch.key.Dest
	if before, ok := s.before[d]; ok {
		q.retract(before, ch.old)
		delete(s.before, d)
		if towards(before, ch.old, ch.new) && !q.p.same(before, ch.new) {
			ch.v.restoring[d] = before
		}
	}
	if pos, ok := s.tree.Pos(d); !ok || !s.shows(ledger.Changed, pos) && !s.shows(ledger.InferredChanged, pos) {
		// The ledger has nothing to take back, which is when a path is otherwise let go.
		ch.v.release(d, q.slot)
	}
	s.record(now, d, ch.key.At, stayed, nil)
}

// retract takes back the lesson of a trace whose route did not last.
func (q *inquiry) retract(before, after route.Route) { q.weigh(before, after, -1) }

func (q *inquiry) weigh(before, after route.Route, n int32) {
	if z, ok := q.zoneOf(&change{old: before, new: after}); ok && len(route.Diff(before, after)) > 1 && !after.Stop.Broken() {
		// The other zones may have other causes, and must not be expected of other paths.
		after = route.Route{Hops: slices.Concat(before.Hops[:z.OldAt], z.New, before.Hops[z.OldAt+len(z.Old):]), Stop: before.Stop}
	}
	q.lessons += int(n)
	for _, h := range before.Hops {
		if after.Crosses(h) {
			q.count(h, hopRecord{kept: n})
		} else {
			q.count(h, hopRecord{left: n})
		}
	}
	for _, h := range after.Hops {
		if !before.Crosses(h) {
			q.count(h, hopRecord{joined: n})
		}
	}
	if d, ok := detour.Of(before, after); ok && q.p.uses(predict) && after.Stop != route.Loop && (after.Stop != route.Dark || q.dark() || !q.converging(q.p.state.Now())) {
		d.Seen = int(n)
		q.update.Detours = append(q.update.Detours, d)
	}
}

func (q *inquiry) count(hop route.Addr, add hopRecord) {
	if as := q.p.cfg.ASOf(hop); as != 0 && hop.Answers() && add.joined == 0 {
		r := q.networks[as]
		q.networks[as] = hopRecord{left: r.left + add.left, kept: r.kept + add.kept}
	}
	r, known := q.hops[hop]
	if hop.Answers() && (known || add.kept == 0 || q.leads[hop] || q.networks[q.p.cfg.ASOf(hop)].left > 0) {
		q.hops[hop] = hopRecord{r.left + add.left, r.kept + add.kept, r.joined + add.joined, r.origins}
	}
}

// zoneOf returns the zone of a change that the event most likely caused.
func (q *inquiry) zoneOf(ch *change) (route.Zone, bool) {
	zones := q.p.zones(ch.old, ch.new)
	if len(zones) > 1 && slices.ContainsFunc(zones, func(z route.Zone) bool { return q.p.stale(ch, z) }) {
		return route.Zone{}, false // it would teach a detour that no other path takes
	}
	for _, z := range zones {
		for _, m := range slices.Concat(q.event.Causes...) {
			if m.Hop.Answers() && (slices.Contains(z.Old, m.Hop) || slices.Contains(z.New, m.Hop)) {
				return z, true
			}
		}
	}
	if len(zones) == 0 {
		return route.Zone{}, false
	}
	return zones[0], true
}

// leftLead reports whether the change left one of the event's leads.
func (q *inquiry) leftLead(ch *change) bool {
	return slices.ContainsFunc(ch.marks, func(m event.Mark) bool { return !m.Joined && q.leads[m.Hop] })
}

// joinsDetour reports whether the change joined a hop that the event's other paths have joined.
func (q *inquiry) joinsDetour(ch *change) bool {
	return slices.ContainsFunc(ch.new.Hops, func(h route.Addr) bool { return q.hops[h].joined > 0 && !ch.old.Crosses(h) })
}

// fingerprint tells zones apart by how they begin.
func fingerprint(z route.Zone) uint64 {
	h := fnv.New64a()
	for _, a := range slices.Concat(z.Old[:min(len(z.Old), 4)], z.New[:min(len(z.New), 2)]) {
		h.Write(a[:])
	}
	return h.Sum64()
}
