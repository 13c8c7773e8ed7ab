package packet

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func addr(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }

func source(p Protocol) Source {
	return Source{V4: addr("192.0.2.1"), V6: addr("2001:db8::1"), Flow: DefaultFlow(p)}
}

// eachFlow calls f with a probe and a router for each protocol and IP version.
func eachFlow(t *testing.T, f func(t *testing.T, s Source, p Probe, router route.Addr)) {
	for _, protocol := range []Protocol{ICMP, UDP, TCP} {
		for _, ends := range [][2]string{{"198.51.100.7", "203.0.113.9"}, {"2001:db8:1::7", "2001:db8:2::9"}} {
			t.Run(fmt.Sprint(protocol, " to ", ends[0]), func(t *testing.T) {
				f(t, source(protocol), Probe{Dest: addr(ends[0]), TTL: 7, ID: 0xabcd}, addr(ends[1]))
			})
		}
	}
}

func expect(t *testing.T, f Flow, data []byte, want Reply) {
	t.Helper()
	if got, ok := f.Parse(data); !ok || !reflect.DeepEqual(got, want) {
		t.Errorf("%x:\n got %+v, %t\nwant %+v", data, got, ok, want)
	}
}

type fixture struct {
	flow Flow
	want Reply
	data []byte
}

func linuxReplies(t testing.TB) (all []fixture) {
	text, err := os.ReadFile("testdata/linux.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if line[0] == '#' {
			continue
		}
		var f fixture
		var name, dest, from, data string
		if _, err := fmt.Sscan(line, &name, &f.want.ID, &dest, &from, &f.want.Kind, &f.want.Code, &data); err != nil {
			t.Fatal(err)
		}
		f.flow, f.want.Dest, f.want.From = DefaultFlow(Protocol(slices.Index([]string{"icmp", "udp", "tcp"}, name))), addr(dest), addr(from)
		if f.data, err = hex.DecodeString(data); err != nil {
			t.Fatal(err)
		}
		all = append(all, f)
	}
	return all
}

func TestRepliesFromLinux(t *testing.T) {
	fixtures := linuxReplies(t)
	if len(fixtures) != 24 {
		t.Fatalf("found %d fixtures", len(fixtures))
	}
	for _, f := range fixtures {
		expect(t, f.flow, f.data, f.want)
		if r, ok := DefaultFlow((f.flow.Protocol + 1) % 3).Parse(f.data); ok {
			t.Errorf("a prober of another protocol took %+v", r)
		}
		if n := testing.AllocsPerRun(10, func() { f.flow.Parse(f.data) }); n != 0 {
			t.Errorf("%v allocations", n)
		}
	}
}

