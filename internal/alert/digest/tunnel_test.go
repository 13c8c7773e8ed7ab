package digest

import "testing"

func TestItsOldHopsDoNotShowAPathHomeFromADetourInsideATunnel(t *testing.T) {
	s := &story{Round: Round{Began: second(0), Now: second(180)}}
	s.add(10, home, turn{10, home}, turn{170, home})
	for _, p := range s.paths {
		p.NewRoute.Predicted, p.NewRoute.MeasuredAt = true, nil
	}
	sample, err := Read(s.paths)
	if err != nil {
		t.Fatal(err)
	}
	sample.Follow(s.Round)
	if phases := sample.Phases(10, nil); phases[len(phases)-1].Rerouted != 10 {
		t.Errorf("the phases are %+v", phases)
	}
}
