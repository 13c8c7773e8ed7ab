package oncall

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// whereabouts says whether a path is on its route from before an event.
type whereabouts uint8

const (
	// unsure paths have been traced since, and that did not settle it.
	unsure whereabouts = iota
	back
	away
	// unprobed paths have had no trace since the undo. presumed ones have had none either, but enough others have.
	unprobed
	presumed
)

func (w whereabouts) isBack() bool { return w == back || w == presumed }

// locate compares paths' old routes with those they have now, which become their new routes where they are known.
// round may be nil. It leaves out those with no old route, and those no longer tracked. Those that it presumes must pass withhold.
func (d *Desk) locate(ctx context.Context, paths []*api.Path, round *api.Event) (map[*api.Path]whereabouts, error) {
	found := map[*api.Path]whereabouts{}
	err := d.eachAsItIs(ctx, paths, func(p, now *api.Path) {
		measured, home := wire.Time(now.GetRoute().GetMeasuredAt()), sameWay(p.GetOldRoute(), now.GetRoute())
		switch over := undoneAt(round); {
		case p.GetOldRoute() == nil:
		case over != 0 && measured <= over && (!home || measured <= lastSign(round, p)):
			found[p] = untraced(round, p, now)
		// While its event lasts, the stored route of a path that was never traced is still the old one.
		case over == 0 && (!now.GetCurrent() || measured <= wire.TracedAt(p.GetOldRoute())),
			digest.FadesAtBreak(hopsOf(p.GetOldRoute()), hopsOf(p.GetNewRoute()), hopsOf(now.GetRoute())):
			found[p] = unsure
		case home:
			p.NewRoute, found[p] = now.GetRoute(), back
		default:
			p.NewRoute, p.Current, found[p] = now.GetRoute(), now.Current, away
		}
	})
	return found, err
}

// untraced judges a path that has had no trace since a round. Its old route is then current or suspected,
// which says only that no probe speaks against it.
func untraced(round *api.Event, then, now *api.Path) whereabouts {
	unopposed := now.GetCurrent() || now.GetStaleness() == api.Staleness_STALENESS_SUSPECTED
	if undoneAt(round) != 0 && unopposed && wire.Time(now.GetRoute().GetMeasuredAt()) <= max(wire.Time(round.GetBeganAt())-1, wire.TracedAt(then.GetOldRoute())) {
		return presumed
	}
	return unprobed
}

// leastWitnesses is how many traced paths of a vantage point may speak for its others.
const leastWitnesses = 32

// withhold leaves paths presumed back only where enough of their vantage point's were traced, and only in the share that those are back.
func withhold(paths []*api.Path, found map[*api.Path]whereabouts) {
	traced, gone, owed := map[string]int{}, map[string]int{}, map[string]int{}
	for _, p := range paths {
		if found[p] == away {
			gone[p.GetVantagePoint()]++
		}
		if found[p] == away || found[p] == back {
			traced[p.GetVantagePoint()]++
		}
	}
	for _, p := range paths {
		if vp := p.GetVantagePoint(); found[p] == presumed {
			if owed[vp] += gone[vp]; traced[vp] < leastWitnesses || owed[vp] >= traced[vp] {
				found[p], owed[vp] = unprobed, owed[vp]-traced[vp]
			}
		}
	}
}

