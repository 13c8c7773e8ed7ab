package oncall

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// An event closes when most of its paths are back, or when it has lasted long enough. A rule's own paths may be among the rest.

// checksWithin is how long an alert waits for each path's own check after an outage, before others may speak for it.
const checksWithin = 10 * time.Minute

// cutOff finds whether an event that is over has left enough paths unreachable to match one of some rules still.
func (l *looking) cutOff(s *alert.Sight, rules []string) error {
	if !l.cfg.Over(s.Event, l.now.Std()) {
		return l.traceInHold(s.Event, rules)
	}
	// What one round of a flap left behind is no change in the next, and so not among its paths.
	rounds := host.RoundsOf(s.Event)
	if len(rounds) > impact.RoundsAssessed {
		rounds = slices.Delete(rounds, 1, len(rounds)-impact.RoundsAssessed+1)
	}
	onOutages := slices.DeleteFunc(l.cfg.InForce(), func(r alert.Rule) bool { return r.MinUnreachable == 0 || !slices.Contains(rules, r.Name) })
	for _, rule := range onOutages {
		if len(s.Steps[rule.Name]) > 0 {
			rule = rule.Regardless()
		}
		for _, round := range slices.Backward(rounds) {
			n, err := l.stillMatches(rule, round)
			if err != nil {
				return err
			}
			if s.CutOff = max(s.CutOff, n); n > 0 {
				s.Holding[rule.Name] = n
				break
			}
		}
	}
	for _, rule := range onOutages { // one customer's paths hold no other's rule
		if at := recovery.UndoneAt(s.Event); at != 0 && (s.CutOff > 0 || l.state.CarriesSum(s.Event.GetId())) && s.Holding[rule.Name] == 0 {
			s.Calm[rule.Name] = at
		}
	}
	return nil
}

// traceInHold has the rules' paths traced after an undo, so that the answer is there when the hold ends.
func (l *looking) traceInHold(e *api.Event, rules []string) error {
	for _, rule := range l.cfg.InForce() {
		if recovery.UndoneAt(e) != 0 && rule.MinUnreachable > 0 && slices.Contains(rules, rule.Name) {
			if _, err := l.stillMatches(rule, e); err != nil {
				return err
			}
		}
	}
	return nil
}

// outlasting adds the events that settled under a window, and whose paths are still cut off when it has ended.
// Such an event is no longer open, so nothing else would judge it again.
func (l *looking) outlasting() error {
	for _, w := range l.state.Windows {
		if _, ends := w.Alarm(); l.now >= ends || !w.Settled {
			continue
		}
		for _, rule := range l.cfg.InForce() {
			if rule.MinUnreachable == 0 || w.Plan.Is.GetAftermath().GetPaths() < rule.MinUnreachable {
				continue
			}
			if err := l.outlast(w.Plan.Is, rule); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
				return err
			}
		}
	}
	return nil
}

func (l *looking) outlast(w *api.Window, rule alert.Rule) error {
	events, err := remember(l, question{topic: eventsOfWindow, rule: w.GetName() + "\n" + rule.Name}, recountEvery, func() ([]*api.Event, error) {
		return l.AllEvents(l.ctx, &api.ListEventsRequest{Since: w.GetStart(), Until: w.GetEnd(), Filter: rule.Filter(), MinPaths: rule.Least(0)})
	})
	for _, e := range events {
		goesOn := func(other *alert.Window) bool {
			return !other.Sealed && slices.Contains(other.Plan.Is.GetEventIds(), e.GetId())
		}
		if !alert.Lasted(e, l.now) || !slices.Contains(w.GetEventIds(), e.GetId()) || slices.ContainsFunc(l.state.Windows, goesOn) {
			continue
		}
		n, err := l.stillMatches(rule, e)
		if err := l.setAside(e.GetId(), err); err != nil {
			return err
		}
		if n > 0 {
			s := l.sight(e)
			s.Rules, s.Outlasting = append(s.Rules, rule.Name), append(s.Outlasting, rule.Name)
		}
	}
	return err
}

