package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/event"
)

// These are floods of requests and hints, and hints that are easily missed.

func (w *world) ordered(since time.Duration, rule func(startedOrder) bool) bool {
	return slices.ContainsFunc(w.started, func(o startedOrder) bool { return o.at >= since && o.Purpose != probe.Watch && rule(o) })
}

func TestAFloodOfRequestsHoldsUpNoEventAndEndsWithItsCallers(t *testing.T) {
	play(t, setup{vps: 1, dests: 1000}, func(w *world) {
		w.run(warmUp)
		for round := range 5 {
			if round == 1 {
				w.failWest()
			}
			for p := range w.paths(everywhere) {
				w.request(p)
			}
			w.run(probe.OrderLife)
		}
		w.awaitReach(0, w.awaitEvent(0, 1), west)
		w.run(30 * second)
		if w.ordered(w.now-20*second, func(o startedOrder) bool { return o.Purpose == probe.Request }) {
			w.Error("paths are traced that nobody has asked after for many seconds")
		}
	})
}

func TestABusySpeakersHintsHoldUpNoOthers(t *testing.T) {
	hint := func(speaker uint32, dest int) event.Hint {
		return event.Hint{Prefix: netip.PrefixFrom(path{dest: dest}.addr().IP(), 32).String(), Speaker: speaker}
	}
	play(t, setup{vps: 1, dests: 12_000, budget: 300}, func(w *world) {
		w.run(warmUp)
		next := 100
		churn := func(d time.Duration) {
			for end := w.now + d; w.now < end; w.run(tick) {
				for range 5 {
					next++
					w.hint(hint(1, next))
				}
			}
		}
		churn(5 * second)
		for dest := range 10 {
			since := w.now
			w.hint(hint(2, dest))
			if churn(2 * second); !w.ordered(since, func(o startedOrder) bool { return o.dest == dest }) {
				w.Fatalf("the quiet speaker's hint number %d was not probed", dest)
			}
		}
	})
}

func TestALinksHintProbesTheFewPathsThatCrossIt(t *testing.T) {
	layout := func(p path) string {
		switch {
		case p.dest < 5:
			return "v1 a1 b1 x1"
		case p.dest%2 == 0:
			return fmt.Sprintf("v1 a1 c%d x1", p.dest%8)
		}
		return fmt.Sprintf("v1 d%d b1 x1", p.dest%8)
	}
	for _, ends := range []string{"a1 b1", "b1 a1"} {
		t.Run(ends, func(t *testing.T) {
			play(t, setup{layout: layout, vps: 1, dests: 2000, budget: 40}, func(w *world) {
				for range 5 {
					w.run(10 * second)
					since := w.now
					w.hint(event.Hint{Hops: w.hops(ends)})
					if w.run(second); !w.ordered(since, func(o startedOrder) bool { return o.dest < 5 && o.TTLs[0] >= 3 }) {
						w.Fatal("no probe crossed the link")
					}
				}
			})
		})
	}
}

func TestAHintAtAnASInWhichOnlyDestinationsAnswerProbesThose(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.hint(event.Hint{AS: 70042})
		if w.run(second); !w.ordered(warmUp, func(o startedOrder) bool { return o.origin() == 42 }) {
			w.Error("the hint was not probed")
		}
	})
}
