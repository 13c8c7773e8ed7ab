package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/admit"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// recordsAtOnce is the most records in one entry. Applying more would hold up the shard's results.
	recordsAtOnce = 2000
	// packedAtOnce is the same for the routes of a pack. Each slice has the whole tree rebuilt, so smaller ones cost more, and gain little.
	packedAtOnce = 1 << 15
)

// Import stores routes that were measured elsewhere.
func (s *Server) Import(ctx context.Context, req *api.ImportRequest) (*api.ImportResponse, error) {
	entries, err := s.importEntries(ctx, req)
	if err != nil {
		return nil, err
	}
	// A lone server that has just started would take a fresh trace for one from the future.
	if clock := s.replicas.clock; clock.Waiting() {
		latest := latestIn(entries)
		if err := holdWhile(ctx, func() bool { return clock.Waiting() && latest > s.replicas.Now() }); err != nil {
			return nil, err
		}
	}
	res := &api.ImportResponse{Skipped: map[string]uint32{}}
	var mu sync.Mutex
	err = s.commitImport(ctx, entries, proto.Size(req), func(out *imported) {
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
func (s *Server) importEntries(ctx context.Context, req *api.ImportRequest) (map[int][]shard.Entry, error) {
	var parsed []route.Record
	var vps []route.VP
	for i, r := range req.GetRecords() {
		record, err := wire.ParseRecord(r)
		if err != nil {
			return nil, invalid("record %d: %w", i+1, err)
		}
		record = record.Shown(r.GetAlias())
		record.OwnFlow = record.OwnFlow || route.Carries(record.Trace.Details) // only our prober carries hops
		parsed, vps = append(parsed, record), append(vps, record.VP)
	}
	pack := req.GetBulk()
	if len(pack) > 0 {
		vp, err := routepack.VPOf(pack)
		if err == nil {
			_, err = wire.ParseVP(string(vp))
		}
		if err != nil {
			return nil, invalid("bulk: %w", err)
		}
		vps = append(vps, vp)
	}
	shards, err := s.place(ctx, slices.Compact(slices.Sorted(slices.Values(vps)))...)
	if err != nil {
		return nil, err
	}
	entries, records := map[int][]shard.Entry{}, map[int][]route.Record{}
	if len(pack) > 0 {
		entries[shards[vps[len(vps)-1]]] = []shard.Entry{{Pack: pack}}
	}
	for _, record := range parsed {
		records[shards[record.VP]] = append(records[shards[record.VP]], record)
	}
	for index, all := range records {
		for some := range slices.Chunk(all, recordsAtOnce) {
			entries[index] = append(entries[index], shard.Entry{Records: some})
		}
	}
	return entries, nil
}

// latestIn returns when the latest of the imported routes was measured.
func latestIn(entries map[int][]shard.Entry) (latest route.Time) {
	for _, list := range entries {
		for _, e := range list {
			for _, r := range e.Records {
				latest = max(latest, r.Trace.At)
			}
			if pack, err := routepack.Decode(e.Pack); err == nil { // the shard refuses a bad one
				for _, p := range pack.Paths {
					latest = max(latest, p.At)
				}
			}
		}
	}
	return latest
}

// commitImport commits each shard's entries in order, the shards side by side. Where it would hold up probing,
// it waits for its turn, and goes in small steps.
func (s *Server) commitImport(ctx context.Context, entries map[int][]shard.Entry, bytes int, done func(*imported)) (err error) {
	var turn *admit.Import
	if s.replicas.probing() {
		if turn, err = s.door.Import(ctx, bytes); err != nil {
			return err
		}
		defer turn.End()
	}
	var group errgroup.Group
	for index, list := range entries {
		group.Go(func() error {
			if turn != nil {
				list = slicePacks(list)
			}
			for i, e := range list {
				if err := turn.Step(ctx, index, func() (time.Duration, error) {
					out, err := s.commitToShard(ctx, index, e)
					if i > 0 && connect.CodeOf(err) == connect.CodeUnavailable { // the caller would send all the earlier ones again too
						out, err = s.commitToShard(ctx, index, e)
					}
					if err != nil {
						return 0, err
					}
					done(out)
					return out.Wait, nil
				}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func slicePacks(entries []shard.Entry) (sliced []shard.Entry) {
	for _, e := range entries {
		pack, err := routepack.Decode(e.Pack)
		if err != nil || len(pack.Paths) <= packedAtOnce { // the shard refuses a bad one
			sliced = append(sliced, e)
			continue
		}
		for paths := range slices.Chunk(pack.Paths, packedAtOnce) {
			sliced = append(sliced, shard.Entry{Pack: pack.Only(paths).Encode()})
		}
	}
	return sliced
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
