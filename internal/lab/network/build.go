package network

import (
	"sync"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// internet is a generated network.
type internet struct {
	*topology
	seed, flowSalt, staleSalt uint64
	start                     scenario.Start

	sources  []source
	gateways map[routerID]bool
	// home is the provider's AS. Where vantage points are anywhere, it is that of the first.
	home asID
	// upstream holds the ASes of the vantage points and all above them, by slot.
	upstream []asID
	dests    []destination
	destsOf  [][]int32
	groups   []group
	addrs    []route.Addr
	space    *addressSpace
	ifaces   []host
	linksAt  func() [][]linkID

	// calm is the world without events.
	calm     *world
	timeline timeline
	degraded map[linkID]*Degradation
}

func generate(n *Network) (*internet, error) {
	s, spec := n.Scenario, n.Scenario.Network
	graph, err := graphFor(s.Seed, spec)
	if err != nil {
		return nil, err
	}
	g := &internet{
		topology: buildTopology(s.Seed, graph, spec.Routers), start: s.Start, gateways: map[routerID]bool{},
		seed: s.Seed, flowSalt: hash(s.Seed, saltFlow, 0, 0), staleSalt: hash(s.Seed, saltStale, 0, 0),
	}
	g.linksAt = sync.OnceValue(g.listLinksAt)
	g.addNoise(spec.Noise)
	g.placeVPs(spec.VantagePoints, spec.Placement)
	g.placeDests(spec)
	if err := g.number(n); err != nil {
		return nil, err
	}
	g.splitOrigins(spec.SplitOrigins)
	g.calm = g.newWorld()
	n.background = g.addChurn(spec.Noise.Churn, s.Duration)
	if err := g.chooseEvents(n); err != nil {
		return nil, err
	}
	// During an event, a background change may move other paths than it would in calm.
	cores.Each(len(n.background), func(i int) { g.touched(&n.background[i]) })
	return g, g.chooseDegradations(n)
}

func graphFor(seed uint64, spec scenario.Network) (*asGraph, error) {
	if spec.ASGraph != "" {
		return readGraph(seed, spec.ASGraph, spec.Routers)
	}
	return generateGraph(seed, spec.Routers), nil
}

// listLinksAt returns the links of each router.
func (t *topology) listLinksAt() [][]linkID {
	at := make([][]linkID, len(t.routers))
	for _, l := range t.links {
		if at[l.a] = append(at[l.a], l.id); l.a != l.b {
			at[l.b] = append(at[l.b], l.id)
		}
	}
	return at
}

func (g *internet) warm() {
	moments := []moment{{at: -g.start.Warmup, settled: true}}
	for _, e := range g.timeline.episodes {
		moments = append(moments, before(e.Occurrence), after(e.Occurrence), moment{at: e.Undo, settled: true})
	}
	cores.Each(len(g.dests), func(dest int) {
		for _, m := range moments {
			t := g.tripAt(m, 0, dest)
			t.place.routesIn(t.world, g.dests[dest].group)
		}
	})
	cores.Each(len(g.routers), func(r int) {
		a := g.routers[r].as
		for i, m := range moments {
			g.tripAt(m, 0, (r+i)%len(g.dests)).world.views[a].towards(routerID(r) - g.systems[a].first)
		}
	})
}
