package triage

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A path that has been traced as cut off never differs again. If its change found no event, as between two elections, none would ever be found.

const (
	// reviewEvery is a turn of the cluster's clock, so that all shards tell the pool together.
	reviewEvery = 30 * time.Second
	// Paths to fewer than leastReviewed destinations may only be hosts that are down. mostReviewed are enough for a site.
	leastReviewed, mostReviewed = 3, 256
)

// reviewOutages has the changes ruled on again that cut several of a vantage point's paths off at one hop, less often as they age.
func (p *Triage) reviewOutages(now route.Time, v *scene.Vantage) {
	t, turn := p.at(v), int64(now)/reviewEvery.Milliseconds()
	if t.reviewed == turn || now.Sub(p.Start) < term.LeastGap {
		return
	}
	first := t.reviewed == 0
	t.reviewed = turn
	cuts := map[route.Addr][]*shard.Change{}
	var hops []route.Addr
	for d := range routeset.Dests(v.Stopped()) {
		if slices.ContainsFunc(v.Formers(d), func(was scene.Former) bool { return !was.By.Over() }) {
			continue
		}
		// A change that is still loose needs no help, and the silence of a last router is no sign by itself.
		if c := v.DismissedStop(d); c != nil && c.Old.Stop == route.Reached && (now.Sub(c.Key.At) > looseLife || c.Key.At < p.Start) {
			if cuts[c.New.Last()] = append(cuts[c.New.Last()], c); len(cuts[c.New.Last()]) == 1 {
				hops = append(hops, c.New.Last())
			}
		}
	}
	for _, hop := range hops {
		all := cuts[hop]
		newest := slices.MaxFunc(all, func(a, b *shard.Change) int { return cmp.Compare(a.Key.At, b.Key.At) })
		turns := uint64(now.Sub(max(newest.Key.At, p.Start)) / reviewEvery)
		if len(all) >= leastReviewed && (first || turn%(1<<bits.Len64(turns/2)) == 0) {
			for _, c := range all[:min(len(all), mostReviewed)] {
				t.gaps.add(c)
			}
		}
	}
}
