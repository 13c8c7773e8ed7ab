package plan

import (
	"maps"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A path that was refused beyond a gap is back when it is silent there again. But a router that rations its refusals
// is silent to most probes too. So silence counts only once that router has refused none of those paths for a while.

const refusalsOver = 5 * time.Second

// refusers holds when each hop last refused such a path, or sent one round a loop.
type refusers map[route.Addr]route.Time

func (p *Planner) noteRefusal(now route.Time, v *vantage, f *shard.Finding) {
	t := f.Result.Trace
	if f.Result.Manner != probe.Refused && (t == nil || t.Route.Stop != route.Unreachable && t.Route.Stop != route.Loop) {
		return
	}
	if _, by, ok := v.GapBefore(f.Dest); ok {
		if p.refusers == nil {
			p.refusers = refusers{}
		}
		maps.DeleteFunc(p.refusers, func(_ route.Addr, at route.Time) bool { return now.Sub(at) > refusalsOver })
		p.refusers[by] = now
	}
}

// usualEnd returns the route to trace a broken path against, if that is not its stored one. Against a route with a gap, silence is no outage.
func (p *Planner) usualEnd(now route.Time, v *vantage, t task) (route.Route, bool) {
	if t.kind == probe.Check {
		return route.Route{}, false
	}
	d := t.dest
	if gap, by, ok := v.GapBefore(d); ok {
		return gap, v.stored(d).Stop == route.Dark && p.ceased(now, by)
	}
	if was, ok := p.beforeRemoval(v, d); ok {
		return was, true
	}
	return v.uncut(d)
}

func (p *Planner) ceased(now route.Time, refuser route.Addr) bool {
	return now.Sub(max(p.refusers[refuser], p.start)) > refusalsOver
}

// silentAgain reports whether a trace has only missed a refusal that has ceased.
func (p *Planner) silentAgain(now route.Time, v *vantage, d routeset.Dest, r route.Route) bool {
	gap, by, ok := v.GapBefore(d)
	return ok && r.Stop == route.Dark && r.Last() == gap.Last() && p.ceased(now, by)
}
