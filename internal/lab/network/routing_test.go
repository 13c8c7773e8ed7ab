package network

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// tiny returns a network small enough to check every path.
func tiny(seed uint64) scenario.Scenario {
	s := scenario.Default()
	s.Seed, s.Duration = seed, 100*time.Second
	s.Network.Routers, s.Network.VantagePoints, s.Network.Destinations, s.Network.IPv6 = 500, 8, 60, 0.2
	if seed%2 == 1 {
		s.Network.Placement = scenario.Internet
	}
	return s
}

// overlapping returns a tiny network in which events of every kind, and much background change, all overlap.
func overlapping(seed uint64) scenario.Scenario {
	s, d := tiny(seed), newDice(seed, 0, 0)
	s.Network.Noise.Churn, s.Network.Noise.HiddenTunnels, s.Network.Noise.PerPacketBalancers = 200, 0.3, 0.03
	s.Network.Noise.SourceRouted = 0.2
	for i, k := range d.Perm(len(generatedKinds) + 3) {
		e := scenario.DefaultEvent()
		e.ID, e.Kind, e.Size = fmt.Sprint("e", i), generatedKinds[k%len(generatedKinds)], d.between(5, 50)
		e.At, e.Converge, e.UndoAfter = time.Duration(5*i)*time.Second, time.Duration(d.IntN(8))*time.Second, time.Duration(d.between(5, 40))*time.Second
		e.By = pick(d, []scenario.By{scenario.ByOrigin, scenario.ByPrefix})
		if i > 0 && d.chance(0.5) {
			e.Near = s.Events[i-1].ID
		}
		if i == 0 {
			e.Repeat, e.Every = 2, e.UndoAfter+2*time.Second
		}
		s.Events = append(s.Events, e)
	}
	return s
}

func tracesOf(t Truth) (all []string) {
	for _, r := range append([]route.Route{t.Route}, t.Others...) {
		all = append(all, route.Route{Hops: r.Hops}.String())
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func TestRoutesAndAffectedPathsEqualPlainRouting(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := build(t, overlapping(seed))
			for _, o := range n.Occurrences {
				for dest := range n.Dests {
					checkAgainstPlain(t, n, o, dest)
				}
			}
		})
	}
}

func checkAgainstPlain(t *testing.T, n *Network, o *Occurrence, dest int) {
	t.Helper()
	g := n.fabric.(*internet)
	without, with := newPlain(g, before(o), dest), newPlain(g, after(o), dest)
	for vp := range n.VPs {
		was, is := without.traces(vp), with.traces(vp)
		if got := tracesOf(n.Before(o, vp, dest)); !slices.Equal(got, was) {
			t.Fatalf("without %s %s, path %d-%d is\n%q, want\n%q", o.Event.Kind, o.Event.ID, vp, dest, got, was)
		}
		if got := tracesOf(n.After(o, vp, dest)); !slices.Equal(got, is) {
			t.Fatalf("with %s %s, path %d-%d is\n%q, want\n%q", o.Event.Kind, o.Event.ID, vp, dest, got, is)
		}
		differ := !slices.ContainsFunc(is, func(r string) bool { return slices.Contains(was, r) })
		if o.Affected.Has(vp, dest) != differ {
			t.Fatalf("%s %s takes path %d-%d from\n%q to\n%q, but affected is %t", o.Event.Kind, o.Event.ID, vp, dest, was, is, !differ)
		}
	}
}

func TestCrossableHopsAreThoseOfAllFlows(t *testing.T) {
	n := build(t, overlapping(2))
	g := n.fabric.(*internet)
	for i, o := range n.Occurrences {
		for dest := range n.Dests {
			vp, crossed := (i+dest)%len(n.VPs), map[route.Addr]bool{}
			trip := g.tripAt(after(o), vp, dest)
			for flow := range uint64(300) {
				var out trail
				trip.flow, trip.spray = mix(flow), mix(^flow)
				trip.walk(route.MaxHops, &out)
				for _, hop := range g.routeOf(&out, dest, nil).Hops {
					crossed[hop] = true
				}
			}
			crossable := map[route.Addr]bool{route.Silent: true, n.Dests[dest]: true}
			for _, hop := range n.CrossableAfter(o, vp, dest) {
				crossable[hop] = true
			}
			if crossed[route.Silent], crossed[n.Dests[dest]] = true, true; !maps.Equal(crossed, crossable) {
				t.Fatalf("with %s, the flows of path %d-%d cross %v, not %v", o.Event.ID, vp, dest, crossed, crossable)
			}
		}
	}
}

// Outside convergence, what probes meet must be what the scorer is told.
func TestLiveRoutesEqualPlainRoutingOnceConverged(t *testing.T) {
	n, checked := build(t, overlapping(7)), 0
	g := n.fabric.(*internet)
	for at := time.Duration(0); at < 110*time.Second; at += 3100 * time.Millisecond {
		if slices.ContainsFunc(g.timeline.at(at), func(e *episode) bool { return e.converging(at) }) {
			continue
		}
		for dest := range n.Dests {
			slow := newPlain(g, moment{at: at}, dest)
			for vp := range n.VPs {
				if got, want := tracesOf(n.RouteAt(at, vp, dest)), slow.traces(vp); !slices.Equal(got, want) {
					t.Fatalf("at %s path %d-%d is\n%q, want\n%q", at, vp, dest, got, want)
				}
			}
		}
		checked++
	}
	if checked < 5 {
		t.Fatalf("only %d moments were outside convergence", checked)
	}
}
