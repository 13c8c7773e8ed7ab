// Package recovery says which of the paths that an event moved are back. journal/proof-of-return.md has the reasons.
package recovery

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Whereabouts says whether a path is on its route from before an event.
type Whereabouts uint8

const (
	// unsure paths have been traced since, and that did not settle it.
	unsure Whereabouts = iota
	Back
	Away
	// Unprobed paths have had no trace since the undo. presumed ones have had none either, but enough others have.
	Unprobed
	Presumed
)

func (w Whereabouts) IsBack() bool { return w == Back || w == Presumed }

// Locate compares paths' old routes with those they have now, which become their new routes where they are known.
// round may be nil. It leaves out those with no old route, and those no longer tracked. Those that it presumes must pass a jury.
func Locate(ctx context.Context, d *host.Client, paths []*api.Path, round *api.Event) (map[*api.Path]Whereabouts, error) {
	found := map[*api.Path]Whereabouts{}
	err := d.EachAsItIs(ctx, paths, func(p, now *api.Path) {
		measured, home := wire.Time(now.GetRoute().GetMeasuredAt()), SameWay(p.GetOldRoute(), now.GetRoute())
		switch over := UndoneAt(round); {
		case p.GetOldRoute() == nil:
		case over != 0 && measured <= over && (!home || measured <= LastSign(round, p)):
			found[p] = Untraced(round, p, now)
		case over != 0 && now.GetImported(): // only our own probes are proof
			found[p] = Unprobed
		// While its event lasts, the stored route of a path that was never traced is still the old one.
		case over == 0 && (!now.GetCurrent() || now.GetImported() || measured <= wire.TracedAt(p.GetOldRoute())),
			digest.FadesAtBreak(host.HopsOf(p.GetOldRoute()), host.HopsOf(p.GetNewRoute()), host.HopsOf(now.GetRoute())):
			found[p] = unsure
		case home:
			p.NewRoute, found[p] = now.GetRoute(), Back
		default:
			p.NewRoute, p.Current, found[p] = now.GetRoute(), now.Current, Away
		}
	})
	return found, err
}

// Untraced judges a path that has had no trace since a round. Its old route is then current or suspected,
// which says only that no probe speaks against it.
func Untraced(round *api.Event, then, now *api.Path) Whereabouts {
	unopposed := now.GetCurrent() || now.GetStaleness() == api.Staleness_STALENESS_SUSPECTED
	if UndoneAt(round) != 0 && unopposed && wire.Time(now.GetRoute().GetMeasuredAt()) <= max(wire.Time(round.GetBeganAt())-1, wire.TracedAt(then.GetOldRoute())) {
		return Presumed
	}
	return Unprobed
}

func SameWay(a, b *api.Route) bool {
	before, errBefore := wire.ParseTrace(a)
	after, errAfter := wire.ParseTrace(b)
	return a != nil && b != nil && errBefore == nil && errAfter == nil &&
		before.Route.Stop.Broken() == after.Route.Stop.Broken() && len(route.Diff(before.Route, after.Route)) == 0
}

func bothBroken(a, b *api.Route) bool {
	return host.HopsOf(a).Stop.Broken() && host.HopsOf(b).Stop.Broken()
}

func UndoneAt(e *api.Event) route.Time {
	if e.GetStatus() != api.EventStatus_EVENT_STATUS_UNDONE {
		return 0
	}
	return wire.Time(e.GetClosedAt())
}

// historiesAtOnce is how many paths' histories are read side by side.
const historiesAtOnce = 16

// AfterEvent says which of a round's paths are back. One that came back counts as back, whatever has moved it since.
// The paths speak for each other, so they must be all of their vantage points', or an even draw. Others go to Among.
func AfterEvent(ctx context.Context, d *host.Client, e *api.Event, paths []*api.Path) (map[*api.Path]Whereabouts, error) {
	return judge(ctx, d, e, paths, func(found map[*api.Path]Whereabouts) (jury, error) { return juryOf(paths, found), nil })
}

