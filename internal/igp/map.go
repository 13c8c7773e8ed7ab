package igp

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// Map is a record with the hops that stand for its routers and links, by its own addresses and the inventory's.
// It is safe for concurrent use.
type Map struct {
	Record
	routers []router
	// A link's arcs are at 2i, from its A, and at 2i+1. Those of the links that are gone come last.
	arcs []arc
	// routerOf has every address that is known to be one router's.
	routerOf map[route.Addr]int
	// arriving has the arcs that end at each port. It has none for one whose link the topology lacks.
	arriving map[route.Addr][]int
	// tunnels has the interfaces at which those end.
	tunnels map[route.Addr]bool
	// named has routers by ID and name, in lower case.
	named map[string]int
	hops  []route.Addr
	// standard and six say which topologies have lanes, and areas has those lanes' areas.
	standard, six bool
	areas         map[string]bool
	// since is the time from which links that have left still count.
	since route.Time
	*memo
}

type router struct {
	Router
	in, out []int
	hops    []route.Addr
}

// arc is one direction of a link.
type arc struct {
	from, to int
	// lanes is never empty.
	lanes []lane
	// port is the address at which it arrives, or Silent.
	port route.Addr
	left route.Time
}

// ambiguous stands for a router where several claim an address or a name.
const ambiguous = -1

const never = route.Time(math.MaxInt64)

// NewMap keeps the record.
func NewMap(r Record, inv ports.Inventory) *Map {
	m := &Map{Record: r, arriving: map[route.Addr][]int{}, tunnels: map[route.Addr]bool{}, named: map[string]int{}, areas: map[string]bool{}, since: never, memo: &memo{}}
	index := map[string]int{}
	add := func(r Router) int {
		if _, known := index[r.ID]; !known {
			index[r.ID], m.routers = len(m.routers), append(m.routers, router{Router: r})
		}
		return index[r.ID]
	}
	join := func(l Link, left route.Time) {
		for side, ends := range [...][2]End{{l.A, l.B}, {l.B, l.A}} {
			a := arc{add(Router{ID: ends[0].Router}), add(Router{ID: ends[1].Router}), m.lanesOf(l, side, ends[0].Metric), ends[1].Addr, left}
			m.routers[a.from].out, m.routers[a.to].in = append(m.routers[a.from].out, len(m.arcs)), append(m.routers[a.to].in, len(m.arcs))
			if a.port.Answers() {
				m.arriving[a.port] = append(m.arriving[a.port], len(m.arcs))
			}
			m.arcs = append(m.arcs, a)
		}
	}
	for _, router := range r.Routers {
		add(router)
	}
	for _, l := range r.Links {
		join(l, never)
	}
	for _, d := range r.Gone {
		join(d.Link, d.At)
	}
	m.claimAddresses()
	m.readInventory(inv)
	return m
}

func claim[K comparable](claims map[K]int, key K, r int) {
	if other, claimed := claims[key]; claimed && other != r {
		r = ambiguous
	}
	claims[key] = r
}

// claimAddresses lets a link's address outweigh a host route, since OSPF may announce the far end of a link as one.
func (m *Map) claimAddresses() {
	m.routerOf = map[route.Addr]int{}
	for i, r := range m.routers {
		for _, addr := range r.Addrs {
			if m.arriving[addr] == nil {
				claim(m.routerOf, addr, i)
			}
		}
	}
	for _, a := range m.arcs {
		if a.port.Answers() {
			claim(m.routerOf, a.port, a.to)
		}
	}
	maps.DeleteFunc(m.routerOf, func(_ route.Addr, r int) bool { return r == ambiguous })
}

// readInventory knows an inventory's router by an address that the topology has too, or else by its name.
func (m *Map) readInventory(inv ports.Inventory) {
	listed := slices.DeleteFunc(slices.SortedFunc(maps.Keys(inv.Ports), route.Addr.Compare), func(a route.Addr) bool { return !inv.Listed(a) })
	own := map[string]int{}
	for i, r := range m.routers {
		host, _, _ := strings.Cut(r.Name, ".")
		for _, name := range [...]string{r.ID, r.Name, host} {
			claim(own, strings.ToLower(name), i)
		}
	}
	for _, addr := range listed {
		if r, known := m.routerOf[addr]; known {
			claim(m.named, strings.ToLower(inv.Ports[addr].Router), r)
		}
	}
	maps.Copy(own, m.named)
	maps.DeleteFunc(own, func(name string, r int) bool { return r == ambiguous || name == "" })
	m.named = own
	for _, addr := range listed {
		if r, known := m.Router(inv.Ports[addr].Router); known {
			m.routerOf[addr], m.routers[r].Name = r, inv.Ports[addr].Router
		}
	}
	for _, addr := range listed {
		if _, known := m.routerOf[addr]; known && m.arriving[addr] == nil {
			m.readPort(inv, addr)
		}
	}
	m.hops = slices.SortedFunc(maps.Keys(m.routerOf), route.Addr.Compare)
	for _, hop := range m.hops {
		r := &m.routers[m.routerOf[hop]]
		r.hops = append(r.hops, hop)
	}
}

