package network

import (
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/route"
)

// survey estimates how many paths cross each link, to suggest where an event of some size may be found.
type survey struct {
	load []float64
	// paths is a sample of those that an event should touch.
	paths []path
	// distance is nil, or says for each link how well it suits an event that must be near another.
	distance []float64
}

// A candidate near an earlier event is best on its detour, and will do where it shares its paths.
// These are on the scale of miss, where 0.7 is a size twice off.
const (
	onDetour = 0
	onPaths  = 0.4
	farOff   = 1000
)

// crossings counts the sampled paths on each link that the topology began with.
func (g *internet) crossings(paths []path, tripOf func(path) trip) []int32 {
	const parts = 16
	total := make([]int32, len(g.links))
	var adding sync.Mutex
	cores.Each(parts, func(part int) {
		counts := make([]int32, len(total))
		var out trail
		for _, p := range paths[len(paths)*part/parts : len(paths)*(part+1)/parts] {
			t := tripOf(p)
			t.spray = t.flow
			t.walk(route.MaxHops, &out)
			for _, s := range out.steps() {
				if l := s.arrive.link(); int(l) < len(counts) {
					counts[l]++
				}
			}
		}
		adding.Lock()
		defer adding.Unlock()
		for l, n := range counts {
			total[l] += n
		}
	})
	return total
}

func (g *internet) newSurvey() *survey {
	all, d := len(g.sources)*len(g.dests), newDice(g.seed, saltSample, 0)
	s := &survey{paths: make([]path, min(max(all/10, 20_000), 1_000_000))}
	for i := range s.paths {
		// In the order of the destinations, so that each origin's routes are fetched from memory once.
		s.paths[i] = path{d.IntN(len(g.sources)), i * len(g.dests) / len(s.paths)}
	}
	for _, n := range g.crossings(s.paths, func(p path) trip { return g.trip(g.calm, nil, p.vp, p.dest) }) {
		s.load = append(s.load, float64(n)*float64(all)/float64(len(s.paths)))
	}
	return s
}

// near returns the survey for an event that must share paths, at the moment now, with an earlier one.
func (g *internet) near(s *survey, earlier *Occurrence, now moment) *survey {
	paths, stride := earlier.Affected.sample(50_000)
	was := g.crossings(paths, func(p path) trip { return g.tripAt(before(earlier), p.vp, p.dest) })
	is := g.crossings(paths, func(p path) trip { return g.tripAt(now, p.vp, p.dest) })
	near := &survey{slices.Clone(s.load), paths, make([]float64, len(s.load))}
	for l := range near.load {
		near.load[l] = max(s.load[l]+float64(int(is[l]-was[l])*stride), float64(int(is[l])*stride))
		switch {
		case is[l] > 2*was[l]:
			near.distance[l] = onDetour
		case is[l] > 0:
			near.distance[l] = onPaths
		default:
			near.distance[l] = farOff
		}
	}
	return near
}

// over returns the load of some links together, and the distance of the nearest.
func (s *survey) over(links ...linkID) (load, distance float64) {
	if s.distance != nil {
		distance = farOff
	}
	for _, l := range links {
		if load += s.load[l]; s.distance != nil {
			distance = min(distance, s.distance[l])
		}
	}
	return load, distance
}
