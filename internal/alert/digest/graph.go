package digest

import (
	"cmp"
	"maps"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// mostHops and mostEnds are what a person can take in: nodes in the middle, and named ones on each side.
	mostHops = 12
	mostEnds = 5
	// A hop is drawn only if it weighs at least 1/faintest of the heaviest.
	faintest = 15
)

// node is a router, a network or an end of paths. It is the others of its kind if nothing else is set.
type node struct {
	kind api.NodeKind
	// vp is set for a vantage point, and for a private address, which is another router at each.
	vp   route.VP
	addr route.Addr
	as   route.ASN
}

func (n node) compare(o node) int {
	return cmp.Or(cmp.Compare(n.kind, o.kind), n.addr.Compare(o.addr), cmp.Compare(n.as, o.as), cmp.Compare(n.vp, o.vp))
}

type link struct {
	from, to node
	kind     api.LinkKind
}

// drawing is a graph in the making, with its counts in sampled paths.
type drawing struct {
	dir           Directory
	level         api.NodeKind
	shown         map[node]bool
	before, after map[node]int
	links         map[link]int
}

// graph merges the routes at one level: that of routers, or that of networks.
func (s Sample) graph(res *api.GetEventResponse, dir Directory, level api.NodeKind) *api.Graph {
	d := &drawing{dir: dir, level: level, shown: map[node]bool{}, before: map[node]int{}, after: map[node]int{}, links: map[link]int{}}
	s = s.asCounted()
	d.choose(s, res)
	for _, m := range s {
		if len(m.zones) > 0 || m.broken() {
			d.add(m)
		}
	}
	return d.finish(res.GetEvent(), func(n int) uint32 {
		return whole(float64(n) * float64(res.GetEvent().GetTally().GetReported()) / float64(len(s)))
	})
}

// asCounted gives each path the route of the stage by which it counts, where that is not its last.
func (s Sample) asCounted() Sample {
	s = slices.Clone(s)
	for i := range s {
		m, cutOff := &s[i], s.IsCutOff(i)
		switch {
		case cutOff == m.broken():
			continue
		case !cutOff:
			m.new.Route = m.usual
		case m.cut != nil:
			m.new.Route = *m.cut
		case len(m.zones) > 0:
			m.new.Route = route.Route{Hops: route.Trim(m.old.Route.Hops[:m.zones[0].OldAt]), Stop: route.Dark}
		default:
			m.new.Route = route.Route{Stop: route.Dark}
		}
		m.known, m.zones = true, route.Moves(m.old.Route, m.new.Route)
	}
	return s
}

// nodeOf returns false for a hop that has no place at the drawing's level.
func (d *drawing) nodeOf(vp route.VP, hop route.Addr) (node, bool) {
	if d.level == api.NodeKind_NODE_KIND_NETWORK {
		as := d.dir.Origin(hop)
		return node{kind: d.level, as: as}, as != 0
	}
	if !hop.Local() {
		vp = ""
	}
	return node{kind: d.level, vp: vp, addr: hop}, hop.Answers()
}

// choose picks the nodes to draw: those in or at the edge of the most zones.
func (d *drawing) choose(s Sample, res *api.GetEventResponse) {
	hops, sources, sinks := map[node]int{}, map[node]int{}, map[node]int{}
	for _, m := range s {
		near := map[node]bool{}
		for _, z := range m.zones {
			for _, hop := range slices.Concat([]route.Addr{z.Branch, z.Join}, z.Old, z.New) {
				if n, ok := d.nodeOf(m.vp, hop); ok {
					near[n] = true
				}
			}
		}
		for n := range near {
			hops[n]++
		}
		sources[node{kind: api.NodeKind_NODE_KIND_VANTAGE_POINT, vp: m.vp}]++
		sinks[node{kind: api.NodeKind_NODE_KIND_ORIGIN, as: d.dir.Origin(m.dest)}]++
	}
	for _, n := range slices.Concat(heaviest(hops, mostHops), heaviest(sources, mostEnds), heaviest(sinks, mostEnds)) {
		d.shown[n] = true
	}
	for _, suspect := range res.GetEvent().GetSuspects() {
		addr, _ := route.ParseAddr(suspect.GetAddress())
		if n, ok := d.nodeOf("", addr); ok {
			d.shown[n] = true
		}
	}
}

