package feed

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
)

func TestAPrefixIsAnnouncedWhileAnyTableHasIt(t *testing.T) {
	f, other, accepted := unplugged(), peer, peer
	s := f.newSession(ip("192.0.2.1"))
	other.PeerAddress, accepted.Flags = ip("192.0.2.6"), bmp.BMP_PEER_FLAG_POST_POLICY
	update := func(from bmp.BMPPeerHeader, origin, pathID uint32, prefix string) {
		routes, options := nlri(prefix), &bgp.MarshallingOption{}
		if routes[0].ID = pathID; pathID != 0 {
			options.AddPath = map[bgp.Family]bgp.BGPAddPathMode{bgp.RF_IPv4_UC: bgp.BGP_ADD_PATH_BOTH}
		}
		path := bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint32{9, origin})})
		message := bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{path}, routes)
		if origin == 0 {
			message = bgp.NewBGPUpdateMessage(routes, nil, nil)
		}
		s.update(time.Now(), from, must(message.Serialize(options)))
	}
	expect := func(want string) {
		t.Helper()
		f.announced.sweep()
		if got := fmt.Sprint(maps.Collect(must(f.Announced()).All())); got != "map["+want+"]" {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	const p = "198.18.1.0/24"
	update(peer, 1, 0, p)
	update(other, 2, 1, p)
	expect(p + ":1")
	update(other, 2, 2, p)
	expect(p + ":2")
	update(peer, 0, 0, p)
	update(other, 0, 1, p)
	expect(p + ":2")
	update(accepted, 3, 0, "198.18.3.0/24")
	expect("198.18.3.0/24:3")
	f.announced.dropPeer(s, keyOf(peer))
	expect(p + ":2")
	f.announced.drop(s)
	expect("")
}

func TestASyncReadsRoutesAsTheirSessionWritesThem(t *testing.T) {
	const receive, both = bgp.BGP_ADD_PATH_RECEIVE, bgp.BGP_ADD_PATH_BOTH
	attribute := func(kind bgp.BGPAttrType, value string) bgp.PathAttributeInterface {
		return bgp.NewPathAttributeUnknown(bgp.BGP_ATTR_FLAG_TRANSITIVE, kind, []byte(value))
	}
	send := func(from bmp.BMPPeerHeader, prefixes, path string, more ...bgp.PathAttributeInterface) string {
		return monitor(from, bgp.NewBGPUpdateMessage(nil, append(more, attribute(bgp.BGP_ATTR_TYPE_AS_PATH, path)), nlri(strings.Fields(prefixes)...)))
	}
	six := func(prefix string) string {
		return send(peer, "", "", must(bgp.NewPathAttributeMpReachNLRI(bgp.RF_IPv6_UC, nlri(prefix), ip("2001:db8::1"))))
	}
	accepted := peer
	accepted.Flags = bmp.BMP_PEER_FLAG_POST_POLICY
	vrf, instance := peer, peer
	vrf.PeerType, instance.PeerType = bmp.BMP_PEER_TYPE_L3VPN, bmp.BMP_PEER_TYPE_LOCAL
	const p = "198.18.1.0/24"
	one, pair := send(peer, p, ""), send(peer, p+" 198.18.2.0/24", "")
	for name, c := range map[string]struct {
		messages []string
		want     string
	}{
		"ids only offered":         {[]string{peerUp(receive, receive), pair}, "[" + p + ":0 198.18.2.0/24:0]"},
		"ids for another family":   {[]string{peerUp(both, both), six("3fff:410:3fff::/48")}, "[3fff:410:3fff::/48:0]"},
		"ids in doubt":             {[]string{peerUp(both, both), pair}, "both with path ids and without"},
		"ids agreed and not sent":  {[]string{peerUp(both, both), send(peer, "198.18.3.0/25", ""), one}, "[" + p + ":0 198.18.3.0/25:0]"},
		"instances numbered zero":  {[]string{one, send(vrf, "198.18.2.0/24", ""), send(instance, "198.18.3.0/24", "")}, "[" + p + ":0]"},
		"an odd prefix":            {[]string{send(peer, "128.0.0.0/1 "+p, "")}, "[128.0.0.0/1:0 " + p + ":0]"},
		"damage":                   {[]string{one[:len(one)-4] + "\xffxxx", one}, "could not be read"},
		"two bytes and no flag":    {[]string{peerUp(0, 0), send(peer, p, "\x02\x02\x00\x09\x00\x07")}, p + ":7]"},
		"AS4_PATH":                 {[]string{peerUp(0, 0), send(peer, p, "\x02\x01\x5b\xa0", attribute(bgp.BGP_ATTR_TYPE_AS4_PATH, "\x02\x01\x00\x01\x00\x00"))}, p + ":65536]"},
		"a Loc-RIB's static route": {[]string{announce(bmp.BMPPeerHeader{PeerType: bmp.BMP_PEER_TYPE_LOCAL_RIB, PeerAddress: ip("0.0.0.0"), PeerBGPID: ip("192.0.2.1")}, p)}, p + ":23456]"},
		"a broken path":            {[]string{send(peer, p, "\x02\x05\x00")}, p + ":23456]"},
		"policy for one family":    {[]string{send(accepted, p, ""), pair, six("3fff::/20")}, "[" + p + ":0 3fff::/20:0]"},
	} {
		f := unplugged()
		s := f.newSession(ip("192.0.2.1"))
		for _, m := range c.messages {
			s.hear(time.Now(), []byte(m))
		}
		table, err := f.Announced()
		if got := fmt.Sprint(maps.Collect(table.All()), err); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestNeighboursWithOneLinkLocalAddressAreToldApart(t *testing.T) {
	a, b := peer, peer
	if b.PeerAS++; keyOf(a) != keyOf(b) {
		t.Error("a global address does not name its peer")
	}
	if a.PeerAddress, b.PeerAddress = ip("fe80::1"), ip("fe80::1"); keyOf(a) == keyOf(b) {
		t.Error("they share a table")
	}
}
