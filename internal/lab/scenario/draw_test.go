package scenario

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
)

func TestDrawnScenariosAreValidAndVaried(t *testing.T) {
	kinds, near, flapping := map[EventKind]bool{}, 0, 0
	for seed := range uint64(200) {
		s := parse(t, string(Draw(seed)))
		if s.Seed != seed || len(s.Events) != 6 || !bytes.Equal(Draw(seed), Draw(seed)) {
			t.Fatalf("seed %d gives\n%s", seed, Draw(seed))
		}
		for _, e := range s.Events {
			if kinds[e.Kind] = true; e.At+e.UndoAfter+e.Every*2 >= s.Duration {
				t.Fatalf("with seed %d, %s outlasts the scenario", seed, e.ID)
			}
			near, flapping = near+min(len(e.Near), 1), flapping+e.Repeat/3
		}
	}
	if len(kinds) != 8 || near < 100 || flapping < 50 {
		t.Errorf("%d kinds, %d events near another, and %d that flap", len(kinds), near, flapping)
	}
}

func TestSeedListsAndRanges(t *testing.T) {
	for text, want := range map[string]Seeds{"7": {7}, "1,4-6, 0x10": {1, 4, 5, 6, 16}, "-1": {1<<64 - 1}, "3-1": nil, "1-": nil, "": nil, "0-99999999": nil} {
		var got Seeds
		if err := got.UnmarshalText([]byte(text)); (err != nil) != (want == nil) || err == nil && !slices.Equal(got, want) {
			t.Errorf("%q gives %v and %v, want %v", text, got, err, want)
		}
	}
}

func TestSeedsGiveThePublishedScenarios(t *testing.T) {
	all := sha256.New()
	for seed := range uint64(200) {
		all.Write(Draw(10_000 + seed))
	}
	if got := hex.EncodeToString(all.Sum(nil)); got != "db02abf76cfcd21805f647ae492f9cca16e2e6d2d9f9f3397229d0c236a61a7f" {
		t.Errorf("the scenarios of seeds 10000 to 10199 have changed: their sum is %s", got)
	}
}
