package plan

import (
	"hash/fnv"
	"slices"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// firstSightings of an event go to the catalog even if they bring no lead, since they narrow down its cause.
const firstSightings = 6

// adopt makes a measured change part of the event, and learns from it.
func (q *inquiry) adopt(now route.Time, ch *change) {
	p, s := q.p, q.search(ch.v)
	expected := s.likelihood(ch.key.Dest) > 0.9
	q.enrol(now, ch)
	if q.staleness = max(q.staleness-1, -3); !expected && p.corrects(ch) {
		// It may be part of the event, but must not lead it astray.
		q.staleness += 2
		return
	}
	if dead := q.dead(); len(dead) > 0 && !ch.new.Stop.Broken() && !slices.ContainsFunc(dead, ch.old.Crosses) {
		// It crossed nothing that has failed, so it may be a balancer's doing.
		q.distrust(now, path{ch.v, ch.key.Dest}, ch.old, ch.new)
	}
	z, ok := q.zoneOf(ch)
	if !ok || p.dim(ch) && !q.dark() {
		return
	}
	q.weigh(ch.old, ch.new, 1)
	if ch.since == ch.key.At && ch.new.Stop != route.Loop && ch.since < q.event.Began.Add(-resendAfter) {
		// Only a passing loop or black hole shows that the event began much earlier. Anything else may be a look-alike.
		s.hush(ch.key.Dest)
		return
	}
	q.suspectBehind(ch, z)

	sighting := p.sighting(ch, z)
	sighting.Of, sighting.Leads = q.event.ID, q.newLeads(ch, z)
	if hole := p.holeOf(ch, z, 2*q.size()); q.dark() && len(q.leads) < 2*manyLeads && !slices.ContainsFunc(ch.old.Hops, q.isHole) {
		sighting.Hole = hole
	}
	if ch.new.Stop != route.Loop || len(q.event.Causes) == 0 {
		// Ever fewer are sent, so that each span of the event has its say in the cause.
		q.typical++
		sighting.Typical = q.typical <= firstSightings || q.typical&(q.typical-1) == 0
	}
	fresh := sighting.Hole.Answers() || slices.ContainsFunc(sighting.Leads, func(h route.Addr) bool { return !q.leads[h] })
	if key := fingerprint(z, sighting.Leads); sighting.Typical || fresh && !q.sighted[key] || ch.since < q.event.Began {
		q.sighted[key] = true
		p.report.Sightings = append(p.report.Sightings, sighting)
	}
}

// enrol makes a measured change part of the event, and learns nothing from it.
func (q *inquiry) enrol(now route.Time, ch *change) {
	q.member(now, ch)
	q.p.fate(ch.key, shard.InEvent, q.event.ID)
}

// member records that a trace showed the path moved.
func (q *inquiry) member(now route.Time, ch *change) {
	s := q.search(ch.v)
	news := !ch.placed && len(ch.stored.Hops) > 0 && !q.p.same(ch.stored, ch.new)
	if ch.placed = true; !news && s.movedEarlier(ch.key.Dest) {
		s.record(now, ch.key.Dest, elsewhere, look{at: ch.key.At})
		return
	}
	s.before[ch.key.Dest] = ch.old
	if pos, ok := s.tree.Pos(ch.key.Dest); ok {
		s.mended.Remove(uint32(pos))
	}
	if delete(s.tracedAt, ch.key.Dest); ch.key.At.Sub(q.event.Began) < memory {
		s.tracedAt[ch.key.Dest] = ch.key.At
	}
	ch.v.claim(ch.key.Dest, q.slot)
	s.record(now, ch.key.Dest, moved, look{at: ch.key.At, vague: ch.marks.Fit(q.event.Causes) < event.OneSide})
	if ch.new.Stop == route.Dark {
		// A router that refuses packets and has run out of replies is just as silent.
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
	ch.placed, ch.back = true, true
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
		if slices.ContainsFunc(ch.stored.Hops, brought) && !slices.ContainsFunc(ch.new.Hops, brought) && (!unheard || q.stirring(now)) {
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
	pos, planted := s.tree.Pos(d)
	if planted {
		// The watch skips a path for as long as it is reported, so the search must be willing to trace it again.
		s.mended.Remove(uint32(pos))
	}
	if !planted || !s.reports(pos) {
		// The ledger has nothing to take back, which is when a path is otherwise let go.
		ch.v.release(d, q.slot)
	}
	s.record(now, d, stayed, look{at: ch.key.At})
	if ch.new.Stop == route.Dark {
		s.hush(d) // silence is no more proof of a return than of a move
	}
}

// retract takes back the lesson of a trace whose route did not last.
func (q *inquiry) retract(before, after route.Route) { q.weigh(before, after, -1) }

func (q *inquiry) weigh(before, after route.Route, n int32) {
	if z, ok := q.zoneOf(&change{old: before, new: after}); ok && len(route.Diff(before, after)) > 1 && !after.Stop.Broken() {
		// The other zones may have other causes, and must not be expected of other paths.
		after = route.Route{Hops: slices.Concat(before.Hops[:z.OldAt], z.New, before.Hops[z.OldAt+len(z.Old):]), Stop: before.Stop}
	}
	if q.lessons += int(n); len(before.Hops) != len(after.Hops) {
		q.reshaped += int(n)
	}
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
	if as := q.p.asOf(hop); as != 0 && hop.Answers() && add.joined == 0 {
		r := q.networks[as]
		q.networks[as] = hopRecord{left: r.left + add.left, kept: r.kept + add.kept}
	}
	r, known := q.hops[hop]
	if hop.Answers() && (known || add.kept == 0 || q.leads[hop] || q.networks[q.p.asOf(hop)].left > 0) {
		q.hops[hop] = hopRecord{r.left + add.left, r.kept + add.kept, r.joined + add.joined}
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

// shownBy reports whether a change of a likely path is like the event's others.
func (q *inquiry) shownBy(ch *change) bool {
	fit := ch.marks.Fit(q.event.Causes)
	passing := q.converging(ch.key.At) && ch.key.At < q.horizon() || q.turning(ch.key.At)
	return fit >= event.OneSide || ch.new.Stop == route.Loop || passing && (fit > event.NoFit || ch.new.Stop.Broken() || q.leftLead(ch)) ||
		slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
			if r := q.hops[m.Hop]; !m.Joined {
				return r.left >= 2+8*r.kept || q.failed(m.Hop)
			}
			return q.drewOnto(m.Hop) || q.isHole(m.Hop)
		})
}

// nearby reports whether a change lies in an AS where most of the event's changes do, and alters borders only if they do.
func (q *inquiry) nearby(ch *change) bool {
	return (!ch.marks.AtBorder() || q.betweenASes()) && slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
		return m.Hop.Answers() && !m.Joined && 2*int(q.networks[q.p.asOf(m.Hop)].left) > q.lessons
	})
}

// drewOnto reports whether the event has put paths on a hop that no stored route crossed.
func (q *inquiry) drewOnto(hop route.Addr) bool {
	return q.hops[hop].joined > 0 && q.p.crossing(hop) == 0
}

// joinsDetour reports whether the change joined a hop that the event's other paths have joined.
func (q *inquiry) joinsDetour(ch *change) bool {
	return slices.ContainsFunc(ch.new.Hops, func(h route.Addr) bool { return q.hops[h].joined > 0 && !ch.old.Crosses(h) })
}

// fingerprint tells zones apart by how they begin.
func fingerprint(z route.Zone, leads []route.Addr) uint64 {
	h := fnv.New64a()
	for _, a := range slices.Concat(z.Old[:min(len(z.Old), 4)], z.New[:min(len(z.New), 2)], leads) {
		h.Write(a[:])
	}
	return h.Sum64()
}
