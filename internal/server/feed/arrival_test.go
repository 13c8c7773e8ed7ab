package feed

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
)

func TestATableIsWholeAtItsEndOrAPause(t *testing.T) {
	messages := map[rune]string{
		'w': monitor(peer, bgp.NewBGPUpdateMessage(nlri("198.18.1.0/24"), nil, nil)),
		'a': monitor(peer, bgp.NewBGPUpdateMessage(nil, nil, nlri("198.18.1.0/24"))),
		'4': monitor(peer, bgp.NewEndOfRib(bgp.RF_IPv4_UC)),
		'6': monitor(peer, bgp.NewEndOfRib(bgp.RF_IPv6_UC)),
	}
	messages['V'] = monitor(peer, bgp.NewEndOfRib(bgp.RF_IPv4_VPN))
	messages['E'] = monitor(peer, bgp.NewEndOfRib(bgp.RF_EVPN))
	messages['o'] = monitor(peer, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{bgp.NewPathAttributeOrigin(0)}, nil))
	// Each letter is a second. An r is a new prefix, while a and w announce and withdraw the same one.
	// An m is a new prefix of a family that is not read, and an o has an attribute but no route.
	for story, whole := range map[string]bool{
		"rrrrrr": false, "rr6rrrr": false, "rr4rrrr": true, "rr...": true, "rr...rr": false, "rr...rr..": true,
		"rrawawa": true, "rraaaa": true, "awawarr": false, "arwrarwr": false,
		"mrrrrr": false, "rVrrrr": false, "rErrrr": false, "rorrrr": false, "r4mmmm": false, "r4mm..": true, "r4V..": true,
	} {
		f := unplugged()
		s := f.newSession(ip("192.0.2.1"))
		now := s.began
		for i, letter := range story {
			messages['r'] = monitor(peer, bgp.NewBGPUpdateMessage(nil, nil, nlri(fmt.Sprintf("198.19.%d.0/24", i))))
			multicast := must(bgp.NewPathAttributeMpReachNLRI(bgp.RF_IPv4_MC, nlri(fmt.Sprintf("198.19.%d.0/24", i)), ip("192.0.2.2")))
			messages['m'] = monitor(peer, bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{multicast}, nil))
			if m, sent := messages[letter]; sent {
				s.hear(now, []byte(m))
			}
			now = now.Add(time.Second)
		}
		if err := f.announced.arrived(now); (err == nil) != whole {
			t.Errorf("%s: %v", story, err)
		}
		if f.announced.drop(s); f.announced.arrived(now) != nil {
			t.Errorf("%s: a router that has gone is awaited", story)
		}
	}
}

func TestATableThatStallsInsideAMessageIsNotWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := unplugged()
		r, w := io.Pipe()
		defer w.Close()
		go func() { _ = f.readBMP(ip("192.0.2.1"), r) }()
		first := monitor(peer, bgp.NewBGPUpdateMessage(nil, nil, nlri("198.19.1.0/24")))
		second := monitor(peer, bgp.NewBGPUpdateMessage(nil, nil, nlri("198.19.2.0/24")))
		for i, part := range []string{first + second[:20], second[20:], monitor(peer, bgp.NewEndOfRib(bgp.RF_IPv4_UC)) + first[:20]} {
			_, _ = io.WriteString(w, part)
			time.Sleep(time.Minute)
			if err := f.announced.arrived(time.Now()); (err == nil) != (i > 0) {
				t.Errorf("a minute after part %d: %v", i, err)
			}
		}
	})
}

func TestATableThatItsRouterMayHaveStoppedSendingIsNotSynced(t *testing.T) {
	accepted := peer
	accepted.Flags = bmp.BMP_PEER_FLAG_POST_POLICY
	// Each letter is a second, with a route from after policy or from before it. An e ends the first sending of the former.
	for story, synced := range map[string]bool{"ab...b": true, "ba...b": true, "b...a": true, "a...b": false, "aaaaebb": true, "aeaaabb": false, "a...bab": true} {
		f := unplugged()
		s := f.newSession(ip("192.0.2.1"))
		for i, letter := range story {
			if letter == 'e' {
				s.hear(s.began.Add(time.Duration(i)*time.Second), []byte(monitor(accepted, bgp.NewEndOfRib(bgp.RF_IPv4_UC))))
			}
			if from, sent := map[rune]bmp.BMPPeerHeader{'a': accepted, 'b': peer}[letter]; sent {
				s.hear(s.began.Add(time.Duration(i)*time.Second), []byte(announce(from, fmt.Sprintf("198.19.%d.0/24", i+1))))
			}
		}
		if _, err := f.Announced(); (err == nil) != synced {
			t.Errorf("%s: %v", story, err)
		}
	}
}

func TestOneTablesEndDoesNotEndAnotherThatStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := unplugged()
		r, w := io.Pipe()
		defer w.Close()
		go func() { _ = f.readBMP(ip("192.0.2.1"), r) }()
		_, _ = io.WriteString(w, announce(peer, "198.19.1.0/24")+monitor(peer, bgp.NewEndOfRib(bgp.RF_IPv6_UC))+announce(peer, "198.19.2.0/24")[:20])
		time.Sleep(time.Minute)
		if f.announced.arrived(time.Now()) == nil {
			t.Error("half a table counts as whole")
		}
	})
}