// Among is AfterEvent for any of a round's paths. The round's own sample speaks for them, so no path's answer depends on the others that are asked about.
func Among(ctx context.Context, d *host.Client, e *api.Event, paths []*api.Path) (map[*api.Path]Whereabouts, error) {
	return judge(ctx, d, e, paths, func(found map[*api.Path]Whereabouts) (jury, error) {
		return convene(ctx, d, e, slices.DeleteFunc(slices.Clone(paths), func(p *api.Path) bool { return found[p] != Presumed }))
	})
}

func judge(ctx context.Context, d *host.Client, e *api.Event, paths []*api.Path, call func(map[*api.Path]Whereabouts) (jury, error)) (map[*api.Path]Whereabouts, error) {
	if e.GetFromIgp() {
		return inTunnel(ctx, d, e, paths)
	}
	found, err := byOwnTraces(ctx, d, e, paths)
	if err != nil {
		return nil, err
	}
	j, err := call(found)
	j.withhold(paths, found)
	for _, p := range paths {
		if found[p] == Away && !p.GetCurrent() {
			found[p] = unsure // it may have been traced in a later fault, which is over too
		}
	}
	return found, err
}

// byOwnTraces judges each path alone.
func byOwnTraces(ctx context.Context, d *host.Client, e *api.Event, paths []*api.Path) (map[*api.Path]Whereabouts, error) {
	detours := make([]*api.Route, len(paths))
	for i, p := range paths {
		detours[i] = p.GetNewRoute()
	}
	found, err := Locate(ctx, d, paths, e)
	if err != nil {
		return nil, err
	}
	var again route.Time
	if UndoneAt(e) != 0 && slices.ContainsFunc(paths, func(p *api.Path) bool { return found[p] == Away }) {
		if again, err = nextRound(ctx, d, e); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	group.SetLimit(historiesAtOnce)
	was := make([]Whereabouts, len(paths))
	for i, p := range paths {
		if was[i] = found[p]; found[p] != Away || UndoneAt(e) == 0 && SameWay(detours[i], p.GetNewRoute()) {
			continue
		}
		if rejoined(e.GetCause(), host.HopsOf(p.GetOldRoute()), host.HopsOf(detours[i]), host.HopsOf(p.GetNewRoute())) {
			was[i] = Back
			continue
		}
		if again != 0 && wire.Time(p.GetNewRoute().GetMeasuredAt()) >= again {
			was[i] = unsure // that trace shows a later round
		}
		group.Go(func() error {
			h, err := d.Host.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
			if now := p.GetNewRoute(); SameWay(usualRoute(h.GetChanges(), e), now) && !SameWay(detours[i], now) && !wire.Broken(now) {
				was[i] = Back
			}
			for _, c := range h.GetChanges() {
				switch {
				case wire.Time(c.GetRoute().GetMeasuredAt()) < wire.Time(e.GetBeganAt()), c.GetImported():
				case !showsReturn(c, p.GetOldRoute(), UndoneAt(e)) || was[i] == Back:
				case c.GetEventId() == e.GetId() && SameWay(c.GetPrevious(), p.GetOldRoute()) && wire.Time(c.GetPrevious().GetMeasuredAt()) <= UndoneAt(e):
					// It is the event's own move, which was traced only after the undo.
				case c.GetEventId() != e.GetId() && (SameWay(c.GetRoute(), detours[i]) || bothBroken(c.GetRoute(), detours[i])):
					was[i] = unsure // its first trace since, and the other event may be just the paths that this one left behind
				default:
					was[i] = Back
				}
			}
			if connect.CodeOf(err) == connect.CodeNotFound {
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	for i, p := range paths {
		if found[p] == Away {
			found[p] = was[i]
		}
	}
	return found, err
}

// nextRound returns when the round after this one began, or zero if there is none.
func nextRound(ctx context.Context, d *host.Client, e *api.Event) (route.Time, error) {
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: e.GetId()})
	for _, r := range res.GetEvent().GetRounds() {
		if r.GetNumber() > e.GetRound() {
			return wire.Time(r.GetBeganAt()), err
		}
	}
	return 0, err
}

// rejoined reports whether a path gets through, and by the hops that an event took it off. It may have changed elsewhere.
// If the cause is among those hops, that one is enough.
func rejoined(cause *api.Cause, old, detour, now route.Route) bool {
	var left []route.Addr
	for _, z := range route.Diff(old, detour) {
		left = append(left, z.Old...)
	}
	left = slices.DeleteFunc(left, func(hop route.Addr) bool { return !hop.Answers() || detour.Crosses(hop) })
	atCause := slices.DeleteFunc(slices.Clone(left), func(hop route.Addr) bool {
		return !slices.ContainsFunc(cause.GetEnds(), func(end *api.Suspect) bool { return end.GetAddress() == hop.String() })
	})
	if len(atCause) > 0 {
		left = atCause
	}
	return len(left) > 0 && route.ReachOf(old, now) != route.Short && !slices.ContainsFunc(left, func(hop route.Addr) bool { return !now.Crosses(hop) })
}

// usualRoute returns a path's last route before an event that no other event had put it on, or nil.
// An event may find a path on another's detour, which it has no reason to go back to once that is over too.
func usualRoute(history []*api.Change, e *api.Event) (usual *api.Route) {
	for _, c := range history {
		if wire.Time(c.GetRoute().GetMeasuredAt()) < wire.Time(e.GetBeganAt()) && c.GetFate() != api.Fate_FATE_IN_EVENT {
			usual = c.GetRoute()
		}
	}
	return usual
}

// showsReturn reports whether a change took a path back to its old route, or after an undo found it there.
func showsReturn(c *api.Change, old *api.Route, over route.Time) bool {
	if !SameWay(c.GetPrevious(), old) {
		return SameWay(c.GetRoute(), old)
	}
	return over != 0 && wire.Time(c.GetRoute().GetMeasuredAt()) > over && c.GetFate() == api.Fate_FATE_IN_EVENT
}

// Estimate scales what became of a sample of an event's paths to all that pass its filter.
func Estimate(ctx context.Context, d *host.Client, e *api.Event, filter *api.PathFilter, sample []*api.Path) (*api.Recovery, error) {
	ask := AfterEvent
	if proto.Size(filter) > 0 {
		ask = Among
	}
	found, err := ask(ctx, d, e, sample)
	var counts [Presumed + 1]uint64
	for _, p := range sample {
		counts[found[p]]++
	}
	paths := e.GetTally().GetReported()
	scale := func(n uint64) uint32 {
		return uint32((n*uint64(paths) + uint64(len(sample)) - 1) / uint64(len(sample)))
	}
	r := &api.Recovery{Sampled: uint32(len(sample)) - uint32(counts[Presumed]), Away: scale(counts[Away])}
	r.Unsure = scale(counts[Away]+counts[unsure]+counts[Unprobed]) - r.Away
	if r.Back = paths - r.Away - r.Unsure; counts[Presumed] > 0 && !d.Host.Mixed() {
		r.Presumed = new(min(scale(counts[Presumed]), r.GetBack()))
		if traced := int(counts[Back] + counts[Away]); traced >= LeastWitnesses {
			r.MostAway = new(audit.MostMissed(traced, int(counts[Away])))
		}
	}
	return r, err
}

// LastSign is when a path was last seen on its new route or, if it never was, when the round ended or opened.
func LastSign(round *api.Event, p *api.Path) route.Time {
	seen := wire.Time(p.GetProof().GetAt())
	if !p.GetNewRoute().GetPredicted() {
		seen = max(seen, wire.Time(p.GetNewRoute().GetMeasuredAt()))
	}
	return cmp.Or(seen, wire.Time(round.GetClosedAt()), wire.Time(round.GetOpenedAt()))
}
