package tunnel

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// sampled paths of an event are read, and fewestCuts of them must be cut off.
	sampled, fewestCuts = 200, 8
	// An event may hold one path in so many that its cause has not touched.
	strayOneIn = 10
	// mostOfHole is the share of a hidden place's paths that are cut off if that drops them all.
	mostOfHole = 0.8
)

// cut is a path that is cut off: the route that it had, and the step of it that it no longer makes.
type cut struct {
	old  route.Route
	step route.Step
}

// placeHole returns the zero value unless an event cuts paths off at a place that the pool cannot have named. The map may be nil.
func (p *Placer) placeHole(ctx context.Context, e *event.Event, m *igp.Map) (none event.Placing, _ error) {
	inv := p.PeekPorts()
	known := func(hop route.Addr) bool { return inv.Listed(hop) || m != nil && m.NameOf(hop) != "" }
	if e.Cause.Sure || !slices.ContainsFunc(e.Cause.Ends, known) {
		return none, nil
	}
	cuts, paths, err := p.cutsOf(ctx, e)
	if err != nil || len(cuts) < fewestCuts {
		return none, err
	}
	wrong := unshared(inv, e.Cause, cuts)
	holes, err := p.holesOf(ctx, m, e.Began, cuts)
	switch {
	case err != nil:
		return none, err
	// A guess that the paths share stands if many others still cross the hidden place.
	case len(holes) > 0 && (wrong || paths >= mostOfHole*holes[0].Paths):
		return placingAt(holes, inv, cuts), nil
	case wrong:
		return event.Placing{Cause: event.Cause{Hidden: true}}, nil
	}
	return none, nil
}

func (p *Placer) holesOf(ctx context.Context, m *igp.Map, began route.Time, cuts []cut) ([]igp.Hole, error) {
	if m == nil {
		return nil, nil
	}
	cutSteps := igp.Steps{}
	for _, c := range cuts {
		cutSteps[c.step]++
	}
	all, err := p.Steps(ctx, m)
	// The IGP may have noticed the fault since, and its new ways are the sound ones.
	return m.AsOf(began).Holes(cutSteps, len(cuts)-len(cuts)/strayOneIn, all), err
}

// placingAt names the likeliest hole. The other suspects are the rest, and the visible routers there that the paths share.
func placingAt(holes []igp.Hole, inv ports.Inventory, cuts []cut) event.Placing {
	var suspects []route.Addr
	for _, h := range holes {
		suspects = append(suspects, cmp.Or(h.Cause.Port(), h.Cause.Ends[0]))
	}
	shown := slices.DeleteFunc([]route.Addr{cuts[0].step.From, cuts[0].step.To}, func(hop route.Addr) bool {
		return unshared(inv, event.Cause{Kind: event.RouterCause, Ends: []route.Addr{hop}}, cuts)
	})
	suspects = slices.DeleteFunc(suspects, func(hop route.Addr) bool { return !hop.Answers() || slices.Contains(shown, hop) })
	return event.Placing{Cause: holes[0].Cause, Suspects: append(suspects[:min(len(suspects), event.MostSuspects-len(shown))], shown...)}
}

// cutsOf reads a sample of an event's paths. It returns none unless most are cut off, and about how many are in all.
func (p *Placer) cutsOf(ctx context.Context, e *event.Event) (cuts []cut, all float64, _ error) {
	res, err := p.Host.GetEvent(ctx, &api.GetEventRequest{Id: uint64(e.ID), Round: uint32(e.Round)})
	var paths []*api.Path
	if err == nil {
		_, paths, err = p.SampleOf(ctx, res.GetEvent(), nil, sampled, false)
	}
	if connect.CodeOf(err) == connect.CodeNotFound { // it has just been merged
		return nil, 0, nil
	}
	paths = slices.DeleteFunc(paths, func(path *api.Path) bool { return path.GetNewRoute() == nil })
	for _, path := range paths {
		if c, found := cutOf(host.HopsOf(path.GetOldRoute()), host.HopsOf(path.GetNewRoute())); found {
			cuts = append(cuts, c)
		}
	}
	if 2*len(cuts) <= len(paths) {
		return nil, 0, err
	}
	return cuts, float64(res.GetEvent().GetTally().GetReported()) * float64(len(cuts)) / float64(len(paths)), err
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
	if c.Kind != event.RouterCause && (c.Kind != event.LinkCause || c.Port().Answers()) || !inv.Listed(c.Ends[0]) {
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
