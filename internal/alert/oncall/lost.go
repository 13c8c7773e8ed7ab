package oncall

import (
	"fmt"
	"math"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// A shard that has lost its data knows neither an event's paths nor their usual routes. The catalog still has some of each:
// an alert's witnesses or, failing those, the event's example. They stand in for the paths that were lost.

func witnessesOf(cuts outage.Cuts) alert.Witnesses {
	w := alert.Witnesses{Of: cuts.Most().Paths}
	for _, c := range cuts {
		if c.Paths > 0 {
			w.Paths = append(w.Paths, alert.Witness{VP: c.VP, Dest: c.Dest, Usual: c.Usual})
		}
	}
	return alert.Witnesses{}.With(w)
}

// noteLost finds the alerts with no event whose paths were lost at some time, and may be cut off still.
func (r *ruling) noteLost(at route.Time) error {
	for _, a := range r.claimants {
		if a.Event != 0 || at < a.Opened {
			continue
		}
		e := &api.Event{Id: a.ID, BeganAt: wire.Stamp(a.Opened)}
		if away, err := r.witnessesAway(e, r.rule, a.WitnessesFor(r.cfg.Config, r.rule.Name)); err != nil {
			return err
		} else if away {
			r.look.Lost = append(r.look.Lost, a.ID)
		}
	}
	return nil
}

// lostAndAway reports whether an event has lost paths that may still matter to some rules.
func (l *looking) lostAndAway(e *api.Event, rules []string) (away bool, err error) {
	if e.GetTally().GetShardsLost() == 0 {
		return false, nil
	}
	for _, rule := range l.cfg.InForce() {
		switch w := l.state.WitnessesOf(l.cfg.Config, e.GetId(), rule.Name); {
		case !slices.Contains(rules, rule.Name):
		case len(w.Paths) > 0:
			away, err = l.witnessesAway(e, rule, w)
		case rule.MinUnreachable > 0 || l.now.Sub(wire.Time(e.GetBeganAt())) < event.SettleAfter:
			away, err = l.exampleAway(e)
		}
		if away || err != nil {
			break
		}
	}
	return away, err
}

// witnessesAway reports whether enough of them to match a rule have yet to be traced as far as they used to get.
func (l *looking) witnessesAway(e *api.Event, rule alert.Rule, w alert.Witnesses) (bool, error) {
	tracked, err := l.tracked(rule)
	if err != nil {
		return false, err
	}
	return remember(l, about(e, lostPathsAway, rule.Name), describeEvery, func() (bool, error) {
		var paths, away []*api.Path
		usual, asked := map[*api.Path]route.Route{}, len(w.Paths)
		for _, x := range w.Paths {
			p := &api.Path{VantagePoint: string(x.VP), Destination: x.Dest.String()}
			paths, usual[p] = append(paths, p), x.Usual
		}
		err := l.EachAsItIs(l.ctx, paths, func(p, now *api.Path) {
			if excluded(now) {
				asked--
			} else if !getsAsFar(e, usual[p], now) {
				away = append(away, p)
			}
		})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // their vantage point may be gone
			return false, err
		}
		l.Summons.Call(fmt.Sprint("witnesses ", e.GetId(), rule.Name), away, summons.Most)
		// Their weights are not kept, and in doubt the alert holds.
		x := alert.Extent{Tracked: tracked, Paths: math.MaxUint32, UnreachableWeight: math.Inf(1)}
		x.Unreachable = uint32(math.Ceil(float64(w.Of) * float64(len(away)) / float64(max(asked, 1))))
		return rule.Matches(x), nil
	})
}

// excluded paths can never be traced, so waiting for one would hold an alert for good.
func excluded(now *api.Path) bool { return now.GetStaleness() == api.Staleness_STALENESS_EXCLUDED }

func getsAsFar(e *api.Event, usual route.Route, now *api.Path) bool {
	return !now.GetImported() && wire.Time(now.GetRoute().GetMeasuredAt()) > wire.Time(e.GetBeganAt()) && route.ReachOf(usual, host.HopsOf(now.GetRoute())) == route.AsFar
}

func (l *looking) exampleAway(e *api.Event) (bool, error) {
	age := l.now.Sub(wire.Time(e.GetBeganAt()))
	return remember(l, about(e, lostPathsAway, ""), describeEvery, func() (away bool, err error) {
		res, err := l.Host.GetEvent(l.ctx, &api.GetEventRequest{Id: e.GetId()})
		example := res.GetExample()
		if err != nil || example == nil {
			return false, err
		}
		usual := host.HopsOf(example.GetPrevious())
		// A detour may be for good, and says nothing of the others' reach once it is the normal route.
		mustReturn := route.ReachOf(usual, host.HopsOf(example.GetRoute())) == route.AsFar && recovery.UndoneAt(e) == 0 && age < event.HomeKeptFor
		paths := []*api.Path{{VantagePoint: example.GetVantagePoint(), Destination: example.GetDestination()}}
		err = l.EachAsItIs(l.ctx, paths, func(_, now *api.Path) {
			away = !excluded(now) && (!getsAsFar(e, usual, now) || mustReturn && len(route.Diff(usual, host.HopsOf(now.GetRoute()))) > 0)
		})
		if away {
			l.Summons.Call(fmt.Sprint("example ", e.GetId()), paths, 1)
		}
		if connect.CodeOf(err) == connect.CodeNotFound { // its vantage point is gone
			return false, nil
		}
		return away, err
	})
}
