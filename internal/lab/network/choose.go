package network

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// batch is how many candidates are sampled at a time. It is fixed, so that the choice does not depend on the cores.
	batch = 16
	// A search ends at a candidate whose size seems within closeGuess of the one asked for, and is within closeEnough.
	closeGuess, closeEnough = 0.05, 0.1
	// exactTries is how many candidates that change some path may be worked out in full.
	exactTries = 4
	// wrongSpread outweighs any miss in size, and farOff outweighs that.
	wrongSpread = 100
)

// candidate is a change with what is known of its effect. A lower penalty is better.
type candidate struct {
	site
	*effect
	penalty  float64
	affected Paths
}

// chooser picks the change for one event.
type chooser struct {
	proposer
	first *Occurrence
	// earlier is what it must be near, if anything.
	earlier *Occurrence
	// followed says that a later event must be near this one, which therefore must not leave its paths without a route.
	followed bool
}

// chooseEvents picks each event in the network as the earlier ones leave it, and works out what each occurrence affects.
func (g *internet) chooseEvents(n *Network) error {
	events := n.Scenario.Events
	if len(events) == 0 {
		return nil
	}
	occurrences := map[string][]*Occurrence{}
	for _, o := range n.Occurrences {
		occurrences[o.Event.ID] = append(occurrences[o.Event.ID], o)
	}
	events = slices.SortedStableFunc(slices.Values(events), func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	calm, chosen := g.newSurvey(), make([]*candidate, len(events))
	for i, e := range events {
		c := chooser{proposer: proposer{internet: g, survey: calm, dice: newDice(g.seed, saltEvent, uint64(i)), event: e, index: i}}
		if c.first = occurrences[e.ID][0]; e.Near != "" {
			c.earlier = occurrences[e.Near][0]
			c.survey = g.near(calm, c.earlier, before(c.first))
		}
		c.followed = slices.ContainsFunc(events, func(later scenario.Event) bool { return later.Near == e.ID })
		best := c.choose()
		if best == nil {
			return fmt.Errorf("event %s: found no %s that changes any path of this network", e.ID, e.Kind)
		}
		c.first.Affected, chosen[i] = best.affected, best
		n.Warnings = append(n.Warnings, c.warnings(best)...)
		g.schedule(best.change, occurrences[e.ID])
	}
	g.assess(chosen)
	return nil
}

// assess works out each episode's truth, starting from what was known when its event was chosen.
func (g *internet) assess(chosen []*candidate) {
	episodes := g.timeline.episodes
	for _, e := range episodes {
		// An event chosen later may begin while this one converges, and a repeat meets other events.
		effect, known := g.effectOf(e, e.Converged()), chosen[e.index]
		if slices.Equal(known.without, effect.without) {
			e.Affected = effect.update(known.affected, known.at)
		} else {
			e.Affected = effect.affected()
		}
	}
	cores.Each(len(episodes), func(i int) {
		episodes[i].What, episodes[i].Cause = g.describe(episodes[i].change), g.cause(episodes[i])
		episodes[i].Ends, episodes[i].Fault = g.ends(episodes[i]), g.fault(episodes[i].change)
	})
}

func (g *internet) schedule(c *change, occurrences []*Occurrence) {
	for _, l := range c.added {
		g.numberLink(l)
	}
	var episodes []*episode
	for _, o := range occurrences {
		episodes = append(episodes, &episode{o, c, hash(g.seed, saltSwitch, uint64(c.index), uint64(o.Repeat))})
	}
	g.timeline.add(episodes)
}

func (g *internet) effectOf(e *episode, t time.Duration) *effect {
	return &effect{g, e.change, g.timeline.inForce(with(e.Occurrence, t)), g.timeline.inForce(without(e.Occurrence, t)), t}
}

// choose samples the proposed changes until one seems right, and then makes sure. It returns nil if none moves a path.
func (c *chooser) choose() (best *candidate) {
	others := c.timeline.inForce(before(c.first))
	var waiting []*candidate
	tries := 0
	sites := c.propose()
	for len(sites)+len(waiting) > 0 && tries < exactTries && (best == nil || best.penalty > closeEnough) {
		if len(sites) > 0 && (len(waiting) == 0 || waiting[0].penalty > closeGuess) {
			fresh := make([]*candidate, min(batch, len(sites)))
			for i := range fresh {
				change := c.changeAt(sites[i])
				fresh[i] = &candidate{site: sites[i], effect: &effect{c.internet, change, append(slices.Clip(others), change), others, c.first.Converged()}}
			}
			cores.Each(len(fresh), func(i int) { c.estimate(fresh[i]) })
			sites, waiting = sites[len(fresh):], append(waiting, fresh...)
			slices.SortStableFunc(waiting, func(a, b *candidate) int { return cmp.Compare(a.penalty, b.penalty) })
			continue
		}
		next := waiting[0]
		if waiting = waiting[1:]; best != nil && next.penalty > best.penalty {
			break
		}
		if c.measure(next); next.affected.Count() > 0 {
			if tries++; best == nil || next.penalty < best.penalty {
				best = next
			}
		}
	}
	return best
}

// estimate sets the penalty from a sample. Where that is too thin to tell, the guess from the load weighs in.
func (c *chooser) estimate(k *candidate) {
	const wanted, mostDraws, guessHits = 300, 20_000, 5
	limit := func(pool int) int { return min(wanted*pool/c.event.Size+wanted, 4*pool, mostDraws) }
	hits, weight := k.sample(newDice(k.change.salt, saltSample, 0), limit, 2*wanted)
	// Only the best candidate's routing is worth its memory, and it is soon worked out again.
	defer k.change.worlds.entries.Store(nil)
	size := float64(len(hits)) * weight
	if k.guess > 0 && weight > 0 {
		size = (float64(len(hits)) + guessHits) / (1/weight + guessHits/k.guess)
	}
	counts, busiest, shared := map[int]int{}, 0.0, 0
	for _, p := range hits {
		counts[p.vp]++
		busiest = max(busiest, float64(counts[p.vp]))
		if c.earlier != nil && c.earlier.Affected.Has(p.vp, p.dest) {
			shared++
		}
	}
	if c.event.Spread == scenario.Wide {
		busiest -= 2 * math.Sqrt(busiest) // the largest of many small counts is largely luck
	}
	k.penalty = c.penalty(k, size, busiest/float64(max(len(hits), 1)), float64(shared)*weight) + c.deadEnd(k, hits)
}

func (c *chooser) measure(k *candidate) {
	k.affected = k.effect.affected()
	_, busiest := k.affected.Busiest()
	size, shared := float64(k.affected.Count()), uint64(0)
	for vp := 0; c.earlier != nil && vp < len(k.affected); vp++ {
		shared += k.affected[vp].AndCardinality(c.earlier.Affected[vp])
	}
	some, _ := k.affected.sample(100)
	k.penalty = c.penalty(k, size, float64(busiest)/size, float64(shared)) + c.deadEnd(k, some)
}

// deadEnd is the penalty for leaving a follower nothing to act on, judged by some affected paths.
func (c *chooser) deadEnd(k *candidate, paths []path) float64 {
	routed := func(p path) bool {
		var out trail
		r := k.routingOf(p.dest)
		t := k.trip(r.after, r.place, p.vp, p.dest)
		t.walk(route.MaxHops, &out)
		return out.ending != refused
	}
	if !c.followed || slices.ContainsFunc(paths, routed) {
		return 0
	}
	return wrongSpread / 2
}

// penalty weighs being near above spread, and spread above size. busiest is one vantage point's share of the paths.
func (c *chooser) penalty(k *candidate, size, busiest, shared float64) float64 {
	penalty := c.miss(size)
	if c.event.Spread == scenario.Wide && busiest > 12/float64(len(c.sources)) || c.event.Spread == scenario.Narrow && busiest <= 0.2 {
		penalty += wrongSpread
	}
	if c.earlier == nil {
		return penalty
	}
	if shared == 0 {
		return penalty + farOff
	}
	// Sharing a handful of paths meets the letter only.
	overlap := shared / min(size, float64(c.earlier.Affected.Count()))
	return penalty + min(k.distance, onPaths) + onPaths*max(1-2*overlap, 0)
}

func (c *chooser) warnings(k *candidate) (warnings []string) {
	warn := func(format string, args ...any) {
		warnings = append(warnings, fmt.Sprintf("event %s: ", c.event.ID)+fmt.Sprintf(format, args...))
	}
	if k.penalty >= farOff {
		warn("found no %s near %s", c.event.Kind, c.event.Near)
	}
	if math.Mod(k.penalty, farOff) >= wrongSpread {
		warn("found no %s with a %s spread", c.event.Kind, c.event.Spread)
	}
	if size := k.affected.Count(); size >= 2*c.event.Size || 2*size <= c.event.Size {
		warn("changes %d paths, not the %d asked for", size, c.event.Size)
	}
	return warnings
}
