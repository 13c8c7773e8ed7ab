package igp

import (
	"maps"
	"slices"
)

// Release 0.5.0 had no lanes, and read other links from the same network. The difference must never pass for a fault.

func (t Topology) hasLanes() bool {
	return slices.ContainsFunc(t.Links, func(l Link) bool { return len(l.Lanes) > 0 })
}

// Flat returns the topology as release 0.5.0 reads it: with no lanes or roles, and between two routers only the layer that has most links.
func (t Topology) Flat() Topology {
	flat := Topology{Routers: slices.Clone(t.Routers), Areas: t.Areas}
	for i := range flat.Routers {
		flat.Routers[i].Role = Role{}
	}
	for _, between := range byPair(t.Links) {
		flat.Links = append(flat.Links, t.fullestLayer(between)...)
	}
	if len(flat.Links) == 0 { // IS-IS has only IPv6's topology
		for _, l := range t.Links {
			flat.Links = append(flat.Links, Link{A: l.A, B: l.B})
		}
	}
	slices.SortFunc(flat.Links, Link.compare)
	return flat
}

func (t Topology) fullestLayer(between []Link) (fullest []Link) {
	layered := map[Layer][]Link{}
	for _, l := range between {
		if len(l.Lanes) == 0 {
			layered[Layer{}] = append(layered[Layer{}], l)
		}
		for _, n := range l.Lanes {
			in := Layer{n.Area, n.Six}
			if isis := n.Area == Level1 || n.Area == Level2; isis && n.Six {
				continue
			} else if !isis && len(t.Areas) == 0 { // it told OSPF's areas apart only in dumps
				in.Area = ""
			}
			l.A.Metric, l.B.Metric = n.Metrics[0], n.Metrics[1]
			layered[in] = append(layered[in], Link{A: l.A, B: l.B})
		}
	}
	for _, in := range slices.SortedFunc(maps.Keys(layered), Layer.compare) {
		if len(layered[in]) > len(fullest) {
			fullest = layered[in]
		}
	}
	return fullest
}

// ComparableTo returns the record without the links that a dump lacks only because the other release has read it.
func (r Record) ComparableTo(dump Topology) Record {
	if r.hasLanes() == dump.hasLanes() {
		return r
	} else if r.hasLanes() {
		r.Topology = r.Flat()
		return r
	}
	// Release 0.5.0 could have a link once for each joined dump, each level and each DIS of a LAN. One that has really left is kept once.
	spare, left, present := map[[2]End]int{}, map[[2]End]bool{}, byPair(dump.Links)
	for _, l := range surplus(r.Links, dump.Flat().Links) {
		if ends := [2]End{l.A, l.B}; left[ends] || slices.ContainsFunc(present[l.pair()], l.mayBe) {
			spare[ends]++
		} else {
			left[ends] = true
		}
	}
	r.Links = slices.DeleteFunc(slices.Clone(r.Links), func(l Link) bool {
		spare[[2]End{l.A, l.B}]--
		return spare[[2]End{l.A, l.B}] >= 0
	})
	r.Gone = slices.CompactFunc(slices.Clone(r.Gone), func(a, b Departure) bool { return a.At == b.At && a.Link.compare(b.Link) == 0 })
	return r
}
