package catalog

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestWeightsFollowLabels(t *testing.T) {
	s, dest := New(), route.AddrOf(netip.MustParseAddr("192.0.2.1"))
	label := func(labels map[string]string) *Weights {
		s.Do(&Entry{Labels: []Labelled{{dest, labels}}})
		return s.Weights()
	}
	heavy := label(map[string]string{WeightLabel: "2.5"})
	if label(map[string]string{WeightLabel: "2.50", "customer": "acme"}) != heavy {
		t.Error("the view was replaced, though no weight changed")
	}
	if got := weightsOf(s.labels).Of(dest); got != 2.5 {
		t.Errorf("loaded from a checkpoint, the weight is %v", got)
	}
	for text, want := range map[string]float64{"0": 0, "": 1, "NaN": 1, "-3": 1, "Inf": 1, "much": 1} {
		if got := label(map[string]string{WeightLabel: text}).Of(dest); got != want {
			t.Errorf("%q gives a weight of %v", text, got)
		}
	}
	if heavy.Of(dest) != 2.5 {
		t.Error("a view that was handed out has changed")
	}
}
