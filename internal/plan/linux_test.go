package plan_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// transit is the network of the incidents. Of its 52 destinations, the fourth ten never answer.
func transit(p path) string {
	edge := map[bool]string{true: "v-ams a1", false: "v-" + string(p.vp) + " a2"}[p.vp == "ams"]
	switch p.origin() {
	case 0, 1, 2:
		return edge + " a3 p1 f1"
	case 3:
		return edge + " a3 p1 f1 drop"
	}
	return edge + " a3"
}

var udpProvider = setup{layout: transit, dests: 52, discovered: true, source: packet.Source{
	V4: route.AddrOf(netip.MustParseAddr("198.18.1.2")), Flow: packet.DefaultFlow(packet.UDP),
}}

// rationLikeLinux gives all but the first hops six errors at once for each vantage point, and then one a second. Two hosts have all the destinations.
func (w *world) rationLikeLinux() {
	type pair struct {
		vp   route.VP
		host route.Addr
	}
	spent := map[pair]time.Duration{}
	w.errors = func(now time.Duration, on path, hop route.Addr) bool {
		if hop == w.hop("v-"+string(on.vp)) {
			return true
		} else if hop == on.addr() {
			hop = path{dest: on.dest / 40}.addr()
		}
		until := max(spent[pair{on.vp, hop}], now-6*second) + second
		if until <= now {
			spent[pair{on.vp, hop}] = until
		}
		return until <= now
	}
}

func TestLinuxsRationsMakeNoEventForProbersOfUDP(t *testing.T) {
	play(t, udpProvider, func(w *world) {
		w.run(30 * second)
		w.rationLikeLinux()
		w.run(time.Minute)
		w.wantEvents(0)
	})
}
