package feed

import (
	"fmt"
	"maps"
	"testing"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
)

func TestAPrefixIsAnnouncedWhileAnyTableHasIt(t *testing.T) {
	f, s, other, accepted := unplugged(), &session{}, peer, peer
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
		f.announced.update(s, from, must(message.Serialize(options)))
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
	update(other, 2, 2, p)
	expect(p + ":1")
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
