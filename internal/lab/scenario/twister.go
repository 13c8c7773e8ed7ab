package scenario

import "math/bits"

// twister is the Mersenne Twister, seeded and used as Python's random module does. The drawn scenarios on which
// figures have been published came from that, and a seed must go on giving the same one.
type twister struct {
	state [624]uint32
	next  int
}

func newTwister(seed uint64) *twister {
	t, key := &twister{}, []uint32{uint32(seed)}
	if seed>>32 > 0 {
		key = append(key, uint32(seed>>32))
	}
	s, i := &t.state, 1
	s[0] = 19650218
	for j := 1; j < len(s); j++ {
		s[j] = 1812433253*(s[j-1]^s[j-1]>>30) + uint32(j)
	}
	stir := func(factor, term uint32) {
		s[i] = (s[i] ^ (s[i-1]^s[i-1]>>30)*factor) + term
		if i++; i == len(s) {
			s[0], i = s[len(s)-1], 1
		}
	}
	for j := range len(s) {
		stir(1664525, key[j%len(key)]+uint32(j%len(key)))
	}
	for range len(s) - 1 {
		stir(1566083941, -uint32(i))
	}
	s[0] = 1 << 31
	return t
}

func (t *twister) word() uint32 {
	s, i := &t.state, t.next
	t.next = (i + 1) % len(s)
	y := s[i]&(1<<31) | s[t.next]&^(1<<31)
	y = s[(i+397)%len(s)] ^ y>>1 ^ y&1*0x9908b0df
	s[i] = y
	y ^= y >> 11
	y ^= y << 7 & 0x9d2c5680
	y ^= y << 15 & 0xefc60000
	return y ^ y>>18
}

// fraction is at least 0, and less than 1.
func (t *twister) fraction() float64 {
	high := uint64(t.word() >> 5)
	return float64(high<<26|uint64(t.word()>>6)) / (1 << 53)
}

// between includes both ends.
func (t *twister) between(low, high int) int {
	for span := uint32(high - low + 1); ; {
		if n := t.word() >> bits.LeadingZeros32(span); n < span {
			return low + int(n)
		}
	}
}
