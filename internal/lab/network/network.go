// Package network is a simulated Internet: it answers probes, and knows the truth that a scorer needs.
//
// A generated network is a graph of ASes, each made of routers. Packets go hop by hop: valley-free policy picks the
// next AS, the nearest exit is taken, and shortest paths lead there. An event changes links, sessions or weights,
// and routes follow. A recorded network replays real traces instead.
//
// A Network never changes after Build, and all its methods are safe for concurrent use. What does change as probes
// pass, rate limits and the log, belongs to a Wire. Times count from the start of the scenario's clock, and are
// negative during the warm-up. Vantage points and destinations are known by their index.
package network

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// Network is a built scenario. Its fields, and the bitmaps that it returns, are read-only.
type Network struct {
	Scenario scenario.Scenario
	VPs      []VP
	// Dests is in address order.
	Dests []route.Addr
	// Prefixes is the prefix-to-AS table. A recorded network has none.
	Prefixes []Prefix
	// Occurrences is in the order of the scenario's events, with repeats side by side.
	Occurrences []*Occurrence
	// Degradations is in the order of the scenario's.
	Degradations []*Degradation
	// Warnings says where an event could not be what the scenario asked for.
	Warnings []string

	fabric    fabric
	destIndex map[route.Addr]int
	vpIndex   map[route.Addr]int
	stale     func() Paths
	limited   func() []bool
	revisions func() [][]Revision
	// background is in time order.
	background []touch
}

// VP is a vantage point.
type VP struct {
	Name   route.VP
	V4, V6 route.Addr
}

// Source returns the address from which it probes dest.
func (v VP) Source(dest route.Addr) route.Addr {
	if dest.IP().Is4() {
		return v.V4
	}
	return v.V6
}

// Prefix is a row of the prefix-to-AS table.
type Prefix struct {
	Prefix netip.Prefix
	AS     route.ASN
}

// Occurrence is one happening of a scenario's event.
type Occurrence struct {
	// Event is what the scenario asked for, and Repeat counts its occurrences from 0.
	Event  scenario.Event
	Repeat int
	// At is when it begins. Undo is when its undo begins, or scenario.Never.
	At, Undo time.Duration
	// What describes the link, router or peering, for people.
	What string
	// Affected holds the paths whose trace differs, once it has converged, from what it would be without it.
	// Stale and background paths are among them.
	Affected Paths
	// Cause holds the addresses of the true link or router, and of the hops next to it where it is hidden.
	Cause []route.Addr
	// Ends is empty unless the cause is a link. Then it holds, for each of its two routers, all the router's addresses,
	// and those of the hops next to it where it is hidden.
	Ends [][]route.Addr
	// Fault is the place itself, with no allowance for what traces cannot see.
	Fault Fault
}

// Converged returns when the last router has switched.
func (o *Occurrence) Converged() time.Duration { return o.At + o.Event.Converge }

// Paths is a set of paths: for each vantage point, a bitmap of destinations, which is never nil.
type Paths []*roaring.Bitmap

func newPaths(vps int) Paths {
	p := make(Paths, vps)
	for vp := range p {
		p[vp] = roaring.New()
	}
	return p
}

// Has reports whether a path is in the set.
func (p Paths) Has(vp, dest int) bool { return p[vp].ContainsInt(dest) }

// Count returns the number of paths.
func (p Paths) Count() (n int) {
	for _, b := range p {
		n += int(b.GetCardinality())
	}
	return n
}

// Busiest returns the first vantage point with the most paths, and their number.
func (p Paths) Busiest() (vp, paths int) {
	for i, b := range p {
		if n := int(b.GetCardinality()); n > paths {
			vp, paths = i, n
		}
	}
	return vp, paths
}

// Truth is what a loss-free trace shows. Only hops that never answer are route.Silent.
type Truth struct {
	route.Route
	// Others holds the further routes that per-packet balancers may send the same flow along.
	Others []route.Route
}

// Admits reports whether a probe with this TTL may be answered by hop, or with route.Silent by no one.
func (t Truth) Admits(ttl int, hop route.Addr) bool {
	return t.some(func(r route.Route) bool { return r.Expect(ttl) == hop })
}

// Matches reports whether a trace could have shown r: the length is right, and only a hop that never answers is missing.
func (t Truth) Matches(r route.Route) bool {
	for i, hop := range r.Hops {
		if !t.Admits(i+1, hop) {
			return false
		}
	}
	return t.some(func(o route.Route) bool { return len(o.Hops) == len(r.Hops) })
}

func (t Truth) some(is func(route.Route) bool) bool {
	return is(t.Route) || slices.ContainsFunc(t.Others, is)
}

