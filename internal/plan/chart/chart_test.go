package chart_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/plan/chart"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/routetest"
)

// field is a chart of a simulated network, whose replies are lost but never rationed.
type field struct {
	*chart.Chart
	net     *network.Network
	origins asn.Table
	rng     *rand.Rand
	at      time.Duration
}

func newField(tb testing.TB, vps, dests int) *field { return seededField(tb, 11, vps, dests) }

func seededField(tb testing.TB, seed, vps, dests int) *field {
	s, err := scenario.Parse(fmt.Appendf(nil, `
seed: %d
network: {vantage_points: %d, routers: %d, destinations: %d, placement: internet, ipv6: 0.1, noise: {churn: 0}}
events: [{id: a, at: 10s, kind: link_down, size: %[4]d, undo_after: 10s}]`, seed, vps, dests*4/5, dests), "test.yaml")
	if err != nil {
		tb.Fatal(err)
	}
	f := &field{rng: rand.New(rand.NewPCG(1, 1))}
	if f.net, err = network.Build(s); err != nil {
		tb.Fatal(err)
	}
	for _, p := range f.net.Prefixes {
		f.origins.Add(p.Prefix, p.AS)
	}
	f.Chart = chart.New(f.origins.Of)
	return f
}

func always(*chart.Question) bool { return true }

// walk asks all of a path's questions that fit.
func (f *field) walk(vp, dest int, fits func(*chart.Question) bool) (s chart.Sketch, asked []int, ok bool) {
	truth, w := f.net.RouteAt(f.at, vp, dest), f.Begin(f.net.VPs[vp].Name, f.net.Dests[dest], f.rng.Uint64())
	ways := append(truth.Others, truth.Route)
	for !w.Lost() {
		q, _ := f.Ask(w, fits)
		if q == nil {
			s, _, ok = f.Finish(w)
			break
		}
		hop := ways[f.rng.IntN(len(ways))].Expect(q.TTL)
		if asked = append(asked, q.TTL); f.rng.Float64() < 0.01 {
			hop = route.Silent
		}
		f.Hear(w, q, hop, false)
	}
	return s, asked, ok
}

// discover walks every path, each vantage point in an order of its own, and returns the probes a path and the share that is right.
func (f *field) discover() (probes, right float64) {
	var orders [][]int
	for range f.net.VPs {
		order, turn := f.rng.Perm(len(f.net.Dests)), f.rng.Uint32()|1
		slices.SortStableFunc(order, func(a, b int) int {
			return int(uint32(f.origins.Of(f.net.Dests[a]))*turn) - int(uint32(f.origins.Of(f.net.Dests[b]))*turn)
		})
		orders = append(orders, order)
	}
	for i := range f.net.Dests {
		for vp, order := range orders {
			s, asked, ok := f.walk(vp, order[i], always)
			if probes += float64(len(asked)); ok && f.net.RouteAt(f.at, vp, order[i]).Matches(s.Route) {
				right++
			}
		}
	}
	paths := float64(len(orders) * len(f.net.Dests))
	return probes / paths, right / paths
}

func TestAFewProbesAPathFindNearlyEveryRoute(t *testing.T) {
	t.Parallel()
	if probes, right := newField(t, 25, 1500).discover(); probes > 4 || right < 0.99 {
		t.Errorf("%.2f probes a path found %.2f%% of routes", probes, 100*right)
	}
}

func TestOnlyHopsThatWereAskedCountAsProbed(t *testing.T) {
	t.Parallel()
	f := newField(t, 4, 600)
	f.discover()
	for dest := range f.net.Dests {
		s, asked, _ := f.walk(0, dest, always)
		if s.Probed == 0 {
			t.Fatalf("%v had no probe", s.Route)
		}
		for ttl := 1; ttl <= route.MaxHops; ttl++ {
			if s.Probed.Has(ttl) && !slices.Contains(asked, ttl) {
				t.Fatalf("TTL %d of %v counts as probed, and only %v were", ttl, s.Route, asked)
			}
		}
	}
}

func TestAForkThatCannotBeAskedIsLeftUnknown(t *testing.T) {
	t.Parallel()
	f := newField(t, 8, 1000)
	f.discover()
	left, wrong := 0, 0
	for vp := range f.net.VPs {
		for dest := range f.net.Dests {
			s, _, ok := f.walk(vp, dest, func(q *chart.Question) bool { return len(q.Likely) < 2 })
			switch truth := f.net.RouteAt(0, vp, dest); {
			case !ok || truth.Matches(s.Route):
			case len(route.Diff(truth.Route, s.Route)) == 0:
				left++
			default:
				wrong++
			}
		}
	}
	if left < 500 || 20*wrong > left {
		t.Errorf("%d routes have unknown hops, and %d wrong ones", left, wrong)
	}
}

func TestForgottenDetoursAreNotPredicted(t *testing.T) {
	t.Parallel()
	wrong := func(seed int, forget bool) (n int) {
		f := seededField(t, seed, 8, 1000)
		o := f.net.Occurrences[0]
		f.at = o.At + time.Second
		f.discover()
		f.at = o.Undo + time.Second
		for vp, dests := range o.Affected {
			for _, dest := range dests.ToArray() {
				for _, z := range route.Diff(f.net.Before(o, vp, int(dest)).Route, f.net.After(o, vp, int(dest)).Route) {
					if forget {
						f.Forget(f.net.VPs[vp].Name, append(z.Joined(), z.Join)[0])
					}
				}
			}
		}
		for vp, dests := range o.Affected {
			for _, dest := range dests.ToArray() {
				if s, _, ok := f.walk(vp, int(dest), always); ok && !f.net.RouteAt(f.at, vp, int(dest)).Matches(s.Route) {
					n++
				}
			}
		}
		return n
	}
	with, without := 0, 0
	// Where the detour has another length, a walk notices the undo by itself. So it takes several networks to tell.
	for seed := 11; seed < 15; seed++ {
		with, without = with+wrong(seed, true), without+wrong(seed, false)
	}
	if with > 10 || 10*with >= without {
		t.Errorf("after an undo %d routes are wrong, and %d if nothing is forgotten", with, without)
	}
}

func FuzzPack(f *testing.F) {
	var seed chart.Pack
	seed.Add(chart.Sketch{VP: "vp", Dest: routetest.Addr("x"), Route: routetest.Ending("A * B x", route.Reached), Probed: 13})
	f.Add([]byte(seed))
	f.Add([]byte(seed[:len(seed)-2]))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := chart.New(func(a route.Addr) route.ASN { return route.ASN(a[15]%4) + 1 })
		for s := range chart.Pack(data).All() {
			var again chart.Pack
			again.Add(s)
			if got := slices.Collect(again.All()); len(got) != 1 || !got[0].Route.Equal(s.Route) || !reflect.DeepEqual([]any{got[0].VP, got[0].Dest, got[0].Probed}, []any{s.VP, s.Dest, s.Probed}) {
				t.Errorf("%v came back as %v", s, got)
			}
			c.Learn(s, true)
		}
	})
}

func BenchmarkChart(b *testing.B) {
	for _, vps := range []int{1, 6, 25, 100} {
		b.Run(fmt.Sprint(vps, "VantagePoints"), func(b *testing.B) {
			for b.Loop() {
				probes, right := newField(b, vps, 10_000).discover()
				b.ReportMetric(probes, "probes/path")
				b.ReportMetric(100*right, "%right")
			}
		})
	}
}
