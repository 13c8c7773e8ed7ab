package oncall

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// The paths that an undo leaves cut off become an event of their own, while they also hold the first event's alert.
// It is one failure, and pages once.

// toldAlready reports whether an event matches a rule only by paths for which an earlier event's alert fires.
func (l *looking) toldAlready(rule alert.Rule, e *api.Event, x alert.Extent) (bool, error) {
	underRule := func(a *alert.Alert) bool { return slices.Contains(a.Rules, rule.Name) }
	its := func(a *alert.Alert) bool { return underRule(a) && a.Event == e.GetId() && a.Closed == 0 }
	if slices.ContainsFunc(l.state.Alerts, its) {
		return false, nil
	}
	counted := func(x alert.Extent) uint32 {
		if rule.MinUnreachable > 0 {
			return x.Unreachable
		}
		return x.Paths
	}
	for _, a := range l.state.Alerts {
		if !underRule(a) || a.Event == e.GetId() || a.Ended == 0 || a.Closed != 0 && a.Closed < wire.Time(e.GetOpenedAt()) {
			continue
		}
		holds := func(r alert.Rule) bool { return r.MinUnreachable > 0 && slices.Contains(a.Rules, r.Name) }
		if !slices.ContainsFunc(l.cfg.InForce(), holds) { // it will close, though its paths are cut off
			continue
		}
		q := about(e, beyondEarlierEvent, rule.Name)
		q.earlier, q.paths = a.Event, counted(x)
		fresh, err := remember(l, q, describeEvery, func() (alert.Extent, error) { return l.untold(l.ctx, e, a.Event, rule) })
		if connect.CodeOf(err) == connect.CodeNotFound {
			continue
		} else if err != nil {
			return false, err
		}
		if fresh.Tracked = x.Tracked; rule.Matches(fresh) || counted(fresh) > counted(x)/10 {
			continue
		}
		if a.Closed == 0 {
			return true, nil
		}
		// That alert no longer speaks for any that are cut off still.
		still, err := l.stillMatches(rule, e)
		return still == 0, err
	}
	return false, nil
}

// untold is beyond for a rule. One that counts all moved paths does not count those either.
func (d *Desk) untold(ctx context.Context, e *api.Event, earlier uint64, rule alert.Rule) (alert.Extent, error) {
	x, err := d.beyond(ctx, e, earlier, rule.Filter())
	if err != nil || rule.MinUnreachable > 0 {
		return x, err
	}
	all, err := d.unreachableOf(ctx, e, rule.Filter(), func([]*api.Path, digest.Sample) error { return nil })
	if all.Unreachable > x.Unreachable {
		x.Paths -= min(x.Paths, all.Unreachable-x.Unreachable)
		x.Weight = max(0, x.Weight-all.UnreachableWeight+x.UnreachableWeight)
	}
	return x, err
}

// beyond measures an event without the paths that an earlier one cut off at the same place, and that were not seen to be back between.
func (d *Desk) beyond(ctx context.Context, e *api.Event, earlier uint64, filter *api.PathFilter) (alert.Extent, error) {
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: earlier})
	if err != nil {
		return alert.Extent{}, err
	}
	rounds := slices.DeleteFunc(host.RoundsOf(res.GetEvent()), func(r *api.Event) bool {
		return recovery.UndoneAt(r) == 0 || recovery.UndoneAt(r) > wire.Time(e.GetOpenedAt())
	})
	return d.unreachableOf(ctx, e, filter, func(paths []*api.Path, sample digest.Sample) error {
		if len(rounds) == 0 {
			return nil
		}
		round, index := rounds[len(rounds)-1], map[host.Place]int{}
		req := &api.ListPathsRequest{EventId: round.GetId(), Round: round.GetRound(), States: host.Reported, Filter: filter, Routes: true}
		for i, p := range paths[:min(len(paths), host.MostNamed)] {
			if wire.TracedAt(p.GetOldRoute()) <= wire.Time(round.GetBeganAt()) {
				req.Only = append(req.Only, &api.PathKey{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
				index[host.PlaceOf(p)] = i
			}
		}
		if len(index) == 0 {
			return nil
		}
		return d.EachPath(ctx, req, func(then *api.Path) {
			if i, asked := index[host.PlaceOf(then)]; asked && sameBreak(then.GetNewRoute(), paths[i].GetNewRoute()) {
				sample.Dismiss(i)
			}
		})
	})
}

// sameBreak reports whether two routes break off after one router, or in one loop. Most paths are not traced between
// two failures, so this is all that tells a second from the rest of the first. If it is in doubt, the second pages.
func sameBreak(first, second *api.Route) bool {
	a, b := host.HopsOf(first), host.HopsOf(second)
	endsOn := func(r, other route.Route) bool { return len(r.Hops) == 0 || other.Crosses(r.At(len(r.Hops))) }
	return a.Stop.Broken() && b.Stop.Broken() && endsOn(a, b) && endsOn(b, a)
}

// relapsed reports whether a round matches a rule by more than the paths that were left to hold its event's alert.
func (l *looking) relapsed(rule alert.Rule, e *api.Event, x alert.Extent) (bool, error) {
	left, inferred := l.state.RemnantOf(e.GetId(), rule.Name), e.GetTally().GetStates()[api.Name(api.PathState_PATH_STATE_INFERRED_CHANGED)]
	verified := e.GetTally().GetReported() - inferred
	guessed := verified <= left && inferred > verified // from those very paths, perhaps
	if left == 0 || guessed || l.cfg.Over(e, l.now.Std()) {
		return false, nil
	}
	q := about(e, beyondEarlierEvent, rule.Name)
	q.earlier, q.paths = e.GetId(), x.Unreachable
	fresh, err := remember(l, q, describeEvery, func() (alert.Extent, error) { return l.beyond(l.ctx, e, e.GetId(), rule.Filter()) })
	fresh.Tracked = x.Tracked
	return rule.Matches(fresh) || min(x.Unreachable, x.Paths) > 2*left, err // few of a large event's paths are seen between two rounds
}
