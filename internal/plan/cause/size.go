package cause

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Paths is about how many a cause has moved, with each counted once.
func (c Cause) Paths() (paths float64) {
	for _, p := range c {
		paths += p.own()
	}
	return paths
}

// weigh finds how far each place has the paths of a larger one. A path leaves several hops, and may be in a site at each.
func (c Cause) weigh() {
	larger := map[route.Addr][]*Place{}
	for _, p := range slices.SortedStableFunc(slices.Values(c), func(a, b *Place) int { return b.proven() - a.proven() }) {
		shared := 0
		for i := range p.Traces {
			t := &p.Traces[i]
			if slices.ContainsFunc(t.Zone.Old, func(hop route.Addr) bool {
				return slices.ContainsFunc(larger[hop], func(o *Place) bool { return o.Cell.Wide() || o.Cell.Origin == p.Cell.Origin })
			}) {
				shared++
			}
		}
		p.shared, larger[p.Cell.Hop] = float64(shared)/float64(max(len(p.Traces), 1)), append(larger[p.Cell.Hop], p)
	}
}

// own is about how many moved paths the place has that no larger one of its cause has.
func (p *Place) own() float64 { return float64(p.proven()) * (1 - p.shared) }

// share returns the mean, over a cause's paths, of something that is known of each place.
func (c Cause) share(in func(*Place) float64) float64 {
	part, all := 0.0, 0.0
	for _, p := range c {
		part, all = part+in(p)*float64(p.proven()), all+float64(p.proven())
	}
	return part / max(all, 1)
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

// proven is the part of a place's size that can be relied on. One that had no roll call is guessed to have lost half
// its paths, and its first trace may be another event's. A busy hop's size is a guess long after its samples have begun to say otherwise.
func (p *Place) proven() int {
	moved := p.Moved
	if p.Implied && !p.resumed {
		moved = moved * min(p.changes, varied) / varied
	}
	if n := p.First.Plus(p.Sampled); n.Stayed > 0 {
		moved = min(moved, 2*p.Paths*int(n.Moved)/n.Total()+p.Traced)
	}
	return moved + 1
}
