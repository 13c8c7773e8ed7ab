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

var (
	reserved4  = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("240.0.0.0/4")}
	protocols4 = netip.MustParsePrefix("192.0.0.0/24")
	global6    = netip.MustParsePrefix("2000::/3")
)

// public reports whether a prefix means the same in every network.
func public(p netip.Prefix) bool {
	return p.Addr().IsGlobalUnicast() && !route.AddrOf(p.Addr()).Local() && !slices.ContainsFunc(reserved4, p.Overlaps) && (p.Addr().Is4() || global6.Overlaps(p))
}

// longest is the greatest length that networks route between them. A longer prefix may be a black hole for an attack.
func longest(p netip.Prefix) int {
	if p.Addr().Is4() {
		return 24
	}
	return 48
}

// fit reports whether a prefix can be tracked.
func fit(p netip.Prefix) bool { return public(p) && p.Bits() <= longest(p) && p != protocols4 }

// space knows which addresses can stand for a prefix.
type space struct {
	routes bart.Table[route.ASN]
	barred bart.Lite
	// split has the prefixes that are filled by parts too long to track, and the length of the parts that may hold their targets.
	split map[netip.Prefix]int
}

// holder returns the longest prefix that holds p and is not too long to track.
func (s *space) holder(p netip.Prefix) (netip.Prefix, bool) {
	holder, _, held := s.routes.LookupPrefixLPM(netip.PrefixFrom(p.Addr(), min(p.Bits(), longest(p))).Masked())
	return holder, held && fit(holder)
}

// place keeps an entry's target if it can, or else finds one. That is in a part too long to track only if it must be, and then in the widest.
func (s *space) place(prefix netip.Prefix, e entry) entry {
	for !e.Target.Answers() || !s.usable(prefix, e.Target) {
		fresh, next := entry{Prefix: prefix, Target: s.host(prefix, 0), Withdrawn: e.Withdrawn}, 0
		if fresh.Target.Answers() {
			return fresh
		}
		for part := range s.routes.Subnets(prefix) {
			if part.Bits() > max(longest(prefix), s.split[prefix]) && (next == 0 || part.Bits() < next) {
				next = part.Bits()
			}
		}
		if next == 0 {
			return fresh
		}
		s.split[prefix] = next
	}
	return e
}

// survey bars what is excluded, and returns the prefixes in which someone else wants a destination at every vantage point, each with its lowest.
func (s *space) survey(c cluster) map[netip.Prefix]route.Addr {
	for _, prefix := range c.excluded {
		s.barred.Insert(prefix)
	}
	s.split = map[netip.Prefix]int{}
	byHand := map[netip.Prefix]route.Addr{}
	note := func(addr route.Addr) {
		prefix, _ := s.holder(target.BareRow(addr).Prefix)
		if lowest, noted := byHand[prefix]; !noted || addr.Compare(lowest) < 0 {
			byHand[prefix] = addr
		}
	}
	for _, addr := range c.common {
		if l, ours := c.listed[addr]; !ours || l.shared {
			note(addr)
		}
	}
	for _, addr := range c.atEach {
		note(addr)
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
	if inner != prefix && inner.Bits() <= s.split[prefix] {
		inner, _ = s.holder(alone)
	}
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
