package route_test

import (
	"net/netip"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAddressesKeepTheNumbersThatTheyCameBy(t *testing.T) {
	addrs := []route.Addr{route.Silent, route.AddrOf(netip.IPv4Unspecified())}
	for i := range 5000 {
		v4 := [4]byte{10, byte(i >> 8), byte(i), 1}
		addrs = append(addrs, route.AddrOf(netip.AddrFrom4(v4)), route.Addr{12: v4[0], v4[1], v4[2], v4[3]})
	}
	var n route.Numbering
	for want, a := range addrs {
		n.Warm(addrs[:1])
		if _, found := n.Find(a); found || n.Add(a) != uint32(want) {
			t.Fatalf("%v was found too early, or did not get number %d", a, want)
		}
	}
	for want, a := range addrs {
		if got, found := n.Find(a); !found || got != uint32(want) || n.Add(a) != got {
			t.Fatalf("%v has number %d, want %d", a, got, want)
		}
	}
	if !slices.Equal(n.Addrs(), addrs) {
		t.Error("the addresses are not listed by their numbers")
	}
}

// Among so many, some are sure to share their 32 bits of hash.
func TestIPv6AddressesThatHashAlikeAreToldApart(t *testing.T) {
	var n route.Numbering
	for i := range uint32(400_000) {
		if got := n.Add(route.Addr{0: 0x20, 13: byte(i >> 16), byte(i >> 8), byte(i)}); got != i {
			t.Fatalf("address %d got number %d", i, got)
		}
	}
}
