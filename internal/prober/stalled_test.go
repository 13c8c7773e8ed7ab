package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestADeadGatewayLeavesOtherPathsTheirShareOfTheBudget(t *testing.T) { loseGateway(t, false, 2) }

func TestADeadGatewayOfSeveralLeavesOtherPathsTheirShare(t *testing.T) { loseGateway(t, true, 2) }

// Two packets in three wait 3 s in the host, which cannot say beforehand which.
func TestAProberSaysHowMuchOfItsBudgetWaitingPacketsTake(t *testing.T) {
	w, last := warmWorld(t), 0
	var queued []sentProbe
	for began := w.now; w.now < began+40*time.Second; w.sent = nil {
		w.checks(9, probe.Watch, 1)
		w.core.Held(w.now+DefaultStep, len(queued))
		w.step()
		queued = slices.DeleteFunc(queued, func(p sentProbe) bool { return w.now-p.at >= 3*time.Second })
		for _, p := range w.sent {
			if w.rand.IntN(3) > 0 {
				queued = append(queued, p)
			}
			if w.now > began+30*time.Second {
				last++
			}
		}
	}
	if left, rate := probe.DefaultBudget-w.core.Request(w.now).Withheld, last/10; left > rate*5/4 || left < rate*3/4 {
		t.Errorf("it sends %d packets a second, and says that it can send %d", rate, left)
	}
	for range 2 * time.Second / DefaultStep {
		w.core.Held(w.now, 0)
		w.step()
	}
	if withheld := w.core.Request(w.now).Withheld; withheld != 0 {
		t.Errorf("%d are still withheld", withheld)
	}
}

// The host keeps the packets for a dead gateway for 3 s, and then drops them. When it is back they all leave at once.
// Of a multipath route it cannot say which gateway a packet will take, until one that it was asked about has waited.
func loseGateway(t *testing.T, multipath bool, behind int) {
	const dead = 20 * time.Second
	w := warmWorld(t)
	var wire, queued []sentProbe
	back := w.now + dead
	waits := func(dest route.Addr) bool { return w.now < back && dest != numbered(0) }
	asked, tried := map[route.Addr]bool{}, map[route.Addr]bool{}
	w.core.cfg.Stalled = func(dest route.Addr) bool {
		asked[dest] = true
		return (!multipath || tried[dest]) && waits(dest) && len(queued) > 0
	}
	healthy, turn := 0, 0
	for w.sent = nil; w.now < back+2*time.Second; w.sent = nil {
		for range 3 {
			w.checks(1, probe.Watch, 1)
			for range 2 {
				turn++
				w.order(probe.Order{Purpose: probe.Watch, Dest: numbered(1 + turn%behind), TTLs: [3]uint8{1}})
			}
		}
		w.core.Held(w.now+DefaultStep, len(queued))
		if w.step(); w.now >= back {
			for _, p := range queued {
				wire = append(wire, sentProbe{p.Probe, w.now})
			}
			queued = nil
		} else if len(queued) > 0 && w.now-queued[0].at >= 3*time.Second {
			queued = nil
		}
		for _, p := range w.sent {
			if waits(p.Dest) {
				queued, tried[p.Dest] = append(queued, p), asked[p.Dest]
			} else if wire = append(wire, p); w.now < back {
				healthy++
			}
		}
	}
	const fair = probe.DefaultBudget / 3
	if rate, most := healthy/int(dead/time.Second), busiestSecond(wire); rate < fair*8/10 || most > probe.DefaultBudget {
		t.Errorf("the healthy path had %d packets a second, of its %d, and the wire up to %d", rate, fair, most)
	}
}
