package locate

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// votes adds up weights by address. They are in the order of their addresses, so that sums come out the same every time.
type votes []vote

type vote struct {
	hop    route.Addr
	weight float64
}

func (v votes) find(hop route.Addr) (int, bool) {
	return slices.BinarySearchFunc(v, hop, func(o vote, hop route.Addr) int { return o.hop.Compare(hop) })
}

func (v *votes) add(hop route.Addr, weight float64) {
	i, ok := v.find(hop)
	if !ok {
		*v = slices.Insert(*v, i, vote{hop: hop})
	}
	(*v)[i].weight += weight
}

func (v votes) of(hop route.Addr) float64 {
	if i, ok := v.find(hop); ok {
		return v[i].weight
	}
	return 0
}

func (v votes) hops() []route.Addr {
	hops := make([]route.Addr, len(v))
	for i := range v {
		hops[i] = v[i].hop
	}
	return hops
}

// winner returns the address with most weight, and its share. A tie goes to the lowest.
func (v votes) winner() (best route.Addr, share float64) {
	all, most := 0.0, 0.0
	for _, o := range v {
		if all += o.weight; o.weight > most {
			best, most = o.hop, o.weight
		}
	}
	if all == 0 {
		return best, 0
	}
	return best, most / all
}
