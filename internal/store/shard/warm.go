package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// warmAtOnce is how many paths' routes are fetched ahead, which keeps the lists of them off the heap.
const warmAtOnce = 64

// warmResults fetches what storing a batch will read.
func (s *State) warmResults(save Save) {
	vp := s.VP(save.VP)
	if vp == nil {
		return
	}
	for results := range slices.Chunk(save.Batch.Results, warmAtOnce) {
		dests, wants := make([]route.Addr, 0, warmAtOnce), make([]routeset.Want, 0, warmAtOnce)
		for i := range results {
			dests = append(dests, results[i].Dest)
		}
		s.table.WarmDests(dests)
		for i := range results {
			d, _ := s.table.DestOf(dests[i])
			wants = append(wants, routeset.Want{Set: vp.Routes, Dest: d, TTL: int(results[i].TTL)})
			if t := results[i].Trace; t != nil {
				s.table.WarmHops(t.Route.Hops)
			}
		}
		routeset.Warm(wants)
		for _, marks := range [...]*routeset.Marks{&vp.notes.doubts.marks, &vp.suspicions.single.marks, &vp.suspicions.batched} {
			marks.Warm(wants)
		}
	}
}

// warmPaths fetches some of a vantage point's routes.
func (v *VantagePoint) warmPaths(dests []routeset.Dest) {
	for some := range slices.Chunk(dests, warmAtOnce) {
		wants := make([]routeset.Want, 0, warmAtOnce)
		for _, d := range some {
			wants = append(wants, routeset.Want{Set: v.Routes, Dest: d})
		}
		routeset.Warm(wants)
	}
}
