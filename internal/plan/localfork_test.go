package plan_test

import (
	"fmt"
	"testing"
	"time"
)

func TestABalancerOnLocalAddressesHidesNoChangeAtAnotherVantagePoint(t *testing.T) {
	layout := func(p path) string {
		if fromAms(p) {
			return "192.168.1.1 10.0.0.1|10.0.0.2 " + fork(p)
		}
		return "192.168.1.1 10.0.0.1 " + fork(p)
	}
	other := func(p path) bool { return !fromAms(p) }
	for _, shards := range []int{1, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			play(t, setup{layout: layout, vps: 2, dests: 200, shards: shards}, func(w *world) {
				w.run(time.Minute)
				learnt := w.now
				if w.run(time.Minute); w.changesSince(learnt) > 0 {
					w.Errorf("the balancer still makes changes")
				}
				w.wantEvents(0)
				w.reroute(other, "10.0.0.1", "10.0.0.2")
				w.awaitReach(20*second, w.awaitEvent(20*second, 1), other)
				w.await(time.Minute, "the new routes are stored", func() bool {
					_, old := w.first(func(p path) bool { return other(p) && !w.stored(p).Equal(w.truth(p)) })
					return !old
				})
			})
		})
	}
}
