package site

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// RouteLanes adds the traces for new routes. If it has none now but soon will, it says when.
func (a *Holding) RouteLanes(now route.Time, lanes []spend.Lane) (_ []spend.Lane, again route.Time) {
	if a.want(now); len(a.wanted) > 0 {
		// A trace that the learner asks for mends many predictions.
		weight := float64(spend.RoutesWeight)
		if !a.tracingAll && !a.v.IsPressed(now) {
			weight *= 4
		}
		lanes = append(lanes, spend.Lane{Weight: weight * spend.PerTrace, Next: a.v.Rest(now, func() (spend.Task, bool) { return a.nextRoute(now) })})
	}
	if a.tracingAll {
		again = a.wantedAt.Add(time.Second)
	}
	return lanes, again
}

func (a *Holding) noteLeftover(d routeset.Dest) {
	if _, undone := a.v.Undone(d); undone && a.v.Stored(d).Stop.Broken() {
		stack := a.v.Formers(d)
		if measured, _ := a.v.Routes.Times(d); measured > stack[len(stack)-1].By.Closed && measured < a.e.Began {
			a.leftovers.Add(uint32(d))
		}
	}
}

// want lists the reported paths to trace next: those that would mend most predictions, and all if they are few.
func (a *Holding) want(now route.Time) {
	e, p := a.e, a.e.p
	if len(a.wanted) > 0 || now.Sub(a.wantedAt) < time.Second {
		return
	}
	if a.tracingAll = false; a.Reported().GetCardinality() <= a.Traced().GetCardinality() {
		return
	}
	a.wantedAt = now
	untraced, n := a.Untraced(), int(max(a.v.RestShare(now), spend.LessonShare)*float64(a.v.Budget())*spend.PerTrace)+1
	if a.wantRefused(untraced); len(a.wanted) > 0 {
		return
	}
	for d := range routeset.Dests(roaring.And(untraced, &a.leftovers)) {
		if len(a.wanted) < n && a.v.MayProbe(d) {
			a.wanted = append(a.wanted, d)
		}
	}
	if len(a.wanted) > 0 {
		return
	}
	// Half a minute of the routes' share traces them all. The others are left to the predictions until the event has lasted.
	if int(untraced.GetCardinality()) > 30*n && now.Sub(e.Began) < term.Pursuit {
		a.wanted = e.Routes().Wanted(now, a.v.VantagePoint, untraced, n)
		p.Worked(25 * e.Routes().Weighed())
		return
	}
	a.tracingAll = true
	for range min(n, int(untraced.GetCardinality())) {
		d := term.Some(p.rng, untraced)
		a.wanted = append(a.wanted, d)
		untraced.Remove(uint32(d))
	}
}

// wantRefused lists paths whose check was refused, at sites where others get through. Each counts as unreachable until
// it is traced, and may only have met routers that were converging.
func (a *Holding) wantRefused(untraced *roaring.Bitmap) {
	for _, t := range a.parts {
		if t.refused.And(untraced); t.passedOn {
			for d := range routeset.Dests(&t.refused) {
				if len(a.wanted) < a.v.Budget()/4+1 && a.v.MayProbe(d) && t.Moved.Contains(uint32(d)) {
					a.wanted = append(a.wanted, d)
				}
			}
		}
	}
}

func (a *Holding) nextRoute(now route.Time) (spend.Task, bool) {
	for len(a.wanted) > 0 && a.tracing.allows(now, routineWork) {
		d := term.Pop(&a.wanted)
		if a.IsTraced(d) || !a.v.MayProbe(d) {
			continue
		}
		for _, t := range a.parts {
			if i, ok := t.find(d); ok && t.Moved.Contains(uint32(d)) {
				job, ok := t.trace(now, i, pace.Idle+pace.Idle/2, probe.Routes)
				if a.tracing.note(now, routineWork, ok); !ok {
					break
				}
				done := job.Done
				job.Done = func(now route.Time, f *shard.Finding) {
					// Whatever it showed, another trace would show the same.
					// So it would if an undo has taken the path off the site, but not while another event may yet hand it over.
					if done(now, f); f != nil && f.Verdict == shard.Confirmed && (t.marks[i].moved() || len(a.v.Formers(d)) == 0 && !t.q.Cell.Holds(a.v.Stored(d))) {
						a.NoteTraced(d)
					}
				}
				return job, true
			}
		}
	}
	return spend.Task{}, false
}
