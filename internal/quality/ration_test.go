package quality_test

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/quality"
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
		if w.run(1); !udp {
			w.expect("")
		}
		for _, d := range w.state.Degradations {
			if !d.RepliesOnly {
				t.Fatalf("packets are said to be lost before %v", d.Figures.Link.Hop)
			}
		}
		for _, f := range w.sheet.Links {
			if f.Verdicts[quality.Loss] == quality.Here && !slices.Contains(w.sheet.RepliesOnly, f.Link) {
				t.Fatalf("the minute's figures say that packets are lost before %v", f.Link.Hop)
			}
		}
	}
}

// No reply to UDP is safe from a ration, so all that can be said is that replies are missing.
func TestManyRationingRoutersAreNoLossToUDPEither(t *testing.T) { rationEverywhere(t, true) }

func TestLossThatDestinationsBearOutIsCalledLoss(t *testing.T) {
	w := newWorld(t)
	w.loss = shares{'p': 0.15}
	if w.run(1).expect("p"); w.state.Degradations[0].RepliesOnly || len(w.sheet.RepliesOnly) > 0 {
		t.Errorf("it is only %+v", w.state.Degradations[0])
	}
}

func TestALossyLinkIsBlamedThoughTheRoutersBehindItRation(t *testing.T) {
	w := newWorld(t)
	w.rationed, w.loss = shares{'q': 0.8, 'r': 0.8}, shares{'p': 0.15}
	if w.run(3); len(w.state.Degradations) != 1 {
		t.Errorf("there are %d degradations", len(w.state.Degradations))
	}
}
