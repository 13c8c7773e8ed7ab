package server

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routepack"
	"changewatch.dev/changewatch/internal/shard"
	"changewatch.dev/changewatch/internal/wire"
)

// recordsAtOnce is the most records in one entry. Applying more would hold up the shard's results.
const recordsAtOnce = 2000

// Import stores routes that were measured elsewhere.
func (s *Server) Import(ctx context.Context, req *api.ImportRequest) (*api.ImportResponse, error) {
	entries, err := s.importEntries(req)
	if err != nil {
		return nil, err
	}
	res := &api.ImportResponse{Skipped: map[string]uint32{}}
	var mu sync.Mutex
	err = s.commitToShards(ctx, entries, func(out *imported) {
		mu.Lock()
		defer mu.Unlock()
		res.Stored += uint32(out.Stored)
		for why, n := range out.Skipped {
			res.Skipped[string(why)] += uint32(n)
		}
	})
	if err != nil {
		return nil, err
	}
	res.AsOf = wire.Stamp(s.replicas.Now())
	return res, nil
}

// importEntries checks the whole request, so that none of a bad one is stored.
func (s *Server) importEntries(req *api.ImportRequest) (map[int][]shard.Entry, error) {
	records := map[int][]route.Record{}
	for i, r := range req.GetRecords() {
		record, err := wire.ParseRecord(r)
		if err != nil {
			return nil, invalid("record %d: %w", i+1, err)
		}
		index := s.shardOf(record.VP)
		records[index] = append(records[index], record)
	}
	entries := map[int][]shard.Entry{}
	if pack := req.GetBulk(); len(pack) > 0 {
		vp, err := routepack.VPOf(pack)
		if err == nil {
			_, err = wire.ParseVP(string(vp))
		}
		if err != nil {
			return nil, invalid("bulk: %w", err)
		}
		entries[s.shardOf(vp)] = []shard.Entry{{Pack: pack}}
	}
	for index, all := range records {
		for some := range slices.Chunk(all, recordsAtOnce) {
			entries[index] = append(entries[index], shard.Entry{Records: some})
		}
	}
	return entries, nil
}

func (s *Server) shardOf(vp route.VP) int { return shard.Of(vp, len(s.leaders)) }

// commitToShards commits each shard's entries in order, the shards side by side. done may be nil.
func (s *Server) commitToShards(ctx context.Context, entries map[int][]shard.Entry, done func(*imported)) error {
	var group errgroup.Group
	for index, list := range entries {
		group.Go(func() error {
			for _, e := range list {
				out, err := s.commitToShard(ctx, index, e)
				if err != nil {
					return err
				}
				if done != nil {
					done(out)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// UpdateDestinations adds and removes destinations.
func (s *Server) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	vps, err := parseEach(req.GetVantagePoints(), wire.ParseVP)
	if err != nil {
		return nil, err
	}
	var change shard.Tracking
	if change.Remove, err = parseEach(req.GetRemove(), wire.ParseAddr); err != nil {
		return nil, err
	}
	var labels []catalog.Labelled
	for _, d := range req.GetAdd() {
		addr, err := wire.ParseAddr(d.GetAddress())
		if err != nil {
			return nil, invalid("%w", err)
		}
		if change.Add = append(change.Add, addr); len(d.GetLabels()) > 0 {
			labels = append(labels, catalog.Labelled{Dest: addr, Labels: d.GetLabels()})
		}
	}
	if len(vps) == 0 {
		if vps, err = s.allVantagePoints(ctx); err != nil {
			return nil, err
		}
	}
	entries := map[int][]shard.Entry{}
	for index, names := range s.byShard(vps) {
		entries[index] = []shard.Entry{{Tracking: &shard.Tracking{VPs: names, Add: change.Add, Remove: change.Remove}}}
	}
	if err := s.commitToShards(ctx, entries, nil); err != nil {
		return nil, err
	}
	return s.commit(ctx, &catalog.Entry{Labels: labels})
}

func (s *Server) allVantagePoints(ctx context.Context) (vps []route.VP, err error) {
	list, err := s.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
	for _, vp := range list.GetVantagePoints() {
		vps = append(vps, route.VP(vp.GetName()))
	}
	if err == nil && len(vps) == 0 {
		err = refused("there is no vantage point yet: start a prober, or name the vantage points")
	}
	return vps, err
}

func (s *Server) byShard(vps []route.VP) map[int][]route.VP {
	out := map[int][]route.VP{}
	for _, vp := range vps {
		out[s.shardOf(vp)] = append(out[s.shardOf(vp)], vp)
	}
	return out
}

func parseEach[T any](texts []string, parse func(string) (T, error)) (out []T, err error) {
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, invalid("%w", err)
		}
		out = append(out, v)
	}
	return out, nil
}
