package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// A prober holds this many seconds of work. The watch can wait; the rest should reflect the latest replies.
const (
	watchAhead = 1.5
	otherAhead = 0.3
)

// Weights of the lanes that share a vantage point's budget, in probes.
const (
	mismatchWeight = 4
	choreWeight    = 1.5
	lessonWeight   = 6
	discoverWeight = 2
)

// lane is a source of tasks with a claim on the budget. Its next returns false when it has nothing more for now.
type lane struct {
	weight, spent float64
	next          func() (task, bool)
}

// Orders returns the next orders for a vantage point.
func (p *Planner) Orders(now route.Time, vp *shard.VantagePoint, budget int, backlog probe.Backlog) []probe.Order {
	v := p.vantage(vp)
	v.asked, v.budget = now, budget
	var orders []probe.Order
	room := int(float64(budget)*otherAhead) + 1 - backlog.Other
	give := func(t task) int {
		o, ok := p.order(now, v, t)
		if !ok {
			return 0
		}
		orders = append(orders, o)
		room -= o.Cost()
		return o.Cost()
	}
	for room > 0 && len(v.urgent) > 0 {
		give(pop(&v.urgent))
	}
	for lanes := p.lanes(now, v); room > 0 && len(lanes) > 0; {
		i := neediest(lanes)
		if t, ok := lanes[i].next(); ok {
			lanes[i].spent += float64(give(t))
		} else {
			lanes = slices.Delete(lanes, i, i+1)
		}
	}
	orders = p.watch(now, v, int(float64(budget)*watchAhead)-backlog.Watch, orders)
	p.work += uint64(len(orders))
	return orders
}

func (p *Planner) lanes(now route.Time, v *vantage) []lane {
	var lanes []lane
	add := func(weight, cost float64, next func() (task, bool)) {
		// A random head start gives a lane of costly tasks its share even when each call has room for few.
		lanes = append(lanes, lane{weight, p.rng.Float64() * cost, next})
	}
	traceCost := float64(probe.Order{Kind: p.traceKind()}.Cost())
	if len(v.mismatches) > 0 {
		add(mismatchWeight, traceCost, func() (task, bool) { return p.nextMismatch(now, v) })
	}
	if len(v.chores) > 0 {
		add(choreWeight, traceCost, func() (task, bool) {
			return v.paced(now, func() (task, bool) { return p.nextChore(now, v, &v.chores) })
		})
	}
	if len(v.lessons) > 0 {
		add(lessonWeight, traceCost, func() (task, bool) { return p.nextChore(now, v, &v.lessons) })
	}
	if !v.Routes.Unrouted().IsEmpty() {
		add(discoverWeight, traceCost, func() (task, bool) { return p.nextDiscovery(v) })
	}
	v.searches = slices.DeleteFunc(v.searches, func(s *search) bool {
		s.queued = s.hasPicks()
		return !s.queued
	})
	for _, s := range v.searches {
		if s.q.ebbing(now) {
			continue
		}
		if len(s.reach) > 0 {
			add(s.reachWeight, 1, func() (task, bool) { return s.nextCheck(now, &s.reach, probe.Reach) })
		}
		if len(s.explore) > 0 {
			add(idleWeight, 1, func() (task, bool) {
				return v.paced(now, func() (task, bool) { return s.nextCheck(now, &s.explore, probe.Reach) })
			})
		}
		if len(s.survey.picks) > 0 {
			add(surveyWeight, 1, func() (task, bool) { return s.nextCheck(now, &s.survey.picks, probe.Reach) })
		}
		if len(s.verify) > 0 {
			add(verifyWeight, 1, func() (task, bool) { return s.nextCheck(now, &s.verify, probe.Verify) })
		}
		if len(s.routes) > 0 {
			add(s.routesWeight, traceCost, func() (task, bool) { return v.paced(now, func() (task, bool) { return s.nextTrace(now) }) })
		}
	}
	return lanes
}

// tidyShare is the most of the budget that goes on routes, and on paths whose state is all but known. The watch makes better use of the rest.
const tidyShare = 0.3

// paced keeps such tasks to their share.
func (v *vantage) paced(now route.Time, next func() (task, bool)) (task, bool) {
	if v.tidyPaid > now {
		return task{}, false
	}
	t, ok := next()
	if ok {
		cost := float64(probe.Order{Kind: t.kind}.Cost())
		v.tidyPaid = max(v.tidyPaid, now.Add(-time.Second/2)).Add(time.Duration(cost / (tidyShare * float64(max(v.budget, 1))) * float64(time.Second)))
	}
	return t, ok
}

func neediest(lanes []lane) int {
	best := 0
	for i, l := range lanes {
		if l.spent*lanes[best].weight < lanes[best].spent*l.weight {
			best = i
		}
	}
	return best
}

func (p *Planner) order(now route.Time, v *vantage, t task) (probe.Order, bool) {
	o := probe.Order{Kind: t.kind, Purpose: t.purpose, Dest: p.table.Addr(t.dest), TTLs: t.ttls, Known: t.known}
	if p.excluded(o.Dest) || !v.Routes.Tracked().Contains(uint32(t.dest)) {
		if t.done != nil {
			t.done(now, nil)
		}
		return o, false
	}
	if t.kind != probe.Check && o.Known == nil {
		if r, ok := v.Routes.Route(t.dest, nil); ok {
			o.Known = &r
		} else {
			o.Kind = probe.Trace
		}
	}
	p.spare(now, v, t.job, &o)
	o.ID = v.newID()
	v.track(now, o.ID, t.job)
	return o, true
}

func (p *Planner) traceKind() probe.Kind {
	if p.uses(remap) {
		return probe.Remap
	}
	return probe.Trace
}

// traceTask measures a path that is thought to differ from its stored route at ttl.
func (p *Planner) traceTask(d routeset.Dest, ttl uint8, purpose probe.Purpose) task {
	t := task{job: job{dest: d}, kind: p.traceKind(), purpose: purpose, ttls: [3]uint8{ttl}}
	if ttl == 0 {
		t.kind = probe.Trace
	}
	return t
}

func pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	return first
}
