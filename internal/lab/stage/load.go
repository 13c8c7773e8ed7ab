package stage

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/network"
)

const (
	// importAge dates the imported routes far enough back for servers whose clocks are behind ours.
	importAge = 10 * time.Minute
	// importers is how many vantage points are imported at a time.
	importers = 16
)

// load tells the cluster, through its public API, all that a real one could know at the start.
func (s *Stage) load(ctx context.Context, imports []network.Imported) error {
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
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(importers)
	for vp, name := range vps.Names {
		g.Go(func() error {
			if err := s.loadOne(ctx, name, imports[vp]); err != nil {
				return fmt.Errorf("loading the paths of %s: %w", name, err)
			}
			return nil
		})
	}
	return g.Wait()
}

func (s *Stage) loadOne(ctx context.Context, vp string, paths network.Imported) error {
	for _, pack := range paths.Packs {
		if _, err := s.Client.Import(ctx, &api.ImportRequest{Bulk: pack}); err != nil {
			return err
		}
	}
	var dests []*api.Destination
	for _, d := range paths.Unrouted {
		dests = append(dests, &api.Destination{Address: d.String()})
	}
	if len(dests) == 0 {
		return nil
	}
	_, err := s.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{VantagePoints: []string{vp}, Add: dests})
	return err
}
