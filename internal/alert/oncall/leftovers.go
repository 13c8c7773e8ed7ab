package oncall

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// An event closes when most of its paths are back, or when it has lasted long enough. A rule's own paths may be among the rest.

// checksWithin is how long an alert waits for each path's own check after an outage, before others may speak for it.
const checksWithin = 10 * time.Minute

// leftover is what a closed round has left cut off, or not seen to be back.
type leftover struct {
	paths uint32
	// back counts the others that it had cut off. away says that a trace has found one cut off still.
	back uint32
	away bool
}

// leftBy returns what the last of an event's closed rounds to leave anything has left.
func (r *ruling) leftBy(e *api.Event) (left leftover, err error) {
	// What one round of a flap left behind is no change in the next, and so not among its paths.
	rounds := host.RoundsOf(e)
	if len(rounds) > impact.RoundsAssessed {
		rounds = slices.Delete(rounds, 1, len(rounds)-impact.RoundsAssessed+1)
	}
	for _, round := range slices.Backward(rounds) {
		its, err := remember(r.looking, about(round, leftCutOff, r.rule.Name), describeEvery, func() (leftover, error) { return r.leftByRound(round) })
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // the round may be gone
			return left, err
		}
		if its.paths > left.paths {
			left = its
		}
		if left.paths >= r.rule.Least(r.tracked) {
			break
		}
	}
	return left, nil
}

// leftByRound measures a round with the routes that its paths have now, and has those traced that it is not sure of.
// A path that nothing has shown to have moved since stays where the round put it.
func (r *ruling) leftByRound(round *api.Event) (left leftover, _ error) {
	filter := r.rule.Filter()
	res, err := r.Host.GetEvent(r.ctx, &api.GetEventRequest{Id: round.GetId(), Round: round.GetRound(), Filter: filter, Top: 1})
	if err != nil {
		return left, err
	}
	sample, _, paths, err := r.SampleWithRider(r.ctx, res.GetEvent(), filter)
	if err != nil {
		return left, err
	}
	tracked, found := map[*api.Path]*api.Path{}, map[*api.Path]recovery.Whereabouts{}
	if err := r.EachAsItIs(r.ctx, paths, func(p, now *api.Path) { tracked[p] = now }); err != nil {
		return left, err
	}
	whole, err := r.Host.GetEvent(r.ctx, &api.GetEventRequest{Id: round.GetId(), Round: round.GetRound(), Top: 1})
	if err != nil {
		return left, err
	}
	all := res.GetEvent().GetTally().GetReported()
	worst := sample.Impact(all).GetUnreachable()
	var wanted []*api.Path
	for i, p := range paths {
		now := tracked[p]
		switch measured := wire.Time(now.GetRoute().GetMeasuredAt()); {
		case now == nil || excluded(now):
			sample.Dismiss(i)
		case measured > recovery.LastSign(round, p):
			was := sample.IsCutOff(i)
			if sample.Revise(i, host.HopsOf(now.GetRoute())); sample.IsCutOff(i) {
				if found[p], left.away = recovery.Away, true; r.now.Sub(measured) > recountEvery {
					wanted = append(wanted, p)
				}
			} else if was {
				found[p] = recovery.Back
			}
		case sample.IsCutOff(i):
			found[p], wanted = recovery.Untraced(round, p, now), append(wanted, p)
			// Random checks may show that too few are left to matter to this rule, even if all were its own.
			mostLeft := now.GetPresumedBack().GetMostAway() * float64(whole.GetEvent().GetTally().GetReported())
			vouched := mostLeft > 0 && mostLeft < float64(r.rule.Least(r.tracked))
			if !now.GetCurrent() && !vouched && r.now.Sub(recovery.UndoneAt(round)) < checksWithin {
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
	r.Summons.CallSince(fmt.Sprint("alert ", round.GetId(), round.GetRound(), filter), wanted, summons.Most, max(wire.Time(round.GetClosedAt()), r.now.Add(-recountEvery)))
	left.paths = sample.Impact(all).GetUnreachable()
	left.back = worst - min(worst, left.paths)
	return left, nil
}

// noteEnd says when the last of a told outage's events closed, and how far the checks of its paths have come.
func (r *ruling) noteEnd(o *alert.Outage, a *alert.Alert) error {
	// leastChecks are not worth a notice, and the rest are traced in a moment.
	const leastChecks = recovery.LeastWitnesses
	var ended route.Time
	var all leftover
	for _, id := range slices.Concat(a.Claim.Events, a.Parts, o.Cuts.Events()) {
		if e := r.events[id]; e != nil && e.GetClosedAt() == nil {
			return nil
		} else if e != nil { // one that has settled leaves nothing to wait for
			ended = max(ended, cmp.Or(recovery.UndoneAt(e), wire.Time(e.GetClosedAt()).Add(-event.SettleAfter)))
		}
	}
	for _, id := range o.Cuts.Events() {
		if e := r.events[id]; recovery.UndoneAt(e) != 0 && r.tolls[id] != nil {
			left, err := r.leftBy(e)
			if err := r.setAside(id, err); err != nil {
				return err
			}
			all = leftover{paths: all.paths + left.paths, back: all.back + left.back, away: all.away || left.away}
		}
	}
	since := slices.DeleteFunc(slices.Clone(o.Cuts), func(c outage.Cut) bool { return c.Paths == 0 || c.Traced <= ended })
	all.away, o.Outlives = all.away || len(since) > 0, r.holdsByCount(since) && !r.look.Mixed
	if o.Ended = ended; o.Holds && !all.away && min(all.back, all.paths) >= leastChecks {
		o.Recovering = fmt.Sprintf("%s of %s checked, all back", show.Number(all.back), show.Count(all.back+all.paths, "path"))
	}
	return nil
}
