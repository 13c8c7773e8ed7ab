package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// lastingBreak reports whether r, a path's stored route, has been traced again to the same loop or refusal, after routers had converged.
// An open event must have put the path there, since only then is its repair looked for.
func (v *VantagePoint) lastingBreak(d routeset.Dest, r route.Route) bool {
	if r.Stop != route.Loop && r.Stop != route.Unreachable || !v.courses.has(d) {
		return false
	}
	c := v.course(d)
	last := c[c.lastChange(len(c)-1)]
	measured, _ := v.Routes.Times(d)
	if last.fate != InEvent || measured.Sub(last.began) < traceSpan || v.Routes.Source(d) != routeset.Probed {
		return false
	}
	return slices.ContainsFunc(v.reporting(d), func(l *EventLedger) bool {
		since := l.began
		if last.began.Sub(since) >= convergedAfter {
			since = last.began // it may be a later step's doing, such as the repair's
		}
		return l.ID == last.event && measured.Sub(since) >= convergedAfter
	})
}
