package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

const changing = "198.18.1.0/24"

func announceVia(from bmp.BMPPeerHeader, next string, path ...uint32) string {
	return monitor(from, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{
		bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{
			bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, path), bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SET, []uint32{77, 78}),
		}),
		must(bgp.NewPathAttributeNextHop(ip(next))),
	}, nlri(changing)))
}

func TestPlannersHearOfChangesAndTheRestBecomeHints(t *testing.T) {
	local := *bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_LOCAL_RIB, 0, 0, ip("0.0.0.0"), 64496, ip("192.0.2.1"), 1)
	accepted, vrf := peer, local
	accepted.Flags, vrf.PeerDistinguisher = bmp.BMP_PEER_FLAG_POST_POLICY, 7
	down := func(h bmp.BMPPeerHeader) string {
		return string(must(bmp.NewBMPPeerDownNotification(h, bmp.BMP_PEER_DOWN_REASON_REMOTE_NO_NOTIFICATION, nil, nil).Serialize()))
	}
	first := func(h bmp.BMPPeerHeader) string { return announceVia(h, "192.0.2.2", 1, 9) }
	second := func(h bmp.BMPPeerHeader) string { return announceVia(h, "192.0.2.3", 2, 2, 2, 9) }
	const change = "192.0.2.2 [1 9] to 192.0.2.3 [2 9]"
	for name, c := range map[string]struct {
		table, later []string
		moves        []string
		hints        string
	}{
		"a Loc-RIB":                  {[]string{first(local)}, []string{second(local)}, []string{change}, ""},
		"with the router's own AS":   {[]string{first(local)}, []string{announceVia(local, "192.0.2.3", 64496, 2, 9)}, []string{change}, ""},
		"a new prefix":               {nil, []string{second(local)}, nil, changing},
		"a Loc-RIB that starts anew": {[]string{first(local)}, []string{down(local), second(local)}, nil, changing},
		"a neighbour after policy":   {[]string{first(accepted)}, []string{second(accepted)}, []string{change}, ""},
		"one that is lost":           {[]string{first(accepted)}, []string{down(accepted)}, []string{"192.0.2.2 [1 9] to * []"}, "192.0.2.2"},
		"one beside a Loc-RIB":       {[]string{first(accepted), first(local)}, []string{second(accepted)}, nil, changing},
		"one before policy":          {[]string{first(peer)}, []string{second(peer)}, nil, changing},
		"a VRF":                      {[]string{first(vrf)}, []string{second(vrf)}, nil, changing},
	} {
		f, now := unplugged(), time.Now()
		s := f.newSession(ip("192.0.2.1"))
		for _, message := range c.table {
			s.hear(now.Add(-time.Hour), []byte(message))
		}
		f.queue.take(now, batchSize)
		q := &bestpath.Question{Since: []bestpath.Cursor{{Feed: f.Answer(&bestpath.Question{Routers: true}).Routers[0].ID}}}
		f.Answer(q)
		for _, message := range c.later {
			s.hear(now, []byte(message))
		}
		var moves []string
		for _, news := range f.Answer(q).News {
			for _, m := range news.Moves {
				moves = append(moves, fmt.Sprint(m.From.Next, m.From.Path, " to ", m.To.Next, m.To.Path))
			}
		}
		if hints := describe(f.queue.take(now, batchSize)); !slices.Equal(moves, c.moves) || hints != c.hints {
			t.Errorf("%s: the moves are %q and the hints %q, want %q and %q", name, moves, hints, c.moves, c.hints)
		}
	}
}

func TestARouterIsKnownByAllItsAddresses(t *testing.T) {
	f, own := unplugged(), interfaces[0]
	f.inventory.Store(newInventory(slices.Values(interfaces)))
	s, accepted := f.newSession(ip(own.GetAddress())), peer
	accepted.Flags = bmp.BMP_PEER_FLAG_POST_POLICY
	accepted.PeerAddress = ip("192.0.2.9")
	s.hear(time.Now(), []byte(peerUp(0, 0)))
	s.hear(time.Now(), []byte(announceVia(accepted, "192.0.2.9", 1)))
	want := []string{"192.0.2.1"}
	for _, in := range interfaces {
		if in.GetRouter() == own.GetRouter() {
			want = append(want, in.GetAddress())
		}
	}
	got := f.Answer(&bestpath.Question{Routers: true}).Routers[0]
	for _, addr := range want {
		if !slices.Contains(got.Addrs, route.AddrOf(ip(addr))) || got.AS != 64500 || got.Chosen {
			t.Errorf("the router is %+v, and should have %s", got, addr)
		}
	}
}
