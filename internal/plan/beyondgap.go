package plan

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A path that was refused beyond a gap is back when it is silent there again. But a router that rations its refusals
// is silent to most probes too. So silence counts only once that router has refused none of those paths for a while,
// or once it has passed the test in silences.go.

// A router has ceased to refuse after leastQuiet, or longer if its refusals have been few and far between.
const leastQuiet, mostQuiet = 5 * time.Second, 30 * time.Second

// refusers holds the last such path that each hop has refused or sent round a loop, by vantage point, and under nil for any.
type refusers map[refuser]refusal

type refuser struct {
	hop route.Addr
	v   *vantage
}

type refusal struct {
	path
	at route.Time
	// silence is when some path was first found silent since, and quiet is for how long all must be.
	silence route.Time
	quiet   time.Duration
}

func (r refusal) over(now route.Time) bool { return now.Sub(r.at) > max(r.quiet, leastQuiet) }

func (rs refusers) note(now route.Time, by refuser, o path) {
	last := rs[by]
	if now.Sub(last.at) > 2*max(last.quiet, leastQuiet) {
		last.quiet = 0
	} else if last.silence != 0 {
		last.quiet = min(max(last.quiet, 4*now.Sub(last.at)), mostQuiet)
	}
	rs[by] = refusal{path: o, at: now, quiet: last.quiet}
}

// noteSilence starts the wait for a hop's next refusal. Time in which the vantage point sent nothing does not count.
func (rs refusers) noteSilence(now route.Time, v *vantage, by route.Addr) {
	if last := rs[refuser{by, nil}]; last.silence == 0 || last.silence < v.returned {
		last.silence = now
		rs[refuser{by, nil}] = last
	}
}

func (p *Planner) forgetRefusals(now route.Time) {
	maps.DeleteFunc(p.rationedAfter, func(_ route.Addr, at route.Time) bool { return now.Sub(at) > leastQuiet })
	maps.DeleteFunc(p.refusers, func(_ refuser, r refusal) bool { return now.Sub(max(r.at, r.silence)) > remembered })
}

// noteRefusal takes in a result that may show a path to be refused beyond a gap, or silent there.
func (p *Planner) noteRefusal(now route.Time, v *vantage, f *shard.Finding) {
	const rationSign, longestWait = 3, 16 * time.Second
	t, s, d := f.Result.Trace, &v.silences, f.Dest
	if f.Result.Manner != probe.Refused && (t == nil || !t.Route.Stop.Broken()) {
		return
	}
	gap, by, ok := v.GapBefore(d)
	if !ok {
		if t == nil && v.stored(d).Stop == route.Gap {
			if s.broken.Add(uint32(d)); v.claimed(d) > 0 {
				p.refusers.note(now, refuser{f.Result.Hop, nil}, path{v, d})
				p.refusers.note(now, refuser{f.Result.Hop, v}, path{v, d})
			}
		}
		return
	}
	if t != nil && t.Route.Stop == route.Unreachable && f.Result.Unanswered >= rationSign {
		p.rationedAfter[gap.Last()] = now
	}
	if r := v.chores.short[d]; r.wait > longestWait { // the watch cannot notice its repair
		v.chores.short[d] = retrial{r.due, longestWait}
	}
	switch {
	case t == nil || t.Route.Stop != route.Dark && (len(t.Details) == 0 || !t.Details[len(t.Details)-1].Carried):
		p.refusers.note(now, refuser{by, nil}, path{v, d})
		p.refusers.note(now, refuser{by, v}, path{v, d})
		s.drop(d)
	case p.silenceCounts(now, v, d, by):
		if f.Change != nil { // it has only now lost its refusal
			v.chores.add(suspect{dest: d})
		}
	default:
		p.refusers.noteSilence(now, v, by)
		s.add(d, by)
	}
}

