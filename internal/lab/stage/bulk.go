package stage

import (
	"context"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/upload"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// bulk is what bulk imports send: each vantage point's routes once more, under a name that has no prober.
type bulk struct {
	packs  []*bulkPack
	byHash map[uint64]*bulkPack
	seed   maphash.Seed
}

type bulkPack struct {
	file  string
	hash  uint64
	paths int
	// ends holds its first record and its last.
	ends  [2]route.Record
	acked atomic.Bool
}

func copyOf(vp route.VP) route.VP { return vp + "-copy" }

// Copies names the vantage points that bulk imports may add.
func (s *Stage) Copies() map[string]bool {
	names := map[string]bool{}
	for _, p := range s.bulk.packs {
		names[string(p.ends[0].VP)] = true
	}
	return names
}

// prepareBulk writes the files before the clock starts, so that making them does not slow the import.
func (s *Stage) prepareBulk(imports []network.Imported) error {
	if !slices.ContainsFunc(s.Faults(), func(f scenario.Fault) bool { return f.Kind == scenario.BulkImport }) {
		return nil
	}
	s.bulk = bulk{byHash: map[uint64]*bulkPack{}, seed: maphash.MakeSeed()}
	byVP := make([][]*bulkPack, len(imports))
	var g errgroup.Group
	g.SetLimit(importers)
	for vp := range imports {
		g.Go(func() (err error) {
			byVP[vp], err = s.writeCopy(imports[vp].Packs)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return fmt.Errorf("writing the files of the bulk import: %w", err)
	}
	s.bulk.packs = slices.Concat(byVP...)
	for _, p := range s.bulk.packs {
		s.bulk.byHash[p.hash] = p
	}
	return nil
}

func (s *Stage) writeCopy(packs [][]byte) (written []*bulkPack, err error) {
	for i, data := range packs {
		pack, err := routepack.Decode(data)
		if err != nil {
			return nil, err
		}
		pack.VP = copyOf(pack.VP)
		data = pack.Encode()
		p := &bulkPack{
			file: filepath.Join(s.cfg.Dir, fmt.Sprintf("%s-%d.pack", pack.VP, i)), hash: maphash.Bytes(s.bulk.seed, data), paths: len(pack.Paths),
			ends: [2]route.Record{pack.Record(pack.Paths[0]), pack.Record(pack.Paths[len(pack.Paths)-1])},
		}
		if err := os.WriteFile(p.file, data, 0o644); err != nil {
			return nil, err
		}
		written = append(written, p)
	}
	return written, nil
}

// importBulk runs the code of `changewatch import` against some servers. After a refusal it goes on with the files that are left.
func (s *Stage) importBulk(ctx context.Context, servers []int) (end func() error, err error) {
	var addresses []string
	for _, i := range servers {
		addresses = append(addresses, s.Servers[i])
	}
	c, err := s.Dial(addresses...)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer c.Close()
		began := time.Now()
		left, before := s.bulk.progress()
		for ; len(left) > 0 && ctx.Err() == nil; left, _ = s.bulk.progress() {
			if _, err := upload.New(noting{c, &s.bulk}, "").Files(ctx, left); err != nil && Sleep(ctx, time.Second) {
				s.Sayf("the bulk import starts again, after: %v", err)
			}
		}
		_, acked := s.bulk.progress()
		s.Sayf("the bulk import saved %d paths in %.1f s", acked-before, time.Since(began).Seconds())
	}()
	return func() error {
		stop()
		<-done
		return nil
	}, nil
}

// progress returns the files that have not been acknowledged, and the number of paths in the others.
func (b *bulk) progress() (left []string, acked int) {
	for _, p := range b.packs {
		if p.acked.Load() {
			acked += p.paths
		} else {
			left = append(left, p.file)
		}
	}
	return left, acked
}

// noting marks the packs that the cluster acknowledges.
type noting struct {
	upload.Importer
	bulk *bulk
}

func (n noting) Import(ctx context.Context, req *api.ImportRequest) (*api.ImportResponse, error) {
	res, err := n.Importer.Import(ctx, req)
	if err == nil {
		n.bulk.byHash[maphash.Bytes(n.bulk.seed, req.GetBulk())].acked.Store(true)
	}
	return res, err
}

// CheckBulk counts the paths of bulk imports that were acknowledged, and those of them that the cluster is seen to lack.
// A pack that was saved without an acknowledgement could make up a count, so both ends of every pack are read too.
func (s *Stage) CheckBulk(ctx context.Context) (acked, lost int, err error) {
	owed, missing := map[string]int{}, map[string]int{}
	for _, p := range s.bulk.packs {
		if !p.acked.Load() {
			continue
		}
		vp := string(p.ends[0].VP)
		acked, owed[vp] = acked+p.paths, owed[vp]+p.paths
		for _, r := range p.ends {
			got, err := s.Client.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: vp, Destination: r.Dest.String()})
			if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
				return 0, 0, err
			}
			if !slices.EqualFunc(got.GetRoute().GetHops(), r.Trace.Route.Hops, func(got string, sent route.Addr) bool { return got == sent.String() }) {
				missing[vp]++
			}
		}
	}
	list, err := s.Client.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
	for _, vp := range list.GetVantagePoints() {
		owed[vp.Name] -= int(vp.Paths - vp.UnroutedPaths)
	}
	for vp, n := range owed {
		lost += max(n, missing[vp])
	}
	return acked, lost, err
}
