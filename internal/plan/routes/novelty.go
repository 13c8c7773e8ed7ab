package routes

import (
	"hash/fnv"
	"math"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
)

// sightings counts how often an event's traces have shown each pair of hops, on the stretches that paths left or took.
type sightings map[uint64]int32

// add counts a detour, and returns how often its rarest pair has now been seen.
func (s sightings) add(d detour.Detour) (rarest int32) {
	rarest = math.MaxInt32
	branch, join := d.Before[max(len(d.Before)-1, 0):], d.After[:min(len(d.After), 1)]
	if d.Stop.Broken() {
		d.Old, join = d.Old[:min(len(d.Old), 2)], nil // where the path went on to has no bearing on where it breaks
	}
	for side, hops := range [...][]route.Addr{d.Old, d.New} {
		before := route.Silent
		for _, hop := range slices.Concat(branch, hops, join) {
			if hop.Answers() {
				key := pairKey(byte(side), before, hop)
				s[key]++
				rarest = min(rarest, s[key])
			}
			before = hop
		}
	}
	return rarest
}

func pairKey(side byte, a, b route.Addr) uint64 {
	h := fnv.New64a()
	h.Write([]byte{side})
	h.Write(a[:])
	h.Write(b[:])
	return h.Sum64()
}

// plenty of traces over the same hops are kept, and then ever fewer. Those show that the hops are still in use.
const plenty = 32

func worthKeeping(rarest int32) bool { return rarest <= plenty || rarest%(rarest/plenty) == 0 }

// worthTelling picks the first trace over some hops, and then the second, fourth and so on. If only the first were
// told, a way that was taken once while routers converged would count for as much as the one that stayed.
func worthTelling(rarest int32) bool { return bits.OnesCount32(uint32(rarest)) == 1 }