// futile reports whether a trace would find an event's path as it always was, whether or not it is being refused.
// That would pass for its having stayed, or come back.
func (p *Planner) futile(now route.Time, v *vantage, t task) bool {
	d := t.dest
	if t.kind == probe.Check || v.silences.broken.CheckedRemove(uint32(d)) || len(p.rationedAfter) == 0 && v.claimed(d) == 0 || t.purpose == probe.Request {
		return false
	}
	for _, a := range v.accounts {
		// The ration may not be known, as to a new leader.
		if x := &a.e.Example; x.Old.Stop == route.Gap && x.New.Stop == route.Unreachable && now.Sub(a.e.Began) > 2*leastQuiet &&
			a.reported.Contains(uint32(d)) && len(v.detours[d]) == 0 && v.stored(d).Stop == route.Gap && v.stored(d).Last() == x.Old.Last() && x.New.Crosses(x.Old.Last()) {
			p.refusers.noteSilence(now, v, x.New.Last())
			return !p.ceased(now, v, x.New.Last())
		}
	}
	return p.mayBeRefused(now, v, d) && slices.ContainsFunc(v.accounts, func(a *account) bool { return a.e.cuts() && a.covered.Contains(uint32(d)) })
}

func (p *Planner) mayBeRefused(now route.Time, v *vantage, d routeset.Dest) bool {
	r := v.stored(d)
	return r.Stop == route.Gap && now.Sub(p.rationedAfter[r.Last()]) < leastQuiet && len(v.detours[d]) == 0
}

// seekRefusal checks one of an outage's paths again, if only a rationed refusal can show that it has been hit. It reports whether there is one.
func (p *Planner) seekRefusal(now route.Time, v *vantage) bool {
	for i := 0; i < len(v.accounts) && len(p.rationedAfter) > 0; i++ {
		e := v.accounts[i].e
		if !e.cuts() || !slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.age(now) <= pursuit }) {
			continue
		}
		// Only the ledger has them all. Some were taken to have stayed, since the last hop before their gap still answers.
		mute := e.ledger().Account(v.VantagePoint).Paths(ledger.NoAnswer)
		if mute.IsEmpty() {
			continue
		}
		if d := p.some(mute); p.mayBeRefused(now, v, d) {
			if len(v.wayChecks) == 0 {
				v.wayChecks = append(v.wayChecks, checkTask(d, ttls{route.MaxHops}, probe.Verify, func(now route.Time, f *shard.Finding) {
					if f != nil {
						p.watched(now, v, f)
					}
				}))
			}
			return true
		}
	}
	return false
}

// usualEnd returns the route to trace a broken path against, if that is not its stored one. Against a route with a gap, silence is no outage.
func (p *Planner) usualEnd(now route.Time, v *vantage, t task) (route.Route, bool) {
	if t.kind == probe.Check {
		return route.Route{}, false
	}
	d := t.dest
	if gap, by, ok := v.GapBefore(d); ok {
		if v.stored(d).Stop != route.Dark {
			gap.Stop = route.Dark // the store would fill a gap with the refusal, so that must go first
			return gap, v.silences.spared.Contains(uint32(d))
		}
		return gap, p.silenceCounts(now, v, d, by)
	}
	if was, ok := p.beforeRemoval(v, d); ok {
		return was, true
	}
	return v.uncut(d)
}

func (p *Planner) ceased(now route.Time, v *vantage, by route.Addr) bool {
	last := p.refusers[refuser{by, nil}]
	return last.over(now) && last.silence != 0 && now.Sub(max(last.silence, v.returned)) > leastQuiet && now.Sub(v.LastResult) <= absentAfter
}

func (p *Planner) silenceCounts(now route.Time, v *vantage, d routeset.Dest, by route.Addr) bool {
	return p.ceased(now, v, by) || v.silences.spared.Contains(uint32(d))
}

// silentAgain reports whether a trace has only missed a refusal that has ceased.
func (p *Planner) silentAgain(now route.Time, v *vantage, d routeset.Dest, r route.Route) bool {
	gap, by, ok := v.GapBefore(d)
	return ok && r.Stop == route.Dark && r.Last() == gap.Last() && p.silenceCounts(now, v, d, by)
}

// wasCutOff reports whether the event is an outage, and a trace has shown the path in it, which is now stored with its usual gap again.
func (a *account) wasCutOff(d routeset.Dest) bool {
	return a.e.cuts() && a.shown.Contains(uint32(d)) && a.v.EverCut().Contains(uint32(d)) && a.v.stored(d).Stop == route.Gap
}
