package score

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
)

const (
	boundSample = 4000
	// noticed is how long after convergence the bound is granted the moved paths.
	noticed = 5 * time.Second
	// The watch and the prober's margin leave an event so much of a budget, and of the cap on a router.
	budgetShare, capShare = 0.8 * 0.98, 0.75
	defaultHopCap         = 500
)

// verifyBound returns the share of o's paths that one telling probe each could verify by the checkpoint, if o had the network to itself.
// It is the greatest flow from the budgets, through the paths, to the routers that can tell of them.
func (s *Scorer) verifyBound(o *occurrence) float64 {
	sample := draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, 17)), o.Affected, boundSample)
	span := (o.checkpoint - o.Converged() - noticed).Seconds()
	if len(sample) == 0 || span <= 0 {
		return 0
	}
	scale := span * share(len(sample), o.Affected.Count()) // from probes a second to sampled paths
	f, routers := newFlow(), map[network.Teller]int{}
	vps := make([]int, len(s.vps))
	for vp := range vps {
		vps[vp] = f.node()
		f.join(source, vps[vp], budgetShare*float64(s.net.Scenario.Budget)*scale)
	}
	for _, p := range sample {
		path, tellers := f.node(), s.net.Tellers(o.Occurrence, p.VP, int(p.Dest))
		if f.join(vps[p.VP], path, 1); len(tellers) == 0 {
			f.join(path, sink, 1)
		}
		for _, t := range tellers {
			if routers[t] == 0 {
				routers[t] = f.node()
				f.join(routers[t], sink, s.repliesOf(t)*scale)
			}
			f.join(path, routers[t], 1)
		}
	}
	return math.Round(1e4*f.greatest()/float64(len(sample))) / 1e4
}

// repliesOf returns how many replies a second verifying may have of a router.
func (s *Scorer) repliesOf(t network.Teller) float64 {
	rate := capShare * float64(cmp.Or(s.cfg.HopCap, defaultHopCap))
	if t.Rationed {
		return min(rate, float64(s.net.Scenario.Network.Noise.ICMPRate))
	}
	return rate
}
