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
	expected := q.search(ch.v).expected(ch.key.Dest)
	q.member(now, ch)
	q.p.fate(ch.key, shard.InEvent, q.event.ID)
	q.weigh(ch.old, ch.new, 1)

	z, ok := q.zoneOf(ch)
	if !ok {
		return
	}
	s := q.p.sighting(ch, z)
	s.Of = q.event.ID
	fresh := slices.ContainsFunc(s.Leads, func(h route.Addr) bool { return !q.leads[h] })
	if q.p.uses(learnRates) && (expected || len(q.leads) > 256 && q.leftLead(ch)) {
		s.Leads, fresh = nil, false
	}
	unexplained := ch.marks.Fit(q.event.Causes) < event.Whole
	if key := fingerprint(z); (fresh || unexplained || len(q.sighted) < firstSightings) && !q.sighted[key] {
		q.sighted[key] = true
		q.p.report.Sightings = append(q.p.report.Sightings, s)
	}
}

// member records that a trace showed the path moved.
func (q *inquiry) member(now route.Time, ch *change) {
	ch.placed = true
	s := q.search(ch.v)
	if s.before == nil {
		s.before = routes{}
	}
	s.before[ch.key.Dest] = ch.old
	ch.v.claim(ch.key.Dest, q.slot)
	s.record(now, ch.key.Dest, ch.key.At, moved, nil)
}

// returned records that a trace showed the path back on its old route.
func (q *inquiry) returned(now route.Time, ch *change) {
	ch.placed = true
	q.p.fate(ch.key, shard.Undo, q.event.ID)
	if !q.live {
		return
	}
	s := q.search(ch.v)
	if before, ok := s.before[ch.key.Dest]; ok {
		q.retract(before, ch.old)
		delete(s.before, ch.key.Dest)
	}
	s.record(now, ch.key.Dest, ch.key.At, stayed, nil)
}

// retract takes back the lesson of a trace whose route did not last.
func (q *inquiry) retract(before, after route.Route) { q.weigh(before, after, -1) }

func (q *inquiry) weigh(before, after route.Route, n int32) {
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
	if d, ok := detour.Of(before, after); ok && q.p.uses(predict) && after.Stop != route.Loop {
		d.Seen = int(n)
		q.update.Detours = append(q.update.Detours, d)
	}
}

func (q *inquiry) count(hop route.Addr, add hopRecord) {
	r, known := q.hops[hop]
	if hop.Answers() && (known || add.kept == 0 || q.leads[hop]) {
		q.hops[hop] = hopRecord{r.left + add.left, r.kept + add.kept, r.joined + add.joined}
	}
}

// zoneOf returns the zone of a change that the event most likely caused.
func (q *inquiry) zoneOf(ch *change) (route.Zone, bool) {
	zones := q.p.zones(ch.old, ch.new)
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

// fingerprint tells zones apart by how they begin.
func fingerprint(z route.Zone) uint64 {
	h := fnv.New64a()
	for _, a := range slices.Concat(z.Old[:min(len(z.Old), 4)], z.New[:min(len(z.New), 2)]) {
		h.Write(a[:])
	}
	return h.Sum64()
}
