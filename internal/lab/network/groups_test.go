package network

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// addPolicies measures how often one origin's prefixes part, and how often a router sends one destination to
// several next ASes.
func (t tally) addPolicies(n *Network, dests int) {
	g, d := n.fabric.(*internet), newDice(1, 0, 0)
	walk := func(vp, dest int) (routers []routerID, path []asID) {
		var out trail
		trip := g.trip(g.calm, nil, vp, dest)
		trip.walk(route.MaxHops, &out)
		for _, s := range out.steps() {
			routers, path = append(routers, s.router), append(path, g.asOf(s.router))
		}
		return routers, slices.Compact(path)
	}
	for range dests {
		dest := d.IntN(len(g.dests))
		sibling := int(pick(d, g.destsOf[g.dests[dest].as]))
		next := map[routerID][]asID{}
		for vp := range g.sources {
			routers, path := walk(vp, dest)
			if _, other := walk(vp, sibling); sibling != dest {
				t.count("prefixes part", !slices.Equal(path, other))
			}
			for _, r := range routers {
				if i := slices.Index(path, g.asOf(r)); i+1 < len(path) {
					next[r] = append(next[r], path[i+1])
				}
			}
		}
		for _, ases := range next {
			if len(ases) > 1 {
				t.count("several next ASes", len(slices.Compact(ases)) > 1)
			}
		}
	}
}

func policyFigures(tb testing.TB, s scenario.Scenario, seeds uint64) (part, several float64) {
	tb.Helper()
	t := tally{}
	for s.Seed = range seeds {
		t.addPolicies(build(tb, s), 1000)
	}
	return t.mean("prefixes part"), t.mean("several next ASes")
}

func TestPrefixesPartAndSourcesMatterAsOftenAsAsked(t *testing.T) {
	s := scenario.Default()
	s.Network.Routers, s.Network.VantagePoints, s.Network.Destinations = 20_000, 30, 20_000
	if part, _ := policyFigures(t, s, 3); part < 15 || part > 25 {
		t.Errorf("%.1f%% of prefixes part, want about 20", part)
	}
	// A small network has too few busy routers for 2% of them to show.
	s.Network.Noise.SourceRouted = 0.3
	if _, several := policyFigures(t, s, 1); several < 2 || several > 30 {
		t.Errorf("%.1f%% of routers send one destination to several ASes, where 30%% may", several)
	}
	s.Network.SplitOrigins, s.Network.Noise.SourceRouted = 0, 0
	if part, several := policyFigures(t, s, 1); part > 0 || several > 0 {
		t.Errorf("with both off, %.1f%% of prefixes part and %.1f%% of routers go by source", part, several)
	}
}

func TestGroupsDoNotFollowAddresses(t *testing.T) {
	s := scenario.Default()
	s.Network.Routers, s.Network.VantagePoints, s.Network.Destinations = 20_000, 2, 50_000
	g, d, alike := build(t, s).fabric.(*internet), newDice(1, 0, 0), tally{}
	for _, dests := range g.destsOf {
		for i := 1; i < len(dests); i++ {
			other := dests[(i+1+d.IntN(len(dests)-1))%len(dests)]
			alike.count("neighbours", g.dests[dests[i]].group == g.dests[dests[i-1]].group)
			alike.count("any two", g.dests[dests[i]].group == g.dests[other].group)
		}
	}
	if near, far := alike.mean("neighbours"), alike.mean("any two"); near > far+1.5 || near < far-1.5 {
		t.Errorf("%.1f%% of neighbouring addresses share a group, and %.1f%% of any two", near, far)
	}
}

func TestEachDestinationHasAPrefixOfItsOwn(t *testing.T) {
	n := build(t, tiny(1))
	g, seen := n.fabric.(*internet), map[int]bool{}
	for dest, addr := range n.Dests {
		longest := -1
		for i, p := range n.Prefixes {
			if p.Prefix.Contains(addr.IP()) && (longest < 0 || p.Prefix.Bits() > n.Prefixes[longest].Prefix.Bits()) {
				longest = i
			}
		}
		if seen[longest] || n.Prefixes[longest].AS != g.systems[g.dests[dest].as].asn {
			t.Fatalf("%s falls in %v, which is shared or another AS's", addr, n.Prefixes[longest])
		}
		seen[longest] = true
	}
}

// BenchmarkPolicies prints the figures of README.md on split origins and source routing.
func BenchmarkPolicies(b *testing.B) {
	for _, placement := range []scenario.Placement{scenario.Provider, scenario.Internet} {
		s := scenario.Default()
		s.Network.Placement = placement
		part, several := policyFigures(b, s, 5)
		g := build(b, s).fabric.(*internet)
		groups := map[groupID]bool{}
		for _, d := range g.dests {
			groups[d.group] = true
		}
		fmt.Printf("%s: prefixes part %.1f%%, several next ASes %.2f%%, %d groups\n", placement, part, several, len(groups))
	}
}
