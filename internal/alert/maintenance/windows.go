// Package maintenance keeps the windows of planned work, places events for them, and counts the paths that they leave behind.
package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// SetWindow plans maintenance.
func (d *Keeper) SetWindow(ctx context.Context, req *api.SetWindowRequest) (*api.Ack, error) {
	inv, _, err := d.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	for _, hop := range req.GetWindow().GetHops() {
		addrs := inv.Own(hop)
		private := slices.ContainsFunc(addrs, route.Addr.Local)
		if prefix, err := wire.ParsePrefix(hop); err == nil {
			private = inventory.AllLocal(prefix)
		} else if addrs == nil {
			return nil, host.Refuse(connect.CodeInvalidArgument, "%q is not an address, a prefix or a router of the inventory", hop)
		} else if !inv.Ports[addrs[0]].RouterOnly().Called(hop) && slices.ContainsFunc(addrs, inv.Shared) {
			return nil, host.Refuse(connect.CodeInvalidArgument, "%q is on a shared subnet, and paths that leave by it show a neighbour's address: name the subnet, or the router", hop)
		}
		if private && len(req.GetWindow().GetVantagePoints()) == 0 {
			return nil, host.Refuse(connect.CodeInvalidArgument, "%q has a private address, which may be another router at each vantage point: name one, or name public addresses", hop)
		}
	}
	for _, name := range req.GetWindow().GetVantagePoints() {
		if _, err := wire.ParseVP(name); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if _, err := d.Host.CountPaths(ctx, &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: name}}); err != nil {
			return nil, err
		}
	}
	return host.Acked(d.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
		before := s.Planned()
		if err := s.SetWindow(now, req); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		if after := s.Planned(); after > max(before, alert.MostPlanned) {
			return host.Refuse(connect.CodeInvalidArgument, "all windows together may take %d bytes, and would take %d: name routers or prefixes instead of their addresses", alert.MostPlanned, after)
		}
		return nil
	}))
}

// EndWindow ends maintenance now, or cancels it.
func (d *Keeper) EndWindow(ctx context.Context, req *api.EndWindowRequest) (*api.Ack, error) {
	return host.Acked(d.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
		if !s.EndWindow(now, req.GetName()) {
			return noWindow(req.GetName())
		}
		return nil
	}))
}

func noWindow(name string) error {
	return host.Refuse(connect.CodeNotFound, "there is no maintenance window %q", name)
}

// ListWindows returns the maintenance that is planned, going on or lately over.
func (d *Keeper) ListWindows(ctx context.Context, _ *api.ListWindowsRequest) (*api.ListWindowsResponse, error) {
	state, now, err := d.ReadAlerts(ctx)
	if err != nil {
		return nil, err
	}
	res := &api.ListWindowsResponse{AsOf: wire.Stamp(now)}
	for _, w := range state.Windows {
		res.Windows = append(res.Windows, w.Plan.Is)
	}
	return res, nil
}

// tracesAwaited is how long after its end a window's first count may wait for the traces that tell whether paths are back.
// It leaves time for a rest and for the notice to be sent. The count does not wait if some path is away in any case.
const tracesAwaited = alert.CountWithin - 10*host.Tick

// Keeper keeps the windows. It counts the aftermath of those that are over, and again until their paths are all back.
type Keeper struct {
	*inventory.Book
	Summons *summons.Lists
	Config  func() alert.Config
	// due keeps the counting of each window to a twentieth of the time.
	due map[string]time.Time
}

func (r *Keeper) Step(ctx context.Context) error {
	state, now, err := r.ReadAlerts(ctx)
	if err != nil {
		return err
	}
	due := map[string]time.Time{}
	defer func() { r.due = due }()
	var failures error
	for _, w := range state.Windows {
		name, began := w.Plan.Is.GetName(), time.Now()
		failures = errors.Join(failures, r.noteTunnels(ctx, w, now))
		if due[name] = r.due[name]; !w.Sealed || w.AllBack() || began.Before(due[name]) {
			continue
		}
		first := w.Plan.Is.GetAftermath() == nil
		done, err := r.survey(ctx, w)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		for _, its := range done.unseen {
			for i, u := range its {
				wanted := u.needed
				if len(wanted) == 0 {
					wanted = u.untraced
				}
				r.Summons.Call(fmt.Sprint("window ", name, " unseen ", i), wanted, summons.Most)
			}
		}
		done.brief = true
		aftermath, awaited, err := r.aftermath(ctx, done, func(unprobed []*api.Path) {
			if _, ends := w.Alarm(); first || now < ends {
				r.Summons.Call("window "+name, unprobed, summons.Most)
			}
		})
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		took := time.Since(began)
		due[name] = began.Add(20 * took)
		if left := tracesAwaited - now.Sub(wire.Time(w.Plan.Is.GetEnd())) - took; first && awaited > 0 && awaited == aftermath.GetPaths() && left > took {
			due[name] = began.Add(min(20*took, summons.RenewEvery, left))
			continue
		}
		_, err = r.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
			aftermath.At = wire.Stamp(now)
			s.Conclude(r.Config(), name, aftermath)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return failures
}

// aftermath hands those that await a trace to summon, a vantage point's at a time. It also returns how many of the paths are only awaited.
func (d *Keeper) aftermath(ctx context.Context, w *work, summon func([]*api.Path)) (_ *api.Aftermath, awaited uint32, _ error) {
	const examples = 20
	out, visited, waiting := &api.Aftermath{}, map[string]uint32{}, map[string]uint32{}
	var unprobed []*api.Path
	flush := func(next string) {
		if len(unprobed) > 0 && unprobed[0].GetVantagePoint() != next {
			summon(unprobed)
			unprobed = nil
		}
	}
	defer flush("")
	err := d.eachUnreturned(ctx, w, host.Place{}, func(p *api.Path) bool {
		if flush(p.GetVantagePoint()); p.Current != nil && !p.GetCurrent() {
			unprobed = append(unprobed, p)
			waiting[p.GetVantagePoint()]++
		}
		visited[p.GetVantagePoint()]++
		if out.Paths++; len(out.Examples) < examples {
			out.Examples = append(out.Examples, &api.PathKey{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
		}
		return true
	})
	for vp := range w.unseen {
		doubted := w.inDoubt(vp)
		out.Paths, waiting[vp] = out.Paths+doubted-min(visited[vp], doubted), max(waiting[vp], doubted)
	}
	for _, paths := range waiting {
		awaited += paths
	}
	if out.Paths = max(out.GetPaths(), w.least); w.presumed > 0 {
		out.Presumed = new(w.presumed)
	}
	if len(w.doubts) > 0 && !d.Host.Mixed() {
		out.Doubt = new(strings.Join(w.doubts, "; "))
	}
	return out, awaited, err
}
