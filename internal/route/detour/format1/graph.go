package format1

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// graph joins the new routes of an event's traced paths where they share a hop.
type graph struct {
	index route.Numbering
	nodes []node
	links []link
	// traces holds the links of each new route.
	traces [][]int32
}

// node is an answering hop. The node of route.Silent stands for the vantage points.
type node struct {
	hop     route.Addr
	out, in []int32
	// traces lists those whose old route crossed the hop.
	traces []int32
	// Of those, kept still cross it and left do not. The turned ones left it but kept the hop before.
	kept, left, turned int32
	// broke counts those that left it and then broke off, and joined those that cross it only now.
	broke, joined int32
	// local is set if the hop may be another router at each vantage point.
	local bool
}

// link leads from one answering hop to the next, over gap silent ones.
type link struct {
	from, to, seen int32
	gap            uint8
}

func (g *graph) node(hop route.Addr) int32 {
	n := int32(g.index.Add(hop))
	if int(n) == len(g.nodes) {
		g.nodes = append(g.nodes, node{hop: hop, local: !hop.Answers() || hop.Local()})
	}
	return n
}

// find returns the node of a hop, or none.
func (g *graph) find(hop route.Addr) int32 {
	if n, ok := g.index.Find(hop); ok {
		return int32(n)
	}
	return none
}

const none = -1

// between returns the link with these ends and this gap, or none.
func (g *graph) between(from, to int32, gap int) int32 {
	for _, i := range g.nodes[to].in {
		if l := g.links[i]; l.from == from && int(l.gap) == gap {
			return i
		}
	}
	return none
}

func (g *graph) add(d Detour) {
	old, next, seen := slices.Concat(d.Before, d.Old, d.After), slices.Concat(d.Before, d.New), int32(d.Seen)
	if !d.Stop.Broken() {
		next = append(next, d.After...)
	}
	var trace []int32
	from, gap := g.node(route.Silent), 0
	for _, hop := range next {
		if !hop.Answers() {
			gap++
			continue
		}
		to := g.node(hop)
		i := g.between(from, to, gap)
		if i == none {
			i, g.links = int32(len(g.links)), append(g.links, link{from: from, to: to, gap: uint8(gap)})
			g.nodes[from].out, g.nodes[to].in = append(g.nodes[from].out, i), append(g.nodes[to].in, i)
		}
		if g.links[i].seen += seen; !slices.Contains(old, hop) {
			g.nodes[to].joined += seen
		}
		trace, from, gap = append(trace, i), to, 0
	}
	onRoute := true
	for _, hop := range old {
		if !hop.Answers() {
			continue
		}
		i := g.node(hop)
		n, kept := &g.nodes[i], slices.Contains(next, hop)
		switch {
		case kept:
			n.kept += seen
		case onRoute:
			n.left, n.turned = n.left+seen, n.turned+seen
		default:
			n.left += seen
		}
		if !kept && d.Stop.Broken() {
			n.broke += seen
		}
		if onRoute = kept; seen > 0 {
			n.traces = append(n.traces, int32(len(g.traces)))
		}
	}
	g.traces = append(g.traces, trace)
}

// abandoned reports whether the event has taken nearly all traced paths off the hop, as it does at a failed link.
func (n *node) abandoned() bool { return n.left >= 4+8*(n.kept+n.joined) }

// leaving returns the chance that a moved path no longer crosses the hop.
func (n *node) leaving() float32 { return float32(n.left) / float32(max(n.left+n.kept, 0)+1) }
