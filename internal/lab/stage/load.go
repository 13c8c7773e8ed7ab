package stage

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routepack"
)

const (
	// importAge dates the imported routes far enough back for servers whose clocks are behind ours.
	importAge = 10 * time.Minute
	// importers is how many vantage points are imported at a time.
	importers = 16
)

// pack measures every path as the scenario's import has it. That is the simulator's work, so it is not timed.
func (s *Stage) pack() [][][]byte {
	n := s.Net
	packs := make([][][]byte, len(n.VPs))
	if n.Scenario.Start.Routes == scenario.RoutesNone {
		return packs
	}
	at := route.TimeOf(time.Now().Add(-importAge))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for vp := range n.VPs {
		g.Go(func() error {
			e, buf := routepack.NewEncoder(n.VPs[vp].Name, true), make([]route.Addr, 0, route.MaxHops)
			for dest, addr := range n.Dests {
				if r, ok := n.Import(vp, dest, buf); ok {
					e.Add(addr, r, at)
				}
			}
			packs[vp] = e.Packs()
			return nil
		})
	}
	_ = g.Wait() // nothing above fails
	return packs
}

// load tells the cluster, through its public API, all that a real one could know at the start.
func (s *Stage) load(ctx context.Context, packs [][][]byte) error {
	n := s.Net
	origins := &api.SetOriginsRequest{}
	for _, p := range n.Prefixes {
		origins.Origins = append(origins.Origins, &api.Origin{Prefix: p.Prefix.String(), Asn: uint32(p.AS)})
	}
	if _, err := s.Client.SetOrigins(ctx, origins); err != nil {
		return fmt.Errorf("setting the prefix-to-AS table: %w", err)
	}
	vps := &api.SetVantagePointsRequest{Budget: new(uint32(n.Scenario.Budget))}
	for _, vp := range n.VPs {
		vps.Names = append(vps.Names, string(vp.Name))
	}
	if _, err := s.Client.SetVantagePoints(ctx, vps); err != nil {
		return fmt.Errorf("adding the vantage points: %w", err)
	}
	var dests []*api.Destination
	if n.Scenario.Start.Routes == scenario.RoutesNone {
		for _, d := range n.Dests {
			dests = append(dests, &api.Destination{Address: d.String()})
		}
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(importers)
	for vp, name := range vps.Names {
		g.Go(func() error {
			if err := s.loadOne(ctx, name, packs[vp], dests); err != nil {
				return fmt.Errorf("loading the paths of %s: %w", name, err)
			}
			return nil
		})
	}
	return g.Wait()
}

func (s *Stage) loadOne(ctx context.Context, vp string, packs [][]byte, dests []*api.Destination) error {
	for _, pack := range packs {
		if _, err := s.Client.Import(ctx, &api.ImportRequest{Bulk: pack}); err != nil {
			return err
		}
	}
	if len(dests) == 0 {
		return nil
	}
	_, err := s.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{VantagePoints: []string{vp}, Add: dests})
	return err
}
