package feed

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

func byPath(prefix string, path ...uint32) []byte {
	attribute := bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, path)})
	return []byte(monitor(peer, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{attribute}, nlri(prefix))))
}

// survey asks about 10.0.0.0/8, which is AS7's by way of AS5.
func survey(f *Feeds, now time.Time) (routes []string, found *asn.Findings) {
	owners := &asn.Table{}
	owners.Add(netip.MustParsePrefix("10.0.0.0/8"), 7)
	found = f.Survey(now, &asn.Survey{Owners: owners, Usual: []asn.Ends{{Origin: 7, Upstream: 5}}})
	for _, r := range found.Routes {
		routes = append(routes, fmt.Sprint(r.Prefix, r.Ends, r.Early))
	}
	slices.Sort(routes)
	return routes, found
}

func routersAndPeers(feeds []asn.Feed) (names []string) {
	for _, f := range feeds {
		names = append(names, fmt.Sprintf("{%v %v}", f.Router, f.Peer))
	}
	return names
}

func TestOnlyTheTableThatHadARouteShowsThatItHasGone(t *testing.T) {
	router, prefix := ip("192.0.2.1"), netip.MustParsePrefix("10.3.0.0/16")
	neighbour, another := peerKey{address: ip("192.0.2.2")}, peerKey{address: ip("192.0.2.3")}
	before, after, six := rib{family: unicast4}, rib{family: unicast4, accepted: true}, rib{family: family{2, 1}}
	for name, c := range map[string]struct {
		// The other session has one table. It comes once the first has broken, or was up beside it.
		name        string
		peer        peerKey
		table       rib
		later, shut bool
		want        asn.Standing
	}{
		"the same table again":         {peer: neighbour, table: before, later: true, want: asn.Withdrawn},
		"the other IP version":         {peer: neighbour, table: six, want: asn.Unseen},
		"the other IP version, later":  {peer: neighbour, table: six, later: true, want: asn.Unseen},
		"the routes after policy":      {peer: neighbour, table: after, want: asn.Unseen},
		"another router at an address": {name: "br2", peer: neighbour, table: before, want: asn.Unseen},
		"another peer":                 {peer: another, table: before, want: asn.Unseen},
		"back without the peer":        {peer: another, table: before, later: true, want: asn.PeerDown},
		"its only peer is shut":        {shut: true, want: asn.PeerDown},
	} {
		f, now := unplugged(), time.Now()
		send := func(from source, prefix netip.Prefix) {
			f.announced.update(now, from, []reading{{paths: []path{{prefix: prefix}}}}, asn.Ends{Origin: 666}, false)
		}
		first, other := f.newSession(router), f.newSession(router)
		send(source{first, neighbour, before}, prefix)
		_, found := survey(f, now)
		if other.name, other.began = c.name, now.Add(-time.Hour); c.later {
			other.began = now.Add(time.Second)
		}
		if first.began = now.Add(-time.Hour); c.shut {
			f.announced.dropPeer(first, neighbour)
		} else {
			f.announced.drop(first)
			send(source{other, c.peer, c.table}, netip.MustParsePrefix("11.0.0.0/8"))
		}
		if _, later := survey(f, now.Add(2*settling)); later.Lacking(found.Routes[0].From, 2*settling) != c.want {
			t.Errorf("%s: want %d from %+v", name, c.want, later)
		}
	}
}

func TestEndlessPeersCostOnlyTheirRouter(t *testing.T) {
	for _, goDown := range []bool{false, true} {
		f, now := unplugged(), time.Now()
		sound, endless := f.newSession(ip("192.0.2.1")), f.newSession(ip("192.0.2.9"))
		sound.hear(now, byPath("10.1.0.0/16", 666))
		for n := range 2 * mostSources {
			from := source{session: endless, peer: peerKey{address: netip.AddrFrom4([4]byte{11, byte(n >> 16), byte(n >> 8), byte(n)})}}
			f.announced.update(now, from, []reading{{paths: []path{{prefix: netip.MustParsePrefix("11.0.0.0/8")}}}}, asn.Ends{Origin: 9}, false)
			if goDown {
				f.announced.dropPeer(endless, from.peer)
			}
		}
		got, found := survey(f, now.Add(settling))
		if feeds := len(found.Whole) + len(found.Partial) + len(found.Down); len(got) != 1 || feeds > mostSources {
			t.Errorf("got %v, and %d feeds", got, feeds)
		}
	}
}

