package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

var fifteen = alert.Rule{Name: "large", MinUnreachable: 15}

func TestAnOutageThatSpreadsInStepsTooSmallForARulePages(t *testing.T) {
	summary := secondHole(t, 2, fifteen).expect("opened")[0].GetSummary()
	if !strings.Contains(summary, "Event 1: 10 paths unreachable") || !strings.Contains(summary, "Event 2: 10 paths unreachable") {
		t.Errorf("it says: %s", summary)
	}
}

func TestSmallOutagesAtTwoRoutersAreNotSummed(t *testing.T) {
	secondHole(t, 5, fifteen).expect("")
}

func TestStepsHoldTheirAlertForAsLongAsTheirSumMatches(t *testing.T) {
	for name, mend := range map[string]func(*scene){
		"the first": func(s *scene) {
			s.mend(s.earlierPaths)
			s.earlier.Status, s.earlier.ClosedAt = undone, wire.Stamp(s.now)
		},
		"the second": func(s *scene) {
			s.mend(s.paths)
			s.end(undone)
		},
	} {
		for _, lasting := range []time.Duration{0, 40 * time.Minute} {
			s := secondHole(t, 2, fifteen)
			s.skip(lasting)
			s.run(pastHold)
			s.expect("opened")
			mend(s)
			s.run(2 * alert.DefaultHold)
			if list := s.state().List(s.now).GetAlerts(); len(list) != 1 || list[0].GetClosedAt() == nil {
				t.Errorf("%s is mended after %v, and the alerts are %v", name, lasting, list)
			}
		}
	}
}
