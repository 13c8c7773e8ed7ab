package plan_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// path is a vantage point and the number of a destination.
type path struct {
	vp   route.VP
	dest int
}

// Ten destinations in a row share an origin AS, and the router in front of them.
func (p path) origin() int { return p.dest / 10 }

// overIPv6 is a hundred destinations that only the largest worlds have.
func overIPv6(p path) bool { return p.dest/100 == 400 }

func (p path) addr() route.Addr {
	if overIPv6(p) {
		return route.AddrOf(netip.AddrFrom16([16]byte{0x3f, 0xff, 13: byte(p.origin() >> 8), byte(p.origin()), byte(p.dest%10 + 1)}))
	}
	return route.AddrOf(netip.AddrFrom4([4]byte{241, byte(p.origin() >> 8), byte(p.origin()), byte(p.dest%10 + 1)}))
}

func numberOf(dest route.Addr) int {
	return (int(dest[13])<<8+int(dest[14]))*10 + int(dest[15]) - 1
}

// Paths are chosen by rules such as these.
func everywhere(path) bool { return true }
func west(p path) bool     { return p.origin()%2 == 0 }

// fork is the network of most tests. Even origins lie west and odd ones east.
//
//	ams ─ v-ams ┐      ┌ w1 ─ w2 ─ x1 ─ x-0, x-2 ... ─ destinations
//	bos ─ v-bos ┼─ a1 ─┤
//	cpt ─ v-cpt ┘      └ e1 ─ e2 ─ y1 ─ y-1, y-3 ... ─ destinations
func fork(p path) string {
	if west(p) {
		return fmt.Sprintf("v-%s a1 w1 w2 x1 x-%d", p.vp, p.origin())
	}
	return fmt.Sprintf("v-%s a1 e1 e2 y1 y-%d", p.vp, p.origin())
}

// network answers probes from routes that are written as words, without their destination.
// A word names a router, whose AS is its first letter, or is an address, or one of:
//
//	"*"     a router that never answers
//	"p|q"   one of several routers, chosen packet by packet
//	"drop"  a black hole
//	"deny"  the router before has no route, and says so at any TTL that reaches it
//	"lost"  the same, but it stays silent, even at its own TTL
//	"deny1" the same as "deny", but it says so once a second to each vantage point, as Linux does
//	"loop"  back to the router before last
type network struct {
	layout  func(path) string
	changes []*rewrite
	routes  map[path][]string
	routers map[string]route.Addr
	// quotas holds the routers that ration their replies.
	quotas map[route.Addr]*quota
	// errors, if set, says whether a host has an ICMP error left for a vantage point. A destination's reply to UDP is one.
	errors func(now time.Duration, on path, hop route.Addr) bool
	// lossPercent of the probes get no reply.
	lossPercent int
	rng         *rand.Rand
}

// quota answers until it is used up, and then not until the next second.
type quota struct {
	perSecond, used int
	until           time.Duration
}

func (q *quota) allows(now time.Duration) bool {
	if q == nil {
		return true
	}
	if now >= q.until {
		q.used, q.until = 0, now+time.Second
	}
	q.used++
	return q.used <= q.perSecond
}

type rewrite struct {
	paths    func(path) bool
	from, to string
}

// reroute replaces a stretch on some paths, until undo is called.
func (n *network) reroute(paths func(path) bool, from, to string) (undo func()) {
	r := &rewrite{paths, from, to}
	n.changes = append(n.changes, r)
	clear(n.routes)
	return func() {
		n.changes = slices.DeleteFunc(n.changes, func(o *rewrite) bool { return o == r })
		clear(n.routes)
	}
}

func (n *network) words(p path) []string {
	if n.routes[p] == nil {
		text := " " + n.layout(p) + " "
		for _, r := range n.changes {
			if r.paths(p) {
				text = strings.Replace(text, " "+r.from+" ", " "+r.to+" ", 1)
			}
		}
		n.routes[p] = strings.Fields(text)
	}
	return n.routes[p]
}

// hop returns a router's address.
func (n *network) hop(name string) route.Addr {
	if _, known := n.routers[name]; !known && name != "*" {
		ip, err := netip.ParseAddr(name)
		if err != nil {
			ip = netip.AddrFrom4([4]byte{240, name[0], byte(len(n.routers) >> 8), byte(len(n.routers))})
		}
		n.routers[name] = route.AddrOf(ip)
	}
	return n.routers[name]
}

func (n *network) hops(names string) (hops []route.Addr) {
	for name := range strings.FieldsSeq(names) {
		hops = append(hops, n.hop(name))
	}
	return hops
}

// truth returns what a faultless trace of a working path would show now.
func (n *network) truth(p path) route.Route {
	r := route.Route{Stop: route.Reached}
	for _, word := range n.words(p) {
		r.Hops = append(r.Hops, n.pick(word))
	}
	r.Hops = append(r.Hops, p.addr())
	return r
}

func (n *network) pick(word string) route.Addr {
	if !strings.Contains(word, "|") {
		return n.hop(word)
	}
	names := strings.Split(word, "|")
	return n.hop(names[n.rng.IntN(len(names))])
}

// reach returns where a probe ends, or Silent.
func (n *network) reach(p path, ttl int) route.Addr {
	words := n.words(p)
	if i := slices.Index(words, "lost"); i > 0 && ttl >= i {
		return route.Silent
	}
	for i, word := range words[:min(ttl, len(words))] {
		switch word {
		case "drop":
			return route.Silent
		case "deny", "deny1":
			return n.hop(words[i-1])
		case "loop":
			return n.hop(words[i-2+(ttl-1-i)%2])
		}
	}
	if ttl > len(words) {
		return p.addr()
	}
	return n.pick(words[ttl-1])
}

// answer returns the reply to a probe that ended at a hop, if there is one.
func (n *network) answer(now time.Duration, on path, p packet.Probe, hop route.Addr) (packet.Reply, bool) {
	if !hop.Answers() || n.rng.IntN(100) < n.lossPercent || !n.quotas[hop].allows(now) {
		return packet.Reply{}, false
	}
	if n.errors != nil && (hop != p.Dest || !p.Ping && !p.Syn) && !n.errors(now, on, hop) {
		return packet.Reply{}, false
	}
	reply := packet.Reply{ID: p.ID, Dest: p.Dest, From: hop}
	if hop == p.Dest {
		reply.Kind = packet.Arrived
	} else if i := slices.Index(n.words(on), "deny"); i > 0 && int(p.TTL) >= i {
		reply.Kind = packet.Unreachable
	} else if i := slices.Index(n.words(on), "deny1"); i > 0 && int(p.TTL) >= i {
		ration := n.hop("refusals to " + string(on.vp))
		if n.quotas[ration] == nil {
			n.quotas[ration] = &quota{perSecond: 1}
		}
		reply.Kind = packet.Unreachable
		return reply, n.quotas[ration].allows(now)
	}
	return reply, true
}

func routerAS(letter byte) route.ASN { return 64512 + route.ASN(letter) }

func originTable(dests int) *asn.Table {
	table := &asn.Table{}
	for letter := byte('a'); letter <= 'z'; letter++ {
		table.Add(netip.PrefixFrom(netip.AddrFrom4([4]byte{240, letter}), 16), routerAS(letter))
	}
	for d := 0; d < dests; d += 10 {
		table.Add(path{dest: d}.prefix(), 70000+route.ASN(d/10))
	}
	return table
}

// prefix returns the addresses of the path's origin.
func (p path) prefix() netip.Prefix { return netip.PrefixFrom(p.addr().IP(), 24).Masked() }
