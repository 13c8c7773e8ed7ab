package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// SteadySince returns a time from which a path is known to have had the route that a change took it off.
// It is zero if none is known, or if the change leads back to hops that the path had before, other than on a detour.
// It may read rows.
func (s *State) SteadySince(vp *VantagePoint, key ChangeKey) (since route.Time) {
	c := vp.course(key.Dest)
	i := c.find(key.At)
	if i <= 0 {
		return 0
	}
	old := c.lastChange(i - 1)
	joined := slices.DeleteFunc(slices.Clone(c[i].route.Hops), func(hop route.Addr) bool { return !hop.Answers() || c[i-1].route.Crosses(hop) })
	if slices.ContainsFunc(c[:old], func(g leg) bool { return g.event == 0 && slices.ContainsFunc(joined, g.route.Crosses) }) {
		return 0
	}
	if old > 0 {
		return c[old].began
	}
	// A course says only when its first route was last traced. Rows that cannot be read stop the server.
	if since = c[0].at; key.At.Sub(since) < coursesKept {
		_ = s.timelines(vp, []routeset.Dest{key.Dest}, readFrom(key.At.Add(-coursesKept), false), func(_ routeset.Dest, line timeline) {
			for _, p := range slices.Backward(line) {
				if p.At < since && p.kind != asideRow {
					if !alike(p.Route, c[0].route) {
						return
					}
					since = p.At
				}
			}
		})
	}
	return since
}
