package score

import (
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
)

func TestAPathThatTakesABalancersWaysByTurnsHasNotChanged(t *testing.T) {
	net, err := build(strings.Replace(shiftText, "noise: none", "noise: {per_packet_balancers: 0.2, churn: 0}", 1))
	if err != nil {
		t.Fatal(err)
	}
	var sprayed network.Paths
	for vp := range net.VPs {
		sprayed = append(sprayed, roaring.New())
		for d := range net.Dests {
			was, is := net.RouteAt(0, vp, d), net.After(net.Occurrences[0], vp, d)
			if len(was.Others) > 0 && was.Equal(is.Route) && len(was.Others) == len(is.Others) && !net.Stale().Has(vp, d) && sprayed[vp].IsEmpty() {
				sprayed[vp].AddInt(d)
			}
		}
	}
	p := newPlayer(net, cheats{alsoReport: sprayed, alsoProve: true})
	if r, _ := p.play(t, p, true); r.FalseChanged == 0 || r.FalseChanged != sprayed.Count() || r.ChangedByLostWay > 0 {
		t.Errorf("%d were called changed:\n%s", sprayed.Count(), show(r))
	}
}
