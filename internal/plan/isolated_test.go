package plan_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestASiteThatIsCutOffIsOneEventHoweverItsRouterAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 15 s")
	}
	fromAms := func(p path) bool { return p.vp == "ams" }
	for _, c := range []struct {
		cut    string
		ration int
	}{{"v-ams deny", 0}, {"v-ams deny", 1}, {"v-ams deny", 10}, {"v-ams drop", 0}, {"v-ams drop", 1}, {"v-ams lost", 0}, {"v-ams u-ams deny", 1}, {"v-ams u-ams lost", 1}} {
		for _, s := range []setup{{dests: 220, budget: 300, discovered: true}, {dests: 1000}} {
			s.layout = func(p path) string { return strings.Replace(fork(p), " a1", fmt.Sprintf(" u-%s a1", p.vp), 1) }
			t.Run(fmt.Sprint(c, s.dests), func(t *testing.T) {
				play(t, s, func(w *world) {
					w.run(warmUp + 20*second)
					if c.ration > 0 {
						w.quotas[w.hop("v-ams")], w.quotas[w.hop("u-ams")] = &quota{perSecond: c.ration}, &quota{perSecond: c.ration}
					}
					undo := w.reroute(fromAms, "v-ams u-ams", c.cut)
					id := w.awaitEvent(30*second, 1)
					w.awaitReach(20*second, id, fromAms)
					w.run(60 * second)
					w.awaitStatus(0, id, event.Open)
					w.awaitReach(0, id, fromAms)
					undo()
					w.awaitStatus(30*second, id, event.Undone)
					w.run(30 * second)
					if len(w.events()) != 1 {
						w.Errorf("want one event:\n%s", w)
					}
				})
			})
		}
	}
}

func TestASiteThatIsCutOffOverTheIPVersionOfAFewPathsIsAnEvent(t *testing.T) {
	layout := func(p path) string {
		if overIPv6(p) {
			return fmt.Sprintf("2001:db8::1 2001:db8::2 2001:db8::3:%d 2001:db8::4:%d", p.dest%8, p.dest%64)
		}
		return fmt.Sprintf("v-%s a1 w-%d x-%d", p.vp, p.dest%8, p.dest%64)
	}
	play(t, setup{vps: 1, dests: 40_100, budget: 300, noOrigins: true, layout: layout}, func(w *world) {
		w.run(warmUp + 20*second)
		undo := w.reroute(overIPv6, "2001:db8::2", "drop")
		id := w.awaitEvent(20*second, 1)
		w.awaitReach(20*second, id, overIPv6)
		undo()
		w.awaitStatus(30*second, id, event.Undone)
	})
}

func TestPathsAreTracedAsSoonAsTheirIPVersionIsCutOff(t *testing.T) {
	play(t, setup{vps: 1, dests: 40_100, budget: 300}, func(w *world) {
		w.run(warmUp + 20*second)
		// Dated ahead, it stands for some seconds against the prober's own reports.
		m, now := w.agents["ams"].member, w.moment().Time
		m.state.Do(&shard.Entry{Now: now, Heard: []shard.Heard{{VP: "ams", At: now.Add(5 * second), Doing: watched.Watching, Severed: probe.IPv6}}}, m.rows)
		w.started = nil
		w.run(5 * second)
		traced := slices.DeleteFunc(w.started, func(o startedOrder) bool { return o.Kind == probe.Check || o.Dest.IP().Is4() })
		if len(traced) < 8 {
			w.Errorf("%d paths were traced", len(traced))
		}
	})
}
