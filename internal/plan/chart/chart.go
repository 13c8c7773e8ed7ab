// Package chart finds a new path's route for a few probes, by predicting most of its hops from other paths.
//
// A router forwards by where a packet is bound: the next AS or, in the last, the destination's router. The chart counts which
// hops have followed each hop towards each such goal. A Walk guesses its path's ASes, lays out the ways that the chart has
// through them, and asks the TTL that is most in doubt, until none is. How far a count may be trusted is learnt from the replies.
package chart

import (
	"encoding/binary"
	"hash/fnv"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Sketch is a route of which only some hops were probed.
type Sketch struct {
	VP    route.VP
	Dest  route.Addr
	Route route.Route
	// Probed holds the TTLs that answered, or whose silence was put to the test.
	Probed probe.TTLSet
}

// Chart is what some routes have shown of the network. It is not safe for concurrent use.
type Chart struct {
	asOf  func(route.Addr) route.ASN
	ids   map[key]hopID
	hops  []hop // by hopID
	dests map[route.Addr]*dest
	fans
	passages
	odds odds

	lattices [2]lattice
	// laid is the likeliest lattice of laidFor, as of its latest reply.
	laid    *lattice
	laidFor *Walk
}

// New returns an empty chart.
func New(asOf func(route.Addr) route.ASN) *Chart {
	return &Chart{
		asOf: asOf, ids: map[key]hopID{}, hops: make([]hop, firstHop), dests: map[route.Addr]*dest{},
		fans: fans{slots: make([]way, 1<<10)}, passages: newPassages(),
	}
}

// mostWays holds a chart to some 400 MB. Once it is full it learns no more, and new ground is probed hop by hop.
const mostWays = 1 << 23

func (c *Chart) full() bool { return c.used+len(c.links)+len(c.examples) >= mostWays }

// hopID is an address, or one of the values below.
type hopID uint32

const (
	unknown hopID = iota
	silent
	// arrival follows the last router, whether or not the destination answers.
	arrival
	firstHop
)

type hop struct {
	addr route.Addr
	as   route.ASN
	// home names its router, if destinations hang on that.
	home key
	// repeats counts the replies from it where it was the only way known, and forked says that it is one of several somewhere.
	repeats uint8
	forked  bool
	// era counts how often it has been forgotten.
	era uint8
}

// dest is what all vantage points have found of a destination.
type dest struct {
	addr   route.Addr
	origin route.ASN
	// home is its goal inside the origin: its router, or its own name if that is not sure.
	home key
	// ends counts the routes to it whose end was probed.
	ends    uint8
	answers bool
	marks   marks
}

func (c *Chart) dest(addr route.Addr) *dest {
	d := c.dests[addr]
	if d == nil {
		d = &dest{addr: addr, origin: c.asOf(addr), home: keyOf(addr)}
		c.dests[addr] = d
	}
	return d
}

// id numbers what answered a probe from vp to d.
func (c *Chart) id(vp key, d *dest, addr route.Addr) hopID {
	switch {
	case !addr.Answers():
		return silent
	case addr == d.addr:
		return arrival
	}
	k := keyOfHop(vp, addr)
	id, ok := c.ids[k]
	if !ok {
		id = hopID(len(c.hops))
		c.ids[k], c.hops = id, append(c.hops, hop{addr: addr, as: c.asOf(addr)})
	}
	return id
}

// key is a hash that stands for what went into it.
type key uint64

func (k key) with(x key) key {
	k = (k*0x9e3779b97f4a7c15 + 1) ^ x
	k = (k ^ k>>32) * 0xbf58476d1ce4e5b9
	k = (k ^ k>>29) * 0x94d049bb133111eb
	return k ^ k>>32
}

func keyOf(a route.Addr) key {
	return key(binary.LittleEndian.Uint64(a[:])).with(key(binary.LittleEndian.Uint64(a[8:])))
}

// keyOfHop takes a private address for another hop at each vantage point.
func keyOfHop(vp key, addr route.Addr) key {
	if addr.Local() {
		return keyOf(addr).with(vp)
	}
	return keyOf(addr)
}

func keyOfVP(vp route.VP) key {
	h := fnv.New64a()
	h.Write([]byte(vp))
	return key(h.Sum64())
}

// place is where a packet is, and how many of its ASes it has entered. A silent hop is named after the one before it.
type place struct {
	name    key
	entered int
}

// after returns the place at the next hop.
func (c *Chart) after(p place, id hopID, ases []route.ASN) place {
	if id < firstHop {
		return place{p.name.with(key(id)), p.entered}
	}
	for i := p.entered; i < len(ases); i++ {
		if ases[i] == c.hops[id].as {
			return place{key(id), i + 1}
		}
	}
	return place{key(id), p.entered}
}

// goal returns where a packet is bound that has entered so many of its ASes.
func goal(ases []route.ASN, entered int, d *dest) key {
	if entered < len(ases) {
		return key(ases[entered])
	}
	return d.home
}

// keys returns the names of a place's two fans. The first router of an AS often has an address of the one before,
// so where the next hop is across a border, it depends on the goal after the next too.
func (p place) keys(ases []route.ASN, d *dest) (near, far key) {
	near = p.name.with(goal(ases, p.entered, d))
	return near, near.with(goal(ases, p.entered+1, d))
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
