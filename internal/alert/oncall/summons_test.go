package oncall

import (
	"testing"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/recovery"
)

// undoUnseen has an event cut off paths that nobody traces, and five that are traced back at its end. That leaves their old routes current.
func (s *scene) undoUnseen(paths int) {
	s.refuse("ams", paths)
	for _, p := range s.paths {
		p.NewRoute.Predicted, p.Route = true, p.GetOldRoute()
	}
	s.refuse("fra", 5)
	s.run(alert.DefaultWait)
	s.mend(s.paths[paths:])
	s.end(undone)
}

func TestACurrentRouteFromBeforeAnOutageShowsNoReturn(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.undoUnseen(10)
	s.run(2 * alert.DefaultHold)
	s.expect("opened")
	s.mend(s.summoned(10))
	s.run(describeEvery)
	s.expect("opened closed")
}

func TestEnoughTracesAfterARepairSpeakForTheRest(t *testing.T) {
	sideBySide(t)
	for dark, want := range map[int]string{0: "opened closed", 4: "opened"} {
		s := newScene(t, cut)
		s.undoUnseen(200)
		s.run(describeEvery)
		traced := s.summoned(recovery.LeastWitnesses)
		s.mend(traced)
		for _, p := range traced[:dark] {
			p.Route = s.way(2)
		}
		s.run(alert.DefaultHold)
		s.expect(want)
	}
}
