package feed

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
)

var (
	ip   = netip.MustParseAddr
	peer = *bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_GLOBAL, 0, 0, ip("192.0.2.2"), 64500, ip("192.0.2.2"), 1)
)

func nlri(prefixes ...string) (all []bgp.PathNLRI) {
	for _, p := range prefixes {
		all = append(all, bgp.PathNLRI{NLRI: must(bgp.NewIPAddrPrefix(netip.MustParsePrefix(p))), ID: 7})
	}
	return all
}

func monitor(from bmp.BMPPeerHeader, update *bgp.BGPMessage, options ...*bgp.MarshallingOption) string {
	return string(must(bmp.NewBMPRouteMonitoring(from, update).Serialize(options...)))
}

func announce(from bmp.BMPPeerHeader, prefixes ...string) string {
	return monitor(from, bgp.NewBGPUpdateMessage(nil, nil, nlri(prefixes...)))
}

func peerUp(ours, theirs bgp.BGPAddPathMode) string {
	open := func(mode bgp.BGPAddPathMode) *bgp.BGPMessage {
		capability := bgp.NewCapAddPath([]*bgp.CapAddPathTuple{bgp.NewCapAddPathTuple(bgp.RF_IPv4_UC, mode)})
		return must(bgp.NewBGPOpenMessage(64500, 90, ip("192.0.2.1"), []bgp.OptionParameterInterface{
			bgp.NewOptionParameterCapability([]bgp.ParameterCapabilityInterface{capability}),
		}))
	}
	return string(must(bmp.NewBMPPeerUpNotification(peer, ip("192.0.2.1"), 179, 4000, open(ours), open(theirs)).Serialize()))
}

func bmpStreams() map[string]struct{ stream, want string } {
	attribute := func(a bgp.PathAttributeInterface) string {
		return monitor(peer, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{a}, nil))
	}
	withIDs := monitor(peer, bgp.NewBGPUpdateMessage(nil, nil, nlri("198.18.1.0/24")),
		&bgp.MarshallingOption{AddPath: map[bgp.Family]bgp.BGPAddPathMode{bgp.RF_IPv4_UC: bgp.BGP_ADD_PATH_BOTH}})
	old, local := peer, *bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_LOCAL_RIB, 0, 0, netip.IPv4Unspecified(), 64500, ip("192.0.2.1"), 1)
	old.Flags |= bmp.BMP_PEER_FLAG_TWO_AS
	shortPath := bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{bgp.NewAsPathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint16{1, 2, 3})})
	oddAttribute := bgp.NewPathAttributeUnknown(bgp.BGP_ATTR_FLAG_TRANSITIVE, bgp.BGP_ATTR_TYPE_ORIGIN, []byte{1, 2})
	good := announce(peer, "198.18.1.0/24")
	return map[string]struct{ stream, want string }{
		"announced twice": {announce(peer, "198.18.1.0/24", "198.18.2.0/23") + good, "198.18.1.0/24 198.18.2.0/23"},
		"withdrawn":       {monitor(peer, bgp.NewBGPUpdateMessage(nlri("198.18.1.0/24"), nil, nil)), "198.18.1.0/24"},
		"IPv6": {attribute(must(bgp.NewPathAttributeMpReachNLRI(bgp.RF_IPv6_UC, nlri("2001:db8:1::/48"), ip("2001:db8::1")))) +
			attribute(must(bgp.NewPathAttributeMpUnreachNLRI(bgp.RF_IPv6_UC, nlri("2001:db8:2::/48")))), "2001:db8:1::/48 2001:db8:2::/48"},
		"multicast":          {attribute(must(bgp.NewPathAttributeMpUnreachNLRI(bgp.RF_IPv4_MC, nlri("198.18.1.0/24")))), ""},
		"end of table":       {monitor(peer, bgp.NewEndOfRib(bgp.RF_IPv4_UC)), ""},
		"the router's own":   {announce(local, "198.18.1.0/24"), "198.18.1.0/24"},
		"two-byte ASes":      {monitor(old, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{shortPath}, nlri("198.18.1.0/24"))), "198.18.1.0/24"},
		"a broken attribute": {monitor(peer, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{oddAttribute}, nlri("198.18.1.0/24"))), "198.18.1.0/24"},
		"ADD-PATH agreed":    {peerUp(bgp.BGP_ADD_PATH_RECEIVE, bgp.BGP_ADD_PATH_BOTH) + withIDs, "192.0.2.1 192.0.2.2 198.18.1.0/24"},
		"ADD-PATH only sent": {peerUp(bgp.BGP_ADD_PATH_BOTH, bgp.BGP_ADD_PATH_RECEIVE) + good, "192.0.2.1 192.0.2.2 198.18.1.0/24"},
		"peer down":          {string(must(bmp.NewBMPPeerDownNotification(peer, bmp.BMP_PEER_DOWN_REASON_REMOTE_NO_NOTIFICATION, nil, nil).Serialize())), "192.0.2.2"},
		"after nonsense":     {"\x03\x00\x00\x00\x07\x00x" + "\x03\x00\x00\x00\x06\x63" + good[:len(good)-4] + "\xffxxx" + good, "198.18.1.0/24"},
	}
}

func unplugged() *Feeds { return must(Open(Config{}, nil, nil)) }

func describe(subjects []mention) string {
	var all []string
	for _, s := range subjects {
		all = append(all, s.hint().Prefix+strings.Trim(fmt.Sprint(s.hint().Hops), "[]"))
	}
	slices.Sort(all)
	return strings.Join(all, " ")
}

func TestBMP(t *testing.T) {
	for name, c := range bmpStreams() {
		f := unplugged()
		err := f.readBMP(ip("192.0.2.1"), strings.NewReader(c.stream))
		if got := describe(f.queue.take(time.Now(), batchSize)); got != c.want || err != nil {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

func FuzzBMP(f *testing.F) {
	for _, c := range bmpStreams() {
		f.Add(c.stream)
	}
	f.Fuzz(func(t *testing.T, stream string) {
		feeds := unplugged()
		_ = feeds.readBMP(ip("192.0.2.1"), strings.NewReader(stream))
		for _, s := range feeds.queue.take(time.Now(), mostWaiting) {
			if s.prefix.IsValid() == s.hop.Answers() || s.prefix != s.prefix.Masked() {
				t.Errorf("got %+v", s)
			}
		}
	})
}

// BenchmarkTable is a router sending its whole table, a prefix to a message.
func BenchmarkTable(b *testing.B) {
	var table strings.Builder
	const size = 1_000_000
	for i := range size {
		table.WriteString(announce(peer, numbered(i).prefix.String()))
	}
	for b.Loop() {
		_ = unplugged().readBMP(ip("192.0.2.1"), strings.NewReader(table.String()))
	}
	b.ReportMetric(float64(b.N*size)/b.Elapsed().Seconds(), "messages/s")
}
