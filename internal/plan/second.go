package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// A path that an event has moved may show a further change. That can be a second event. But a remap measures only one
// zone, and routers near an event choose other exits too, so it can also be a part of the first that was missed.

// noteHeard notes the hops that have answered on a path since an event moved it.
func (q *inquiry) noteHeard(f *shard.Finding) {
	if q.heard == nil {
		q.heard = map[route.Addr]bool{}
	}
	if t := f.Result.Trace; t == nil {
		q.heard[f.Result.Hop] = true
	} else {
		heardFrom(t, func(h route.Addr) bool { q.heard[h] = true; return false })
	}
}

// heardSince reports whether the hops that a change left had answered on the event's paths, so that their loss is news.
func (q *inquiry) heardSince(ch *change) bool {
	return slices.ContainsFunc(q.p.zones(ch.old, ch.new), func(z route.Zone) bool {
		return slices.ContainsFunc(z.Old, func(h route.Addr) bool { return h.Answers() && q.heard[h] })
	})
}

// takesSideEffect keeps a further change in the event, if it lies in an AS where the event moved that path
// from before to after, and no other event explains it.
func (q *inquiry) takesSideEffect(now route.Time, ch *change, before, after route.Route) bool {
	p := q.p
	var touched []route.ASN
	for _, z := range route.Diff(before, after) {
		for _, h := range slices.Concat(z.Old, z.New, []route.Addr{z.Branch}) {
			touched = append(touched, p.asOf(h))
		}
	}
	near := func(h route.Addr) bool { return p.asOf(h) != 0 && slices.Contains(touched, p.asOf(h)) }
	for _, z := range p.zones(ch.old, ch.new) {
		if !near(z.Branch) && !slices.ContainsFunc(z.Left(), near) {
			return false
		}
	}
	if other, _ := p.inquiries.match(ch, nil); other != nil && other != q {
		return false
	}
	ch.placed = true
	if !q.traced(ch.v, ch.key.Dest) {
		ch.v.chores = append(ch.v.chores, p.traceTask(ch.key.Dest, 0, probe.Routes))
	}
	q.enrol(now, p.newChange(ch.v, ch.key, before, ch.new))
	return true
}
