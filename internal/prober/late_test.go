package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestAReplyAfterItsOrderHasEndedIsPassedOnIfItIsNews(t *testing.T) {
	known := path("A B C D E F Z")
	for name, c := range map[string]struct {
		order probe.Order
		truth string
		news  bool
	}{
		"a check":                          {probe.Order{TTLs: [3]uint8{3}}, "A B X D E F Z", true},
		"a remap that carried another hop": {remap(known, 4), "A B X D E F Z", true},
		"a remap that carried that hop":    {remap(known, 4), "A B C D E F Z", false},
	} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			w.answer, w.busy = along(path(c.truth)), true
			usual := w.delays
			w.delays = func(p packet.Probe) []time.Duration {
				if p.TTL == 3 {
					return []time.Duration{maxWait - DefaultStep}
				}
				return usual(p)
			}
			c.order.Tries = 1
			w.measure(c.order)
			w.run(2 * maxWait)
			passed := slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Order == 0 && r.TTL == 3 && r.Hop == path(c.truth).At(3) })
			if passed != c.news {
				t.Errorf("got %+v", w.results)
			}
		})
	}
}
