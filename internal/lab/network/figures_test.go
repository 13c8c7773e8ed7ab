package network

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// everyKind returns a scenario with one event of each kind and size, one after another.
func everyKind(s scenario.Scenario, sizes ...int) scenario.Scenario {
	for _, kind := range generatedKinds {
		for _, size := range sizes {
			e := scenario.DefaultEvent()
			e.ID, e.Kind, e.Size = fmt.Sprint(kind, size), kind, size
			e.At, e.UndoAfter = time.Duration(len(s.Events))*10*time.Second, 5*time.Second
			s.Events = append(s.Events, e)
		}
	}
	return s
}

var generatedKinds = []scenario.EventKind{
	scenario.LinkDown, scenario.LinkUp, scenario.RouterDown, scenario.Depeer,
	scenario.NewPeering, scenario.Reweight, scenario.PrefixShift, scenario.Blackhole,
}

func build(t testing.TB, s scenario.Scenario) *Network {
	t.Helper()
	n, err := Build(s)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// tally collects a figure for each of many paths.
type tally map[string][]int

func (t tally) add(name string, n int) { t[name] = append(t[name], n) }

func (t tally) count(name string, is bool) {
	if t.add(name, 0); is {
		t[name][len(t[name])-1] = 100
	}
}

func (t tally) mean(name string) float64 {
	sum := 0
	for _, n := range t[name] {
		sum += n
	}
	return float64(sum) / float64(len(t[name]))
}

func (t tally) percentile(name string, p int) int {
	slices.Sort(t[name])
	return t[name][len(t[name])*p/100]
}

// addPaths measures the figures that README.md sets beside real ones.
func (t tally) addPaths(n *Network, paths int) {
	g, d := n.fabric.(*internet), newDice(1, 0, 0)
	var own, other trail
	for range paths {
		vp, dest := d.IntN(len(n.VPs)), d.IntN(len(n.Dests))
		truth := n.RouteAt(0, vp, dest)
		if t.count("reached", truth.Stop == route.Reached); truth.Stop == route.Reached {
			t.add("length", len(truth.Hops))
		}
		for _, hop := range truth.Hops {
			t.count("silent hops", !hop.Answers())
		}
		t.count("with a silent hop", truth.Crosses(route.Silent))
		t.count("per-packet", len(truth.Others) > 0)
		trip, balanced := g.trip(g.calm, nil, vp, dest), false
		trip.walk(route.MaxHops, &own)
		for range 10 {
			trip.flow = d.Uint64()
			trip.walk(route.MaxHops, &other)
			balanced = balanced || !slices.Equal(own.steps(), other.steps())
		}
		t.count("per-flow", balanced)
		t.count("with a hidden hop", slices.ContainsFunc(own.steps(), func(s step) bool { return s.hidden }))
		t.count("with labels", slices.ContainsFunc(own.steps(), func(s step) bool { return s.labelled && !s.hidden }))
	}
}

// addChanges gives each event the same weight, whatever its size.
func (t tally) addChanges(n *Network) {
	for _, o := range n.Occurrences {
		_, busiest := o.Affected.Busiest()
		t.add(fmt.Sprint("busiest of ", o.Event.Size), busiest)
		t.count("size within 20%", 5*max(o.Affected.Count()-o.Event.Size, o.Event.Size-o.Affected.Count()) <= o.Event.Size)
		paths, _ := o.Affected.sample(500)
		for _, p := range paths {
			zones := route.Diff(n.Before(o, p.vp, p.dest).Route, n.After(o, p.vp, p.dest).Route)
			if t.count("seen only in silence", len(zones) == 0); len(zones) == 0 {
				continue
			}
			t.count("one zone", len(zones) == 1)
			t.count("two zones", len(zones) == 2)
			hops := 0
			for _, z := range zones {
				hops += 1 + len(z.New)
			}
			t.add("new hops", hops)
		}
	}
}

func (t tally) String() (s string) {
	for _, name := range []string{"length", "new hops", "busiest of 1000", "busiest of 80000", "busiest of 1000000"} {
		s += fmt.Sprintf("\n%s: mean %.1f", name, t.mean(name))
		for _, p := range []int{5, 10, 50, 90, 95, 99} {
			s += fmt.Sprintf(", p%d %d", p, t.percentile(name, p))
		}
	}
	s += "\n"
	for _, name := range []string{
		"reached", "silent hops", "with a silent hop", "per-flow", "per-packet", "with a hidden hop", "with labels",
		"one zone", "two zones", "seen only in silence", "size within 20%",
	} {
		s += fmt.Sprintf("%s %.1f%%; ", name, t.mean(name))
	}
	return s
}

// BenchmarkFigures prints the figures of README.md, over five full-size networks for each placement.
func BenchmarkFigures(b *testing.B) {
	for _, placement := range []scenario.Placement{scenario.Provider, scenario.Internet} {
		t := tally{}
		for seed := range uint64(5) {
			s := everyKind(scenario.Default(), 1000, 80_000, 1_000_000)
			s.Seed, s.Network.Placement = seed, placement
			n := build(b, s)
			t.addPaths(n, 20_000)
			t.addChanges(n)
		}
		fmt.Println(placement, t) // b.Log would cut it short
	}
}

func BenchmarkBuild(b *testing.B) {
	for b.Loop() {
		build(b, everyKind(scenario.Default(), 1000, 80_000, 2_000_000))
	}
}

func BenchmarkImport(b *testing.B) {
	s := scenario.Default()
	s.Network.VantagePoints = 25 * runtime.GOMAXPROCS(0)
	n := build(b, s)
	n.Warm()
	for b.Loop() {
		n.Imports(1)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*25*len(n.Dests)), "ns/path/core")
}

// BenchmarkWire sends steps of 50 ms at the full rate to random destinations, on all cores.
func BenchmarkWire(b *testing.B) {
	const each = 15
	n := build(b, scenario.Default())
	n.Warm()
	w, at := n.NewWire(), time.Duration(0)
	runtime.GC()
	for b.Loop() {
		cores.Each(len(n.VPs), func(vp int) {
			w.Receive(vp)
			for i := range uint64(each) {
				luck := hash(uint64(at), 0, uint64(vp), i)
				w.Send(vp, Probe{At: at, Dest: int(luck % uint64(len(n.Dests))), TTL: uint8(1 + luck>>60)})
			}
		})
		w.Settle()
		at += 50 * time.Millisecond
	}
	b.ReportMetric(float64(b.N*each*len(n.VPs))/b.Elapsed().Seconds(), "probes/s")
}