// fabric is what forwards packets: a generated network or a recorded one.
type fabric interface {
	// answer returns the reply to a probe that is neither lost nor rate-limited, and the router that sends it or
	// would if it ever answered, or noRouter. Per-packet balancers go by the nonce.
	answer(vp int, p *Probe, nonce uint64) (Reply, routerID)
	truth(m moment, vp, dest int) Truth
	// crossable returns the answering hops that some flow of a path could cross, once the moment has converged.
	crossable(m moment, vp, dest int) []route.Addr
	imported(vp, dest int, buf []route.Addr) (route.Route, bool)
	// affected returns the paths that o moves, given the other events that have begun by t.
	affected(o *Occurrence, t time.Duration) Paths
	stale() Paths
	// limited says for each router whether it rations its replies.
	limited() []bool
	warm()
}

// moment is a state of the network.
type moment struct {
	at time.Duration
	// settled takes every event and undo that has begun as converged.
	settled bool
	// with and without are taken as in force, and as not.
	with, without *Occurrence
}

// touch is a background change and the paths that it moved.
type touch struct {
	at   time.Duration
	dest int
	vps  []int
}

// Build makes the scenario's network and chooses its events. The same scenario gives the same network.
func Build(s scenario.Scenario) (*Network, error) {
	n := &Network{Scenario: s, destIndex: map[route.Addr]int{}, vpIndex: map[route.Addr]int{}}
	for _, e := range s.Events {
		for i := range e.Repeat {
			o := &Occurrence{Event: e, Repeat: i, At: e.At + time.Duration(i)*e.Every}
			if o.Undo = min(o.At+e.UndoAfter, scenario.Never); i > 0 && o.At >= s.Duration {
				break
			}
			n.Occurrences = append(n.Occurrences, o)
		}
	}
	var err error
	if len(s.Network.Recorded) > 0 {
		n.fabric, err = replay(n)
	} else {
		n.fabric, err = generate(n)
	}
	if err != nil {
		return nil, err
	}
	n.stale, n.revisions = sync.OnceValue(n.fabric.stale), sync.OnceValue(n.reviseAll)
	n.limited = sync.OnceValue(n.fabric.limited)
	for i, d := range n.Dests {
		n.destIndex[d] = i
	}
	for i, vp := range n.VPs {
		n.vpIndex[vp.V4], n.vpIndex[vp.V6] = i, i
	}
	return n, nil
}

// DestOf returns the index of a destination.
func (n *Network) DestOf(a route.Addr) (int, bool) {
	i, ok := n.destIndex[a]
	return i, ok
}

// VPOf returns the index of the vantage point with a source address.
func (n *Network) VPOf(source route.Addr) (int, bool) {
	i, ok := n.vpIndex[source]
	return i, ok
}

// Import returns the route of a path as measured on its own flow before the warm-up, which may be stale.
// The hops are built in buf. It reports false if a recorded network has no such path.
func (n *Network) Import(vp, dest int, buf []route.Addr) (route.Route, bool) {
	return n.fabric.imported(vp, dest, buf[:0])
}

// Stale returns the paths whose import is out of date.
func (n *Network) Stale() Paths { return n.stale() }

// Background returns the paths that background change has touched up to a time.
func (n *Network) Background(until time.Duration) Paths {
	paths := newPaths(len(n.VPs))
	for _, t := range n.background {
		if t.at > until {
			break
		}
		for _, vp := range t.vps {
			paths[vp].AddInt(t.dest)
		}
	}
	return paths
}

// RouteAt returns the true route at any time, in the midst of convergence too.
func (n *Network) RouteAt(t time.Duration, vp, dest int) Truth {
	return n.fabric.truth(moment{at: t}, vp, dest)
}

// Before returns the route that a path would have, when o has converged, if o had not happened.
func (n *Network) Before(o *Occurrence, vp, dest int) Truth {
	return n.fabric.truth(before(o), vp, dest)
}

// After returns the route of a path when o has converged.
func (n *Network) After(o *Occurrence, vp, dest int) Truth { return n.fabric.truth(after(o), vp, dest) }

// CrossableAt returns the answering hops that some flow of a path could cross, once all that has begun by t has converged.
func (n *Network) CrossableAt(t time.Duration, vp, dest int) []route.Addr {
	return n.fabric.crossable(moment{at: t}, vp, dest)
}

// CrossableBefore is CrossableAt for the moment of Before.
func (n *Network) CrossableBefore(o *Occurrence, vp, dest int) []route.Addr {
	return n.fabric.crossable(before(o), vp, dest)
}

// CrossableAfter is CrossableAt for the moment of After.
func (n *Network) CrossableAfter(o *Occurrence, vp, dest int) []route.Addr {
	return n.fabric.crossable(after(o), vp, dest)
}

func before(o *Occurrence) moment { return without(o, o.Converged()) }
func after(o *Occurrence) moment  { return with(o, o.Converged()) }

func without(o *Occurrence, t time.Duration) moment { return moment{at: t, settled: true, without: o} }
func with(o *Occurrence, t time.Duration) moment    { return moment{at: t, settled: true, with: o} }

// Warm works out ahead the routing that is otherwise worked out when a probe first needs it,
// for callers that must answer in real time.
func (n *Network) Warm() { n.fabric.warm() }
