package search

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// auditor looks at the paths that one vantage point's sample draws: with checks, and with a trace if one differs.
type auditor struct {
	*audit.Sample
	p     *Searcher
	v     *scene.Vantage
	scope *audit.Scope
	// reported holds the paths that have been found, and before gives a path's route from before the change.
	reported *roaring.Bitmap
	before   func(routeset.Dest) route.Route
	// near reports whether a hop is in an AS of the change.
	near func(route.Addr) bool
	// following holds the next steps of the looks that have begun.
	following spend.Tasks
	allowance allowance
}

func (a *auditor) wants(now route.Time, chance float64) bool {
	return len(a.following) > 0 || a.Wants(chance) && a.affords(now)
}

func (a *auditor) affords(now route.Time) bool { return a.allowance.left(now) || a.v.Roomy() }

func (a *auditor) next(now route.Time, chance float64) (spend.Task, bool) {
	if t, ok := a.following.Next(); ok {
		return t, true
	}
	const mostUnprobed, refusal = 256, 3 // judging and aiming take twice as long as reading the route
	v := a.v
	for n, refused := 0, 0; n < mostUnprobed && refused < spend.Refusals && a.affords(now); n++ {
		d, ok := a.Next(chance)
		if !ok {
			break
		}
		r := v.Believed(d, a.p.hops[:0])
		if outcome, ok := a.unprobed(now, d, r); ok {
			a.Record(d, outcome)
			continue
		}
		switch aims := a.aims(r); {
		case len(aims) == 0 || !v.Wanted(d):
			a.Record(d, audit.NoAnswer)
		case !v.IsBusy(d) && a.book(now, r, aims):
			a.allowance.earn()
			return a.check(d, r.Clone(), aims), true
		default:
			a.PutBack(d)
			a.allowance.spend(refusal)
			refused++
		}
	}
	return spend.Task{}, false
}

// unprobed returns the outcome for a path that needs no probe.
func (a *auditor) unprobed(now route.Time, d routeset.Dest, r route.Route) (audit.Outcome, bool) {
	switch {
	case a.reported.Contains(uint32(d)) || len(r.Hops) == 0:
		return audit.NoAnswer, true
	case a.v.Claimed(d) == 0:
		before := a.before(d)
		return audit.Moved, !before.Equal(r) && a.judge(now, d, before, r, true) == audit.Moved
	case a.scope.Left(a.before(d).Hops) == audit.Typical:
		return audit.Moved, true // another event has it, and no probe can tell whose it is
	}
	return audit.InPlace, true
}

// aims leaves out the TTLs at which a balancer may answer with either of its ways, if there are others.
func (a *auditor) aims(r route.Route) []int {
	all := a.scope.Aims(r, a.near)
	if steady := slices.DeleteFunc(slices.Clone(all), func(ttl int) bool { return a.v.Forks().Varies(r, ttl) }); len(steady) > 0 {
		return steady
	}
	return all
}

func (a *auditor) book(now route.Time, r route.Route, aims []int) bool {
	hops := make([]route.Addr, 0, 8)
	for _, ttl := range aims {
		hops = append(hops, r.At(ttl))
	}
	return a.p.spend.Book(now, pace.Idle, a.p.spend.EvenRate(), hops...)
}

// check asks the first of some TTLs.
func (a *auditor) check(d routeset.Dest, r route.Route, aims []int) spend.Task {
	return spend.CheckTask(d, spend.Onward(r, aims[0]), probe.Verify, func(now route.Time, f *shard.Finding) { a.read(now, d, r, aims, f) })
}

func (a *auditor) read(now route.Time, d routeset.Dest, r route.Route, aims []int, f *shard.Finding) {
	ttl := aims[0]
	switch inPlace := f != nil && f.Result.Hop == r.At(ttl) && int(f.Result.TTL) == ttl && !f.Result.Belies(r); {
	case inPlace && len(aims) > 1:
		a.following = append(a.following, a.check(d, r, aims[1:]))
	case inPlace:
		a.Record(d, audit.InPlace)
	case a.p.evidence.Differs(r, f):
		if !f.Result.Hop.Answers() {
			ttl = 0
		}
		a.Record(d, audit.Moved) // unless a trace clears it
		imported, _ := a.v.Routes.Imported(d)
		t := spend.TraceTask(d, ttl, probe.Verify)
		t.Spreads = !a.v.Excused(d, r, r.At(aims[0]), f.Result.Hop)
		t.Done = func(now route.Time, f *shard.Finding) {
			if f != nil {
				a.Record(d, a.judge(now, d, r, f.Result.Trace.Route, imported))
			}
		}
		a.following = append(a.following, t)
	default:
		if f != nil && f.Result.Unanswered > 0 && f.Result.Hop.Answers() {
			a.p.spend.Pacer.Silent(now, a.p.Router(r.At(ttl)))
		}
		a.Record(d, audit.NoAnswer)
	}
}

// judge says whether a path has moved as the scope's have. Far more differ because their import was stale.
// Those mostly take another link between the same routers, which like routes never had.
func (a *auditor) judge(now route.Time, d routeset.Dest, old, next route.Route, mayBeStale bool) audit.Outcome {
	p, c := a.p, &scene.Change{Path: scene.Path{V: a.v, Dest: d}, Old: old, New: next, Imported: mayBeStale}
	if slices.ContainsFunc(a.v.Zones(now, old, next), func(z route.Zone) bool {
		left, joined := a.scope.Left(z.Left()), a.scope.Joined(z.Joined())
		if left == audit.Typical && joined == audit.Typical || left > audit.Unlike && next.Stop.Broken() {
			return true
		}
		like := joined > audit.Unlike || (left > audit.Unlike || slices.ContainsFunc(z.Left(), a.near)) && (!mayBeStale || !p.evidence.Diamond(z) || p.evidence.Busy(z))
		return like && !c.LooksStale(z) && !c.Uncorroborated(z)
	}) {
		return audit.Moved
	}
	return audit.InPlace
}
