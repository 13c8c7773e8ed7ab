package network

import (
	"fmt"
	"slices"
	"testing"

	igps "changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// mapOfProvider has a topology with addresses of IPv4, and an inventory with both versions.
func mapOfProvider(t *testing.T, g *internet) *igps.Map {
	db, inv := igps.Database{}, ports.Inventory{Ports: map[route.Addr]ports.Port{}}
	for _, l := range g.links {
		for _, r := range []routerID{l.a, l.b} {
			if g.asOf(r) != g.home {
				continue
			}
			port := ports.Port{Router: fmt.Sprint(r), Name: fmt.Sprint("et", l.id)}
			inv.Ports[g.addrOf(l.into(r), false)], inv.Ports[g.addrOf(l.into(r), true)] = port, port
			if n := db.Node(port.Router); l.weight > 0 {
				n.Adjacencies = append(n.Adjacencies, igps.Adjacency{To: fmt.Sprint(l.other(r)), Addr: g.addrOf(l.into(r), false), Metric: uint32(l.weight)})
			}
		}
	}
	topology, err := db.Topology()
	if err != nil {
		t.Fatal(err)
	}
	return igps.NewMap(igps.Record{Topology: topology}, inv)
}

// The simulator forwards by code of its own, so it can judge what the product infers.
func TestTheProvidersTopologyGivesTheRoutersThatPacketsCrossUnseen(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration: 60s
events: []
network: {routers: 20000, vantage_points: 30, destinations: 2000, ipv6: 0.3, noise: {churn: 0, hidden_tunnels: 1}}
`), "test.yaml")
	if err != nil {
		t.Fatal(err)
	}
	n, err := Build(s)
	if err != nil {
		t.Fatal(err)
	}
	g := n.fabric.(*internet)
	m, walked := mapOfProvider(t, g), newTrail()
	var crossed, named, sure int
	for i := range len(n.VPs) * len(n.Dests) {
		dest := i % len(n.Dests)
		trip := g.tripAt(moment{}, i/len(n.Dests), dest)
		trip.walk(route.MaxHops, walked)
		var unseen []string
		var last step
		for nth, at := range walked.steps() {
			if at.hidden || g.routers[at.router].traits&silent != 0 {
				unseen = append(unseen, fmt.Sprint(at.router))
				continue
			}
			if shown := nth > len(unseen); shown && g.asOf(last.router) == g.home && g.asOf(at.router) == g.home {
				hops := m.Between(route.Step{From: g.addrOf(last.arrive, g.dests[dest].v6), To: g.addrOf(at.arrive, g.dests[dest].v6)})
				certain := slices.DeleteFunc(slices.Clone(hops), func(h igps.Hop) bool { return h.Share < 0.9999 })
				if slices.ContainsFunc(certain, func(h igps.Hop) bool { return !slices.Contains(unseen, h.Router) }) ||
					slices.ContainsFunc(unseen, func(r string) bool { return !slices.ContainsFunc(hops, func(h igps.Hop) bool { return h.Router == r }) }) {
					t.Fatalf("a packet crossed %v, and the topology gives %v", unseen, hops)
				}
				crossed, named, sure = crossed+len(unseen), named+len(hops), sure+len(certain)
			}
			last, unseen = at, nil
		}
	}
	if t.Logf("%d routers were crossed unseen. The topology names %d, and %d of them surely", crossed, named, sure); sure < 1000 {
		t.Error("too few are hidden")
	}
}
