package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/pace"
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
func (v *vantage) awaitsSecondTrace(now route.Time, d routeset.Dest) bool {
	converged := func(a *account) bool {
		age := now.Sub(a.e.Began)
		return age >= converging && age < pursuit && a.reported.Contains(uint32(d))
	}
	if measured, _ := v.Routes.Times(d); v.claimed(d) == 0 || now.Sub(measured) < firstRetrial || !slices.ContainsFunc(v.accounts, converged) {
		return false
	}
	stop := v.stored(d).Stop
	return (stop == route.Loop || stop == route.Unreachable) && v.Staleness(d, now) != shard.Fresh
}

// listBreaks reports whether any path is in line. There must be few enough to be traced in a minute or so.
func (v *vantage) listBreaks(now route.Time) bool {
	b := &v.breaks
	if len(b.waiting) == 0 && now.Sub(b.listed) >= listEvery && len(v.chores.short) <= 2*v.budget {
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

func (p *Planner) nextBreak(now route.Time, v *vantage) (task, bool) {
	for b := &v.breaks; len(b.waiting) > 0; pop(&b.waiting) {
		if d := b.waiting[0]; p.mayProbe(v, d) && v.awaitsSecondTrace(now, d) {
			if !p.book(now, pace.Pressing, p.evenRate()/2, v.stored(d).Hops...) {
				break
			}
			return traceTask(pop(&b.waiting), 0, probe.Routes), true
		}
	}
	return task{}, false
}

// askWhole has a trace of an event's path ask every hop, if it is to leave the route current. Any that it carried over would be in question.
func (v *vantage) askWhole(now route.Time, o *probe.Order, d routeset.Dest) {
	if o.Kind == probe.Check || v.claimed(d) == 0 {
		return
	}
	if v.awaitsSecondTrace(now, d) || (o.Kind == probe.Trace || v.stored(d).Stop.Broken()) && v.Staleness(d, now) == shard.Fresh {
		o.Kind, o.TTLs = probe.Trace, ttls{}
		o.Afresh.Add(1)
	}
}

// excuseSilence lifts the rations of the routers that an outage had cut off, now that it is over. All its paths are about to ask them.
func (e *dossier) excuseSilence() {
	if e.cuts() {
		for hop := range e.left {
			e.p.pacer.Excuse(e.p.router(hop))
		}
	}
}
