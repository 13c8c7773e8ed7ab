package maintenance

import (
	"context"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// A hidden link that is drained by its metric makes no event, and no trace changes. So a window compares the topology with that of its start.

// tunnelsAhead is how long before a window its links are noted.
const tunnelsAhead = 10 * time.Second

// noteTunnels stores what the topology says of a window's hops, once.
func (d *Keeper) noteTunnels(ctx context.Context, w *alert.Window, now route.Time) error {
	plan := w.Plan.Is
	if w.Sealed || w.Tunnels != nil || len(plan.GetHops()) == 0 || wire.Time(plan.GetStart()).Sub(now) > tunnelsAhead || d.PeekIGP().Map == nil || d.Host.Mixed() {
		return nil
	}
	g, err := d.ReadIGP(ctx)
	if g.InForce() == nil {
		return err
	}
	t, err := d.tunnelsAt(ctx, g.Map, mappedHops(g.Map, d.Annotator().Territory, plan.GetHops()))
	if err == nil {
		_, err = d.ChangeAlerts(ctx, func(_ route.Time, s *alert.State) error {
			if w := s.Window(plan.GetName()); w != nil && w.Tunnels == nil {
				w.Tunnels = t
			}
			return nil
		})
	}
	return err
}

// mappedHops returns the addresses of a map that a window's hops stand for.
func mappedHops(m *igp.Map, t inventory.Territory, names []string) (hops []route.Addr) {
	area := alert.Area{Hops: names, Scope: t.Inventory.Scope(names)}
	for _, hop := range m.Hops() {
		if slices.ContainsFunc(t.LinkInto(route.Silent, hop), area.Has) {
			hops = append(hops, hop)
		}
	}
	return hops
}

func (d *Keeper) tunnelsAt(ctx context.Context, m *igp.Map, hops []route.Addr) (*alert.Tunnels, error) {
	spot := m.At(hops)
	if len(spot) == 0 {
		return &alert.Tunnels{}, nil
	}
	steps, err := d.Steps(ctx, m)
	paths := 0.0
	for _, c := range m.Crossings(steps, spot) {
		paths += float64(c.Share) * float64(steps[c.Step])
	}
	return &alert.Tunnels{Hops: hops, Links: m.Checksum(spot), Paths: uint32(math.Ceil(paths))}, err
}

// addDrained puts in doubt the paths that crossed a window's links unseen, unless the topology shows that they do again.
func (d *Keeper) addDrained(ctx context.Context, w *work, then *alert.Tunnels) error {
	if then == nil || then.Paths == 0 {
		return nil
	}
	g, err := d.ReadIGP(ctx)
	is := &alert.Tunnels{}
	if g.InForce() != nil {
		is, err = d.tunnelsAt(ctx, g.Map, then.Hops)
	}
	if is.Links != then.Links && is.Paths < then.Paths {
		w.least = max(w.least, then.Paths-is.Paths)
		w.doubt(inTunnel)
	}
	return err
}
