package feed

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
	"golang.org/x/crypto/cryptobyte"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/seeded"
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
	const reach, unreach = bgp.BGP_ATTR_TYPE_MP_REACH_NLRI, bgp.BGP_ATTR_TYPE_MP_UNREACH_NLRI
	raw := func(kind bgp.BGPAttrType, value string) string {
		return attribute(bgp.NewPathAttributeUnknown(bgp.BGP_ATTR_FLAG_OPTIONAL, kind, []byte(value)))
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
		"ids agreed and not sent": {peerUp(bgp.BGP_ADD_PATH_RECEIVE, bgp.BGP_ADD_PATH_BOTH) + announce(peer, "198.18.1.0/24", "198.18.2.0/24") + announce(peer, "198.18.3.0/25"),
			"192.0.2.1 192.0.2.2 198.18.1.0/24 198.18.2.0/24 198.18.3.0/25"},
		"ids sent and not agreed": {withIDs, "198.18.1.0/24"},
		"the default route":       {announce(peer, "0.0.0.0/0", "198.18.1.0/24") + announce(peer, "128.0.0.0/1"), "0.0.0.0/0 128.0.0.0/1 198.18.1.0/24"},
		"no next hop":             {raw(reach, "\x00\x02\x01\x00\x00\x30\x20\x01\x0d\xb8\x00\x01"), "2001:db8:1::/48"},
		"a label withdrawn":       {raw(unreach, "\x00\x01\x04\x30\x00\x3e\x80\xc6\x12\x01") + raw(unreach, "\x00\x01\x04\x30\x80\x00\x00\xc6\x12\x03"), "198.18.1.0/24 198.18.3.0/24"},
		"a stack withdrawn":       {raw(unreach, "\x00\x01\x04\x48\x00\x3e\x80\x00\x3e\x91\xc6\x12\x01"), "198.18.1.0/24"},
		"a stack announced":       {raw(reach, "\x00\x02\x04\x00\x00\x60\x00\x3e\x80\x20\x3e\x91\x20\x01\x0d\xb8\x00\x01"), "2001:db8:1::/48"},
		"peer down":               {string(must(bmp.NewBMPPeerDownNotification(peer, bmp.BMP_PEER_DOWN_REASON_REMOTE_NO_NOTIFICATION, nil, nil).Serialize())), "192.0.2.2"},
		"after nonsense":          {"\x03\x00\x00\x00\x07\x00x" + "\x03\x00\x00\x00\x06\x63" + good[:len(good)-4] + "\xffxxx" + good, "198.18.1.0/24"},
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

func TestAFloodLeavesHintsAndSilencesNoOtherTable(t *testing.T) {
	table := func(kind, flags uint8, distinguisher uint64, address string) bmp.BMPPeerHeader {
		return *bmp.NewBMPPeerHeader(kind, flags, distinguisher, ip(address), 64500, ip("192.0.2.1"), 1)
	}
	const local, global, outward = bmp.BMP_PEER_TYPE_LOCAL_RIB, bmp.BMP_PEER_TYPE_GLOBAL, 0x10
	for name, c := range map[string][2]bmp.BMPPeerHeader{
		"a VRF's Loc-RIB":     {table(local, 0, 7, "0.0.0.0"), table(local, 0, 0, "0.0.0.0")},
		"what a peer is sent": {table(global, outward, 0, "192.0.2.2"), peer},
		"an unnumbered peer":  {table(global, 0, 0, "fe80::2"), peer},
	} {
		var stream strings.Builder
		for i := range 2 * mostPerSpeaker {
			stream.WriteString(announce(c[0], numbered(i).prefix.String()))
		}
		f, began := unplugged(), time.Now()
		_ = f.readBMP(ip("192.0.2.1"), strings.NewReader(stream.String()+announce(c[1], "198.18.1.0/24")))
		if got := describe(f.queue.take(began, batchSize)); !strings.HasSuffix(got, " 198.18.1.0/24") {
			t.Errorf("%s: the hints are %s", name, got)
		}
	}
}

func TestAddPathIsFoundAmongCapabilitiesThatAreNotKnown(t *testing.T) {
	const capabilities = "\x4b\x03abc" + "\x45\x04\x00\x01\x01\x03"
	for _, parameters := range []string{"\x0d\x02\x0b", "\xff\xff\x00\x0e\x02\x00\x0b"} {
		body := "\x04\xfb\xf4\x00\x5a\xc0\x00\x02\x01" + parameters + capabilities
		open := cryptobyte.String(strings.Repeat("\xff", 16) + string([]byte{0, byte(19 + len(body)), 1}) + body)
		if readOffer(&open).addPath[unicast4] != bgp.BGP_ADD_PATH_BOTH || !open.Empty() {
			t.Errorf("it was missed behind %q", parameters)
		}
	}
}

func TestNoPrefixIsLostWhateverWasAgreedOnIDs(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		r, ids := routes{family: unicast4}, rapid.Bool().Draw(t, "ids")
		var sent []netip.Prefix
		for range rapid.IntRange(1, 5).Draw(t, "prefixes") {
			raw := binary.BigEndian.AppendUint32(nil, rapid.Uint32Range(1<<24, 223<<24).Draw(t, "address"))
			p := netip.PrefixFrom(netip.AddrFrom4([4]byte(raw)), rapid.IntRange(8, 32).Draw(t, "bits")).Masked()
			if ids {
				r.data = binary.BigEndian.AppendUint32(r.data, rapid.Uint32Max(1<<16).Draw(t, "id"))
			}
			r.data, sent = append(append(r.data, byte(p.Bits())), p.Addr().AsSlice()[:(p.Bits()+7)/8]...), append(sent, p)
		}
		table := rib{family: unicast4}
		session := peering{ids: map[rib]idUse{table: rapid.SampledFrom([]idUse{noIDs, agreedIDs}).Draw(t, "agreed")}}
		var got []netip.Prefix
		for _, reading := range session.read(table, r) {
			for _, p := range reading.paths {
				got = append(got, p.prefix)
			}
		}
		if slices.ContainsFunc(sent, func(p netip.Prefix) bool { return !slices.Contains(got, p) }) {
			t.Fatalf("%v are read as %v", sent, got)
		}
	})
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
