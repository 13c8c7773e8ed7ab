package server

import (
	"context"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/query"
)

// pushCounts answers with whether each push was taken.
const pushCounts link.Method[[]*lead.Push, []bool] = PeerPath + "PushCounts"

// keepCounting sends the catalog's leader the counts of all the shards that this server leads, in one call.
func (s *Server) keepCounting(ctx context.Context) {
	var counters []query.Counter
	for ticks := time.Tick(lead.PushEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		counters = append(counters, make([]query.Counter, len(s.replicas.shards.All())-len(counters))...)
		pushes := s.nextPushes(counters)
		if len(pushes) == 0 {
			continue
		}
		if taken := tellCatalog(ctx, s, pushCounts, s.pushCountsHere, &pushes); taken != nil {
			for i, yes := range *taken {
				if yes {
					counters[pushes[i].Shard].Taken()
				}
			}
		}
	}
}

func (s *Server) nextPushes(counters []query.Counter) (pushes []*lead.Push) {
	for i, sh := range s.replicas.shards.All()[:len(counters)] {
		t, c := sh.term.Load(), &counters[i]
		if !t.live() {
			continue
		}
		if c.Term != t.number {
			*c = query.Counter{Shard: i, Term: t.number}
		}
		// A shard that cannot be counted falls silent, and readers then ask it themselves.
		if p, err := c.Next(s.replicas, route.Time(sh.freshAt.Load())); err == nil {
			pushes = append(pushes, p)
		}
	}
	return pushes
}

func (s *Server) pushCountsHere(_ context.Context, pushes *[]*lead.Push) (*[]bool, error) {
	adder := s.adder.Load()
	if adder == nil {
		return nil, s.replicas.catalog.notLeader()
	}
	taken := make([]bool, len(*pushes))
	for i, p := range *pushes {
		taken[i] = adder.Take(p)
	}
	return &taken, nil
}
