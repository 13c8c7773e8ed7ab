package evidence

import (
	"maps"
	"time"

	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A path that was refused beyond a gap is back when it is silent there again. But a router that rations its refusals
// is silent to most probes too. So silence counts only once that router has refused none of those paths for a while,
// or once it has passed the test in silences.go.

// A router has ceased to refuse after LeastQuiet, or longer if its refusals have been few and far between.
const LeastQuiet, mostQuiet = 5 * time.Second, 30 * time.Second

// refusers holds the last such path that each hop has refused or sent round a loop, by vantage point, and under nil for any.
type refusers map[refuser]refusal

type refuser struct {
	hop route.Addr
	v   *View
}

type refusal struct {
	viewPath
	at route.Time
	// silence is when some path was first found silent since, and quiet is for how long all must be.
	silence route.Time
	quiet   time.Duration
}

func (r refusal) over(now route.Time) bool { return now.Sub(r.at) > max(r.quiet, LeastQuiet) }

func (rs refusers) note(now route.Time, by refuser, o viewPath) {
	last := rs[by]
	if now.Sub(last.at) > 2*max(last.quiet, LeastQuiet) {
		last.quiet = 0
	} else if last.silence != 0 {
		last.quiet = min(max(last.quiet, 4*now.Sub(last.at)), mostQuiet)
	}
	rs[by] = refusal{viewPath: o, at: now, quiet: last.quiet}
}

// noteSilence starts the wait for a hop's next refusal. Time in which the vantage point sent nothing does not count.
func (rs refusers) noteSilence(now route.Time, v *View, by route.Addr) {
	if last := rs[refuser{by, nil}]; last.silence == 0 || last.silence < v.Returned() {
		last.silence = now
		rs[refuser{by, nil}] = last
	}
}

func (p *Reader) forgetRefusals(now route.Time) {
	maps.DeleteFunc(p.rationedAfter, func(_ route.Addr, at route.Time) bool { return now.Sub(at) > LeastQuiet })
	maps.DeleteFunc(p.refusers, func(_ refuser, r refusal) bool { return now.Sub(max(r.at, r.silence)) > term.Remembered })
}

// MayBeRefusal reports whether a result may show a path to be refused beyond a gap, or silent there.
func MayBeRefusal(f *shard.Finding) bool {
	return f.Result.Manner == probe.Refused || f.Result.Trace != nil && f.Result.Trace.Route.Stop.Broken()
}

// NoteRefusal takes in such a result. It reports whether the path is stored so.
func (v *View) NoteRefusal(now route.Time, f *shard.Finding, reported bool) (beyondGap bool) {
	const rationSign = 3
	t, s, d := f.Result.Trace, &v.silences, f.Dest
	gap, by, ok := v.GapBefore(d)
	if !ok {
		if t == nil && v.Stored(d).Stop == route.Gap {
			if s.broken.Add(uint32(d)); reported {
				v.p.refusers.note(now, refuser{f.Result.Hop, nil}, viewPath{v, d})
				v.p.refusers.note(now, refuser{f.Result.Hop, v}, viewPath{v, d})
			}
		}
		return false
	}
	if t != nil && t.Route.Stop == route.Unreachable && f.Result.Unanswered >= rationSign {
		v.p.rationedAfter[gap.Last()] = now
	}
	switch {
	case t == nil || t.Route.Stop != route.Dark && (len(t.Details) == 0 || !t.Details[len(t.Details)-1].Carried):
		v.p.refusers.note(now, refuser{by, nil}, viewPath{v, d})
		v.p.refusers.note(now, refuser{by, v}, viewPath{v, d})
		s.drop(d)
	case v.silenceCounts(now, d, by):
		// It has only now lost its refusal. The chores would pass over a path that has more probes under way.
		if f.Change != nil && v.IsBusy(d) {
			v.TraceSoon(now, spend.Suspect{Dest: d}, route.Silent)
		} else if f.Change != nil {
			v.TraceLater(spend.Suspect{Dest: d})
		}
	default:
		v.p.refusers.noteSilence(now, v, by)
		s.add(d, by)
	}
	return true
}

// MayBeRefused reports whether a path is stored with a gap beyond which refusals are being rationed.
func (v *View) MayBeRefused(now route.Time, d routeset.Dest) bool {
	r := v.Stored(d)
	return r.Stop == route.Gap && now.Sub(v.p.rationedAfter[r.Last()]) < LeastQuiet
}

func (v *View) ceased(now route.Time, by route.Addr) bool {
	last := v.p.refusers[refuser{by, nil}]
	return last.over(now) && last.silence != 0 && now.Sub(max(last.silence, v.Returned())) > LeastQuiet && now.Sub(v.LastResult) <= spend.AbsentAfter
}

func (v *View) silenceCounts(now route.Time, d routeset.Dest, by route.Addr) bool {
	return v.ceased(now, by) || v.silences.spared.Contains(uint32(d))
}

// SilentAgain reports whether a trace has only missed a refusal that has ceased.
func (v *View) SilentAgain(now route.Time, d routeset.Dest, r route.Route) bool {
	gap, by, ok := v.GapBefore(d)
	return ok && r.Stop == route.Dark && r.Last() == gap.Last() && v.silenceCounts(now, d, by)
}

// SeesRations reports whether any router is rationing its refusals beyond a gap.
func (p *Reader) SeesRations() bool { return len(p.rationedAfter) > 0 }

// TakeRefusal reports, once, whether a check has drawn a refusal on a path that is stored with a gap.
func (v *View) TakeRefusal(d routeset.Dest) bool { return v.silences.broken.CheckedRemove(uint32(d)) }

// MayStillRefuse takes in that a path is silent where a hop has refused others, and reports whether that may be its ration.
func (v *View) MayStillRefuse(now route.Time, by route.Addr) bool {
	v.p.refusers.noteSilence(now, v, by)
	return !v.ceased(now, by)
}

// EndBeyondGap returns the usual route of a path that is stored as refused beyond a gap, and whether to trace it against that.
func (v *View) EndBeyondGap(now route.Time, d routeset.Dest) (gap route.Route, use, refused bool) {
	gap, by, refused := v.GapBefore(d)
	if !refused {
		return gap, false, false
	}
	// The store would fill a gap with the refusal, so that must go first. A trace that meets the repair may leave it on a dark route.
	stored := v.Stored(d)
	if stored.Stop != route.Dark || len(stored.Hops) > len(gap.Hops) {
		gap.Stop = route.Dark
	}
	if stored.Stop != route.Dark {
		return gap, v.silences.spared.Contains(uint32(d)), true
	}
	return gap, v.silenceCounts(now, d, by), true
}
