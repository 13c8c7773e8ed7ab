package cause

import "slices"

// Crossing is a border that most of a cause's paths have left or joined.
type Crossing struct {
	Mark
	// Share is that of its paths which the cause has moved.
	Share float64
}

// Crossings returns a cause's.
func (c Cause) Crossings(t Traffic) (all []Crossing) {
	paths, novel, moved := map[Mark]float64{}, map[Mark]bool{}, 0.0
	var order []Mark
	for _, p := range c {
		moved += p.own()
		for _, m := range p.order {
			if _, known := paths[m]; m.IsBorder() && !p.drops() {
				if paths[m], novel[m] = paths[m]+p.share(m)*p.own(), novel[m] || p.novel[m]; !known {
					order = append(order, m)
				}
			}
		}
	}
	for _, m := range order {
		switch {
		case paths[m] <= most*moved:
		case novel[m]:
			all = append(all, Crossing{m, 1})
		case t[m] > 0:
			all = append(all, Crossing{m, paths[m] / float64(t[m])})
		}
	}
	return all
}

// CrossAlike reports whether two causes have one crossing, which together they have changed too much for it to lie only on their way.
func CrossAlike(a, b []Crossing) bool {
	return slices.ContainsFunc(a, func(x Crossing) bool {
		return slices.ContainsFunc(b, func(y Crossing) bool { return x.Mark == y.Mark && x.Share+y.Share >= slight })
	})
}