func heaviest(weights map[node]int, most int) []node {
	nodes := slices.SortedFunc(maps.Keys(weights), func(a, b node) int { return cmp.Or(weights[b]-weights[a], a.compare(b)) })
	nodes = nodes[:min(most, len(nodes))]
	for len(nodes) > 0 && weights[nodes[len(nodes)-1]]*faintest < weights[nodes[0]] {
		nodes = nodes[:len(nodes)-1]
	}
	return nodes
}

func (d *drawing) end(n node) node {
	if d.shown[n] {
		return n
	}
	return node{kind: n.kind}
}

// step is a stretch of one route from a drawn node to the next, with the indexes of the hops at its ends.
type step struct {
	from, to    node
	first, last int
}

func (d *drawing) steps(m move, r route.Route, sink node) []step {
	at := step{from: d.end(node{kind: api.NodeKind_NODE_KIND_VANTAGE_POINT, vp: m.vp}), first: -1}
	var steps []step
	for i, hop := range r.Hops {
		n, ok := d.nodeOf(m.vp, hop)
		switch {
		case !ok || !d.shown[n] || slices.ContainsFunc(steps, func(s step) bool { return s.from == n }):
		case n == at.from:
			at.first = i
		default:
			at.to, at.last = n, i
			steps, at = append(steps, at), step{from: n, first: i}
		}
	}
	at.to, at.last = sink, len(r.Hops)
	return append(steps, at)
}

// add draws one path. A step that both routes take is kept, unless hops that are not drawn changed within it.
func (d *drawing) add(m move) {
	sink := d.end(node{kind: api.NodeKind_NODE_KIND_ORIGIN, as: d.dir.Origin(m.dest)})
	old := d.steps(m, m.old.Route, sink)
	if m.broken() {
		sink = node{kind: api.NodeKind_NODE_KIND_UNREACHABLE}
	}
	joined := d.steps(m, m.new.Route, sink)
	count(d.before, old)
	count(d.after, joined)
	for _, s := range old {
		kind := api.LinkKind_LINK_KIND_LEFT
		changed := slices.ContainsFunc(m.zones, func(z route.Zone) bool { return z.OldAt <= s.last && s.first < z.OldAt+len(z.Old) })
		if i := slices.IndexFunc(joined, func(o step) bool { return o.from == s.from && o.to == s.to }); i >= 0 && !changed {
			kind, joined = api.LinkKind_LINK_KIND_KEPT, slices.Delete(joined, i, i+1)
		}
		d.links[link{s.from, s.to, kind}]++
	}
	for _, s := range joined {
		d.links[link{s.from, s.to, api.LinkKind_LINK_KIND_JOINED}]++
	}
}

func count(paths map[node]int, steps []step) {
	paths[steps[0].from]++
	for _, s := range steps {
		paths[s.to]++
	}
}

func (d *drawing) finish(e *api.Event, scale func(int) uint32) *api.Graph {
	all := maps.Clone(d.before)
	maps.Copy(all, d.after)
	g, index := &api.Graph{}, map[node]uint32{}
	for _, n := range slices.SortedFunc(maps.Keys(all), node.compare) {
		out := d.message(n, e)
		out.Before, out.After = scale(d.before[n]), scale(d.after[n])
		index[n], g.Nodes = uint32(len(g.Nodes)), append(g.Nodes, out)
	}
	for l, n := range d.links {
		g.Links = append(g.Links, &api.GraphLink{From: index[l.from], To: index[l.to], Kind: l.kind, Paths: scale(n)})
	}
	slices.SortFunc(g.Links, func(a, b *api.GraphLink) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Kind, b.Kind))
	})
	return g
}

func (d *drawing) message(n node, e *api.Event) *api.GraphNode {
	out := &api.GraphNode{Kind: n.kind, Id: string(n.vp), Asn: uint32(n.as)}
	switch {
	case n.kind == api.NodeKind_NODE_KIND_HOP:
		out.Id, out.Name, out.Asn = n.addr.String(), d.dir.Name(n.addr), uint32(d.dir.Origin(n.addr))
	case n.as != 0:
		out.Id = asName(n.as)
	}
	out.Suspect = n.kind == d.level && slices.ContainsFunc(e.GetSuspects(), func(s *api.Suspect) bool {
		return s.GetAddress() == out.Id || n.as != 0 && s.GetAsn() == out.Asn
	})
	return out
}
