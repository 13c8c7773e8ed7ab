package oncall

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Each router that has the route withdraws it or goes away, in any order. Those that went then come back without it.
func TestAForeignRouteLastsWhileASecondRouterThatHadItIsAway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sideBySide(t)
			r, b := rand.New(rand.NewPCG(seed, 0)), newEdge(t, alert.Config{})
			var feeds, away []asn.Feed
			b.found = asn.Findings{}
			connect := func(f asn.Feed) {
				b.found.Routers, b.found.Whole = append(b.found.Routers, f.Router), append(b.found.Whole, f)
			}
			for i := range 2 + r.IntN(5) {
				feeds = append(feeds, asn.Feed{Router: netip.AddrFrom4([4]byte{192, 0, 2, byte(10 + i)}), Peer: transit.Peer})
				b.announce("198.19.0.0/25", 5, 666)
				b.found.Routes[i].From = feeds[i]
				connect(feeds[i])
			}
			b.pass(6 * surveyEvery)
			for _, i := range r.Perm(len(feeds)) {
				f := feeds[i]
				b.found.Routes = slices.DeleteFunc(b.found.Routes, func(r asn.Route) bool { return r.From == f })
				if r.IntN(2) == 0 {
					away = append(away, f)
					b.found.Routers = slices.DeleteFunc(b.found.Routers, func(a netip.Addr) bool { return a == f.Router })
					b.found.Whole = slices.DeleteFunc(b.found.Whole, func(other asn.Feed) bool { return other == f })
				}
				if r.IntN(2) == 0 {
					b.failOver()
					b.pass(surveyEvery)
				}
			}
			for _, i := range r.Perm(len(away)) {
				b.pass(alert.DefaultHold + 4*surveyEvery)
				b.expect("opened")
				connect(away[i])
			}
			b.pass(alert.DefaultHold + 4*surveyEvery)
			b.expect("opened closed")
		})
	}
}

func TestAForeignRouteAwaitsASecondRoutersPeer(t *testing.T) {
	b, second := newEdge(t, alert.Config{}), asn.Feed{Router: netip.MustParseAddr("192.0.2.9"), Peer: transit.Peer}
	b.announce("198.19.0.0/25", 5, 666)
	b.announce("198.19.0.0/25", 5, 666)
	b.found.Routes[1].From, b.found.Routers, b.found.Whole = second, append(b.found.Routers, second.Router), append(b.found.Whole, second)
	b.pass(6 * surveyEvery)
	b.found.Routes, b.found.Whole, b.found.Down = b.found.Routes[:1], b.found.Whole[:len(b.found.Whole)-1], []asn.Feed{second}
	b.pass(time.Minute)
	b.found.Routes = nil // the first withdraws it
	b.pass(8 * time.Minute)
	b.expect("opened")
	b.pass(time.Minute + 4*surveyEvery)
	b.expect("opened closed")
}
