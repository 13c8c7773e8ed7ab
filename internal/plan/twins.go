package plan

import (
	"math/bits"
	"slices"
)

// twinKey stands for a set of twins at one vantage point.
type twinKey uint32

// twins is a scratch table of what each set of twins has shown. It is filled and read millions of times a second.
type twins []twinSet

type twinSet struct {
	key twinKey
	// shown has a bit for twinMoved, twinStayed and twinStayedEarly.
	shown        kin
	used, picked bool
}

// reset empties the table, and makes room for n sets.
func (t *twins) reset(n int) {
	size := 1 << bits.Len(uint(2*n))
	*t = slices.Grow((*t)[:0], size)[:size]
	clear(*t)
}

// find returns a set's entry, or the free one where it would go.
func (t twins) find(key twinKey) *twinSet {
	for i := int(key >> 8); ; i++ {
		if set := &t[i&(len(t)-1)]; !set.used || set.key == key {
			return set
		}
	}
}

func (t twins) add(key twinKey) *twinSet {
	set := t.find(key)
	set.key, set.used = key, true
	return set
}

func (t *twinSet) kin() kin {
	if sure := t.shown & twinsSplit; sure != noKin {
		return sure
	}
	return t.shown
}
