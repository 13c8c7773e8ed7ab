package sieve_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/plan/sieve"
	"changewatch.dev/changewatch/internal/route"
)

func addr(n int) route.Addr {
	if n%2 == 0 {
		return route.AddrOf(netip.AddrFrom4([4]byte{240, byte(n >> 16), byte(n >> 8), byte(n)}))
	}
	return route.Addr{0x20, 0x01, 0x0d, 0xb8, byte(n >> 16), byte(n >> 8), byte(n), 15: 1}
}

func TestAMapAnswersLikeAPlainOne(t *testing.T) {
	var m sieve.Map[int]
	rng, plain := rand.New(rand.NewPCG(1, 1)), map[route.Addr]int{}
	for i := range 200_000 {
		switch a, x := addr(rng.IntN(5000)), rng.IntN(20_000); {
		case x == 0:
			m.Clear()
			clear(plain)
		case x < 5000:
			m.Set(a, i)
			plain[a] = i
		case x < 8000:
			m.Delete(a)
			delete(plain, a)
		case m.Get(a) != plain[a] || m.Len() != len(plain):
			t.Fatalf("step %d: %v has %d among %d, want %d among %d", i, a, m.Get(a), m.Len(), plain[a], len(plain))
		}
	}
}

func TestASieveLetsFewOthersThrough(t *testing.T) {
	const n = 5000
	var s sieve.Sieve
	for i := range n {
		s.Add(addr(i))
	}
	through := 0
	for i := n; i < 2*n; i++ {
		if s.MayHave(addr(i)) {
			through++
		}
	}
	if through > n/20 {
		t.Errorf("%d of %d others got through", through, n)
	}
}