// readPort finds the links of a port that the topology has no address for, as IS-IS seldom has, or has only in the other IP version.
func (m *Map) readPort(inv ports.Inventory, addr route.Addr) {
	if ports.ParseName(inv.Ports[addr].Name).Tunnel() {
		m.tunnels[addr] = true
		return
	}
	far, settled := inv.Across(addr)
	faces := func(r int) bool {
		return slices.ContainsFunc(far, func(end route.Addr) bool { at, known := m.routerOf[end]; return known && at == r })
	}
	var arcs []int
	for _, i := range m.routers[m.routerOf[addr]].in {
		a := &m.arcs[i]
		twin := inv.Ports[addr].Name != "" && inv.Ports[a.port] == inv.Ports[addr]
		if twin || faces(a.from) && (!m.given(i) || a.port.IP().Is4() != addr.IP().Is4() && inv.Ports[a.port].Name == "") {
			arcs = append(arcs, i)
		}
	}
	if len(arcs) == 1 {
		m.arcs[arcs[0]].port = cmp.Or(m.arcs[arcs[0]].port, addr)
	}
	if len(arcs) > 0 || settled && slices.ContainsFunc(far, func(end route.Addr) bool { _, known := m.routerOf[end]; return known }) {
		m.arriving[addr] = append([]int{}, arcs...)
	}
}

func (m *Map) link(arc int) Link { return *m.Record.link(arc / 2) }

// given reports whether the topology itself has the address at which an arc arrives.
func (m *Map) given(arc int) bool {
	return [...]End{m.link(arc).B, m.link(arc).A}[arc%2].Addr.Answers()
}

// Hops returns, for reading only, every address that is known to be one of its routers'.
func (m *Map) Hops() []route.Addr { return m.hops }

// Router finds one by its ID, its own name or the inventory's.
func (m *Map) Router(name string) (r int, known bool) {
	r, known = m.named[strings.ToLower(name)]
	return r, known
}

func (r *router) called() string { return cmp.Or(r.Name, r.ID) }

// NameOf returns the name of a hop's router, or nothing.
func (m *Map) NameOf(hop route.Addr) string {
	if r, known := m.routerOf[hop]; known {
		return m.routers[r].called()
	}
	return ""
}

// address stands for a router in a cause. It is Silent if the router has none.
func (r *router) address() route.Addr {
	if len(r.hops) == 0 {
		return route.Silent
	}
	return r.hops[0]
}

// Spot is a part of the topology that paths can cross: some directions of some links.
type Spot map[int]bool

// At returns the links into some hops. An address that is on no link stands for its router.
func (m *Map) At(hops []route.Addr) Spot {
	spot := Spot{}
	for _, hop := range hops {
		arcs := m.arriving[hop]
		if r, known := m.routerOf[hop]; known && slices.Contains(m.routers[r].Addrs, hop) && arcs == nil {
			arcs = m.routers[r].in
		}
		for _, a := range arcs {
			spot[a] = true
		}
	}
	return spot
}

// Checksum changes when one of a spot's links comes or goes, or its metrics change, or its routers' willingness to carry transit.
func (m *Map) Checksum(spot Spot) (sum uint32) {
	for i := range spot {
		if a := m.arcs[i]; a.left == never {
			// Windows store it, so it stays as release 0.5.0 had it unless lanes or roles say more.
			l, from, to := m.link(i), &m.routers[a.from], &m.routers[a.to]
			text := fmt.Appendf(nil, "{{} %v %v} %t %t", l.A, l.B, from.NoTransit, to.NoTransit)
			for _, n := range l.Lanes {
				if n.Six || n.Metrics != [2]uint32{l.A.Metric, l.B.Metric} {
					text = fmt.Append(text, n, from.NoTransit6, to.NoTransit6)
				}
			}
			sum += crc32.ChecksumIEEE(text)
		}
	}
	return sum
}

// Named returns a router, or all the links between two, with the hops that show it. The spot is empty if there is no such thing.
func (m *Map) Named(names ...string) (spot Spot, hops []route.Addr) {
	a, knownA := m.Router(names[0])
	b, knownB := m.Router(names[len(names)-1])
	if spot = (Spot{}); !knownA || !knownB || len(names) > 1 && a == b {
		return spot, nil
	}
	for _, i := range m.routers[a].in {
		if a == b {
			spot[i] = true
		} else if m.arcs[i].from == b {
			spot[i], spot[i^1] = true, true
		}
	}
	if a == b {
		return spot, slices.Clone(m.routers[a].hops)
	}
	return spot, slices.DeleteFunc(slices.Concat(m.routers[a].hops, m.routers[b].hops), func(hop route.Addr) bool {
		return !slices.ContainsFunc(m.arriving[hop], func(i int) bool { return spot[i] })
	})
}
