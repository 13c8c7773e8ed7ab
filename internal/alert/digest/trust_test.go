package digest

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// some returns n paths to a destination that have left 2.1.
func some(n int, dest string, cut, predicted bool, proof *api.Proof) []*api.Path {
	next := hops("1.1 3.1 9.1", api.Stop_STOP_REACHED)
	if cut {
		next = hops("1.1", api.Stop_STOP_UNREACHABLE)
	}
	next.Predicted = predicted
	p := &api.Path{VantagePoint: "ams", Destination: "240.0." + dest, OldRoute: hops("1.1 2.1 9.1", api.Stop_STOP_REACHED), NewRoute: next, Proof: proof}
	return slices.Repeat([]*api.Path{p}, n)
}

func sampleOf(t *testing.T, groups ...[]*api.Path) Sample {
	s, err := Read(slices.Concat(groups...))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAPredictedBreakCountsOnlyAsFarAsTheSamplesOwnProbesBearItOut(t *testing.T) {
	guessedCut, tracedCut, tracedThrough := some(90, "9.1", true, true, nil), some(5, "9.1", true, false, nil), some(5, "9.1", false, false, nil)
	refused, passed := some(5, "9.1", true, true, &api.Proof{Ttl: 2, Hop: "240.0.1.1"}), some(5, "9.1", false, true, &api.Proof{Ttl: 2, Hop: "240.0.3.1"})
	for name, c := range map[string]struct {
		sample               Sample
		unreachable, unknown uint32
	}{
		"its traces got through":   {sampleOf(t, guessedCut, tracedThrough), 0, 90},
		"its checks got through":   {sampleOf(t, guessedCut, passed), 0, 90},
		"its traces were cut off":  {sampleOf(t, guessedCut, tracedCut), 95, 0},
		"half were":                {sampleOf(t, guessedCut, tracedCut, tracedThrough), 50, 45},
		"a refused check is known": {sampleOf(t, guessedCut, refused, tracedThrough), 5, 90},
		"none was probed":          {sampleOf(t, guessedCut), 90, 0},
	} {
		n := len(c.sample)
		x, share := c.sample.Impact(uint32(n)), c.sample.UnreachableShare(uint32(n), func(route.Addr) float64 { return 1 })
		if x.Unreachable != c.unreachable || x.Unknown != c.unknown || share != float64(c.unreachable)/float64(n) {
			t.Errorf("%s: %d unreachable, %d unknown, and a share of %v", name, x.Unreachable, x.Unknown, share)
		}
	}
}

func TestThoseWhoLostPathsAreWorstHit(t *testing.T) {
	dir := directory
	dir.Weight = func(route.Addr) float64 { return 1 }
	s := sampleOf(t, some(10, "9.1", true, false, nil), some(80, "9.2", false, false, nil), some(10, "9.2", true, true, nil))
	if hit := s.CutOff(200, dir); len(hit) != 1 || fmt.Sprint(hit[0].Name, " ", hit[0].Paths) != "odd=1 20" {
		t.Errorf("worst hit: %v", hit)
	}
}
