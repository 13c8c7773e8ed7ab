package pace_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
)

// crowd has some of 16 shards send one router all that they may, and returns how many it got in each second.
// Each knows the router by an address of its own, and they share another.
func crowd(busy func(second int) int) (got [12]int) {
	var loads pace.Loads
	caps := make([]pace.Cap, 16)
	for i := range caps {
		caps[i] = pace.Cap{Limit: 500, Share: 1.0 / 16}
	}
	for ms := range 1000 * len(got) {
		now := dawn.Add(time.Duration(ms) * time.Millisecond)
		for i := range caps {
			c, router := &caps[i], route.Addr{1, byte(i)}
			for ; ms%100 == 0 && i < busy(ms/1000) && c.Free(now, router, pace.Urgent); got[ms/1000]++ {
				c.Book(now, router, routetest.Addr("A"), 1)
			}
			if ms%200 == 0 {
				own := c.Report(now)
				c.Divide(own, loads.Exchange(now, i, own))
			}
		}
	}
	return got
}

func TestShardsDivideTheCapByWhatTheyNeed(t *testing.T) {
	for name, busy := range map[string]func(int) int{
		"one": func(int) int { return 1 }, "three": func(int) int { return 3 }, "all": func(int) int { return 16 },
		"one and then four": func(second int) int { return 1 + 3*min(second/7, 1) },
	} {
		got := crowd(busy)
		for _, n := range got {
			if last := got[len(got)-1]; n > 1000 || last < 400 || last > 520 {
				t.Fatalf("with %s at work, a router under a cap of 500 got %v", name, got)
			}
		}
	}
}

func TestOneOfManyShardsReportsOnlyTheRoutersThatItKeepsBusy(t *testing.T) {
	c, quiet, busy := pace.Cap{Limit: 500, Share: 1.0 / 160}, routetest.Addr("A"), routetest.Addr("B")
	c.Report(dawn)
	c.Book(dawn, quiet, quiet, 1)
	c.Book(dawn, busy, busy, 2)
	if loads := c.Report(dawn.Add(time.Second / 2)); len(loads) != 1 || loads[0].Hops[0] != busy {
		t.Errorf("it reports %v", loads)
	}
}

// BenchmarkLoads is one report by each of 160 shards, of which there are two a second. A fifth of their routers are busy in all.
func BenchmarkLoads(b *testing.B) {
	var loads pace.Loads
	reports := make([][]pace.Load, 160)
	for shard := range reports {
		for n := range 500 {
			router := route.Addr{1, byte(n), byte(n >> 8), byte(shard * min(n%5, 1))}
			reports[shard] = append(reports[shard], pace.Load{Hops: []route.Addr{router}, Rate: 4})
		}
	}
	for b.Loop() {
		for shard, report := range reports {
			loads.Exchange(dawn, shard, report)
		}
	}
}

func TestARouterRestsAfterProbesThatNobodyForesaw(t *testing.T) {
	c, a := pace.Cap{Limit: 100, Share: 1}, routetest.Addr("A")
	c.Book(dawn, a, a, 200)
	if c.Free(dawn.Add(time.Second), a, pace.Urgent) || !c.Free(dawn.Add(2*time.Second), a, pace.Idle) {
		t.Error("200 probes at 100 a second do not take two seconds")
	}
	if c.Book(dawn, a, a, -200); !c.Free(dawn, a, pace.Idle) {
		t.Error("probes that went elsewhere still count")
	}
}

func TestAForecastNamesTheRoutersThatOrdersKeepMeeting(t *testing.T) {
	var f pace.Forecast
	busy := routetest.Addr("A")
	for n := range 300 {
		hit := pace.Hit{Router: route.Addr{1, byte(n), byte(n >> 8)}, Probes: 1}
		if n%3 == 0 {
			hit.Router = busy
		}
		f.Note([]pace.Hit{hit})
	}
	if hits := f.Hits(); len(hits) != 1 || hits[0].Router != busy || hits[0].Probes < 0.3 || hits[0].Probes > 0.37 {
		t.Errorf("one router had every third probe, and the others one each: %v", hits)
	}
	for range 100 {
		f.Note(nil)
	}
	if hits := f.Hits(); len(hits) > 0 {
		t.Errorf("after a hundred orders that went as foreseen, it names %v", hits)
	}
}
