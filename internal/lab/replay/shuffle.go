package replay

import (
	"math/rand/v2"
	"reflect"
	"time"

	"changewatch.dev/changewatch/internal/plan/model"
)

// agreesShuffled gives all the facts so far to a new cluster, in a random order and in several lots, between which
// the pool decides. It reports whether that comes to the very same switches and answers.
func (p *player) agreesShuffled(rng *rand.Rand, lots int, now time.Duration) bool {
	other := *p
	other.cluster = model.NewCluster(p.Shards, p, p.origins)
	orders := make([][]int, len(p.VPs))
	for vp, n := range p.given {
		orders[vp] = rng.Perm(n)
	}
	for lot := range lots {
		for vp, order := range orders {
			for _, i := range order[len(order)*lot/lots : len(order)*(lot+1)/lots] {
				other.give(vp, &p.Results[vp][i])
			}
		}
		other.cluster.Settle(p.Zero.Add(now))
	}
	var path model.Path
	for _, s := range p.Samples {
		at := time.Duration(rng.Int64N(int64(now) + 1))
		if !s.Random && !reflect.DeepEqual(p.routeAt(&model.Path{}, s.VP, s.Dest, at), other.routeAt(&path, s.VP, s.Dest, at)) {
			return false
		}
	}
	return reflect.DeepEqual(p.cluster.Board.All(), other.cluster.Board.All())
}
