package shard

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// sieve says at one read which of a vantage point's sets of paths may have a path. There may be dozens, and searching each
// waits for memory several times. Each set has a bit, which it may have to share. A set may lose paths, but must gain none.
type sieve struct {
	// blocks has, for each run of neighbouring paths, the bits of the sets that had any of them. Far runs share a place.
	blocks *[sieveBlocks]uint32
	turn   uint8
}

const sieveBlocks, sieveRun = 4096, 64

// add returns the bit of a new set. taken has those of the others.
func (s *sieve) add(paths *roaring.Bitmap, taken uint32) (bit uint32) {
	if s.blocks == nil {
		s.blocks = new([sieveBlocks]uint32)
	}
	if bit = ^taken & (taken + 1); bit == 0 {
		bit, s.turn = 1<<(s.turn%32), s.turn+1
	} else {
		for i := range s.blocks {
			s.blocks[i] &= taken
		}
	}
	for d := range routeset.Dests(paths) {
		s.blocks[d/sieveRun%sieveBlocks] |= bit
	}
	return bit
}

// of returns the bits of the sets that may have a path. There must have been a set.
func (s *sieve) of(d routeset.Dest) uint32 { return s.blocks[d/sieveRun%sieveBlocks] }
