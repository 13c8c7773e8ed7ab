package pool_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
)

const manyShards = 160

// emptyHop has one of many shards sight a change, and returns those that were asked. Each has 1,000 paths there, and the sighter 50,000.
func emptyHop(sighter int) (d *desk, asked []int) {
	d = newDesk()
	d.Pool = pool.New(pool.Config{Shards: manyShards, ASOf: routetest.ASOf}, nil, 0, d.now)
	for shard := range manyShards {
		d.send(shard, pool.Report{})
	}
	old, next := via(11, 21, 22, 24, 91), via(11, 21, 23, 24, 91)
	change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	d.send(sighter, pool.Report{Sightings: []pool.Sighting{{Change: change}}})
	for shard := range manyShards {
		for _, call := range d.send(shard, pool.Report{}).Calls {
			roll := pool.Roll{Paths: 1000, Count: belief.Count{Moved: 4}}
			if asked = append(asked, shard); shard == sighter {
				roll.Paths, roll.Count.Stayed, roll.Steady = 50_000, 1, 8
			}
			a := pool.Answer{Call: call.ID, Done: true, Rolls: make([]pool.Roll, len(call.Cells))}
			a.Rolls[slices.IndexFunc(call.Cells, cause.Cell.Wide)] = roll
			d.send(shard, pool.Report{Answers: []pool.Answer{a}})
		}
	}
	d.pass(100 * time.Millisecond)
	return d, asked
}

func TestARollCallAsksFewOfManyShardsAndSpeaksForAll(t *testing.T) {
	d, asked := emptyHop(77)
	if len(asked) != pool.MostAsked || !slices.Contains(asked, 77) || d.log[1] == nil {
		t.Fatalf("shards %v were asked, and there are %d events", asked, len(d.log))
	}
	if got, want := cause.SitesOf(d.log[1])[0].Paths, 50_000+1000*(manyShards-1); got < want-2 || got > want+2 {
		t.Errorf("the site has %d paths, want %d", got, want)
	}
}

func TestAnEventInManyShardsIsUndoneOnceMostHaveFoundPathsBack(t *testing.T) {
	d, _ := emptyHop(0)
	tell := func(shards int, looks func(shard int) (back, away int)) {
		for shard := range shards {
			back, away := looks(shard)
			d.send(shard, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 1000, Back: back, Away: away, Hosting: pool.Hosting{Mended: back > 0}}}})
		}
		d.pass(time.Second / 2)
	}
	for range 4 {
		tell(manyShards, func(int) (int, int) { return 0, 1 })
	}
	for range 8 {
		tell(manyShards, func(shard int) (int, int) { return max(1-shard/50, 0), 0 })
	}
	d.want(t, 1, event.Open)
	tell(manyShards, func(int) (int, int) { return 1, 0 })
	d.want(t, 1, event.Undone)
}

func TestASiteThatARollCallOfFewShardsOverratedGetsItsTrueSize(t *testing.T) {
	d, _ := emptyHop(0)
	d.pass(4 * time.Second)
	site := pool.SiteTally{Site: cause.SitesOf(d.log[1])[0].ID, Paths: 50_000, Moved: 50_000}
	d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: site.Paths, Sites: []pool.SiteTally{site}}}})
	if d.pass(time.Second); cause.SitesOf(d.log[1])[0].Paths != site.Paths {
		t.Errorf("the site has %d paths, and the shards have found %d", cause.SitesOf(d.log[1])[0].Paths, site.Paths)
	}
}