// eachAsItIs visits those of some paths that are still tracked, each with what is stored of it now.
func (d *Desk) eachAsItIs(ctx context.Context, paths []*api.Path, visit func(p, now *api.Path)) error {
	for some := range slices.Chunk(paths, mostNamed) {
		req, byName := &api.ListPathsRequest{Routes: true}, map[place]*api.Path{}
		for _, p := range some {
			req.Only = append(req.Only, &api.PathKey{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
			byName[placeOf(p)] = p
		}
		if vp := some[0].GetVantagePoint(); !slices.ContainsFunc(some, func(p *api.Path) bool { return p.GetVantagePoint() != vp }) {
			req.Filter = &api.PathFilter{VantagePoint: vp} // which spares the other shards
		}
		err := d.eachPath(ctx, req, func(now *api.Path) {
			if p := byName[placeOf(now)]; p != nil {
				visit(p, now)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func sameWay(a, b *api.Route) bool {
	before, errBefore := wire.ParseTrace(a)
	after, errAfter := wire.ParseTrace(b)
	return a != nil && b != nil && errBefore == nil && errAfter == nil &&
		before.Route.Stop.Broken() == after.Route.Stop.Broken() && len(route.Diff(before.Route, after.Route)) == 0
}

func bothBroken(a, b *api.Route) bool { return hopsOf(a).Stop.Broken() && hopsOf(b).Stop.Broken() }

func undoneAt(e *api.Event) route.Time {
	if e.GetStatus() != api.EventStatus_EVENT_STATUS_UNDONE {
		return 0
	}
	return wire.Time(e.GetClosedAt())
}

// historiesAtOnce is how many paths' histories are read side by side.
const historiesAtOnce = 16

// afterEvent is locate for one event's paths. One that came back counts as back, whatever has moved it since.
func (d *Desk) afterEvent(ctx context.Context, e *api.Event, paths []*api.Path) (map[*api.Path]whereabouts, error) {
	detours := make([]*api.Route, len(paths))
	for i, p := range paths {
		detours[i] = p.GetNewRoute()
	}
	found, err := d.locate(ctx, paths, e)
	if err != nil {
		return nil, err
	}
	var again route.Time
	if undoneAt(e) != 0 && slices.ContainsFunc(paths, func(p *api.Path) bool { return found[p] == away }) {
		if again, err = d.nextRound(ctx, e); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	group.SetLimit(historiesAtOnce)
	was := make([]whereabouts, len(paths))
	for i, p := range paths {
		if was[i] = found[p]; found[p] != away || undoneAt(e) == 0 && sameWay(detours[i], p.GetNewRoute()) {
			continue
		}
		if rejoined(e.GetCause(), hopsOf(p.GetOldRoute()), hopsOf(detours[i]), hopsOf(p.GetNewRoute())) {
			was[i] = back
			continue
		}
		if again != 0 && wire.Time(p.GetNewRoute().GetMeasuredAt()) >= again {
			was[i] = unsure // that trace shows a later round
		}
		group.Go(func() error {
			h, err := d.host.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
			if now := p.GetNewRoute(); sameWay(usualRoute(h.GetChanges(), e), now) && !sameWay(detours[i], now) && !wire.Broken(now) {
				was[i] = back
			}
			for _, c := range h.GetChanges() {
				switch {
				case wire.Time(c.GetRoute().GetMeasuredAt()) < wire.Time(e.GetBeganAt()):
				case !showsReturn(c, p.GetOldRoute(), undoneAt(e)) || was[i] == back:
				case c.GetEventId() == e.GetId() && sameWay(c.GetPrevious(), p.GetOldRoute()) && wire.Time(c.GetPrevious().GetMeasuredAt()) <= undoneAt(e):
					// It is the event's own move, which was traced only after the undo.
				case c.GetEventId() != e.GetId() && (sameWay(c.GetRoute(), detours[i]) || bothBroken(c.GetRoute(), detours[i])):
					was[i] = unsure // its first trace since, and the other event may be just the paths that this one left behind
				default:
					was[i] = back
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
		if found[p] == away {
			found[p] = was[i]
		}
	}
	withhold(paths, found)
	for _, p := range paths {
		if found[p] == away && !p.GetCurrent() {
			found[p] = unsure // it may have been traced in a later fault, which is over too
		}
	}
	return found, err
}

// nextRound returns when the round after this one began, or zero if there is none.
func (d *Desk) nextRound(ctx context.Context, e *api.Event) (route.Time, error) {
	res, err := d.host.GetEvent(ctx, &api.GetEventRequest{Id: e.GetId()})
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
	if !sameWay(c.GetPrevious(), old) {
		return sameWay(c.GetRoute(), old)
	}
	return over != 0 && wire.Time(c.GetRoute().GetMeasuredAt()) > over && c.GetFate() == api.Fate_FATE_IN_EVENT
}

// recovery scales what became of a sample of an event's paths to all of them.
func (d *Desk) recovery(ctx context.Context, e *api.Event, sample []*api.Path) (*api.Recovery, error) {
	found, err := d.afterEvent(ctx, e, sample)
	var counts [presumed + 1]uint64
	for _, p := range sample {
		counts[found[p]]++
	}
	paths := e.GetTally().GetReported()
	scale := func(n uint64) uint32 {
		return uint32((n*uint64(paths) + uint64(len(sample)) - 1) / uint64(len(sample)))
	}
	r := &api.Recovery{Sampled: uint32(len(sample)) - uint32(counts[presumed]), Away: scale(counts[away])}
	r.Unsure = scale(counts[away]+counts[unsure]+counts[unprobed]) - r.Away
	r.Back = paths - r.Away - r.Unsure
	return r, err
}

// unreturnedOfEvent sifts an event's paths.
func (d *Desk) unreturnedOfEvent(ctx context.Context, req *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	_, pin, _ := wire.Unpin(req.GetPageToken()) // ListPaths refuses a bad one
	res, err := d.host.GetEvent(ctx, &api.GetEventRequest{Id: cmp.Or(pin.Event, req.GetEventId()), Round: cmp.Or(pin.Round, req.GetRound())})
	if err != nil {
		return nil, err
	}
	e := res.GetEvent()
	moved := &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), States: reported, Filter: req.GetFilter(), Through: req.GetThrough(), Routes: true}
	if err := d.resolve(ctx, moved); err != nil {
		return nil, err
	}
	return wire.FillPage(min(req.GetPageSize(), sampleSize), req.GetPageToken(), func(size uint32, token string) (*api.ListPathsResponse, error) {
		moved.PageSize, moved.PageToken = size, token
		page, err := d.host.ListPaths(ctx, moved)
		if err != nil {
			return nil, err
		}
		found, err := d.afterEvent(ctx, e, page.GetPaths())
		page.Paths = slices.DeleteFunc(page.Paths, func(p *api.Path) bool { return found[p].isBack() })
		for _, p := range page.Paths {
			p.Current = new(found[p] == away)
		}
		return page, err
	})
}
