package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// maxRules bounds the search for failed links. One event seldom has more, and what is left over is still sampled.
const maxRules = 24

// broadEvidence is how many moved paths it takes to trust a rule for pools that have no samples.
const broadEvidence = 40

// findRules looks for the links that failed, as tomography does: the fewest hops that only moved paths cross and
// that account for them all. Every pool behind such a hop then shares the evidence of the others.
func (q *inquiry) findRules() {
	sampled, mixed := 1.0, leadPrior
	q.expected = 0
	for _, pl := range q.poolList {
		if pl.moved >= 4 {
			q.expected += int(float64(pl.paths) * pl.rate())
		}
		if pl.shared == 0 && pl.moved+pl.stayed > 0 {
			sampled, mixed = sampled+1, mixed+float64(min(pl.moved, 1))
		}
		pl.shared, pl.broad = 0, false
	}
	q.yield = mixed / sampled
	q.failed, q.proved = q.failed[:0], nil
	if !q.p.uses(tomography) {
		return
	}
	var clean []route.Addr
	for _, lead := range q.event.Leads {
		if c := sum(q.byLead[lead.Hop]); c.moved > 0 && c.stayed*40 <= c.moved {
			clean = append(clean, lead.Hop)
		}
	}
	defer q.borrowRules()
	for range maxRules {
		var best route.Addr
		most := 1
		for _, hop := range clean {
			if n := unexplained(q.byLead[hop]); n > most {
				best, most = hop, n
			}
		}
		if !best.Answers() {
			return
		}
		q.addRule(q.byLead[best], q.hops[best].origins[2] != 0)
	}
}

// addRule shares the evidence of some pools. Hops that their moved paths all cross cannot be told apart yet,
// so only a pool that crosses every one of them gains by it.
func (q *inquiry) addRule(pools []*pool, severalOrigins bool) {
	var common []route.Addr
	for _, pl := range pools {
		if pl.moved > 0 && common == nil {
			common = slices.Clone(pl.leads)
		} else if pl.moved > 0 {
			common = slices.DeleteFunc(common, func(h route.Addr) bool { return !slices.Contains(pl.leads, h) })
		}
	}
	evidence := sum(pools).moved
	for _, pl := range pools {
		if pl.crosses(common) {
			pl.shared, pl.broad = max(pl.shared, evidence), pl.broad || severalOrigins && evidence >= broadEvidence
		}
	}
	if severalOrigins && evidence >= broadEvidence && len(q.proved) < 4 {
		q.proved = append(q.proved, common)
	}
	if evidence >= 3 && len(q.failed) < 8 {
		q.failed = append(q.failed, common...)
	}
}

// firmUp notes when failed links account for nearly all that the event has moved. From then on,
// a change elsewhere is another event's, however like this one's it looks.
func (q *inquiry) firmUp(now route.Time) {
	if q.firm || !q.event.Explained(now) || len(q.event.Causes) == 0 {
		return
	}
	behind := 0
	for _, pl := range q.poolList {
		if pl.broad {
			behind += pl.paths
		}
	}
	q.firm = behind+leadFloor >= q.panel.paths*9/10
}

// tempered returns how far to believe a pool's rate when estimating what is missing. The rate errs on the side
// of probing, but a pool in which nothing has moved is most often one in which nothing will.
func (q *inquiry) tempered(pl *pool) float64 {
	if pl.moved+pl.shared > 0 {
		return 1
	}
	return q.yield / (1 + float64(pl.stayed)/8)
}

// borrowRules applies the rules that other shards have proved, once a few samples here agree.
func (q *inquiry) borrowRules() {
	for _, rule := range q.event.Rules {
		pools := slices.DeleteFunc(slices.Clone(q.byLead[rule[0]]), func(pl *pool) bool { return !pl.crosses(rule) })
		if c := sum(pools); c.moved >= 3 && c.stayed*20 <= c.moved {
			for _, pl := range pools {
				pl.shared, pl.broad = max(pl.shared, c.moved+broadEvidence), true
			}
		}
	}
}

func (pl *pool) crosses(hops []route.Addr) bool {
	return !slices.ContainsFunc(hops, func(h route.Addr) bool { return !slices.Contains(pl.leads, h) })
}

func sum(pools []*pool) counts {
	var c counts
	for _, pl := range pools {
		c.moved, c.stayed = c.moved+pl.moved, c.stayed+pl.stayed
	}
	return c
}

func unexplained(pools []*pool) int {
	n := 0
	for _, pl := range pools {
		if pl.shared == 0 {
			n += pl.moved
		}
	}
	return n
}
