package digest

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestAPathThatGoesHomeFromTheDetourOfADetourCountsNoLonger(t *testing.T) {
	s := &story{Round: Round{Began: second(0), Closed: second(70)}}
	s.add(1, rerouted, turn{5, rerouted})
	first, _ := wire.ParseTrace(hops("1.1 4.1 9.1", api.Stop_STOP_REACHED))
	trail := &s.Trails[0]
	trail.Settled, trail.Stays = first.Route, append(trail.Stays, route.Stay{Route: first.Route, Times: []route.Time{second(60)}})
	sample, err := Read(s.paths)
	if err != nil {
		t.Fatal(err)
	}
	sample.Follow(s.Round)
	if phases := sample.Phases(1, nil); phases[len(phases)-1] != (Phase{From: second(60)}) {
		t.Errorf("its phases are %v", phases)
	}
}
