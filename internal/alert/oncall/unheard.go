package oncall

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const rollCallEvery = 5 * time.Second

// callRoll finds which vantage points are heard.
func (w *watcher) callRoll(l *looking) (alert.RollCall, error) {
	vps, err := remember(l, question{topic: callsOfProbers}, rollCallEvery, func() ([]*api.VantagePoint, error) { return l.Host.Probing(l.ctx) })
	if err != nil {
		return nil, err
	}
	roll, last := make(alert.RollCall, len(vps)), w.callers
	w.callers = map[string]alert.Caller{}
	for i, vp := range vps {
		if roll[i] = (alert.Caller{VantagePoint: vp, Since: l.now}); !vp.GetOnline() {
			roll[i].Excused, roll[i].Weight = l.mayBeCutOff(vp), float64(vp.GetPaths())+l.extraWeight()
		}
		switch was, known := last[vp.GetName()]; {
		case !known:
			roll[i].Since = l.state.FoundSince(vp, l.now)
		case was.GetOnline() == vp.GetOnline():
			roll[i].Since, roll[i].Before = was.Since, was.Before
		case was.GetOnline() && was.Before != 0 && l.now.Sub(was.Since) < alert.HeardFor:
			roll[i].Since = was.Before
		default:
			roll[i].Before = was.Since
		}
		w.callers[vp.GetName()] = roll[i]
	}
	return roll, nil
}

// mayBeCutOff reports whether a window allows that. It may name the vantage point, or the first hop of nearly all its routes.
func (l *looking) mayBeCutOff(vp *api.VantagePoint) bool {
	if !slices.ContainsFunc(l.state.Windows, func(w *alert.Window) bool { return w.AllowsOutages(l.now) }) {
		return false
	}
	// If its routes cannot be read, it is in doubt, and pages unless it is named.
	allowed, _ := remember(l, question{topic: shiftsOfPaths, told: vp.GetName()}, describeEvery, func() (bool, error) {
		t, site := l.Annotator().Territory, alert.Site{VantagePoints: []string{vp.GetName()}, AtRouter: true}
		site.Scopes = l.scopes(t.Inventory)
		req := &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: vp.GetName()}, Routes: true, OneIn: vp.GetPaths() / shiftsRead}
		err := l.EachPath(l.ctx, req, func(p *api.Path) {
			var places []alert.Place
			if hops := host.HopsOf(p.GetRoute()).Hops; len(hops) > 0 && hops[0].Answers() {
				places = t.LinkInto(route.Silent, hops[0])
			}
			site.Shifts = append(site.Shifts, places)
		})
		return l.state.AllowsOutage(site, l.now), err
	})
	return allowed
}

// extraWeight returns by how much the destinations that weigh over 1 do so.
func (l *looking) extraWeight() float64 {
	extra, _ := remember(l, question{topic: weightOfPaths}, recountEvery, func() (sum float64, _ error) {
		var weights *catalog.Weights
		l.Peek(func(c *catalog.State) { weights = c.Weights() })
		for _, weight := range weights.Unusual() {
			sum += max(weight-1, 0)
		}
		return sum, nil
	})
	return extra
}
