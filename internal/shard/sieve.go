package shard

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/routeset"
)

// sieve says which paths an account cannot hold. A vantage point may be in a thousand open events, most with a handful of its
// paths, and looking a path up in each of their accounts would be most of the cost of reading its route.
type sieve [8]uint64

const sieveBits = 64 * len(sieve{})

func sieveBit(d routeset.Dest) uint32 { return uint32(d) * 0x9e3779b1 >> 16 % uint32(sieveBits) }

func (s *sieve) mayHold(d routeset.Dest) bool { return s[sieveBit(d)/64]>>(sieveBit(d)%64)&1 != 0 }

func (s *sieve) add(paths *roaring.Bitmap) {
	if paths.GetCardinality() > uint64(2*sieveBits) {
		for i := range s {
			s[i] = ^uint64(0)
		}
		return
	}
	for d := range routeset.Dests(paths) {
		s[sieveBit(d)/64] |= 1 << (sieveBit(d) % 64)
	}
}

// enter notes that paths have come into an open ledger's account here, which may be a new one.
func (v *VantagePoint) enter(l *EventLedger, paths *roaring.Bitmap) {
	i, ok := findLedger(v.ledgers, l.ID)
	if !ok {
		v.ledgers, v.sieves = slices.Insert(v.ledgers, i, l), slices.Insert(v.sieves, i, sieve{})
	}
	v.sieves[i].add(paths)
}

func (v *VantagePoint) leave(l *EventLedger) {
	if i, ok := findLedger(v.ledgers, l.ID); ok {
		v.ledgers, v.sieves = slices.Delete(v.ledgers, i, i+1), slices.Delete(v.sieves, i, i+1)
	}
}

// ledgersOf visits, by ID, the open ledgers that may hold any of the paths.
func (v *VantagePoint) ledgersOf(dests ...routeset.Dest) iter.Seq[*EventLedger] {
	return func(yield func(*EventLedger) bool) {
		for i := range v.sieves {
			if slices.ContainsFunc(dests, v.sieves[i].mayHold) && !yield(v.ledgers[i]) {
				return
			}
		}
	}
}
