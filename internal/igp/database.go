package igp

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Database is a link-state database by ID: what each router, and each LAN, says of itself.
type Database map[string]*Node

// Node is a router or a LAN.
type Node struct {
	Name        string
	Addrs       []route.Addr
	NoTransit   bool
	LAN         bool
	Adjacencies []Adjacency
}

// Adjacency is one side's word of a link.
type Adjacency struct {
	To     string
	Addr   route.Addr
	Metric uint32
	// Scope is its area, level or protocol, since several of those may describe one link.
	Scope string
}

// Node returns a node, which it adds if need be.
func (db Database) Node(id string) *Node {
	if db[id] == nil {
		db[id] = &Node{}
	}
	return db[id]
}

// Topology keeps the links that both sides confirm, as the routers do. It refuses a database of which a part is missing.
func (db Database) Topology(areas ...string) (Topology, error) {
	halves, ids := db.halves(), slices.Sorted(maps.Keys(db))
	if err := db.checkWhole(ids, halves); err != nil {
		return Topology{}, err
	}
	var routers []Router
	var links []Link
	for _, id := range ids {
		n := db[id]
		if !n.LAN {
			addrs := slices.Compact(slices.SortedFunc(slices.Values(n.Addrs), route.Addr.Compare))
			routers = append(routers, Router{ID: id, Name: n.Name, Addrs: addrs[:min(len(addrs), MostAddrs)], NoTransit: n.NoTransit})
		}
		var members []End
		for _, to := range db.neighbours(id, halves) {
			switch out, back := halves[pair{id, to}], halves[pair{to, id}]; {
			case max(len(out), len(back)) > mostParallel || len(links) > MostLinks:
				return Topology{}, ErrTooLarge
			case db[to].LAN:
			case n.LAN:
				for _, other := range members {
					links = append(links, Link{A: other, B: back[0]})
				}
				members = append(members, back[0])
			case id < to:
				links = append(links, match(out, back)...)
			}
		}
	}
	return New(routers, links, areas...)
}

// halves returns the ends that each node has towards each other, from the scope that has most.
func (db Database) halves() map[pair][]End {
	halves := map[pair][]End{}
	for id, n := range db {
		scoped := map[pair][]End{}
		for _, a := range n.Adjacencies {
			scoped[pair{a.Scope, a.To}] = append(scoped[pair{a.Scope, a.To}], End{Router: id, Addr: a.Addr, Metric: a.Metric})
		}
		for _, key := range slices.SortedFunc(maps.Keys(scoped), func(a, b pair) int { return cmp.Compare(a[0], b[0]) }) {
			if towards := (pair{id, key[1]}); key[1] != id && len(scoped[key]) > len(halves[towards]) {
				halves[towards] = scoped[key]
			}
		}
	}
	return halves
}

// neighbours returns, in order, the nodes that confirm a link with one.
func (db Database) neighbours(id string, halves map[pair][]End) (ids []string) {
	for _, a := range db[id].Adjacencies {
		if len(halves[pair{a.To, id}]) > 0 {
			ids = append(ids, a.To)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// checkWhole heeds only the largest connected part, since a dead router's word stays in the database for up to an hour.
func (db Database) checkWhole(ids []string, halves map[pair][]End) error {
	var largest []string
	seen := map[string]bool{}
	for _, first := range ids {
		if seen[first] {
			continue
		}
		part := []string{first}
		seen[first] = true
		for i := 0; i < len(part); i++ {
			for _, id := range db.neighbours(part[i], halves) {
				if !seen[id] {
					seen[id], part = true, append(part, id)
				}
			}
		}
		if len(part) > len(largest) {
			largest = part
		}
	}
	for _, id := range largest {
		for _, a := range db[id].Adjacencies {
			if db[a.To] == nil {
				return fmt.Errorf("the database is partial: %.80q has a link to %.80q, which it lacks", id, a.To)
			}
		}
	}
	return nil
}

// match pairs the ends of parallel links: those whose addresses are closest, and then those with one metric.
func match(ours, theirs []End) (links []Link) {
	var pairs [][2]int
	for i := range ours {
		for j := range theirs {
			pairs = append(pairs, [2]int{i, j})
		}
	}
	link := func(p [2]int) Link { return Link{A: ours[p[0]], B: theirs[p[1]]} }
	slices.SortFunc(pairs, func(p, q [2]int) int {
		return cmp.Or(cmp.Compare(likeness(link(q)), likeness(link(p))), link(p).compare(link(q)))
	})
	var taken [2][mostParallel]bool
	for _, p := range pairs {
		if !taken[0][p[0]] && !taken[1][p[1]] {
			taken[0][p[0]], taken[1][p[1]], links = true, true, append(links, link(p))
		}
	}
	return links
}

func likeness(l Link) (n int) {
	for i := 0; i < len(l.A.Addr) && n == 16*i; i++ {
		n += 2 * bits.LeadingZeros8(l.A.Addr[i]^l.B.Addr[i])
	}
	if l.A.Metric == l.B.Metric {
		n++
	}
	return n
}
