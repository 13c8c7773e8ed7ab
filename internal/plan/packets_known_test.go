//go:build knownissues

package plan_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// A balancer sends the new packets another way. This network cannot tell packets apart, so the path moves as they change.
func TestGivingAPathOtherPacketsMakesNoEvent(t *testing.T) {
	play(t, setup{vps: 1, dests: 200}, func(w *world) {
		listed := path{"ams", 40}
		w.list(10*second, listed.dest)
		w.run(warmUp + 20*second)
		row := watchlist.Row{Prefix: netip.PrefixFrom(listed.addr().IP(), 32), Interval: 10 * second, Shape: &probe.Shape{Protocol: probe.TCP, Port: 443}}
		data, _ := codec.Marshal([]watchlist.Row{row})
		w.tell(catalog.Entry{Swap: &catalog.Swap{Key: watchlist.Setting, Old: w.catalog.Setting(watchlist.Setting), New: data}})
		w.reroute(func(p path) bool { return p == listed }, "w2", "w3")
		w.run(time.Minute)
		w.wantEvents(0)
	})
}
