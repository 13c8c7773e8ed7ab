package tunnel

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// sampled paths of an event are read, and fewestCuts of them must be cut off.
	sampled, fewestCuts = 200, 8
	// An event may hold one path in so many that its cause has not touched.
	strayOneIn = 10
)

// cut is a path that is cut off: the route that it had, and the step of it that it no longer makes.
type cut struct {
	old  route.Route
	step route.Step
}

// placeHole returns the zero value unless an event cuts paths off at a place that the pool cannot have named.
func (p *Placer) placeHole(ctx context.Context, e *event.Event) (none event.Placing, _ error) {
	inv := p.PeekPorts()
	if e.Cause.Sure || !slices.ContainsFunc(e.Cause.Ends, inv.Listed) {
		return none, nil
	}
	cuts, err := p.cutsOf(ctx, e)
	if err != nil || len(cuts) < fewestCuts || !unshared(inv, e.Cause, cuts) {
		return none, err
	}
	return event.Placing{Cause: event.Cause{Hidden: true}}, nil
}

// cutsOf reads a sample of an event's paths. It returns none unless most are cut off.
func (p *Placer) cutsOf(ctx context.Context, e *event.Event) (cuts []cut, _ error) {
	res, err := p.Host.GetEvent(ctx, &api.GetEventRequest{Id: uint64(e.ID), Round: uint32(e.Round)})
	var paths []*api.Path
	if err == nil {
		_, paths, err = p.SampleOf(ctx, res.GetEvent(), nil, sampled, false)
	}
	if connect.CodeOf(err) == connect.CodeNotFound { // it has just been merged
		return nil, nil
	}
	paths = slices.DeleteFunc(paths, func(path *api.Path) bool { return path.GetNewRoute() == nil })
	for _, path := range paths {
		if c, found := cutOf(host.HopsOf(path.GetOldRoute()), host.HopsOf(path.GetNewRoute())); found {
			cuts = append(cuts, c)
		}
	}
	if 2*len(cuts) < len(paths) {
		return nil, err
	}
	return cuts, err
}

func cutOf(old, next route.Route) (cut, bool) {
	for _, step := range old.Steps() {
		if next.Stop.Broken() && step.From == next.Last() {
			return cut{old, step}, true
		}
	}
	return cut{}, false
}

// unshared reports whether a cause names a router alone, which more than a few of the paths have never crossed.
func unshared(inv ports.Inventory, c event.Cause, cuts []cut) bool {
	if c.Kind != event.RouterCause && (c.Kind != event.LinkCause || c.Port().Answers()) {
		return false
	}
	off := 0
	for _, cut := range cuts {
		if !slices.ContainsFunc(cut.old.Hops, func(hop route.Addr) bool { return inv.OneRouter(c.Ends[0], hop) }) {
			off++
		}
	}
	return off*strayOneIn > len(cuts)
}