// stillMatches returns how many paths a round has left unreachable, if they match a rule, or else zero.
func (l *looking) stillMatches(rule alert.Rule, round *api.Event) (uint32, error) {
	x, err := l.stillCutOff(rule, round)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // the round or the vantage point may be gone
		return 0, err
	}
	if !rule.Matches(x) {
		return 0, nil
	}
	return x.Unreachable, nil
}

func (l *looking) stillCutOff(rule alert.Rule, round *api.Event) (alert.Extent, error) {
	x, err := remember(l, about(round, leftCutOff, rule.Name), describeEvery, func() (alert.Extent, error) {
		return l.stillUnreachable(l.ctx, round, rule.Filter())
	})
	if err == nil && x.Unreachable > 0 {
		x.Tracked, err = l.tracked(rule)
	}
	return x, err
}

// stillUnreachable measures a round with the routes that its paths have now, and has those traced that it is not sure of.
// A path that nothing has shown to have moved since stays where the round put it.
func (l *looking) stillUnreachable(ctx context.Context, round *api.Event, filter *api.PathFilter) (alert.Extent, error) {
	return l.unreachableOf(ctx, round, filter, func(paths []*api.Path, sample digest.Sample) error {
		tracked, found := map[*api.Path]*api.Path{}, map[*api.Path]recovery.Whereabouts{}
		if err := l.EachAsItIs(ctx, paths, func(p, now *api.Path) { tracked[p] = now }); err != nil {
			return err
		}
		var wanted []*api.Path
		for i, p := range paths {
			now := tracked[p]
			switch measured := wire.Time(now.GetRoute().GetMeasuredAt()); {
			case now == nil:
				sample.Dismiss(i)
			case measured > recovery.LastSign(round, p):
				was := sample.IsCutOff(i)
				if sample.Revise(i, host.HopsOf(now.GetRoute())); sample.IsCutOff(i) {
					if found[p] = recovery.Away; l.now.Sub(measured) > recountEvery {
						wanted = append(wanted, p)
					}
				} else if was {
					found[p] = recovery.Back
				}
			case sample.IsCutOff(i):
				found[p], wanted = recovery.Untraced(round, p, now), append(wanted, p)
				if !now.GetCurrent() && l.now.Sub(recovery.UndoneAt(round)) < checksWithin {
					found[p] = recovery.Unprobed
				}
			}
		}
		recovery.Withhold(paths, found)
		for i, p := range paths {
			if found[p] == recovery.Presumed {
				sample.Dismiss(i)
			}
		}
		if round.GetClosedAt() != nil {
			l.Summons.Call(fmt.Sprint("alert ", round.GetId(), round.GetRound(), filter), wanted, summons.Most)
		}
		return nil
	})
}

// unreachableOf measures a round by a sample of its paths, once that has been amended.
func (d *Desk) unreachableOf(ctx context.Context, round *api.Event, filter *api.PathFilter, amend func([]*api.Path, digest.Sample) error) (x alert.Extent, err error) {
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: round.GetId(), Round: round.GetRound(), Filter: filter, Top: 1})
	if err != nil {
		return x, err
	}
	sample, paths, err := d.Sample(ctx, res.GetEvent(), filter)
	if err != nil {
		return x, err
	}
	if err := amend(paths, sample); err != nil {
		return x, err
	}
	var weights *catalog.Weights
	d.Peek(func(c *catalog.State) { weights = c.Weights() })
	x.Paths, x.Weight = res.GetEvent().GetTally().GetReported(), res.GetWeight()
	x.Unreachable, x.UnreachableWeight = sample.Impact(x.Paths).GetUnreachable(), x.Weight*sample.UnreachableShare(x.Paths, weights.Of)
	return x, nil
}
