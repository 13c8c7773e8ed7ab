package query

import (
	"context"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

type trailsQuestion struct {
	Paths        map[route.VP][]route.Addr
	Since, Until route.Time
}

// ReadTrails returns the traces that some paths had between two times, in any order. until may be zero.
func (s *Service) ReadTrails(ctx context.Context, paths map[route.VP][]route.Addr, since, until route.Time) (all []route.Trail, err error) {
	a, byShard := s.begin(ctx), map[int]*trailsQuestion{}
	for vp, dests := range paths {
		index := a.shardOf(vp)
		if byShard[index] == nil {
			byShard[index] = &trailsQuestion{map[route.VP][]route.Addr{}, since, until}
		}
		byShard[index].Paths[vp] = dests
	}
	parts, err := trailsOp.askEach(a, slices.Sorted(maps.Keys(byShard)), func(index int) *trailsQuestion { return byShard[index] })
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		all = append(all, *part...)
	}
	return all, nil
}

var trailsOp = newOp("trails", func(r *read, q *trailsQuestion) (*[]route.Trail, error) {
	var trails []route.Trail
	for name, all := range q.Paths {
		for addrs := range slices.Chunk(all, historiesAtOnce) {
			err := r.step(func(s *shard.State) error {
				var dests []routeset.Dest
				for _, addr := range addrs {
					if d, known := s.Table().DestOf(addr); known {
						dests = append(dests, d)
					}
				}
				if slices.Sort(dests); s.VP(name) == nil {
					return nil
				}
				record := s.Watched(s.VP(name), max(r.store.Judged(r.index), r.store.Now()))
				return s.Trails(s.VP(name), slices.Compact(dests), q.Since, q.Until, func(t route.Trail) {
					d, _ := s.Table().DestOf(t.Dest)
					t.Unprobed = record.Unprobed(uint32(d), q.Since)
					trails = append(trails, t)
				})
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return &trails, nil
})
