package catalog

import (
	"iter"
	"maps"
	"math"
	"strconv"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/target"
)

// WeightLabel is the label that holds a destination's weight.
const WeightLabel = target.WeightLabel

// Weights says how much each destination matters. It is never modified, and nil gives every destination a weight of 1.
type Weights struct{ unusual map[route.Addr]float64 }

// Weights returns the weights in force. The pointer changes only when a weight does, and may be kept.
func (s *State) Weights() *Weights { return s.weights }

// Of returns a destination's weight, which is finite and not negative.
func (w *Weights) Of(dest route.Addr) float64 {
	if w != nil {
		if weight, ok := w.unusual[dest]; ok {
			return weight
		}
	}
	return 1
}

// Unusual yields the destinations whose weight is not 1, in no set order.
func (w *Weights) Unusual() iter.Seq2[route.Addr, float64] {
	if w == nil {
		w = &Weights{}
	}
	return maps.All(w.unusual)
}

// ParseWeight reads the value of a WeightLabel. What is not a weight counts as 1.
func ParseWeight(text string) (weight float64, ok bool) {
	weight, err := strconv.ParseFloat(text, 64)
	if err != nil || !(weight >= 0) || math.IsInf(weight, 0) {
		return 1, false
	}
	return weight, true
}

// with returns the weights once some destinations have new labels.
func (w *Weights) with(labelled []Labelled) *Weights {
	next := w
	for _, l := range labelled {
		weight, _ := ParseWeight(l.Labels[WeightLabel])
		if weight == next.Of(l.Dest) {
			continue
		}
		if next == w {
			next = &Weights{maps.Collect(w.Unusual())}
		}
		if next.unusual[l.Dest] = weight; weight == 1 {
			delete(next.unusual, l.Dest)
		}
	}
	return next
}

func weightsOf(labels map[route.Addr]map[string]string) *Weights {
	all := make([]Labelled, 0, len(labels))
	for dest, its := range labels {
		all = append(all, Labelled{dest, its})
	}
	return (*Weights)(nil).with(all)
}
