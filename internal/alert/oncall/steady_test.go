package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
)

func TestRenamingARuleIsNoAllClear(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.end(settled)
	s.run(5 * time.Minute)
	s.watcher.setup.Load().Rules[0].Name = "renamed"
	s.run(time.Minute)
	s.expect("opened updated")
	s.mend(s.paths)
	s.sitOutHold()
	s.run(time.Minute)
	s.expect("opened updated closed")
}

func TestPathsThatARepairLeftCutOffDoNotPageAsMoved(t *testing.T) {
	sideBySide(t)
	for others, want := range map[int]string{0: "opened", 8: "opened opened"} {
		s := newScene(t, cut, alert.Rule{Name: "moved", MinPaths: 5})
		s.refuse("ams", 40)
		s.run(alert.DefaultWait)
		s.mend(s.paths[10:])
		s.end(undone)
		s.run(25 * time.Second)
		s.sequel(s.paths[:10])
		s.move("fra", others, s.way(2, 3, 99), s.way(2, 4, 99))
		s.run(2 * alert.DefaultHold)
		s.expect(want)
	}
}
