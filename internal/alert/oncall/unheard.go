package oncall

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

const rollCallEvery = 5 * time.Second

// callRoll finds which vantage points are heard. No prober can be while the servers are down, so each lapse starts the count again.
func (w *watcher) callRoll(l *looking) (alert.RollCall, error) {
	if l.look.Upgrading {
		return nil, nil
	}
	vps, err := remember(l, question{topic: callsOfProbers}, rollCallEvery, func() ([]*api.VantagePoint, error) { return l.host.Probing(l.ctx) })
	if err != nil {
		return nil, err
	}
	roll, last := make(alert.RollCall, len(vps)), w.callers
	w.callers = map[string]alert.Caller{}
	for i, vp := range vps {
		roll[i] = alert.Caller{VantagePoint: vp, Since: l.now, Excused: !vp.GetOnline() && l.mayBeCutOff(vp.GetName())}
		if was, known := last[vp.GetName()]; known && was.GetOnline() == vp.GetOnline() {
			roll[i].Since = was.Since
		}
		w.callers[vp.GetName()] = roll[i]
	}
	return roll, nil
}

func (l *looking) mayBeCutOff(vp string) bool {
	return slices.ContainsFunc(l.state.Windows, func(w *alert.Window) bool {
		plan := w.Plan.Is
		return !w.Sealed && wire.Time(plan.GetStart()) <= l.now && l.now.Sub(wire.Time(plan.GetEnd())) < alert.CountWithin &&
			plan.GetAllowUnreachable() && slices.Contains(plan.GetVantagePoints(), vp) && !l.annotator().inventory.scope(plan.GetHops()).Private
	})
}
