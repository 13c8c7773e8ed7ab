package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
)

// restore has the cluster go on from its present state some hours later, and runs it for a while.
func (s *scene) restore(meanwhile func(), d time.Duration) {
	s.now = s.now.Add(5 * time.Hour)
	meanwhile()
	s.catalog.Do(catalog.Opening(s.now, s.now, 7))
	s.failOver()
	for range d / time.Second {
		if err := s.watcher.retell(s.t.Context()); err != nil {
			s.t.Fatal(err)
		}
		s.run(time.Second)
	}
}

func TestAnOutageThatOutlivesARestoreIsAnnouncedAgain(t *testing.T) {
	sideBySide(t)
	for mended, want := range map[bool]string{false: "opened opened", true: "opened closed"} {
		s := newScene(t, cut)
		s.vanish(60, 2)
		s.run(time.Minute)
		s.expect("opened")
		s.restore(func() {
			if mended {
				s.mend(s.loose)
			}
		}, 5*time.Minute)
		s.expect(want)
	}
}

func TestASilentSiteThatOutlivesARestoreIsAnnouncedAgain(t *testing.T) {
	sideBySide(t)
	for online, want := range map[bool]string{false: "opened opened", true: "opened closed"} {
		s := newSites(t)
		s.probing[0].Online = false
		s.run(pastUnheard)
		s.restore(func() { s.probing[0].Online = online }, 5*time.Minute)
		s.expect(want)
	}
}

func TestARestoreOfLongAgoIsNoNews(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.catalog.Do(catalog.Opening(s.now, s.now, 7))
	s.skip(time.Hour)
	s.vanish(60, 2)
	s.run(time.Minute)
	s.restore(func() {}, 5*time.Minute)
	s.expect("opened")
}
