package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/maintenance"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestAFailureIsNotSaidToGoOnBeforeItIsWatchedAgain(t *testing.T) {
	t.Parallel()
	for closing, mended := range map[string]bool{"goes on": false, "was undone": true} {
		s := newScene(t, alert.Rule{Name: "any", MinPaths: 1})
		s.watcher.setup.Load().Hold = new(shortHold)
		s.move("ams", 10, s.way(2, 3, 99), s.way(2, 4, 99))
		s.run(20 * time.Second)
		s.lapses = map[route.VP][]watched.Lapse{"ams": {{From: s.now, To: s.now.Add(time.Hour + time.Minute)}}}
		s.now = s.now.Add(time.Hour)
		s.run(70 * time.Second)
		if s.expect("opened"); mended {
			s.undo(1, 0)
		}
		s.run(maintenance.CatchUp + describeEvery)
		if summary := s.expect("opened closed")[1].GetSummary(); !strings.Contains(summary, closing) {
			t.Errorf("the closing says: %s", summary)
		}
	}
}
