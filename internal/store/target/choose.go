package target

import (
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// prefixes are those that are listed.
type prefixes interface {
	Owner(route.Addr) (netip.Prefix, bool)
	// around returns the most specific one that holds an address.
	around(route.Addr) netip.Prefix
}

// choose returns a prefix's first free host outside the more specific ones, or else inside them, or else silence.
func choose(t prefixes, prefix netip.Prefix, used func(route.Addr) bool, w *Warnings) route.Addr {
	first := prefix.Addr().Next()
	free := func(ip netip.Addr) bool {
		_, claimed := t.Owner(route.AddrOf(ip))
		return !claimed && (ip == first || !used(route.AddrOf(ip)))
	}
	for ip := first; prefix.Contains(ip); ip = ip.Next() {
		switch inner := t.around(route.AddrOf(ip)); {
		case inner.Bits() <= prefix.Bits() && free(ip):
			return route.AddrOf(ip)
		case inner.Bits() > prefix.Bits() && ip.BitLen()-inner.Bits() > 1:
			ip = After(inner) // which begins a subnet, and so is no host
		}
	}
	for ip := first; prefix.Contains(ip); ip = ip.Next() {
		if free(ip) {
			w.Addf("%v has no free host outside its more specific prefixes, and is probed at %v.", prefix, ip)
			return route.AddrOf(ip)
		}
	}
	w.Addf("%v is not tracked, since each of its hosts is another destination.", prefix)
	return route.Silent
}

// After returns the address that follows a prefix's last.
func After(prefix netip.Prefix) netip.Addr {
	last := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < 8*len(last); bit++ {
		last[bit/8] |= 0x80 >> (bit % 8)
	}
	ip, _ := netip.AddrFromSlice(last)
	return ip.Next()
}
