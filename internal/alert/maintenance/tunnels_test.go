package maintenance

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

func hop(host byte) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, host})) }

func (s *story) CountSteps(context.Context, []route.Addr) (map[route.Step]int, error) {
	return map[route.Step]int{{From: hop(101), To: hop(104)}: len(s.paths)}, nil
}

// load gives a core whose two ways are by the window's hop, at some metric, and around it at 20.
func (s *story) load(metric uint32, freshFor time.Duration) {
	link := func(a string, near byte, b string, far byte, metric uint32) igp.Link {
		return igp.Link{A: igp.End{Router: a, Addr: hop(near), Metric: metric}, B: igp.End{Router: b, Addr: hop(far), Metric: metric}}
	}
	routers := []igp.Router{{ID: "in", Addrs: []route.Addr{hop(101)}}, {ID: "p"}, {ID: "q"}, {ID: "out", Addrs: []route.Addr{hop(104)}}}
	t, err := igp.New(routers, []igp.Link{link("in", 2, "p", 3, metric), link("p", 10, "out", 11, 1), link("in", 12, "q", 13, 20), link("q", 14, "out", 15, 1)})
	s.check(err)
	for key, value := range map[string]any{inventory.TopologyKey: igp.Record{Topology: t}, inventory.HeardKey: inventory.Heard{At: s.Now, FreshFor: freshFor}} {
		_, err := s.keeper.Change(s.Context(), key, func(route.Time, []byte) ([]byte, error) { return codec.Marshal(value) })
		s.check(err)
	}
}

func TestAHiddenLinkThatIsLeftDrainedGivesNoAllClear(t *testing.T) {
	for name, c := range map[string]struct {
		metric   uint32
		freshFor time.Duration
		away     uint32
	}{"restored": {1, time.Hour, 0}, "given another metric": {5, time.Hour, 0}, "drained": {1000, time.Hour, 30}, "stale": {1, time.Second, 30}} {
		s := newStory(t, 30)
		s.load(1, time.Hour)
		s.check(s.keeper.Step(t.Context()))
		s.load(c.metric, c.freshFor)
		if got := s.end(); got.GetPaths() != c.away {
			t.Errorf("%s: the count is %v", name, got)
		}
	}
}
