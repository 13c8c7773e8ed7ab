package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// steps holds the hops that traces have heard just after and just before each new hop.
type steps struct{ after, before map[route.Addr][]step }

type step struct {
	hop  route.Addr
	seen int
}

func (s *steps) add(d Detour) {
	if s.after == nil {
		s.after, s.before = map[route.Addr][]step{}, map[route.Addr][]step{}
	}
	count := func(of map[route.Addr][]step, from, to route.Addr) {
		i := slices.IndexFunc(of[from], func(s step) bool { return s.hop == to })
		if i < 0 {
			i, of[from] = len(of[from]), append(of[from], step{hop: to})
		}
		of[from][i].seen += d.Seen
	}
	hops := append(slices.Clip(d.New), d.Join)
	for i := 1; i < len(hops); i++ {
		if hops[i-1].Answers() && hops[i].Answers() {
			count(s.after, hops[i-1], hops[i])
			count(s.before, hops[i], hops[i-1])
		}
	}
}

// Mend fills in the silent hops of r, from index lo up to hi, that other traces heard. It modifies r's hops.
// The routers on a detour are the likeliest to run out of replies.
func (b *Book) Mend(r route.Route, lo, hi int) route.Route {
	for i := min(hi, len(r.Hops)-1) - 1; b != nil && i >= lo; i-- {
		if r.Hops[i].Answers() || !r.Hops[i+1].Answers() {
			continue
		}
		// The next hop names the router, and the one before which of its links it was.
		after, choices := b.steps.after[r.At(i)], b.steps.before[r.Hops[i+1]]
		if r.Stop == route.Reached && i == len(r.Hops)-2 && len(after) == 1 {
			choices = after
		}
		best := 0
		for _, c := range choices {
			if slices.ContainsFunc(after, func(s step) bool { return s.hop == c.hop }) {
				c.seen <<= 20
			}
			if c.seen > best {
				r.Hops[i], best = c.hop, c.seen
			}
		}
	}
	return r
}
