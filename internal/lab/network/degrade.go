package network

import (
	"fmt"
	"math"
	"time"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// Degradation is a link that is slow or lossy for a time, either way.
type Degradation struct {
	scenario.Degradation
	// Paths is about how many cross it before any event.
	Paths int
	// Near and Far hold the last hops that answer before it on those paths, and the first after it.
	Near, Far map[route.Addr]bool
}

// chooseDegradations draws each one's link from all that carry about its size, hidden ones and those of silent routers too.
func (g *internet) chooseDegradations(n *Network) error {
	if len(n.Scenario.Degradations) == 0 {
		return nil
	}
	s := g.newSurvey()
	g.degraded = map[linkID]*Degradation{}
	for i, asked := range n.Scenario.Degradations {
		best, least, d := noLink, math.Inf(1), newDice(g.seed, saltDegradation, uint64(i))
		for l, load := range s.load {
			off := max(math.Abs(math.Log(load/float64(asked.Size))), 0.1) + d.Float64()/1000
			if off < least && g.links[l].a != g.links[l].b && g.degraded[linkID(l)] == nil {
				best, least = linkID(l), off
			}
		}
		if best == noLink {
			return fmt.Errorf("no link is left for degradation %d", i+1)
		}
		g.degraded[best] = &Degradation{asked, int(s.load[best]), map[route.Addr]bool{}, map[route.Addr]bool{}}
		n.Degradations = append(n.Degradations, g.degraded[best])
	}
	var out trail
	for _, p := range s.paths {
		t := g.trip(g.calm, nil, p.vp, p.dest)
		t.spray = t.flow
		t.walk(route.MaxHops, &out)
		g.noteEnds(&out, g.dests[p.dest].v6)
	}
	return nil
}

func (g *internet) noteEnds(t *trail, v6 bool) {
	var crossed []*Degradation
	last := route.Silent
	for _, at := range t.steps() {
		if d := g.degraded[at.arrive.link()]; d != nil {
			d.Near[last], crossed = true, append(crossed, d)
		}
		if !at.hidden && g.routers[at.router].traits&silent == 0 {
			last = g.addrOf(at.arrive, v6)
			for _, d := range crossed {
				d.Far[last] = true
			}
			crossed = nil
		}
	}
}

// suffered returns what degraded links do to a probe.
func (g *internet) suffered(t *trail, at time.Duration, nonce uint64) (delay time.Duration, lost bool) {
	if g.degraded == nil {
		return 0, false
	}
	for _, s := range t.steps() {
		if d := g.degraded[s.arrive.link()]; d != nil && at >= d.At && at < d.At+d.UndoAfter {
			delay, lost = delay+d.Delay, lost || unit(hash(nonce, saltDegradation, uint64(s.arrive), 0)) < d.Loss
		}
	}
	return delay, lost
}