// A balancer may hash the flow label, the ports, and for ICMP the type, code, checksum and identifier.
func TestAnyFlippedBitOfAnICMPMessageShows(t *testing.T) {
	for _, f := range linuxReplies(t) {
		if Damaged(f.data) {
			t.Errorf("Linux's %x is damaged", f.data)
		}
		if h, message, _ := parseIP(f.data); h.proto == protoICMP4 {
			for bit := range 8 * len(message) {
				if message[bit/8] ^= 1 << (bit % 8); !Damaged(f.data) {
					t.Errorf("%x passes for whole", f.data)
				}
				message[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestEveryProbeOfAPathLooksTheSameToABalancer(t *testing.T) {
	eachFlow(t, func(t *testing.T, s Source, p Probe, _ route.Addr) {
		s.Flow.Label = map[bool]uint32{false: 0xbeef5}[is4(p.Dest)]
		var first []byte
		for id := 1; id <= 0xffff; id++ {
			p.ID, p.TTL = ID(id), uint8(id)
			data := s.Append(nil, p)
			_, segment, _ := parseIP(data)
			hashed := map[Protocol][]byte{ICMP: segment[:6], UDP: segment[:8], TCP: segment[:4]}[s.Flow.Protocol]
			if id == 1 {
				first = hashed
			}
			if got, _ := ParseProbe(data); !bytes.Equal(hashed, first) || got != (Sent{p, s.For(p.Dest), s.Flow}) {
				t.Fatalf("probe %d begins %x, the first %x; read back as %+v", id, hashed, first, got)
			}
		}
	})
}

func TestRepliesRoundTrip(t *testing.T) {
	eachFlow(t, func(t *testing.T, s Source, p Probe, router route.Addr) {
		replies := []Reply{{From: router}, {From: router, Labels: []uint32{16, 1<<20 - 1}}, {From: p.Dest, Kind: Arrived}}
		for _, code := range map[bool][]uint8{true: {0, 1, 4, 10, 13}, false: {0, 1, 3}}[is4(p.Dest)] {
			// A destination that refuses a probe has not been reached.
			replies = append(replies, Reply{From: router, Kind: Unreachable, Code: code}, Reply{From: p.Dest, Kind: Unreachable, Code: code})
		}
		if s.Flow.Protocol != UDP {
			replies = append(replies, Reply{From: router, Kind: Unreachable, Code: familyOf(router).portCode})
		}
		replies = append(replies, Reply{From: addr("::ffff:203.0.113.6"), Labels: []uint32{2}}) // 6PE, if the probe is IPv6
		for _, r := range replies {
			r.ID, r.Dest = p.ID, p.Dest
			expect(t, s.Flow, AppendReply(nil, s.Append(nil, p), r), r)
		}
	})
}

func TestArrivalFromAnotherAddress(t *testing.T) {
	eachFlow(t, func(t *testing.T, s Source, p Probe, other route.Addr) {
		if s.Flow.Protocol == TCP {
			return // a connection has only one address at each end
		}
		r, ok := s.Flow.Parse(AppendReply(nil, s.Append(nil, p), Reply{From: other, Kind: Arrived}))
		if !ok || r.Kind != Arrived || r.From != other || r.ID != p.ID || !r.Concerns(p.Dest) || r.Concerns(other) {
			t.Errorf("got %+v, %t", r, ok)
		}
	})
}

// Were the checksum to differ from the first release's, an upgrade would move paths at balancers that hash it.
func TestTheDigestLeavesTheChecksumAlone(t *testing.T) {
	eachFlow(t, func(t *testing.T, s Source, p Probe, _ route.Addr) {
		for i := 0; i <= 0xffff && s.Flow.Protocol == ICMP; i++ {
			be.PutUint16(p.Dest[14:], uint16(i))
			h, echo, _ := parseIP(s.Append(nil, p))
			bare := slices.Concat(echo[:2], []byte{0, 0}, echo[4:digestAt])
			if h.wrap(nil, bare); !bytes.Equal(bare, echo[:digestAt]) {
				t.Fatalf("to %v: %x, and without the digest %x", p.Dest, echo, bare)
			}
		}
	})
}

func TestRepliesThroughNAT(t *testing.T) {
	eachFlow(t, func(t *testing.T, s Source, p Probe, router route.Addr) {
		// Rewriting the source port of a real probe changes its checksum too.
		outside := Source{V4: addr("203.0.113.1"), V6: addr("2001:db8:ffff::1"), Flow: s.Flow}
		outside.Flow.SourcePort = 1234
		want := Reply{ID: p.ID, Dest: p.Dest, From: router}
		for _, quoted := range []Source{outside, {s.V4, s.V6, outside.Flow}} {
			data := AppendReply(nil, quoted.Append(nil, p), want)
			expect(t, s.Flow, data, want)
			if is4(p.Dest) {
				expect(t, s.Flow, data[:2*(header4Size+quoteSize)], want)
			}
		}
		if is4(p.Dest) {
			scrubbed := outside.Append(nil, p)
			be.PutUint16(scrubbed[4:], 4321)
			expect(t, s.Flow, AppendReply(nil, scrubbed, want), want)
		}
	})
}

func TestAUDPProberAloneReadsTheReplyToItsPing(t *testing.T) {
	p := Probe{Dest: addr("198.51.100.7"), TTL: 64, ID: 9, Ping: true}
	request := source(UDP).Append(nil, p)
	reply := AppendReply(nil, request, Reply{From: p.Dest, Kind: Arrived})
	expect(t, source(UDP).Flow, reply, Reply{ID: p.ID, Dest: p.Dest, From: p.Dest, Kind: Arrived})
	sent, _ := ParseProbe(request)
	if _, taken := DefaultFlow(ICMP).Parse(reply); taken || sent.Flow.Protocol != ICMP {
		t.Errorf("it is sent as %v, and an ICMP prober takes the reply: %t", sent.Flow.Protocol, taken)
	}
}

func TestAProberAloneReadsTheReplyToItsSYN(t *testing.T) {
	p := Probe{Dest: addr("198.51.100.7"), TTL: 64, ID: 9, Syn: true}
	for _, sender := range []Protocol{ICMP, UDP} {
		request := source(sender).Append(nil, p)
		if sent, _ := ParseProbe(request); sent.Flow.Protocol != TCP || sent.Flow.DestPort != 443 {
			t.Errorf("it is sent as %+v", sent.Flow)
		}
		for _, reader := range []Protocol{ICMP, UDP, TCP} {
			if r, taken := DefaultFlow(reader).Parse(AppendReply(nil, request, Reply{From: p.Dest, Kind: Arrived})); taken != (reader == sender) || r.ID != p.ID {
				t.Errorf("%v reads the reply to %v's as %+v: %t", reader, sender, r, taken)
			}
		}
	}
}

func TestAnotherProgramsPingIsIgnored(t *testing.T) {
	echo := []byte{8, 0, 0, 0, 0, 99, 0, 5, 1, 2, 3, 4}
	ping := header{src: addr("192.0.2.1"), dst: addr("198.51.100.7"), proto: protoICMP4, id: 77}.wrap(nil, echo)
	for _, kind := range []Kind{Expired, Arrived} {
		if r, ok := DefaultFlow(ICMP).Parse(AppendReply(nil, ping, Reply{From: addr("198.51.100.7"), Kind: kind})); ok {
			t.Errorf("took %+v", r)
		}
	}
}

// The extensions here are made by x/net, and then spoilt as real routers spoil them.
func TestLabels(t *testing.T) {
	eachFlow(t, func(t *testing.T, s Source, p Probe, router route.Addr) {
		f := familyOf(router)
		message := icmp.Message{Type: ipv4.ICMPTypeTimeExceeded, Body: &icmp.TimeExceeded{
			Data: s.Append(nil, p),
			Extensions: []icmp.Extension{
				&icmp.RawExtension{Data: []byte{0, 8, 99, 1, 1, 2, 3, 4}},
				&icmp.MPLSLabelStack{Class: 1, Type: 1, Labels: []icmp.MPLSLabel{{Label: 24001, TTL: 1}, {Label: 17, TC: 7, S: true, TTL: 255}}},
			},
		}}
		if f == &family6 {
			message.Type = ipv6.ICMPTypeTimeExceeded
		}
		body, err := message.Marshal(nil)
		if err != nil {
			t.Fatal(err)
		}
		whole := func() []byte {
			return append(header{src: router, dst: s.For(router), proto: f.icmp}.append(nil, len(body)), body...)
		}
		want := Reply{ID: p.ID, Dest: p.Dest, From: router, Labels: []uint32{24001, 17}}
		for _, declared := range []int{paddedQuote, 68, 0} {
			body[f.lengthAt] = uint8(declared / f.lengthUnit)
			expect(t, s.Flow, whole(), want)
		}
		want.Labels = nil
		for cut := 1; cut < 40; cut++ {
			expect(t, s.Flow, whole()[:len(whole())-cut], want)
		}
		body[len(body)-3]++
		expect(t, s.Flow, whole(), want)
	})
}

func TestPacketTooBigIsARefusal(t *testing.T) {
	dest, router := addr("2001:db8:1::7"), addr("2001:db8:2::9")
	for _, shape := range []probe.Shape{{Size: 1500}, {Protocol: UDP, Port: 53, Size: 1500}} {
		s, p := source(ICMP), Probe{Dest: dest, TTL: 7, ID: 0xabcd, Shape: &shape}
		body, err := (&icmp.Message{Type: ipv6.ICMPTypePacketTooBig, Body: &icmp.PacketTooBig{MTU: 1400, Data: s.Append(nil, p)[:1232]}}).Marshal(nil)
		if err != nil {
			t.Fatal(err)
		}
		data := append(header{src: router, dst: s.V6, proto: protoICMP6}.append(nil, len(body)), body...)
		expect(t, s.Flow, data, Reply{ID: p.ID, Dest: dest, From: router, Kind: Unreachable, Code: route.TooBig})
	}
	if r := (route.Route{Hops: []route.Addr{router}, Stop: route.Unreachable, Code: route.TooBig}); !r.Barred() {
		t.Error("the router is taken to have lost its route")
	}
}

func TestTunnel(t *testing.T) {
	network, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	conn, err := DialTunnel(network.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if data, _ := conn.Receive(); data != nil {
		t.Fatalf("received %x from nowhere", data)
	}
	s, want := source(ICMP), Reply{ID: 3, Dest: addr("198.51.100.7"), From: addr("203.0.113.9")}
	if err := conn.Send(s.Append(nil, Probe{Dest: want.Dest, TTL: 1, ID: want.ID})); err != nil {
		t.Fatal(err)
	}
	buf := make([]byte, 1500)
	n, from, err := network.ReadFrom(buf)
	if err == nil {
		_, err = network.WriteTo(AppendReply(nil, buf[:n], want), from)
	}
	if err != nil {
		t.Fatal(err)
	}
	var data []byte
	for ; data == nil; data, _ = conn.Receive() {
		time.Sleep(time.Millisecond)
	}
	expect(t, s.Flow, data, want)
}

func FuzzParse(f *testing.F) {
	for _, fixture := range linuxReplies(f) {
		f.Add(fixture.data)
	}
	for _, protocol := range []Protocol{ICMP, UDP, TCP} {
		sent := source(protocol).Append(nil, Probe{Dest: addr("198.51.100.7"), TTL: 1, ID: 1})
		f.Add(sent)
		f.Add(AppendReply(nil, sent, Reply{From: addr("203.0.113.9"), Labels: []uint32{16, 17}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, protocol := range []Protocol{ICMP, UDP, TCP} {
			if r, ok := DefaultFlow(protocol).Parse(data); ok && !r.From.Answers() {
				t.Errorf("got %+v", r)
			}
		}
		if sent, ok := ParseProbe(data); ok {
			for _, kind := range []Kind{Expired, Arrived, Unreachable} {
				AppendReply(nil, data, Reply{From: sent.Dest, Kind: kind, Labels: []uint32{16}})
			}
		}
	})
}

func TestShapedProbesHaveTheirSizeAndOnlyTheirSenderReadsTheReplies(t *testing.T) {
	for _, dest := range []route.Addr{addr("198.51.100.7"), addr("2001:db8::7")} {
		router := map[bool]route.Addr{true: addr("198.51.100.1"), false: addr("2001:db8::1")}[is4(dest)]
		for _, shape := range []probe.Shape{
			{Size: probe.LeastSize}, {Size: probe.MostSize}, {Protocol: UDP, Port: 53, Size: 1401}, {Protocol: UDP, Port: 33435},
			{Protocol: TCP, Port: 22}, {Protocol: TCP, Port: 443}, {Protocol: TCP, Port: 443, Flow: probe.MostFlows},
		} {
			for _, sender := range []Protocol{ICMP, UDP, TCP} {
				p := Probe{Dest: dest, TTL: 3, ID: 9, Shape: &shape}
				request := source(sender).Append(nil, p)
				sent, _ := ParseProbe(request)
				if sent.Flow.Protocol != shape.Protocol || sent.Flow.DestPort != shape.Port || shape.Size != 0 && len(request) != int(shape.Size) ||
					is4(dest) && (request[6] == dontFragment) != (shape.Size != 0) {
					t.Errorf("%v sends %+v as %+v, in % x", sender, shape, sent.Flow, request[:40])
				}
				for kind, from := range map[Kind]route.Addr{Expired: router, Arrived: dest} {
					reply := AppendReply(nil, request, Reply{From: from, Kind: kind})
					expect(t, DefaultFlow(sender), reply, Reply{ID: p.ID, Dest: dest, From: from, Kind: kind})
					if _, taken := DefaultFlow((sender + 1) % 3).Parse(reply); taken {
						t.Errorf("another prober reads the reply to %v's %+v", sender, shape)
					}
				}
			}
		}
	}
}
