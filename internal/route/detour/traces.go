package detour

import "math/bits"

// crowds holds the traces of each long list as a set of bits, since most of a prediction's work is finding those that two lists share.
type crowds struct {
	// A router's set is the words of bits from at[r]-1 on, unless at[r] is zero.
	at    []int32
	bits  []uint64
	words int
}

// crowd is one such set, or nil if the list is short.
type crowd []uint64

func crowdsOf[T any](l lists[T], traces int, trace func(T) traceID) crowds {
	c := crowds{at: make([]int32, len(l.starts)-1), words: traces/64 + 1}
	long := 0
	for r := range c.at {
		if len(l.of(routerID(r))) >= max(c.words/4, 8) {
			c.at[r], long = int32(long*c.words+1), long+1
		}
	}
	c.bits = make([]uint64, long*c.words)
	for r := range routerID(len(c.at)) {
		if set := c.of(r); set != nil {
			for _, item := range l.of(r) {
				t := uint(trace(item))
				set[t/64] |= 1 << (t % 64)
			}
		}
	}
	return c
}

func (c *crowds) of(r routerID) crowd {
	if c.at[r] == 0 {
		return nil
	}
	return c.bits[c.at[r]-1:][:c.words]
}

func (c crowd) has(t traceID) bool { return c[uint(t)/64]>>(uint(t)%64)&1 != 0 }

// traces lists some for each router, in order.
type traces struct {
	lists[traceID]
	crowds crowds
}

func tracesOf(l lists[traceID], all int) traces {
	return traces{l, crowdsOf(l, all, func(t traceID) traceID { return t })}
}

// common appends the latest visits to a router by the traces that another has, until there are as many as found can hold.
// Only the last visit of a trace counts.
func (m *model) common(found []visit, r routerID, among *traces, other routerID) []visit {
	visits, visitors, kin := m.visits.of(r), m.visitors.of(r), among.crowds.of(other)
	take := func(t traceID) {
		if visits = upTo(visits, t); len(visits) > 0 && visits[len(visits)-1].trace == t {
			found, visits = append(found, visits[len(visits)-1]), upTo(visits, t-1)
		}
	}
	switch {
	case kin == nil:
		for list := among.of(other); len(list) > 0 && len(visits) > 0 && len(found) < cap(found); list = list[:len(list)-1] {
			if t := list[len(list)-1]; visitors == nil || visitors.has(t) {
				take(t)
			}
		}
	case visitors == nil:
		for len(visits) > 0 && len(found) < cap(found) {
			if t := visits[len(visits)-1].trace; kin.has(t) {
				take(t)
			} else {
				visits = visits[:len(visits)-1]
			}
		}
	default:
		for word := len(kin) - 1; word >= 0 && len(found) < cap(found); word-- {
			for both := kin[word] & visitors[word]; both != 0 && len(found) < cap(found); {
				bit := bits.Len64(both) - 1
				both &^= 1 << bit
				take(traceID(64*word + bit))
			}
		}
	}
	return found
}

// upTo cuts some visits after the last one of a trace, or where that would be. That is mostly near the end.
func upTo(visits []visit, t traceID) []visit {
	hi, step := len(visits), 1
	for ; step <= hi && visits[hi-step].trace > t; step *= 2 {
		hi -= step
	}
	for lo := max(hi-step+1, 0); lo < hi; {
		if mid := (lo + hi) / 2; visits[mid].trace > t {
			hi = mid
		} else {
			lo = mid + 1
		}
	}
	return visits[:hi]
}
