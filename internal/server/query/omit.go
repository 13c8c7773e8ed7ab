package query

import (
	"context"
	"slices"
	"sync"
	"time"
)

// silentAfter outlasts an election.
const silentAfter = 5 * time.Second

// Silent returns, in order, the shards that cannot be read now.
func (s *Service) Silent(ctx context.Context) []int {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	a := s.begin(ctx)
	shards, answered := a.shardsOf(""), make([]bool, a.countShards())
	var asking sync.WaitGroup
	for _, index := range shards {
		asking.Go(func() {
			_, err := tallyOp.ask(a, index, &tallyQuestion{})
			answered[index] = err == nil
		})
	}
	asking.Wait()
	return slices.DeleteFunc(shards, func(index int) bool { return answered[index] })
}

// Omitting returns a Service whose events, and lists and counts of paths, lack the paths of some shards.
// It is for work that must go on while those are silent, and never for a client, who would take a part for the whole.
func (s *Service) Omitting(shards []int) *Service {
	part := *s
	part.omitted = shards
	return &part
}
