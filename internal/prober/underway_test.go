package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestTracesOfOnePathNeverOverlap(t *testing.T) {
	older, newer := path("A B C D E F Z"), path("A P C D E F Z")
	w := warmWorld(t)
	w.sent, w.results = nil, nil
	truth, lost := older, 2
	w.answer = func(p packet.Probe) packet.Reply {
		if p.TTL == 6 && lost > 0 {
			lost--
			return packet.Reply{}
		}
		return along(truth)(p)
	}
	w.order(trace(older))
	for len(w.sent) < len(older.Hops) {
		w.step()
	}
	truth = newer
	w.order(trace(older))
	w.sync()
	w.run(5 * time.Second)
	if len(w.results) != 2 {
		t.Fatalf("%d results", len(w.results))
	}
	first, second := w.results[0], w.results[1]
	if !second.Trace.Route.Equal(newer) || first.Began == 0 || first.Began >= first.At || second.Began <= first.At {
		t.Errorf("%v from %d to %d, and then %v from %d", first.Trace.Route, first.Began, first.At, second.Trace.Route, second.Began)
	}
}

func TestAPauseDropsTheTracesThatWaitForAnother(t *testing.T) {
	w := warmWorld(t)
	w.order(trace(path("A B Z")))
	w.order(trace(path("A B Z")))
	w.sync()
	w.run(2 * DefaultStep)
	w.policy = probe.Policy{Version: 2, Paused: true}
	if w.sync(); w.core.backlog.Other != 0 || len(w.core.tracing) != 0 {
		t.Errorf("a backlog of %d, and %d paths being traced", w.core.backlog.Other, len(w.core.tracing))
	}
}