func TestASurveyHasTheUnusualRoutesAndSaysWhichFeedsAreWhole(t *testing.T) {
	f, now := unplugged(), time.Now()
	s, broken := f.newSession(ip("192.0.2.1")), f.newSession(ip("192.0.2.9"))
	for prefix, path := range map[string][]uint32{
		"10.0.0.0/8": {7, 7}, "10.1.0.0/16": {4, 5, 7}, "10.2.0.0/16": {4, 6, 6, 7, 7}, "10.3.0.0/16": {666}, "10.0.0.0/7": {666}, "11.0.0.0/8": {666},
	} {
		s.hear(now, byPath(prefix, path...))
	}
	if got, found := survey(f, now.Add(settling/2)); fmt.Sprint(got) != "[10.2.0.0/16 {7 6} true 10.3.0.0/16 {666 0} true]" || len(found.Whole) > 0 {
		t.Errorf("while the table may be arriving: %v, %v", got, found.Whole)
	}
	damaged := byPath("10.4.0.0/24", 666)
	damaged[len(damaged)-4] = 0xff
	broken.hear(now, damaged)
	s.hear(now, byPath("10.2.0.0/16", 5, 7))
	got, found := survey(f, now.Add(settling))
	if fmt.Sprint(got, routersAndPeers(found.Whole), routersAndPeers(found.Partial)) != "[10.3.0.0/16 {666 0} false] [{192.0.2.1 192.0.2.2}] [{192.0.2.9 192.0.2.2}]" {
		t.Error(got, found.Whole, found.Partial)
	}
	f.announced.drop(s)
	if got, found := survey(f, now.Add(settling)); len(got)+len(found.Whole) > 0 || len(found.Routers) != 1 {
		t.Error("after the router has gone:", got, found)
	}
}

func TestAFollowedRouteIsGivenForEachRouter(t *testing.T) {
	f, now, owners := unplugged(), time.Now(), &asn.Table{}
	owners.Add(netip.MustParsePrefix("10.0.0.0/8"), 7)
	for _, router := range []string{"192.0.2.1", "192.0.2.8", "192.0.2.9"} {
		s := f.newSession(ip(router))
		s.hear(now, byPath("10.3.0.0/16", 666))
		s.hear(now, byPath("10.4.0.0/16", 666))
	}
	rows := map[string]int{}
	for _, r := range f.Survey(now.Add(settling), &asn.Survey{Owners: owners, Followed: []netip.Prefix{netip.MustParsePrefix("10.3.0.0/16")}}).Routes {
		rows[r.Prefix.String()]++
	}
	if rows["10.3.0.0/16"] != 3 || rows["10.4.0.0/16"] != 1 {
		t.Error(rows)
	}
}

func TestAnEndlessFeedCostsOnlyItself(t *testing.T) {
	const most = 2000
	nth := func(n int) netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{11, 0, byte(n >> 8), byte(n)}), 32)
	}
	for name, c := range map[string]struct {
		next func(n int) (path, route.ASN)
		kept bool
	}{
		"prefixes":             {func(n int) (path, route.ASN) { return path{nth(n), 0}, 9 }, false},
		"path ids":             {func(n int) (path, route.ASN) { return path{nth(0), uint32(n)}, 9 }, false},
		"origins of a prefix":  {func(n int) (path, route.ASN) { return path{nth(0), uint32(n % 1500)}, route.ASN(n) }, false},
		"one route that flaps": {func(n int) (path, route.ASN) { return path{nth(0), 0}, route.ASN(n) }, true},
	} {
		f, now := unplugged(), time.Now()
		f.announced.most = most
		sound, endless := f.newSession(ip("192.0.2.1")), f.newSession(ip("192.0.2.9"))
		sound.hear(now, byPath("10.1.0.0/16", 666))
		for n := range 10 * most {
			p, origin := c.next(n)
			f.announced.update(now, source{session: endless}, []reading{{true, []path{p}}}, asn.Ends{Origin: origin}, false)
		}
		sound.hear(now, byPath("10.2.0.0/16", 666))
		got, found := survey(f, now.Add(settling))
		if _, err := f.Announced(); len(got) != 2 || (err == nil) != c.kept || (len(found.Whole) == 2) != c.kept || f.announced.count > most {
			t.Errorf("%s: got %v from %v, with %d numbers: %v", name, got, found.Whole, f.announced.count, err)
		}
	}
}

func TestARouterThatFloodsASurveyHidesNoOthersRoute(t *testing.T) {
	f, now := unplugged(), time.Now()
	from := source{session: f.newSession(ip("192.0.2.9"))}
	for n := range mostOfRouter + 1 {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 32)
		f.announced.update(now, from, []reading{{paths: []path{{prefix: prefix}}}}, asn.Ends{Origin: 9}, false)
	}
	f.newSession(ip("192.0.2.1")).hear(now.Add(time.Second), byPath("10.200.0.0/16", 666))
	got, found := survey(f, now.Add(2*settling))
	if len(got) != mostOfRouter+1 || !slices.Contains(got, "10.200.0.0/16 {666 0} false") || len(found.Whole) != 1 || found.Whole[0].Router != ip("192.0.2.1") {
		t.Errorf("got %d routes, and %v are whole", len(got), found.Whole)
	}
}

func BenchmarkSurveyOfAFullTable(b *testing.B) {
	f, now, owners := unplugged(), time.Now(), &asn.Table{}
	from := source{session: f.newSession(ip("192.0.2.1"))}
	for n := range 1_000_000 {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(1 + n>>16), byte(n >> 8), byte(n), 0}), 24)
		f.announced.update(now, from, []reading{{paths: []path{{prefix: prefix}}}}, asn.Ends{Origin: 7}, false)
		if n%20 == 0 {
			owners.Add(prefix, 7)
		}
	}
	for b.Loop() {
		f.Survey(now, &asn.Survey{Owners: owners})
	}
}
