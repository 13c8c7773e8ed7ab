package rival

import (
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const (
	// trunkPaths is how many of a vantage point's paths a hop must carry to be watched from there in any case.
	trunkPaths = 32
	// unstablePaths is how many of the paths that changed last get more probes, and unstableShare their part of the watch.
	unstablePaths, unstableShare = 1000, 0.2
	// trunkEvery spaces a shard's probes at one of them, or the core would run out of replies.
	trunkEvery = 2 * time.Second
	// reshareEvery bounds how often trees are rebuilt to take in new routes.
	reshareEvery = 30 * time.Second
)

// watching is where a vantage point's watch stands.
type watching struct {
	tree *routeset.Tree
	// own holds the hops that it watches for the whole shard, and turn counts through them, or through the paths of a sweep.
	own  []routeset.Node
	turn int
	// trunks holds its busy hops, with the running sum of their weights.
	trunks  []routeset.Node
	weights []float32
	// unstable holds the paths that changed last.
	unstable []routeset.Dest
}

// shareHops gives each hop to one of the vantage points that cross it, so that a shared link is not probed from all.
func (p *planner) shareHops() {
	if p.shared != 0 && p.now.Sub(p.shared) < reshareEvery {
		return
	}
	changed := false
	for _, vp := range p.state.VPs() {
		v, tree := p.vantage(vp), vp.Routes.Tree()
		if routed := vp.Routes.Tracked().GetCardinality() - vp.Routes.Unrouted().GetCardinality(); int(routed) > tree.Paths()*11/10 {
			p.decisions.Refreeze = append(p.decisions.Refreeze, vp.Name)
		}
		changed, v.tree, p.shared = changed || v.tree != tree, tree, p.now
	}
	if !changed {
		return
	}
	type seat struct {
		v    *vantage
		node routeset.Node
		of   int
	}
	seats := make([]seat, p.state.Table().Hops())
	p.watched = make([]route.Time, len(seats))
	for _, v := range p.vantages {
		v.own, v.trunks, v.weights = nil, nil, nil
		sum := float32(0)
		for n := routeset.Node(1); int(n) < v.tree.Nodes(); n++ {
			s := &seats[v.tree.HopID(n)]
			if s.of++; p.random.IntN(s.of) == 0 {
				s.v, s.node = v, n
			}
			if paths := v.tree.Size(n); paths >= trunkPaths && v.tree.HopID(n) != 0 {
				sum += float32(math.Sqrt(float64(paths)))
				v.trunks, v.weights = append(v.trunks, n), append(v.weights, sum)
			}
		}
	}
	for _, i := range p.random.Perm(len(seats)) {
		if s := seats[i]; i != 0 && s.v != nil {
			s.v.own = append(s.v.own, s.node)
		}
	}
}

// trunk draws a busy hop every other time, and otherwise returns the root.
func (p *planner) trunk(v *vantage) routeset.Node {
	if len(v.trunks) == 0 || len(v.own) > 0 && p.random.IntN(2) > 0 {
		return 0
	}
	i, _ := slices.BinarySearch(v.weights, p.random.Float32()*v.weights[len(v.weights)-1])
	last := &p.watched[v.tree.HopID(v.trunks[i])]
	if p.now.Sub(*last) < trunkEvery && len(v.own) > 0 {
		return 0
	}
	*last = p.now
	return v.trunks[i]
}

// watchLinks spends up to half its probes on the busy hops, and the rest on each hop in turn.
func (p *planner) watchLinks(v *vantage) (task, bool) {
	n := p.trunk(v)
	switch {
	case n != 0:
	case len(v.own) > 0:
		v.turn++
		n = v.own[v.turn%len(v.own)]
	default:
		return p.sweep(v)
	}
	lo, hi := v.tree.Span(n)
	return p.watchAt(v, v.tree.Dest(lo+routeset.Pos(p.random.IntN(int(hi-lo)))), v.tree.Depth(n)), true
}

// watchAt checks the first hop from a TTL on that should answer.
func (p *planner) watchAt(v *vantage, d routeset.Dest, ttl int) task {
	r := p.stored(v, d)
	for ttl = max(min(ttl, len(r.Hops)), 1); ttl < len(r.Hops) && !r.At(ttl).Answers(); {
		ttl++
	}
	return check(d, r, ttl, probe.Watch)
}

// watchPaths gives each path a probe in turn, and more to those that changed lately, which is the strongest of DTRACK's
// predictors. It favours the later hops, which fewer paths share.
func (p *planner) watchPaths(v *vantage) (task, bool) {
	t, ok := p.sweep(v)
	if p.random.Float64() < unstableShare*float64(len(v.unstable))/unstablePaths {
		t.dest = v.unstable[p.random.IntN(len(v.unstable))]
	}
	hops := len(p.stored(v, t.dest).Hops)
	if !ok || hops == 0 {
		return t, ok
	}
	return p.watchAt(v, t.dest, 1+max(p.random.IntN(hops), p.random.IntN(hops))), true
}

func (v *vantage) noteChanged(d routeset.Dest) {
	if v.unstable = append(v.unstable, d); len(v.unstable) > unstablePaths {
		pop(&v.unstable)
	}
}

// sweep traces every path in turn. Its stride, a prime, keeps vantage points from all tracing one network at once.
func (p *planner) sweep(v *vantage) (task, bool) {
	const stride = 2_147_483_647
	paths := v.Routes.Tracked().GetCardinality()
	if paths == 0 {
		return task{}, false
	}
	if v.turn++; v.turn == 1 {
		v.turn += p.random.IntN(int(paths))
	}
	d, _ := v.Routes.Tracked().Select(uint32(uint64(v.turn) * stride % paths)) // the rank is in range
	return task{dest: routeset.Dest(d), kind: probe.Trace, purpose: probe.Watch}, true
}
