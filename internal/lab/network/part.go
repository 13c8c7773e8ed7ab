package network

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// Part is a share of the vantage points: the Nth, counted from 1, and every Ofth after it. The zero Part is all of them.
type Part struct{ N, Of int }

// UnmarshalText reads a Part such as 2/10.
func (p *Part) UnmarshalText(text []byte) error {
	n, of, _ := strings.Cut(string(text), "/")
	p.N, _ = strconv.Atoi(n) // anything else gives 0
	p.Of, _ = strconv.Atoi(of)
	if p.N < 1 || p.N > p.Of {
		return fmt.Errorf("%q is not a part such as 2/10, counted from 1", text)
	}
	return nil
}

func (p Part) String() string { return fmt.Sprintf("%d/%d", max(p.N, 1), max(p.Of, 1)) }

// Whole reports whether no vantage point is left out.
func (p Part) Whole() bool { return p.Of <= 1 }

// Part returns the same network and events with only a share of the vantage points, numbered afresh.
// The readers' rate is shared out too, and so is each router's ration of replies: the parts together get no more than the whole.
func (n *Network) Part(p Part) (*Network, error) {
	if p.Whole() {
		return n, nil
	}
	if p.Of > len(n.VPs) {
		return nil, fmt.Errorf("%d vantage points cannot make %d parts", len(n.VPs), p.Of)
	}
	if noise := n.Scenario.Network.Noise; noise.RateLimitedRouters > 0 && noise.ICMPRate < p.Of {
		return nil, fmt.Errorf("an icmp_rate of %d cannot be shared among %d parts", noise.ICMPRate, p.Of)
	}
	v, part := &partView{fabric: n.fabric, Part: p, whole: map[*Occurrence]*Occurrence{}}, *n
	part.fabric, part.stale = v, sync.OnceValue(v.stale)
	part.VPs, part.vpIndex = share(p, n.VPs), map[route.Addr]int{}
	for i, vp := range part.VPs {
		part.vpIndex[vp.V4], part.vpIndex[vp.V6] = i, i
	}
	part.Scenario.Queries.Rate /= float64(p.Of)
	part.Scenario.Network.Noise.ICMPRate /= p.Of
	part.Occurrences, part.background = nil, slices.Clone(n.background)
	for _, o := range n.Occurrences {
		own := *o
		own.Affected = share(p, o.Affected)
		part.Occurrences, v.whole[&own] = append(part.Occurrences, &own), o
	}
	part.revisions = sync.OnceValue(func() [][]Revision { return shareRevisions(p, n.Revisions()) })
	for i, t := range n.background {
		part.background[i].vps = nil
		for _, vp := range t.vps {
			if vp%p.Of == p.N-1 {
				part.background[i].vps = append(part.background[i].vps, vp/p.Of)
			}
		}
	}
	return &part, nil
}

// share picks a part's items from a list that has one for each vantage point.
func share[T any](p Part, all []T) (own []T) {
	for vp := p.N - 1; vp < len(all); vp += p.Of {
		own = append(own, all[vp])
	}
	return own
}

func shareRevisions(p Part, all [][]Revision) [][]Revision {
	own := make([][]Revision, len(all))
	for o, revisions := range all {
		for _, r := range revisions {
			own[o] = append(own[o], Revision{r.At, share(p, r.Affected)})
		}
	}
	return own
}

// partView turns a part's vantage points and occurrences into those of the whole network's fabric.
type partView struct {
	fabric
	Part
	whole map[*Occurrence]*Occurrence
}

func (v *partView) vp(own int) int { return own*v.Of + v.N - 1 }

func (v *partView) answer(vp int, p *Probe, nonce uint64) (Reply, routerID) {
	return v.fabric.answer(v.vp(vp), p, nonce)
}

func (v *partView) truth(m moment, vp, dest int) Truth {
	m.with, m.without = v.whole[m.with], v.whole[m.without]
	return v.fabric.truth(m, v.vp(vp), dest)
}

func (v *partView) crossable(m moment, vp, dest int) []route.Addr {
	m.with, m.without = v.whole[m.with], v.whole[m.without]
	return v.fabric.crossable(m, v.vp(vp), dest)
}

func (v *partView) imported(vp, dest int, buf []route.Addr) (route.Route, bool) {
	return v.fabric.imported(v.vp(vp), dest, buf)
}

func (v *partView) stale() Paths { return share(v.Part, v.fabric.stale()) }
