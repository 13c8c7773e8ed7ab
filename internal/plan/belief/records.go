package belief

import "slices"

// standing is all the evidence on a path, reduced to its kind.
type standing struct {
	witness
	leg, source lean
}

// key is a standing as a number. Those with one witness lie together.
type key uint32

func (s standing) key() key {
	return key(s.Nearness)<<24 | key(s.lean)<<16 | key(s.rank)<<8 | key(s.leg)<<4 | key(s.source)
}

// records count the fair samples by the standing that each had when it came. They are in the order of their keys.
type records []record

type record struct {
	key key
	Count
}

// from returns the place of the first record that is not below a key.
func (rs records) from(k key) int {
	lo, hi := 0, len(rs)
	for lo < hi {
		if mid := (lo + hi) / 2; rs[mid].key < k {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// add counts a sample, and returns the record that it has gone to.
func (rs *records) add(k key, moved bool) Count {
	i := rs.from(k)
	if i == len(*rs) || (*rs)[i].key != k {
		*rs = slices.Insert(*rs, i, record{key: k})
	}
	(*rs)[i].Add(moved)
	return (*rs)[i].Count
}

func (rs records) of(k key) Count {
	if i := rs.from(k); i < len(rs) && rs[i].key == k {
		return rs[i].Count
	}
	return Count{}
}

// like adds up the records with a standing's witness: all, those that also have its leg's lean, and those with its source's.
func (rs records) like(s standing) (all, byLeg, bySource Count) {
	k := s.key()
	for _, r := range rs[rs.from(k&^0xff):] {
		if r.key>>8 != k>>8 {
			break
		}
		if all = all.Plus(r.Count); (r.key^k)&0xf0 == 0 {
			byLeg = byLeg.Plus(r.Count)
		}
		if (r.key^k)&0x0f == 0 {
			bySource = bySource.Plus(r.Count)
		}
	}
	return all, byLeg, bySource
}

// ranked returns the record of such a witness at some rank.
func (rs records) ranked(w witness, r rank) Count {
	w.rank = r
	all, _, _ := rs.like(standing{witness: w})
	return all
}
