package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
)

// The quick set is the first of the full set's cases.
const quickCases, fullCases = 16, 64

// trial is one case: a scenario, and the cluster that plays it.
type trial struct {
	number         int
	scenario       scenario.Scenario
	shards, hopCap int
}

// dice draws a case's choices.
type dice struct{ *rand.Rand }

func anyOf[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }

func (d dice) seconds(low, high int) time.Duration {
	return time.Duration(low+d.IntN(high-low+1)) * time.Second
}

// caseOf draws a case. Networks are small and noisy, and events crowded, since rare rules cost as little to reach there as common ones.
func caseOf(number int) trial {
	d, s := dice{rand.New(rand.NewPCG(uint64(number), 1))}, scenario.Default()
	n := &s.Network
	s.Seed, s.Duration, s.Start.Warmup = uint64(number), 200*time.Second, d.seconds(0, 10)
	n.Routers, n.VantagePoints, n.Destinations, s.Budget = 3000, anyOf(d, 4, 10, 16), anyOf(d, 500, 3000, 3000), anyOf(d, 20, 40)
	switch {
	case number >= quickCases && number%4 == 0: // some rules begin only at thousands of paths
		n.Routers, n.VantagePoints, n.Destinations, s.Budget = 16000, 24, 25000, anyOf(d, 40, 100)
	case number%8 == 1: // and some after many minutes
		n.VantagePoints, n.Destinations, s.Budget, s.Duration = 4, 1000, 12, 25*time.Minute
	case number%8 == 2:
		s.Start.Routes, n.Destinations, s.Start.Warmup = scenario.RoutesNone, 400, time.Minute
	}
	n.Placement, n.IPv6, s.Start.Stale = anyOf(d, scenario.Provider, scenario.Internet), anyOf(d, 0, 0.3), anyOf(d, 0.005, 0.02, 0.1)
	n.Noise.ICMPRate, n.Noise.Loss, n.Noise.Churn = anyOf(d, 2, 10, 50), anyOf(d, 0.005, 0.02, 0.08), anyOf(d, 0.2, 5, 30)
	n.Noise.SilentRouters, n.Noise.PerPacketBalancers = anyOf(d, 0.08, 0.25), anyOf(d, 0.01, 0.15)
	for at := 5 * time.Second; at < s.Duration*3/5; at += d.seconds(1, int(s.Duration.Seconds())/6) {
		s.Events = append(s.Events, d.event(&s, at))
	}
	return trial{number, s, anyOf(d, 1, 2, 3, 4), anyOf(d, 0, 0, 20)}
}

func (d dice) event(s *scenario.Scenario, at time.Duration) scenario.Event {
	const smallest, largestShare = 10, 0.15
	e, paths := scenario.DefaultEvent(), float64(s.Network.VantagePoints*s.Network.Destinations)
	e.ID, e.At, e.Size = fmt.Sprint("e", len(s.Events)), at, int(smallest*math.Pow(largestShare*paths/smallest, math.Sqrt(d.Float64())))
	e.Kind = anyOf(d, scenario.LinkDown, scenario.LinkDown, scenario.RouterDown, scenario.Reweight, scenario.LinkUp,
		scenario.Depeer, scenario.NewPeering, scenario.PrefixShift, scenario.Blackhole, scenario.Blackhole)
	e.Converge, e.UndoAfter, e.By = anyOf(d, 0, d.seconds(1, 15)), anyOf(d, d.seconds(10, 40), d.seconds(40, 100), scenario.Never), anyOf(d, scenario.ByOrigin, scenario.ByPrefix)
	if e.UndoAfter != scenario.Never && d.IntN(3) == 0 {
		e.Repeat, e.Every = 3, e.UndoAfter+e.Converge+d.seconds(5, 40)
	}
	if len(s.Events) > 0 && d.IntN(3) == 0 {
		e.Near = anyOf(d, s.Events...).ID
	}
	return e
}

// upsets draws faults and operators' acts. Most are about an affected path, and fall soon after its event or the undo.
func (c trial) upsets(net *network.Network) (upsets []eval.Upset) {
	d := dice{rand.New(rand.NewPCG(uint64(c.number), 2))}
	draw := func(kind eval.UpsetKind) {
		o := anyOf(d, net.Occurrences...)
		u := eval.Upset{Kind: kind, At: anyOf(d, o.At, min(o.Undo, o.At+time.Minute)) + d.seconds(0, 20), For: d.seconds(1, anyOf(d, 3, 40))}
		u.VP, _ = o.Affected.Busiest()
		if u.Dest = d.IntN(len(net.Dests)); !o.Affected[u.VP].IsEmpty() {
			u.Dest = int(anyOf(d, o.Affected[u.VP].ToArray()...))
		}
		upsets = append(upsets, u)
	}
	for range 30 {
		draw(eval.Explain)
	}
	for range []int{16, 8, 16, 0}[c.number%4] {
		draw(anyOf(d, eval.Election, eval.UpsetKind(d.IntN(int(eval.UpsetKinds))), eval.UpsetKind(d.IntN(int(eval.UpsetKinds)))))
	}
	return upsets
}
