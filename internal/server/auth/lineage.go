package auth

import (
	"encoding/binary"
	"math/rand/v2"
)

// A key's first token is made with no cluster running, so it cannot name a lineage. A lineage names the key instead,
// in its upper half. That is zero if the cluster was restored with no key.

func (k *Key) mark() uint64 {
	pin := k.Pin()
	return uint64(binary.BigEndian.Uint32(pin[:]) | 1)
}

// NewLineage returns the lineage of a cluster that is being restored under a key, which may be nil.
func NewLineage(k *Key) uint64 {
	lineage := uint64(rand.Uint32() | 1)
	if k != nil {
		lineage |= k.mark() << 32
	}
	return lineage
}

// CameAfter reports whether the key is known to have replaced the one under which a lineage began.
func (k *Key) CameAfter(lineage uint64) bool { return lineage>>32 != 0 && lineage>>32 != k.mark() }
