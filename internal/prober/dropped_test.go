package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestATraceThatIsGivenUpPassesOnTheRepliesThatWereNews(t *testing.T) {
	for truth, want := range map[string]int{"A X C D Z": 1, "A B C D Z": 0} {
		w := warmWorld(t)
		w.sent, w.results = nil, nil
		w.answer = func(p packet.Probe) packet.Reply {
			if len(w.sent) > 2 { // the prober's own link fails
				return packet.Reply{}
			}
			return along(path(truth))(p)
		}
		w.order(trace(path("A B C D Z")))
		w.run(30 * time.Second)
		untrue := func(r probe.Result) bool { return r.Order != 0 || r.TTL != 2 || r.Hop != addr("X") }
		if len(w.results) != want || slices.ContainsFunc(w.results, untrue) {
			t.Errorf("on %s: got %+v", truth, w.results)
		}
	}
}

func TestOneLostPacketDoesNotKeepASilentHopBeforeTheDestination(t *testing.T) {
	w, truth, lost := warmWorld(t), path("A B C Z"), false
	w.answer = func(p packet.Probe) packet.Reply {
		if p.TTL == 4 && !lost {
			lost = true
			return packet.Reply{}
		}
		return along(truth)(p)
	}
	if got := w.measure(trace(path("A B C * Z"))); !got.Route.Equal(truth) {
		t.Errorf("got %v", got.Route)
	}
}
