package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

const placeVPs link.Method[[]route.VP, catalog.Placement] = PeerPath + "Place"

// homeWait is how long a shard may take to say that it has no data of a vantage point. After that the vantage point goes there, which is always safe.
const homeWait = time.Second

// place returns the shards of some vantage points, and first gives one to any that has none. It must come before anything of theirs is stored.
func (s *Server) place(ctx context.Context, vps ...route.VP) (map[route.VP]int, error) {
	if found, unplaced := s.lookUp(vps); unplaced == nil {
		return found.Shards, nil
	}
	found, err := callLeader(ctx, s, &s.replicas.catalog.member, placeVPs, s.placeHere, &vps)
	if err != nil {
		return nil, err
	}
	return found.Shards, s.awaitShards(ctx, found.Span)
}

// placeOne is place for every call of a prober.
func (s *Server) placeOne(ctx context.Context, vp route.VP) (index int, err error) {
	var placed bool
	if s.replicas.Catalog(func(c *catalog.State) { index, placed = c.Placement().Shards[vp] }); placed {
		return index, nil
	}
	shards, err := s.place(ctx, vp)
	return shards[vp], err
}

func (s *Server) lookUp(vps []route.VP) (found catalog.Placement, unplaced []route.VP) {
	var all catalog.Placement
	s.replicas.Catalog(func(c *catalog.State) { all = c.Placement() })
	for _, vp := range vps {
		if index, placed := all.Shards[vp]; placed {
			found.Put(vp, index)
		} else {
			unplaced = append(unplaced, vp)
		}
	}
	return found, unplaced
}

func (s *Server) placeHere(ctx context.Context, vps *[]route.VP) (*catalog.Placement, error) {
	if _, unplaced := s.lookUp(*vps); unplaced != nil {
		// It may land late or twice and do no harm, so it needs no place in line.
		m, e := &s.replicas.catalog.member, &catalog.Entry{Placing: s.askHomes(ctx, unplaced)}
		if _, err := propose[catalog.Outcome](ctx, m, m.term.Load(), e, nil); err != nil {
			return nil, m.notLeader()
		}
	}
	found, unplaced := s.lookUp(*vps)
	if unplaced != nil {
		return nil, unavailable("this server's copy of the catalog was replaced meanwhile")
	}
	return &found, nil
}

// askHomes finds out which of some vantage points an earlier format has stored.
func (s *Server) askHomes(ctx context.Context, vps []route.VP) *catalog.Placing {
	ctx, cancel := context.WithTimeout(ctx, homeWait)
	defer cancel()
	p := &catalog.Placing{Shards: s.replicas.Shards(), FirstShards: s.replicas.FirstShards()}
	byHome := map[int][]route.VP{}
	for _, vp := range vps {
		home := shard.Of(vp, p.FirstShards)
		byHome[home] = append(byHome[home], vp)
	}
	var asking sync.WaitGroup
	strangers := make([][]route.VP, p.FirstShards)
	for home, theirs := range byHome {
		asking.Go(func() { strangers[home], _ = s.Strangers(ctx, home, theirs) })
	}
	asking.Wait()
	p.New = slices.Sorted(slices.Values(slices.Concat(strangers...)))
	p.AtHome = slices.DeleteFunc(vps, func(vp route.VP) bool {
		_, isNew := slices.BinarySearch(p.New, vp)
		return isNew
	})
	return p
}

// awaitShards waits until this server has heard of so many, as the catalog's leader has.
func (s *Server) awaitShards(ctx context.Context, shards int) error {
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	if holdWhile(ctx, func() bool { return s.replicas.Shards() < shards }) != nil {
		return unavailable("this server has yet to hear of shard %d", shards-1)
	}
	return nil
}

// leaderOfShard is for a shard that a peer names. After a start with an empty or old disk, that may be one which is not known here yet.
func (s *Server) leaderOfShard(index int) (*leader, error) {
	if index < 0 || index >= len(s.leaders.All()) {
		return nil, unavailable("this server has yet to hear of shard %d", index)
	}
	return s.leaders.At(index), nil
}
