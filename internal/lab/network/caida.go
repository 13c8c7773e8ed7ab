package network

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// maxNeighbours leaves room, in the 16 bits that number an AS's sessions, for those that events add.
const maxNeighbours = noSession - 1 - scenario.MaxEvents

// relationships is a CAIDA as-rel file. It numbers the ASes as they appear.
type relationships struct {
	asns []route.ASN
	// providers, customers and peers list each AS's neighbours.
	providers, customers, peers [][]asID
}

// readGraph reads the AS graph of a CAIDA as-rel file, and cuts it down if there are too few routers for it.
func readGraph(seed uint64, path string, routers int) (*asGraph, error) {
	f, name, err := input.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	plain, err := input.Decompress(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	r, err := parseRelationships(input.Text(plain))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return r.graph(newDice(seed, saltGraph, 0), routers/2), nil
}

func parseRelationships(text io.Reader) (*relationships, error) {
	r, ids, joined := &relationships{}, map[route.ASN]asID{}, map[[2]asID]bool{}
	idOf := func(asn route.ASN) asID {
		if _, ok := ids[asn]; !ok {
			ids[asn], r.asns = asID(len(r.asns)), append(r.asns, asn)
			r.providers, r.customers, r.peers = append(r.providers, nil), append(r.customers, nil), append(r.peers, nil)
		}
		return ids[asn]
	}
	lines, sold := bufio.NewScanner(text), false
	for n := 1; lines.Scan(); n++ {
		line := strings.TrimSpace(lines.Text())
		if line == "" || line[0] == '#' {
			continue
		}
		asns, transit, ok := parseRelationship(line)
		if !ok {
			return nil, fmt.Errorf("line %d: want provider|customer|-1 or peer|peer|0, not %.40q", n, line)
		}
		a, b := idOf(asns[0]), idOf(asns[1])
		if a == b || joined[pairOf(a, b)] {
			continue
		}
		if joined[pairOf(a, b)] = true; transit {
			r.customers[a], r.providers[b], sold = append(r.customers[a], b), append(r.providers[b], a), true
		} else {
			r.peers[a], r.peers[b] = append(r.peers[a], b), append(r.peers[b], a)
		}
		if max(r.degree(a), r.degree(b)) > maxNeighbours {
			return nil, fmt.Errorf("line %d: an AS may have at most %d neighbours", n, maxNeighbours)
		}
	}
	if lines.Err() == nil && !sold {
		return nil, errors.New("no line names a provider and its customer")
	}
	return r, lines.Err()
}

func parseRelationship(line string) (asns [2]route.ASN, transit, ok bool) {
	fields := strings.Split(line, "|")
	if len(fields) < 3 || fields[2] != "0" && fields[2] != "-1" {
		return asns, false, false
	}
	for i := range asns {
		asn, err := strconv.ParseUint(fields[i], 10, 32)
		if asns[i] = route.ASN(asn); err != nil {
			return asns, false, false
		}
	}
	return asns, fields[2] == "-1", true
}

func (r *relationships) degree(a asID) int {
	return len(r.providers[a]) + len(r.customers[a]) + len(r.peers[a])
}

// graph keeps at most limit ASes: those with most customers, then others at random, each with all its providers.
// Inferred relationships can hold a cycle of providers; the link that would close one is left out.
func (r *relationships) graph(d dice, limit int) *asGraph {
	order := make([]asID, len(r.asns))
	for i, a := range d.Perm(len(order)) {
		order[i] = asID(a)
	}
	slices.SortStableFunc(order, func(a, b asID) int { return cmp.Compare(len(r.customers[b]), len(r.customers[a])) })
	// Leave most of the room to the edge, as in the whole graph.
	rest := order[min(len(order), limit/8):]
	d.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	g, kept, visited := &asGraph{}, slices.Repeat([]asID{noAS}, len(order)), make([]bool, len(order))
	var keep func(a asID)
	keep = func(a asID) {
		if visited[a] {
			return
		}
		visited[a] = true
		for _, p := range r.providers[a] {
			keep(p)
		}
		if len(g.nodes) < limit {
			kept[a] = r.addNode(g, d, a, kept)
		}
	}
	for _, a := range order {
		keep(a)
	}
	g.markClique()
	return g
}

// addNode adds an AS with its links to those already kept.
func (r *relationships) addNode(g *asGraph, d dice, a asID, kept []asID) asID {
	id, customers := asID(len(g.nodes)), float64(len(r.customers[a]))
	node := asNode{asn: r.asns[a], region: d.IntN(regions), size: d.pareto(0.3, 40, 1.3) + 2*math.Pow(customers, 0.75)}
	for _, p := range r.providers[a] {
		if kept[p] == noAS {
			continue
		}
		// An AS lives where its regional providers do.
		if g.transit = append(g.transit, [2]asID{kept[p], id}); len(r.providers[p]) > 0 {
			node.region = g.nodes[kept[p]].region
		}
	}
	for _, p := range r.peers[a] {
		if kept[p] != noAS {
			g.peerings = append(g.peerings, [2]asID{kept[p], id})
		}
	}
	g.nodes = append(g.nodes, node)
	return id
}

// markClique finds it greedily among the ASes with no provider, from the one with most customers down.
func (g *asGraph) markClique() {
	buys, customers, peering := make([]bool, len(g.nodes)), make([]int, len(g.nodes)), map[[2]asID]bool{}
	for _, t := range g.transit {
		customers[t[0]]++
		buys[t[1]] = true
	}
	for _, p := range g.peerings {
		if !buys[p[0]] && !buys[p[1]] {
			peering[pairOf(p[0], p[1])] = true
		}
	}
	var free, clique []asID
	for a := range g.nodes {
		if !buys[a] {
			free = append(free, asID(a))
		}
	}
	slices.SortStableFunc(free, func(a, b asID) int { return cmp.Compare(customers[b], customers[a]) })
	for _, a := range free {
		if !slices.ContainsFunc(clique, func(b asID) bool { return !peering[pairOf(a, b)] }) {
			clique, g.nodes[a].top = append(clique, a), true
		}
	}
}
