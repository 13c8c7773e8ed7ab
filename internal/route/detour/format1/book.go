// Package format1 predicts routes as release 0.1.0 did: from the detours that traced paths took, and from other vantage points'
// routes to the destination. That release stored the detours and not what it made of them, so this is frozen: never change what it predicts.
package format1

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
)

// Detour says that paths which crossed Old now cross New instead.
// It names no branch hop: that address depends on where a path came from, while the way on does not.
type Detour detour.Detour

// BookOf returns a book of stored detours. Those that a later release added to the round are cut to the shape of the rest.
func BookOf(detours []detour.Detour) *Book {
	b := &Book{}
	for _, stored := range detours {
		if stored.VP == "" {
			b.Add(Detour(stored))
		} else if d, ok := Of(stored.Routes()); ok {
			b.Add(d)
		}
	}
	return b
}

// Of returns the detour that turns prev into next, and false if they do not differ in a way that could be recognised again.
func Of(prev, next route.Route) (Detour, bool) {
	zones := route.Diff(prev, next)
	if len(zones) == 0 {
		return Detour{}, false
	}
	first, last := zones[0], zones[len(zones)-1]
	from, newFrom := first.OldAt, first.NewAt
	to, newTo := last.OldAt+len(last.Old), last.NewAt+len(last.New)
	d := Detour{Join: last.Join, Seen: 1}
	if next.Stop.Broken() && !last.Join.Answers() {
		// What lay further on no longer matters.
		to, d.Stop, d.Code = min(from+1, to), next.Stop, next.Code
	} else if prev.Stop == route.Reached && to >= len(prev.Hops)-1 {
		d.Join = route.Silent
	}
	if from > 0 && (from == to || !prev.Hops[from].Answers()) {
		from, newFrom = from-1, newFrom-1
	}
	d.Old, d.New = slices.Clone(prev.Hops[from:to]), slices.Clone(next.Hops[newFrom:newTo])
	d.Before, d.After = slices.Clone(prev.Hops[:from]), slices.Clone(prev.Hops[to:])
	return d, d.key() >= 0
}

// key returns the index in Old of its last answering hop, or -1.
func (d *Detour) key() int { return len(route.Trim(d.Old)) - 1 }

// Book holds one event's detours. The zero value and nil are empty.
type Book struct {
	all []Detour
	// byOld finds detours by a hash of their old hops, from the last answering one backwards.
	byOld map[uint64][]int32
	// reach has a bit for the length of each such stretch that ends at a hop.
	reach map[route.Addr]uint64
	// graph joins the first detours, and whole counts those.
	graph graph
	whole int
}

// After mostWhole detours, the release stored only how often each was seen.
const mostWhole = 8192

func extend(hash uint64, hop route.Addr) uint64 {
	hash = (hash ^ binary.LittleEndian.Uint64(hop[:8])) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>29 ^ binary.LittleEndian.Uint64(hop[8:])) * 0xbf58476d1ce4e5b9
	return hash ^ hash>>32
}

func hashOf(old []route.Addr) (hash uint64) {
	for _, hop := range slices.Backward(route.Trim(old)) {
		hash = extend(hash, hop)
	}
	return hash
}

// Add records a detour, or adds its count to an equal one. A hop that either missed is filled in from the other,
// since the routers on a detour are the likeliest to run out of replies.
func (b *Book) Add(d Detour) {
	if d.key() < 0 {
		return
	}
	if b.merge(d); b.whole == mostWhole {
		return
	}
	if b.whole++; len(d.Before)+len(d.After) > 0 {
		b.graph.add(d)
	}
}

// merge adds a detour to all.
func (b *Book) merge(d Detour) {
	hash := hashOf(d.Old)
	for _, i := range b.byOld[hash] {
		if o := &b.all[i]; o.Join == d.Join && o.Stop == d.Stop && slices.Equal(o.Old, d.Old) && slices.EqualFunc(o.New, d.New, agree) {
			o.New = slices.Clone(o.New)
			for k, h := range d.New {
				o.New[k] = cmp.Or(h, o.New[k])
			}
			o.Seen += d.Seen
			return
		}
	}
	if b.byOld == nil {
		b.byOld, b.reach = map[uint64][]int32{}, map[route.Addr]uint64{}
	}
	i := int32(len(b.all))
	b.byOld[hash] = append(b.byOld[hash], i)
	b.reach[d.Old[d.key()]] |= 1 << d.key()
	d.Before, d.After = nil, nil
	b.all = append(b.all, d)
}

func agree(a, b route.Addr) bool { return a == b || !a.Answers() || !b.Answers() }

