package bgpsync

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/target"
)

// shortest keeps a default route from covering everything.
const shortest = 8

// hosts are the last bytes of the addresses that are tried, in order. Gateways are mostly at one end of a subnet.
var hosts = [...]byte{1, 254, 2, 129}

// fit reports whether a prefix is one that networks route between them. A longer one may be a black hole for an attack.
func fit(p netip.Prefix) bool {
	return p.Addr().IsGlobalUnicast() && !route.AddrOf(p.Addr()).Local() && (p.Bits() <= 24 || p.Addr().Is6() && p.Bits() <= 48)
}

// space knows which addresses can stand for a prefix.
type space struct {
	routes bart.Table[route.ASN]
	barred bart.Lite
}

// survey bars what is excluded, and returns the prefixes in which someone else wants a destination at every vantage point.
func (s *space) survey(c cluster) map[netip.Prefix]bool {
	for _, prefix := range c.excluded {
		s.barred.Insert(prefix)
	}
	byHand := map[netip.Prefix]bool{}
	for _, addr := range c.common {
		if l, ours := c.listed[addr]; !ours || l.shared {
			prefix, _, _ := s.routes.LookupPrefixLPM(target.BareRow(addr).Prefix)
			byHand[prefix] = true
		}
	}
	return byHand
}

// obstacle returns the exclusion or the more specific prefix that an address of a prefix is in.
func (s *space) obstacle(prefix netip.Prefix, ip netip.Addr) (netip.Prefix, bool) {
	alone := netip.PrefixFrom(ip, ip.BitLen())
	if exclusion, barred := s.barred.LookupPrefixLPM(alone); barred {
		return exclusion, true
	}
	inner, _, _ := s.routes.LookupPrefixLPM(alone)
	return inner, inner != prefix
}

func (s *space) usable(prefix netip.Prefix, addr route.Addr) bool {
	_, blocked := s.obstacle(prefix, addr.IP())
	return !blocked
}

// from returns a prefix's first usable host at or after an address, or silence.
func (s *space) from(prefix netip.Prefix, ip netip.Addr) route.Addr {
	for prefix.Contains(ip) {
		if obstacle, blocked := s.obstacle(prefix, ip); blocked {
			ip = target.After(obstacle)
		} else if last := route.AddrOf(ip)[15]; last == 0 || last == 255 {
			ip = ip.Next()
		} else {
			return route.AddrOf(ip)
		}
	}
	return route.Silent
}

// host returns the address for a prefix's nth try, or silence.
func (s *space) host(prefix netip.Prefix, nth int) route.Addr {
	addr := s.from(prefix, prefix.Addr().Next())
	if nth == 0 || !addr.Answers() {
		return addr
	}
	addr[15] = hosts[nth]
	return s.from(prefix, addr.IP())
}

// tryOthers looks for an address that answers where the target is silent. That stays until one is found, since its route is still of use.
func (p *plan) tryOthers() {
	var silent []*entry
	room := max(100, len(p.next.Entries)/100)
	for i := range p.next.Entries {
		e := &p.next.Entries[i]
		switch trial, mute := p.replies[e.Trial], p.replies[e.Target] == query.Ignores; {
		case !e.Trial.Answers():
		case !p.usable(e.Prefix, e.Trial) || p.replies[e.Target] == query.Answers || trial != query.Unrouted && trial != query.Answers:
			e.Trial = route.Silent
		case trial == query.Answers && mute:
			e.Target, e.Trial = e.Trial, route.Silent
		default:
			room--
		}
		if p.replies[e.Target] == query.Ignores && !e.Trial.Answers() && e.Withdrawn == 0 && e.Tried+1 < len(hosts) {
			silent = append(silent, e)
		}
	}
	slices.SortStableFunc(silent, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(p.traffic[b.Prefix], p.traffic[a.Prefix]), a.Tried-b.Tried)
	})
	for _, e := range silent[:min(len(silent), max(room, 0))] {
		e.Tried++
		if next := p.host(e.Prefix, e.Tried); next != e.Target {
			e.Trial = next
		}
	}
}
