package cause_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestAnEventOfFormat1WhosePathsGainedAHopIsPlacedAtTheBranch(t *testing.T) {
	example := event.Sighting{Old: via(11, 21, 24, 91), New: via(11, 21, 23, 24, 91)}
	for _, leads := range [][]event.Lead{nil, {{Hop: addr(24)}}} {
		sites := cause.SitesOf(&event.Event{Leads: leads, Example: example})
		if len(sites) != 1 || sites[0].Cell != (cause.Cell{Hop: addr(21), Past: true}) || sites[0].Dark || !sites[0].Cell.Left(example.Old, example.New) {
			t.Errorf("with the leads %v its sites are %+v", leads, sites)
		}
	}
}
