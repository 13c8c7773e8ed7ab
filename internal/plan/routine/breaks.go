package routine

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An event's loop or refusal is current only once it has been traced again after routers have converged. All such traces
// ask the same routers, so they wait in line for those. A chore that finds a router booked is dropped.

// breaks are the paths in that line, as of listed.
type breaks struct {
	waiting []routeset.Dest
	listed  route.Time
}

// awaitsSecondTrace reports whether a trace made now would make a broken route current. After a while that is left to the chores.
func (v *Beat) awaitsSecondTrace(now route.Time, d routeset.Dest) bool {
	converged := func(a *report.Account) bool {
		age := now.Sub(a.Report().Began)
		return age >= term.Converging && age < term.Pursuit && a.Reports(d)
	}
	if measured, _ := v.Routes.Times(d); v.Claimed(d) == 0 || now.Sub(measured) < firstRetrial || !slices.ContainsFunc(v.p.books.AccountsAt(v.Vantage), converged) {
		return false
	}
	stop := v.Routes.Ending(d).Stop()
	return (stop == route.Loop || stop == route.Unreachable) && v.Staleness(d, now) != shard.Fresh
}

// listBreaks reports whether any path is in line. There must be few enough to be traced in a minute or so.
func (v *Beat) listBreaks(now route.Time) bool {
	b := &v.breaks
	if len(b.waiting) == 0 && now.Sub(b.listed) >= listEvery && len(v.chores.short) <= 2*v.Budget() {
		for d := range v.chores.short {
			if v.awaitsSecondTrace(now, d) {
				b.waiting = append(b.waiting, d)
			}
		}
		slices.Sort(b.waiting)
		b.listed = now
	}
	return len(b.waiting) > 0
}

func (p *Routine) nextBreak(now route.Time, v *Beat) (spend.Task, bool) {
	for b := &v.breaks; len(b.waiting) > 0; term.Pop(&b.waiting) {
		if d := b.waiting[0]; v.MayProbe(d) && v.awaitsSecondTrace(now, d) {
			if !p.spend.Book(now, pace.Pressing, p.spend.EvenRate()/2, v.Stored(d).Hops...) {
				break
			}
			return spend.TraceTask(term.Pop(&b.waiting), 0, probe.Routes), true
		}
	}
	return spend.Task{}, false
}
