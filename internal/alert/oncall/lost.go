package oncall

import (
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// A shard that has lost its data knows neither an event's paths nor their usual routes. The catalog still has one of each,
// in the event's example, so that path stands in for those that were lost.

// lostAndAway reports whether an event has lost paths that may still matter to some rules.
func (l *looking) lostAndAway(e *api.Event, rules []string) (bool, error) {
	aboutOutages := slices.ContainsFunc(l.cfg.InForce(), func(r alert.Rule) bool { return r.MinUnreachable > 0 && slices.Contains(rules, r.Name) })
	age := l.now.Sub(wire.Time(e.GetBeganAt()))
	if e.GetTally().GetShardsLost() == 0 || !aboutOutages && age >= event.SettleAfter {
		return false, nil
	}
	return remember(l, about(e, exampleAway, ""), describeEvery, func() (away bool, err error) {
		res, err := l.host.GetEvent(l.ctx, &api.GetEventRequest{Id: e.GetId()})
		if err != nil {
			return false, err
		}
		example := res.GetExample()
		usual := hopsOf(example.GetPrevious())
		// A detour may be for good, and says nothing of the others' reach once it is the normal route.
		mustReturn := route.ReachOf(usual, hopsOf(example.GetRoute())) == route.AsFar && undoneAt(e) == 0 && age < event.HomeKeptFor
		paths := []*api.Path{{VantagePoint: example.GetVantagePoint(), Destination: example.GetDestination()}}
		err = l.eachAsItIs(l.ctx, paths, func(_, now *api.Path) {
			r := hopsOf(now.GetRoute())
			away = wire.Time(now.GetRoute().GetMeasuredAt()) <= wire.Time(e.GetBeganAt()) ||
				route.ReachOf(usual, r) != route.AsFar || mustReturn && len(route.Diff(usual, r)) > 0
		})
		if away {
			l.summons.call(fmt.Sprint("example ", e.GetId()), paths, 1)
		}
		if connect.CodeOf(err) == connect.CodeNotFound { // its vantage point is gone
			return false, nil
		}
		return away, err
	})
}