// Predict returns the likeliest new route of a path that took old.
// If a probe of the path drew hop at ttl, only routes that agree count; otherwise ttl is 0.
// Others, which may be nil, gives other vantage points' routes to the same destination, and may reuse their memory.
func (b *Book) Predict(old route.Route, ttl int, hop route.Addr, others iter.Seq[route.Route]) (route.Route, bool) {
	if b == nil {
		return route.Route{}, false
	}
	if !b.breaks(old) {
		if r, chance := b.graph.assemble(old, ttl, hop, others); chance > 0 {
			return b.Mend(r, 0, len(r.Hops)), true
		}
	}
	return b.guess(old, ttl, hop)
}

// breaks reports whether the traced paths that left a hop of old mostly broke off.
// A few always seem to, since routers run out of replies.
func (b *Book) breaks(old route.Route) bool {
	return slices.ContainsFunc(old.Hops, func(hop route.Addr) bool {
		n := b.graph.find(hop)
		return n != none && b.graph.nodes[n].broke > 0 && 2*b.graph.nodes[n].broke >= b.graph.nodes[n].left+b.graph.nodes[n].kept
	})
}

// How well a detour fits a path, worst first.
const (
	fluke = iota
	loose
	snug
)

// guess is a quicker and rougher Predict, which splices in one sibling's detour.
func (b *Book) guess(old route.Route, ttl int, hop route.Addr) (route.Route, bool) {
	var best *Detour
	var bestFrom int
	var bestRank [3]int
	for from, d := range b.matching(old) {
		to := from + len(d.Old)
		rank := [3]int{loose, len(d.Old), d.Seen}
		if d.Stop.Broken() && !b.breaks(old) {
			rank[0] = fluke
		} else if d.rejoins(old, to) {
			rank[0] = snug
		}
		if d.Stop == route.Dark {
			rank[1] = from + len(d.New) // the others ended early because the last router was out of replies
		}
		if slices.Compare(rank[:], bestRank[:]) < 0 || b.missedBranch(d) || len(old.Hops)-len(d.Old)+len(d.New) > route.MaxHops {
			continue
		}
		if ttl == 0 || d.splice(old, from).Expect(ttl) == hop {
			best, bestFrom, bestRank = d, from, rank
		}
	}
	if best == nil {
		return route.Route{}, false
	}
	return b.Mend(best.splice(old, bestFrom), bestFrom, bestFrom+len(best.New)), true
}

// matching visits the detours whose old hops a route crosses, with the index of the first.
func (b *Book) matching(old route.Route) iter.Seq2[int, *Detour] {
	return func(yield func(int, *Detour) bool) {
		for at := 0; b != nil && at < len(old.Hops); at++ {
			var hash uint64
			for from, reach := at, b.reach[old.Hops[at]]; from >= 0 && reach != 0; from, reach = from-1, reach>>1 {
				if hash = extend(hash, old.Hops[from]); reach&1 == 0 {
					continue
				}
				for _, i := range b.byOld[hash] {
					d := &b.all[i]
					if d.Seen > 0 && slices.Equal(old.Hops[from:min(from+len(d.Old), len(old.Hops))], d.Old) && !yield(from, d) {
						return
					}
				}
			}
		}
	}
}

// missedBranch reports whether d is just another detour whose trace got no reply from the hops before it.
func (b *Book) missedBranch(d *Detour) bool {
	for n := 1; n <= d.key() && n <= len(d.New) && !d.New[n-1].Answers(); n++ {
		for _, i := range b.byOld[hashOf(d.Old[n:])] {
			if o := &b.all[i]; o.Seen > 0 && slices.Equal(o.Old, d.Old[n:]) && slices.EqualFunc(o.New, d.New[n:], agree) {
				return true
			}
		}
	}
	return false
}

// rejoins reports whether old goes on from index to as the traced path did.
func (d *Detour) rejoins(old route.Route, to int) bool {
	routers := len(old.Hops)
	if old.Stop == route.Reached {
		routers--
	}
	if to >= routers {
		return d.Stop.Broken() || !d.Join.Answers()
	}
	return d.Stop.Broken() || d.Join.Answers() && old.Hops[to] == d.Join
}

func (d *Detour) splice(old route.Route, from int) route.Route {
	if d.Stop.Broken() {
		return route.Route{Hops: route.Trim(slices.Concat(old.Hops[:from], d.New)), Stop: d.Stop, Code: d.Code}
	}
	return route.Route{Hops: route.Trim(slices.Concat(old.Hops[:from], d.New, old.Hops[from+len(d.Old):])), Stop: old.Stop, Code: old.Code}
}
