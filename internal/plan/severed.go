package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watched"
)

// noticeSevered has a few paths traced when a site is cut off over their IP version alone.
// They may be so small a part of its paths that the watch would not come to them for minutes.
func (p *Planner) noticeSevered(v *vantage) {
	was := v.chores.severed
	v.chores.severed = slices.ContainsFunc(v.Stops.Sides, func(s watched.Stops) bool { return s.Doing == watched.CutOff })
	if was || !v.chores.severed {
		return
	}
	var cut []routeset.Dest
	for d := range routeset.Dests(v.Routes.Tracked()) {
		if v.Stops.Side(p.table.Addr(d)).Doing == watched.CutOff {
			cut = append(cut, d)
		}
	}
	for i, n := 0, min(len(cut), hintPaths); i < n; i++ {
		v.hinted.add(0, hintedTrace(cut[i*len(cut)/n], 0))
	}
}
