//go:build knownissues

package oncall

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route/asn"
)

func TestAForeignRouteLastsWhileASecondRouterThatHadItIsAway(t *testing.T) {
	b, second := newEdge(t, alert.Config{}), asn.Feed{Router: netip.MustParseAddr("192.0.2.9"), Peer: transit.Peer}
	b.announce("198.19.0.0/25", 5, 666)
	b.announce("198.19.0.0/25", 5, 666)
	b.found.Routes[1].From, b.found.Routers, b.found.Whole = second, append(b.found.Routers, second.Router), append(b.found.Whole, second)
	if b.pass(12 * surveyEvery); len(b.state().FiringForeign()) != 1 {
		t.Fatal("the route raised no alert")
	}
	b.connect() // only the first is there, and it has withdrawn the route
	if b.pass(2 * alert.DefaultHold); len(b.state().FiringForeign()) == 0 {
		t.Error("it is called over, though the second router has not said so")
	}
}
