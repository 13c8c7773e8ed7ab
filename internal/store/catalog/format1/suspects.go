package format1

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

const maxSuspects = 5

// suspects ranks hops by the share of changes that left or joined them. A hop that every path has left
// looks like a failure, and one that no route crossed before like a new link, so both count for more.
func (f *file) suspects() []route.Addr {
	counts := countMarks(f.Changes)
	type suspect struct {
		hop   route.Addr
		score float64
	}
	var ranked []suspect
	for _, c := range f.Changes {
		for i, m := range c {
			n := counts[m]
			if n == 0 || !m.Hop.Answers() {
				continue
			}
			delete(counts, m)
			score := float64(n)
			switch {
			case m.Joined && slices.ContainsFunc(c, Mark.Dark):
				score *= 8
			case m.Joined && slices.Contains(f.Novel, m.Hop):
				score *= 1.5
			case m.Joined:
				score *= 0.9
			case slices.ContainsFunc(f.Shards, func(s shardReport) bool { return slices.Contains(s.Dead, m.Hop) }):
				score *= 2
			}
			// Among equals, the hop nearest the branch is likeliest.
			first := slices.IndexFunc(c, func(o Mark) bool { return o.Joined == m.Joined })
			ranked = append(ranked, suspect{m.Hop, score * (1 - 0.05*float64(min(i-first, 10)))})
		}
	}
	slices.SortStableFunc(ranked, func(a, b suspect) int { return cmp.Compare(b.score, a.score) })
	var hops []route.Addr
	for _, s := range ranked {
		hops = addNew(hops, maxSuspects, s.hop)
	}
	return hops
}
