package query

import (
	"context"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// stepCount is in a list, since a step is no key on the wire.
type stepCount struct {
	_     struct{} `cbor:",toarray"`
	Step  route.Step
	Paths int
}

// CountSteps returns how many paths come to some hops by each step. Servers of release 0.4.0 refuse it.
func (s *Service) CountSteps(ctx context.Context, hops []route.Addr) (map[route.Step]int, error) {
	a := s.begin(ctx)
	parts, err := stepsOp.askAll(a, a.shardsOf(""), &hops)
	if err != nil {
		return nil, err
	}
	counts := map[route.Step]int{}
	for _, part := range parts {
		for _, c := range *part {
			counts[c.Step] += c.Paths
		}
	}
	return counts, nil
}

var stepsOp = newOp("steps", func(r *read, hops *[]route.Addr) (*[]stepCount, error) {
	counts := map[route.Step]int{}
	lo, hi, err := r.vantagePoints("")
	var seen []route.Addr
	if err == nil {
		err = r.hold(func(s *shard.State) error {
			seen = slices.DeleteFunc(slices.Clone(*hops), func(hop route.Addr) bool { _, known := s.Table().HopID(hop); return !known })
			return nil
		})
	}
	for index := lo; index < hi && err == nil; index++ {
		err = r.step(func(s *shard.State) error {
			for _, hop := range seen {
				s.VPs()[index].Routes.CountSteps(hop, counts)
			}
			return nil
		})
	}
	list := make([]stepCount, 0, len(counts))
	for step, paths := range counts {
		list = append(list, stepCount{Step: step, Paths: paths})
	}
	return &list, err
})
