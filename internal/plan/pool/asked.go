package pool

import "changewatch.dev/changewatch/internal/route"

// MostAsked is how many shards take part in one roll call. The calls grow with the cluster, so each shard's work would
// too if all did. And their samples would all meet at one router, which has no more replies for a larger cluster.
const MostAsked = 16

// asked is the shards of one roll call.
type asked struct {
	shards []int
	// sighter is the one that saw the change, and so stands only for itself. Each of the others also stands for unasked times its paths.
	sighter int
	unasked float64
}

// ask chooses the shards for a call: the sighter, and others by turns.
func (p *Pool) ask(now route.Time, sighter int) asked {
	a := asked{sighter: sighter}
	if len(p.shards) <= MostAsked {
		for shard := range p.shards {
			a.shards = append(a.shards, shard)
		}
		return a
	}
	a.shards = []int{sighter}
	have, lack, first := 0, 0, p.nextAsked
	for i := range p.shards {
		shard := (first + i) % len(p.shards)
		// One that has yet to find a new pool may have paths.
		switch s := &p.shards[shard]; {
		case shard == sighter || now.Sub(s.at) >= absentAfter || s.number > 0 && s.paths+s.resting == 0:
		case len(a.shards) < MostAsked:
			a.shards, have, p.nextAsked = append(a.shards, shard), have+s.paths, shard+1
		default:
			lack += s.paths
		}
	}
	if have > 0 {
		a.unasked = float64(lack) / float64(have)
	}
	return a
}

// scale returns how many paths of the whole cluster are stood for by so many of the nth shard that was asked.
func (a *asked) scale(n, paths int) float64 {
	if a.unasked == 0 || a.shards[n] == a.sighter {
		return float64(paths)
	}
	return float64(paths) * (1 + a.unasked)
}
