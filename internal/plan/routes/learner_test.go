package routes_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/routes"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const paths = 5000

func addr(kind byte, n int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{240, kind, byte(n >> 8), byte(n)}))
}

// before leads over one link to one of 50 exits, each of which has a hundredth of the destinations or more.
func before(n int) route.Route {
	return route.Route{Hops: []route.Addr{addr(0, 1), addr(0, 2), addr(0, 3), addr(1, n%50), addr(2, n%50), addr(9, n)}, Stop: route.Reached}
}

var start = route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

// newLearner returns a learner with an empty book, and a shard whose paths are all as before.
func newLearner(vps ...route.VP) (*shard.State, *routes.Learner, *detour.Book) {
	state, rows := shard.NewInMemory()
	entry := &shard.Entry{Now: start}
	for n := range paths {
		for _, vp := range vps {
			entry.Records = append(entry.Records, route.Record{VP: vp, Dest: addr(9, n), Trace: route.Trace{Route: before(n), At: start}})
		}
	}
	state.Do(entry, rows)
	book := &detour.Book{}
	return state, routes.NewLearner(state, nil, func() *detour.Book { return book }), book
}

// learn traces what a learner wants for a minute, and returns how many traces that took and the share of right predictions.
func learn(t *testing.T, after func(n int) route.Route) (traces int, right float64) {
	t.Helper()
	state, learner, book := newLearner("vp")
	vp := state.VP("vp")
	number := func(d routeset.Dest) int { a := state.Table().Addr(d); return int(a[14])<<8 | int(a[15]) }
	for second := range 60 {
		wanted := learner.Wanted(start.Add(time.Duration(second)*time.Second), vp, vp.Routes.Tracked(), 30)
		if len(wanted) > 30 || second == 59 && len(wanted) > 0 {
			t.Errorf("%d traces are wanted after %d s", len(wanted), second)
		}
		for _, d := range wanted {
			learner.Saw(vp, d, before(number(d)), after(number(d)))
			traces++
		}
		for _, d := range learner.Drain() {
			book.Add(d)
		}
	}
	for n := range paths {
		if p, _ := book.Predict(detour.Path{VP: "vp", Old: before(n)}); p.Admits(after(n)) {
			right++
		}
	}
	return traces, right / paths
}

func TestALocalDetourTakesFewTraces(t *testing.T) {
	traces, right := learn(t, func(n int) route.Route {
		r := before(n)
		r.Hops[1] = addr(3, n/50%3) // a balancer
		return r
	})
	if traces > 150 || right < 1 {
		t.Errorf("%d traces predict %.3f of the routes", traces, right)
	}
}

func TestEachClassThatGoesItsOwnWayIsTraced(t *testing.T) {
	traces, right := learn(t, func(n int) route.Route {
		r := before(n)
		r.Hops[1], r.Hops[2], r.Hops[3] = addr(3, 0), addr(4, n%50), addr(5, n%50)
		return r
	})
	if traces > 400 || right < 1 {
		t.Errorf("%d traces predict %.3f of the routes", traces, right)
	}
}

func TestAnotherShardsTracePredictsWhereThisOneHasNone(t *testing.T) {
	state, _ := shard.NewInMemory()
	book := &detour.Book{}
	learner := routes.NewLearner(state, nil, func() *detour.Book { return book })
	after := func(n int) route.Route {
		r := before(n)
		r.Hops[1] = addr(3, 0)
		return r
	}
	way, _ := detour.Traced("elsewhere", before(1), after(1), nil)
	learner.Hear(way)
	for _, d := range learner.Drain() {
		book.Add(d)
	}
	if got, _ := book.Predict(detour.Path{VP: "vp", Old: before(2)}); !got.Equal(after(2)) {
		t.Errorf("got %v", got)
	}
}

func TestRepeatedTracesAreThinnedAndANewWayIsAlwaysNews(t *testing.T) {
	state, rows := shard.NewInMemory()
	state.Do(&shard.Entry{Now: 1, AddVPs: []route.VP{"vp"}}, rows)
	learner := routes.NewLearner(state, nil, func() *detour.Book { return nil })
	see := func(n, way int) {
		next := before(n)
		next.Hops[1] = addr(3, way)
		learner.Saw(state.VP("vp"), 0, before(n), next)
	}
	for n := range 1000 {
		see(n, 0)
	}
	if kept, news := len(learner.Drain()), len(learner.News()); kept < 32 || kept > 200 || news < 1 || news > 10 {
		t.Errorf("of 1000 like traces, %d are kept and %d are news", kept, news)
	}
	see(0, 1)
	if kept, news := len(learner.Drain()), len(learner.News()); kept != 1 || news != 1 {
		t.Errorf("of one trace on a new way, %d are kept and %d are news", kept, news)
	}
}

func TestFewPathsAreWeighedWhileNoneIsTraced(t *testing.T) {
	state, learner, _ := newLearner("a", "b", "c", "d", "e")
	for second := range 60 {
		for _, vp := range state.VPs() {
			learner.Wanted(start.Add(time.Duration(second)*time.Second), vp, vp.Routes.Tracked(), 30)
		}
	}
	if n := learner.Weighed(); n == 0 || n > 5*1200 {
		t.Errorf("%d paths of five vantage points were weighed in a minute", n)
	}
}
