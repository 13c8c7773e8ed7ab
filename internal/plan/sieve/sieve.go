// Package sieve rules out most addresses that are not in a set, for one read of memory where a map takes three.
package sieve

import (
	"encoding/binary"

	"changewatch.dev/changewatch/internal/route"
)

// An unlucky hash costs only the lookup that it would have spared, so it need not be secret.
func hash(a route.Addr) uint64 {
	x := (binary.LittleEndian.Uint64(a[:]) ^ binary.BigEndian.Uint64(a[8:])) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0x9e3779b97f4a7c15
}

const wordBits = 11

// mark returns the word in which an address has its bits, and those bits.
func mark(a route.Addr) (word, bits uint64) {
	h := hash(a)
	return h >> (64 - wordBits), 1<<(h>>40&63) | 1<<(h>>34&63)
}

// Sieve is for up to some ten thousand addresses. The zero value is empty.
type Sieve [1 << wordBits]uint64

// Add puts one in.
func (s *Sieve) Add(a route.Addr) {
	word, bits := mark(a)
	s[word] |= bits
}

// MayHave is true of all that have been added, and of few others.
func (s *Sieve) MayHave(a route.Addr) bool {
	word, bits := mark(a)
	return s[word]&bits == bits
}

// Map is one that is mostly asked for addresses which it lacks. The zero value is empty.
type Map[V any] struct {
	values map[route.Addr]V
	sieve  Sieve
}

// Get returns an address's value, or the zero one.
func (m *Map[V]) Get(a route.Addr) (v V) {
	if m.sieve.MayHave(a) {
		v = m.values[a]
	}
	return v
}

// Set gives an address a value.
func (m *Map[V]) Set(a route.Addr, v V) {
	if m.values == nil {
		m.values = map[route.Addr]V{}
	}
	m.values[a] = v
	m.sieve.Add(a)
}

// Delete takes an address out. The sieve lets it through until the next Clear.
func (m *Map[V]) Delete(a route.Addr) {
	if m.sieve.MayHave(a) {
		delete(m.values, a)
	}
}

// Clear takes all out.
func (m *Map[V]) Clear() {
	clear(m.values)
	m.sieve = Sieve{}
}

// Len counts them.
func (m *Map[V]) Len() int { return len(m.values) }
