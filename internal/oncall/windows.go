package oncall

import (
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/wire"
)

// SetWindow plans maintenance.
func (d *Desk) SetWindow(ctx context.Context, req *api.SetWindowRequest) (*api.Ack, error) {
	inv, _, err := d.readInventory(ctx)
	if err != nil {
		return nil, err
	}
	for _, hop := range req.GetWindow().GetHops() {
		if _, err := wire.ParsePrefix(hop); err != nil && !inv.hasRouter(hop) {
			return nil, refuse(connect.CodeInvalidArgument, "%q is not an address, a prefix or a router of the inventory", hop)
		}
	}
	for _, name := range req.GetWindow().GetVantagePoints() {
		if _, err := wire.ParseVP(name); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if _, err := d.host.CountPaths(ctx, &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: name}}); err != nil {
			return nil, err
		}
	}
	return acked(d.changeAlerts(ctx, func(now route.Time, s *alert.State) error {
		if err := s.SetWindow(now, req); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		return nil
	}))
}

// EndWindow ends maintenance now, or cancels it.
func (d *Desk) EndWindow(ctx context.Context, req *api.EndWindowRequest) (*api.Ack, error) {
	found := false
	return acked(d.changeAlerts(ctx, func(now route.Time, s *alert.State) error {
		if w := s.Window(req.GetName()); w != nil {
			found = true
			s.EndWindow(now, w)
		} else if !found {
			return noWindow(req.GetName())
		}
		return nil
	}))
}

func noWindow(name string) error {
	return refuse(connect.CodeNotFound, "there is no maintenance window %q", name)
}

// ListWindows returns the maintenance that is planned, going on or lately over.
func (d *Desk) ListWindows(ctx context.Context, _ *api.ListWindowsRequest) (*api.ListWindowsResponse, error) {
	state, now, err := d.readAlerts(ctx)
	if err != nil {
		return nil, err
	}
	res := &api.ListWindowsResponse{AsOf: wire.Stamp(now)}
	for _, w := range state.Windows {
		res.Windows = append(res.Windows, w.Plan.Is)
	}
	return res, nil
}

// conclude counts the aftermath of the windows that are over.
func (d *Desk) conclude(ctx context.Context) error {
	state, _, err := d.readAlerts(ctx)
	if err != nil {
		return err
	}
	for _, w := range state.Windows {
		if !w.Sealed || w.Plan.Is.GetAftermath() != nil {
			continue
		}
		aftermath, err := d.aftermath(ctx, w.Plan.Is)
		if err != nil {
			return err
		}
		_, err = d.changeAlerts(ctx, func(now route.Time, s *alert.State) error {
			aftermath.At = wire.Stamp(now)
			s.Conclude(d.setup.Load().Config, w.Plan.Is.GetName(), aftermath)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Desk) aftermath(ctx context.Context, w *api.Window) (*api.Aftermath, error) {
	const examples = 20
	out := &api.Aftermath{}
	err := d.eachUnreturned(ctx, w, place{}, func(p *api.Path) bool {
		if out.Paths++; len(out.Examples) < examples {
			out.Examples = append(out.Examples, &api.PathKey{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
		}
		return true
	})
	return out, err
}
