package quality_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestManyRationingRoutersThatAreEachSeldomAskedAreNoLoss(t *testing.T) {
	rationEverywhere(t, false)
}

func rationEverywhere(t *testing.T, udp bool) {
	defer func(few []route.VP) { vps = few }(vps)
	vps = nil
	for letter := 'A'; letter <= 'Z'; letter++ {
		vps = append(vps, route.VP(letter))
	}
	w := newWorld(t)
	w.rationed, w.checks = shares{'n': 0.8, 'p': 0.8, 'q': 0.8, 'r': 0.8, 's': 0.8, 't': 0.8, 'u': 0.8}, 2
	w.udp = udp
	for range 10 {
		w.run(1).expect("")
	}
}

func TestALossyLinkIsBlamedThoughTheRoutersBehindItRation(t *testing.T) {
	w := newWorld(t)
	w.rationed, w.loss = shares{'q': 0.8, 'r': 0.8}, shares{'p': 0.15}
	if w.run(3); len(w.state.Degradations) != 1 {
		t.Errorf("there are %d degradations", len(w.state.Degradations))
	}
}

func TestReportsOfTheLastReleaseClearNoLossyLink(t *testing.T) {
	w := newWorld(t)
	w.released, w.loss = true, shares{'p': 0.15}
	if w.run(3); len(w.state.Degradations) != 1 {
		t.Errorf("there are %d degradations", len(w.state.Degradations))
	}
}
