package outage_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/alert/outage"
)

func TestPathsThatTwoOpenEventsInferCountOnce(t *testing.T) {
	cuts := make(outage.Cuts, 3)
	cuts[0].Event, cuts[0].Earlier, cuts[0].Paths = 2, 1, 12
	cuts[1].Event, cuts[1].Inferred = 1, 588
	cuts[2].Event, cuts[2].Inferred = 2, 588
	if cuts.InferOnce(); cuts.Most().Paths != 600 {
		t.Errorf("600 paths count as %d", cuts.Most().Paths)
	}
}
