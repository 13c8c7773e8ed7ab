//go:build knownissues

package oncall

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestAQuietRerouteHidesNoOutageElsewhereThatIsLargeOrRefused(t *testing.T) {
	for name, begin := range quietOfDrains {
		for stop, paths := range map[api.Stop]int{api.Stop_STOP_DARK: 10, api.Stop_STOP_UNREACHABLE: 3} {
			t.Run(name+" "+api.Name(stop), func(t *testing.T) {
				s := begin(t)
				s.drainAndCut(paths, stop, 2, 7, 66)
				s.expect("opened")
			})
		}
	}
}

func TestAnOutageIsNotToldAsTheRerouteThatBeginsWithIt(t *testing.T) {
	s := newScene(t, bank)
	s.drainAndCut(3, api.Stop_STOP_DARK, 2, 7, 66)
	if summary := s.expect("opened")[0].GetSummary(); !strings.Contains(summary, "192.0.2.66") {
		t.Error(summary)
	}
}
