package query

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// stepCount is in a list, since a step is no key on the wire.
type stepCount struct {
	_     struct{} `cbor:",toarray"`
	Step  route.Step
	Paths int
}

// CountSteps returns how many paths come to some hops by each step.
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

// currentRead is how many of a vantage point's paths are read to tell how many are current.
const currentRead = 64

// CountCurrent estimates how many current routes take some steps, and names one of those.
func (s *Service) CountCurrent(ctx context.Context, steps route.Crossings) (paths int, example route.Step, err error) {
	a := s.begin(ctx)
	parts, err := currentOp.askAll(a, a.shardsOf(""), &steps)
	for i := 0; i < len(parts) && err == nil; i++ {
		if paths += parts[i].Paths; parts[i].Paths > 0 {
			example = parts[i].Step
		}
	}
	return paths, example, err
}

var currentOp = newOp("current", func(r *read, steps *route.Crossings) (*stepCount, error) {
	count := &stepCount{}
	lo, hi, err := r.vantagePoints("")
	for index := lo; index < hi && err == nil; index++ {
		err = r.step(func(s *shard.State) error {
			vp, freshness, current := s.VPs()[index], r.freshness(s), 0
			paths, _, _ := vp.Routes.Taking(*steps)
			for d := range evenly(paths, currentRead) {
				if stored, _ := vp.Routes.Route(d, nil); freshness.of(vp, d) == 0 {
					for _, step := range stored.Steps() {
						if steps.Share(step) > 0 {
							count.Step = step
						}
					}
					current++
				}
			}
			all := int(paths.GetCardinality())
			count.Paths += current * all / max(min(all, currentRead), 1)
			return nil
		})
	}
	return count, err
})

// hiddenPaths are those of one vantage point that cross a place by the topology alone.
type hiddenPaths struct{ sure, perhaps *roaring.Bitmap }

// addHidden adds them to those that show it.
func addHidden(paths *roaring.Bitmap, vp *shard.VantagePoint, crossings route.Crossings) (h hiddenPaths) {
	h.sure, h.perhaps, _ = vp.Routes.Taking(crossings)
	for _, hidden := range [...]*roaring.Bitmap{h.sure, h.perhaps} {
		hidden.AndNot(paths)
		paths.Or(hidden)
	}
	return h
}
