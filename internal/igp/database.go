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
	Name      string
	Addrs     []route.Addr
	NoTransit bool
	Role
	LAN         bool
	Adjacencies []Adjacency
}

// Adjacency is one side's word of a link.
type Adjacency struct {
	To     string
	Addr   route.Addr
	Metric uint32
	Layer
	// Form sets apart two accounts of the same links in one layer, such as narrow metrics and wide.
	Form string
}

// Layer is an area or a level, in the standard topology or IPv6's own. A LAN's word holds for both of those, and with no area for all.
type Layer struct {
	Area string
	Six  bool
}

func (l Layer) compare(o Layer) int {
	if l.Six != o.Six {
		return map[bool]int{true: 1, false: -1}[l.Six]
	}
	return cmp.Compare(l.Area, o.Area)
}

// halves has the ends that each node has towards each other, in each layer.
type halves map[pair]map[Layer][]End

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
	layered, count := map[pair]map[Layer][]Link{}, 0
	add := func(in Layer, l Link) {
		if l.A.Router > l.B.Router {
			l = l.reversed()
		}
		if in.Area != "" {
			l.Lanes = []Lane{{Area: in.Area, Six: in.Six, Metrics: [2]uint32{l.A.Metric, l.B.Metric}}}
		}
		if layered[l.pair()] == nil {
			layered[l.pair()] = map[Layer][]Link{}
		}
		layered[l.pair()][in], count = append(layered[l.pair()][in], l), count+1
	}
	for _, id := range ids {
		n := db[id]
		if !n.LAN {
			routers = append(routers, n.router(id))
		}
		members := map[Layer][]End{}
		for _, to := range db.neighbours(id, halves) {
			for in, back := range halves[pair{to, id}] {
				out := halves[pair{id, to}][in]
				if n.LAN {
					out = slices.Concat(halves[pair{id, to}][Layer{Area: in.Area}], halves[pair{id, to}][Layer{}])
				}
				switch {
				case max(len(out), len(back)) > mostParallel || count > mostLanes*MostLinks:
					return Topology{}, ErrTooLarge
				case db[to].LAN || len(out) == 0:
				case n.LAN:
					for _, other := range members[in] {
						add(in, Link{A: other, B: back[0]})
					}
					members[in] = append(members[in], back[0])
				case id < to:
					for _, l := range match(out, back) {
						add(in, l)
					}
				}
			}
		}
	}
	var links []Link
	for _, between := range layered {
		links = append(links, merge(between)...)
	}
	return New(routers, links, areas...)
}

// router does without a name that cannot be kept, and the addresses beyond the limit.
func (n *Node) router(id string) Router {
	addrs := slices.Compact(slices.SortedFunc(slices.Values(n.Addrs), route.Addr.Compare))
	r := Router{ID: id, Addrs: addrs[:min(len(addrs), MostAddrs)], NoTransit: n.NoTransit, Role: n.Role}
	if printable(n.Name) {
		r.Name = n.Name
	}
	return r
}

// merge makes one link of each that several layers have between two routers. Those with the same ends are paired first.
func merge(layered map[Layer][]Link) (links []Link) {
	for _, in := range slices.SortedFunc(maps.Keys(layered), Layer.compare) {
		rest, taken := layered[in], make([]bool, len(links))
		for _, exactly := range []bool{true, false} {
			rest = slices.DeleteFunc(rest, func(l Link) bool {
				for i := range taken {
					if !taken[i] && (!exactly || links[i].compare(l) == 0) && links[i].mayServe(l, in) {
						taken[i], links[i].Lanes = true, append(links[i].Lanes, l.Lanes...)
						return true
					}
				}
				return false
			})
		}
		links = append(links, rest...)
	}
	return links
}

// mayServe reports whether a link may be one that another layer has. IS-IS runs both levels on one, but OSPF seldom two areas.
func (l Link) mayServe(o Link, in Layer) bool {
	if in.Area != Level1 && in.Area != Level2 && slices.ContainsFunc(l.Lanes, func(n Lane) bool { return n.Six == in.Six }) {
		return l.A.Addr.Answers() && l.A.Addr == o.A.Addr
	}
	differ := func(a, b route.Addr) bool {
		return a != b && a.Answers() && b.Answers() && a.IP().Is4() == b.IP().Is4()
	}
	return len(l.Lanes) < mostLanes && !differ(l.A.Addr, o.A.Addr) && !differ(l.B.Addr, o.B.Addr)
}

// halves takes each layer's ends from the form that has most.
func (db Database) halves() halves {
	type account struct {
		form, to string
		Layer
	}
	all := halves{}
	for id, n := range db {
		said := map[account][]End{}
		for _, a := range n.Adjacencies {
			if key := (account{a.Form, a.To, Layer{a.Area, a.Six && !n.LAN}}); a.To != id {
				said[key] = append(said[key], End{Router: id, Addr: a.Addr, Metric: a.Metric})
			}
		}
		for _, key := range slices.SortedFunc(maps.Keys(said), func(a, b account) int { return cmp.Compare(a.form, b.form) }) {
			if all[pair{id, key.to}] == nil {
				all[pair{id, key.to}] = map[Layer][]End{}
			}
			if towards := all[pair{id, key.to}]; len(said[key]) > len(towards[key.Layer]) {
				towards[key.Layer] = said[key]
			}
		}
	}
	return all
}

// neighbours returns, in order, the nodes that confirm a link with one.
func (db Database) neighbours(id string, halves halves) (ids []string) {
	for _, a := range db[id].Adjacencies {
		if len(halves[pair{a.To, id}]) > 0 {
			ids = append(ids, a.To)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// checkWhole heeds only the largest connected part, since a dead router's word stays in the database for up to an hour.
func (db Database) checkWhole(ids []string, halves halves) error {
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
