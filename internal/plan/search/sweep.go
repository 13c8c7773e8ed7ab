package search

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Samples cannot show that a path has stayed: a new peering moves a few that look like all the rest. So a path is called
// unchanged only once its own checks have found it in place at each of the event's sites, after routers had converged
// and before the repair. Until then it waits, with no doubt on its route.

// sweep checks an account's paths that are believed to have stayed.
type sweep struct {
	// due are the paths to check, and begun those that have more hops to be checked at.
	due   roaring.Bitmap
	begun []spend.Suspect
}

// Sweep has some paths checked, in place of the last such.
func (e *Search) Sweep(a *report.Account, paths *roaring.Bitmap) {
	s := &e.canvassOf(a).sweep
	s.due = *paths
	for _, next := range s.begun {
		s.due.Remove(uint32(next.Dest))
	}
}

// The sweep takes its probes from the watch, which finds events and their other sites.
const sweepShare, sweepWeight = 0.05, 0.1

// spareLane gives way to all other work, unless the vantage point has so few paths that it is over in seconds. It then has a weight.
func (a *canvass) spareLane(now route.Time, weight float64, next spend.NextTask) spend.Lane {
	v := a.v
	if v.Roomy() {
		return spend.Lane{Weight: weight, Next: v.ForSweeps(now, v.RestShare(now), next)}
	}
	return spend.Lane{Weight: sweepWeight, Next: v.Rest(now, v.ForSweeps(now, sweepShare, next))}
}

// A sweep that takes seconds waits while paths return, or it would be over just when its results cannot count.
func (a *canvass) sweeping(now route.Time) bool {
	return (!a.sweep.due.IsEmpty() || len(a.sweep.begun) > 0) && now.Sub(a.e.Began) >= term.Converging && a.e.Opened != 0 &&
		!a.v.IsPressed(now) && (!a.v.Roomy() || !a.e.Stirring(now) || a.e.Lingers(now))
}

// SweepLanes adds the sweep of an account's paths.
func (e *Search) SweepLanes(now route.Time, of *report.Account, lanes []spend.Lane) []spend.Lane {
	if a := e.canvassOf(of); a.sweeping(now) {
		lanes = append(lanes, a.spareLane(now, 8*spend.LearnWeight, func() (spend.Task, bool) { return a.nextSweep(now) }))
	}
	return lanes
}

func (a *canvass) nextSweep(now route.Time) (spend.Task, bool) {
	s, p, v, urgency := &a.sweep, a.e.p, a.v, pace.Idle/2
	if v.Roomy() { // its paths share their first routers, which other work would keep booked
		urgency = pace.Pressing
	}
	for steps, refused := 0, 0; steps < 64 && refused < spend.Refusals && (!s.due.IsEmpty() || len(s.begun) > 0); steps++ {
		var next spend.Suspect
		if len(s.begun) > 0 && (refused == 0 || s.due.IsEmpty() || len(s.begun) > v.Budget()) {
			next = term.Pop(&s.begun)
		} else {
			next.Dest = term.Some(p.rng, &s.due)
		}
		d, r := next.Dest, v.Stored(next.Dest)
		ttl := a.nextTelling(r, next.TTL)
		switch {
		case ttl == 0 || !v.KeptRoute(d):
			s.due.Remove(uint32(d))
			a.NoteUnjudged(d)
			a.NoteSweep(now)
		case a.hidesMove(r):
			s.due.Remove(uint32(d))
			a.NoteMute(d)
			a.NoteSweep(now)
		case v.MayProbe(d) && p.spend.Book(now, urgency, p.spend.EvenRate(), r.At(ttl)):
			s.due.Remove(uint32(d))
			return spend.CheckTask(d, spend.Onward(r, ttl), probe.Verify, func(now route.Time, f *shard.Finding) { a.swept(now, r, ttl, f) }), true
		default:
			if refused++; next.TTL > 0 {
				s.begun = append(s.begun, next)
			}
		}
	}
	return spend.Task{}, false
}

// hidesMove reports whether a route is silent just where the event moves paths. It may rejoin before its next hop that answers.
func (a *canvass) hidesMove(r route.Route) bool {
	return slices.ContainsFunc(a.e.Sites(), func(q *scene.Site) bool {
		ttl := slices.Index(r.Hops, q.Cell.Hop) + 1
		return ttl > 0 && q.Cell.Past && !r.At(ttl+1).Answers() && (!q.Dark || scene.Telling(q.Cell, r) == 0)
	})
}

// nextTelling returns a route's first TTL, after one, at which the event may have moved it, or zero.
func (a *canvass) nextTelling(r route.Route, after int) (next int) {
	consider := func(ttl int) {
		if ttl > after && (next == 0 || ttl < next) {
			next = ttl
		}
	}
	for _, q := range a.e.Sites() {
		consider(scene.Telling(q.Cell, r))
	}
	for _, lead := range a.e.Leads {
		consider(slices.Index(r.Hops, lead.Hop) + 1)
	}
	if a.e.Cuts() && after > 0 { // packets may vanish anywhere beyond a site
		consider(len(r.Hops))
	}
	// A path can leave any hop for a new link, and keep those that the others have left. Beyond the routers of their zones it has passed the link.
	if (after > 0 || next > 0) && slices.ContainsFunc(a.e.Keys(), func(k cause.Key) bool { return k.Mark.Joined && k.Sure }) {
		within := false
		for ttl := len(r.Hops); ttl > 1; ttl-- {
			if hop := r.At(ttl); hop.Answers() {
				if within = within || a.e.hasLeft(hop) || a.e.onRouter(hop); within && !a.v.Forks().Varies(r, ttl) {
					consider(ttl)
				}
			}
		}
	}
	return next
}

// swept takes in the result of a check at a TTL of r.
func (a *canvass) swept(now route.Time, r route.Route, ttl int, f *shard.Finding) {
	s := &a.sweep
	if a.NoteSweep(now); f == nil || a.e.Over() {
		return
	}
	d, reply := f.Dest, f.Result.Hop
	a.e.p.links.Watched(now, a.v, f)
	switch {
	case a.IsInPlace(d) && f.Verdict != shard.Mismatch:
	case int(f.Result.TTL) != ttl || reply != r.At(ttl) || f.Verdict != shard.Confirmed:
		a.NoteMissed(d)
	case a.nextTelling(r, ttl) > 0:
		s.begun = append(s.begun, spend.Suspect{Dest: f.Dest, TTL: ttl})
		a.Rouse()
	default:
		if a.NoteInPlace(d, f.Result.At); a.e.Ebbing(now) {
			a.NoteUnjudged(d) // it may only have come back
		}
	}
}
