// Package igp holds the topology of the operator's own network, as OSPF or IS-IS has it, and works out from it the routers that
// traces do not show. It has no socket, disk or clock.
package igp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"changewatch.dev/changewatch/internal/route"
)

// The limits keep a topology within a few MiB, which is logged whenever it changes.
const (
	MostRouters, MostLinks = 5_000, 20_000
	// MostAddrs are kept of a router, besides those on its links.
	MostAddrs = 8
	// mostParallel links may join two routers.
	mostParallel = 64
	longestName  = 64
	mostAreas    = 1000
	// mostLanes are two levels of two topologies, twice over.
	mostLanes = 8
)

// ErrTooLarge refuses a topology.
var ErrTooLarge = fmt.Errorf("a topology may have %d routers and %d links, of which %d between the same two", MostRouters, MostLinks, mostParallel)

// Router is known by the ID that the IGP has for it.
type Router struct {
	_        struct{} `cbor:",toarray"`
	ID, Name string
	// Addrs are those that are on none of its links.
	Addrs []route.Addr
	// NoTransit is IS-IS's overload bit.
	NoTransit bool
	// Role is stored by Record.
	Role `cbor:"-"`
}

// Role is what a router is in areas, and in IPv6's own topology.
type Role struct {
	// Area is the one that has its addresses, if that is known.
	Area string `cbor:"1,keyasint,omitempty"`
	// NoTransit6 is the overload bit of IPv6's own topology.
	NoTransit6 bool `cbor:"2,keyasint,omitempty"`
}

// End is a router's side of a link. Its address may be Silent, and its metric is that of leaving by it.
type End struct {
	_      struct{} `cbor:",toarray"`
	Router string
	Addr   route.Addr
	Metric uint32
}

// Link joins two routers that both say so. A LAN has one for each pair of its routers.
type Link struct {
	_    struct{} `cbor:",toarray"`
	A, B End
	// Lanes are stored by Record. A link with none serves every area and both IP versions, by its ends' metrics.
	Lanes []Lane `cbor:"-"`
}

// The areas that the protocols treat apart. Any other is OSPF's, and ends in Stub if its routers may have only a default route out.
const Backbone, Level1, Level2, Stub = "0.0.0.0", "L1", "L2", " stub"

// Lane is a link's place in one area or level.
type Lane struct {
	_    struct{} `cbor:",toarray"`
	Area string
	// Six says that it is in IPv6's own topology, and not the standard one.
	Six bool
	// Metrics are those of leaving by A and by B.
	Metrics [2]uint32
}

func (l Link) reversed() Link {
	l.A, l.B, l.Lanes = l.B, l.A, slices.Clone(l.Lanes)
	for i := range l.Lanes {
		slices.Reverse(l.Lanes[i].Metrics[:])
	}
	return l
}

// pair is the two routers of a link.
type pair [2]string

func (l Link) pair() pair { return pair{l.A.Router, l.B.Router} }

// name is the same for parallel links that have no addresses.
func (l Link) name() string {
	return fmt.Sprint(l.A.Router, " ", l.A.Addr, " ", l.B.Router, " ", l.B.Addr)
}

func (l Link) compare(o Link) int {
	return cmp.Or(cmp.Compare(l.A.Router, o.A.Router), cmp.Compare(l.B.Router, o.B.Router), l.A.Addr.Compare(o.A.Addr), l.B.Addr.Compare(o.B.Addr),
		cmp.Compare(l.A.Metric, o.A.Metric), cmp.Compare(l.B.Metric, o.B.Metric))
}

// Topology is made by New, and never modified.
type Topology struct {
	Routers []Router `cbor:"1,keyasint"`
	Links   []Link   `cbor:"2,keyasint"`
	// Areas are those of OSPF that it was read from, if its source tells. Keys 3, 5 and 6 are a Record's.
	Areas []string `cbor:"4,keyasint,omitempty"`
}

// New checks routers, links and areas, and puts them in order. It keeps them.
func New(routers []Router, links []Link, areas ...string) (Topology, error) {
	if len(routers) > MostRouters || len(links) > MostLinks {
		return Topology{}, ErrTooLarge
	} else if len(links) == 0 {
		return Topology{}, errors.New("the topology has no link that both of its routers confirm")
	} else if len(areas) > mostAreas || slices.ContainsFunc(areas, func(area string) bool { return !printable(area) }) {
		return Topology{}, fmt.Errorf("a topology may have %d areas, each named in %d printable bytes", mostAreas, longestName)
	}
	slices.Sort(areas)
	t := Topology{routers, links, slices.Compact(areas)}
	slices.SortFunc(routers, func(a, b Router) int { return cmp.Compare(a.ID, b.ID) })
	for i := range routers {
		r := &routers[i]
		slices.SortFunc(r.Addrs, route.Addr.Compare)
		switch r.Addrs = slices.Compact(r.Addrs); {
		case r.ID == "" || !printable(r.ID) || !printable(r.Name) || !printable(r.Area):
			return Topology{}, fmt.Errorf("router %.80q: it needs an id, and that, its name and its area may have %d printable bytes", r.ID, longestName)
		case i > 0 && routers[i-1].ID == r.ID:
			return Topology{}, fmt.Errorf("router %s is listed twice", r.ID)
		case len(r.Addrs) > MostAddrs:
			return Topology{}, fmt.Errorf("router %s has over %d addresses that are on no link", r.ID, MostAddrs)
		}
	}
	parallel := map[pair]int{}
	for i := range links {
		l := &links[i]
		if l.A.Router > l.B.Router {
			*l = l.reversed()
		}
		switch parallel[l.pair()]++; {
		case !t.has(l.A.Router) || !t.has(l.B.Router) || l.A.Router == l.B.Router:
			return Topology{}, fmt.Errorf("the link between %.80q and %.80q does not join two routers that are listed", l.A.Router, l.B.Router)
		case parallel[l.pair()] > mostParallel:
			return Topology{}, ErrTooLarge
		case len(l.Lanes) > mostLanes || slices.ContainsFunc(l.Lanes, func(n Lane) bool { return n.Area == "" || !printable(n.Area) }):
			return Topology{}, fmt.Errorf("the link between %s and %s may have %d lanes, each with an area of %d printable bytes", l.A.Router, l.B.Router, mostLanes, longestName)
		}
	}
	slices.SortStableFunc(links, Link.compare)
	return t, nil
}

func printable(text string) bool {
	return len(text) <= longestName && utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}

func (t Topology) find(id string) (int, bool) {
	return slices.BinarySearchFunc(t.Routers, id, func(r Router, id string) int { return cmp.Compare(r.ID, id) })
}

func (t Topology) has(id string) bool {
	_, found := t.find(id)
	return found
}
