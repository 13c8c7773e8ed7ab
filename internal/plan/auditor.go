package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// auditor looks at the paths that one vantage point's sample draws: with checks, and with a trace if one differs.
type auditor struct {
	*audit.Sample
	p     *Planner
	v     *vantage
	scope *audit.Scope
	// reported holds the paths that have been found, and before gives a path's route from before the change.
	reported *roaring.Bitmap
	before   func(routeset.Dest) route.Route
	// near reports whether a hop is in an AS of the change.
	near func(route.Addr) bool
	// following holds the next steps of the looks that have begun.
	following tasks
}

func (a *auditor) wants(chance float64) bool { return len(a.following) > 0 || a.Wants(chance) }

func (a *auditor) next(now route.Time, chance float64) (task, bool) {
	if t, ok := a.following.next(); ok {
		return t, true
	}
	const mostUnprobed = 256
	p, v := a.p, a.v
	for n, refused := 0, 0; n < mostUnprobed && refused < refusals; n++ {
		d, ok := a.Next(chance)
		if !ok {
			break
		}
		r := v.believed(d, nil)
		aims := a.aims(r)
		switch {
		case a.reported.Contains(uint32(d)) || len(r.Hops) == 0:
			a.Record(d, audit.NoAnswer)
		case v.claimed(d) > 0 && a.scope.Left(a.before(d).Hops) == audit.Typical:
			a.Record(d, audit.Moved) // another event has it, and no probe can tell whose it is
		case v.claimed(d) > 0:
			a.Record(d, audit.InPlace)
		case a.judge(now, d, a.before(d), r, true) == audit.Moved:
			a.Record(d, audit.Moved)
		case len(aims) == 0 || !p.wanted(v, d):
			a.Record(d, audit.NoAnswer)
		case v.busy[d] == 0 && a.book(now, r, aims):
			return a.check(d, r, aims), true
		default:
			a.PutBack(d)
			refused++
		}
	}
	return task{}, false
}

// aims leaves out the TTLs at which a balancer may answer with either of its ways, if there are others.
func (a *auditor) aims(r route.Route) []int {
	all := a.scope.Aims(r, a.near)
	if steady := slices.DeleteFunc(slices.Clone(all), func(ttl int) bool { return a.p.forks.At(a.v.Name).Varies(r, ttl) }); len(steady) > 0 {
		return steady
	}
	return all
}

func (a *auditor) book(now route.Time, r route.Route, aims []int) bool {
	hops := make([]route.Addr, len(aims))
	for i, ttl := range aims {
		hops[i] = r.At(ttl)
	}
	return a.p.book(now, pace.Idle, a.p.evenRate(), hops...)
}

// check asks the first of some TTLs.
func (a *auditor) check(d routeset.Dest, r route.Route, aims []int) task {
	return checkTask(d, onward(r, aims[0]), probe.Verify, func(now route.Time, f *shard.Finding) { a.read(now, d, r, aims, f) })
}

func (a *auditor) read(now route.Time, d routeset.Dest, r route.Route, aims []int, f *shard.Finding) {
	ttl := aims[0]
	switch inPlace := f != nil && f.Result.Hop == r.At(ttl) && int(f.Result.TTL) == ttl && !f.Result.Belies(r); {
	case inPlace && len(aims) > 1:
		a.following = append(a.following, a.check(d, r, aims[1:]))
	case inPlace:
		a.Record(d, audit.InPlace)
	case a.p.differs(r, f):
		if !f.Result.Hop.Answers() {
			ttl = 0
		}
		a.Record(d, audit.Moved) // unless a trace clears it
		imported, _ := a.v.Routes.Imported(d)
		t := traceTask(d, ttl, probe.Verify)
		t.spreads = !a.p.excused(path{a.v, d}, r, r.At(aims[0]), f.Result.Hop)
		t.done = func(now route.Time, f *shard.Finding) {
			if f != nil {
				a.Record(d, a.judge(now, d, r, f.Result.Trace.Route, imported))
			}
		}
		a.following = append(a.following, t)
	default:
		if f != nil && f.Result.Unanswered > 0 && f.Result.Hop.Answers() {
			a.p.pacer.Silent(now, a.p.router(r.At(ttl)))
		}
		a.Record(d, audit.NoAnswer)
	}
}

// judge says whether a path has moved as the scope's have. Far more differ because their import was stale.
// Those mostly take another link between the same routers, which like routes never had.
func (a *auditor) judge(now route.Time, d routeset.Dest, old, next route.Route, mayBeStale bool) audit.Outcome {
	p, c := a.p, &change{path: path{a.v, d}, old: old, new: next, imported: mayBeStale}
	if slices.ContainsFunc(p.zones(now, a.v, old, next), func(z route.Zone) bool {
		left, joined := a.scope.Left(z.Left()), a.scope.Joined(z.Joined())
		if left == audit.Typical && joined == audit.Typical || left > audit.Unlike && next.Stop.Broken() {
			return true
		}
		like := joined > audit.Unlike || (left > audit.Unlike || slices.ContainsFunc(z.Left(), a.near)) && (!mayBeStale || !p.diamond(z) || p.busy(z))
		return like && !p.looksStale(c, z) && !p.uncorroborated(c, z)
	}) {
		return audit.Moved
	}
	return audit.InPlace
}
