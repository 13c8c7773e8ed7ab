//go:build knownissues

package plan_test

import "testing"

func TestASiteWhoseGatewayIsDeadIsAnEvent(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		w.run(warmUp + 20*second)
		w.agents["ams"].gatewayDead = true
		w.reroute(fromAms, "v-ams", "drop")
		w.awaitEvent(120*second, 1)
	})
}
