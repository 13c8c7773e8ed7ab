package chaos

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestBusyServersHoldNoElectionAndADeadOneIsStillReplaced(t *testing.T) {
	eachCluster(t, func(t *testing.T, s *steady) {
		s.beacons = true
		starveAll := func(longest, lasts time.Duration) {
			for _, server := range s.servers {
				s.starve(server, longest, lasts)
			}
		}
		before := s.result.Counts["elections"]
		for _, longest := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
			s.starve(s.servers[0], longest, 10*time.Second)
			s.runFor(10*time.Second + 2*longest)
		}
		starveAll(400*time.Millisecond, 10*time.Second)
		if s.runFor(22 * time.Second); s.result.Counts["elections"] != before {
			t.Errorf("%d elections with no fault", s.result.Counts["elections"]-before)
		}

		s.pause = 0
		s.restartLater(s.servers[0], 4*time.Second)
		if s.runFor(12 * time.Second); s.pause > 1500*time.Millisecond {
			t.Errorf("once the load had ended, a death paused writes for %v", s.pause)
		}

		s.starve(s.servers[0], 400*time.Millisecond, 5*time.Second)
		s.runFor(5 * time.Second)
		s.pause, s.written = 0, slices.Repeat([]time.Duration{s.now}, len(s.written))
		s.servers[0].crash()
		if s.runFor(8 * time.Second); s.pause > 4*time.Second {
			t.Errorf("the death of a busy server paused writes for %v", s.pause)
		}
	})
}

func TestShardsAreHandedBackOneAtATimeAndOnlyWhenWarm(t *testing.T) {
	eachCluster(t, func(t *testing.T, s *steady) {
		victim := s.servers[1]
		led := func() (ids []roster.Group) {
			for _, r := range victim.life.replicas {
				if r.term != 0 {
					ids = append(ids, r.id)
				}
			}
			return ids
		}
		setWarm := func(ids []roster.Group, warm bool) {
			for _, id := range ids {
				victim.life.node.SetWarm(id, warm)
			}
		}
		owed := led()
		victim.crash()
		s.runFor(3 * time.Second)
		victim.start()
		setWarm(owed, false)
		if s.runFor(8 * time.Second); len(led()) > 0 || !victim.life.node.Next(owed[0]) {
			t.Fatalf("while cold it leads %v, and is next: %v", led(), victim.life.node.Next(owed[0]))
		}
		for have := range len(owed) {
			setWarm(owed, true)
			for end := s.now + 3*time.Second; len(led()) == have && s.now < end; {
				s.runFor(100 * time.Microsecond)
			}
			setWarm(led(), false) // it has yet to settle in
			if s.runFor(3 * time.Second); len(led()) != have+1 {
				t.Fatalf("after %d of %v, it took %v", have, owed, led())
			}
		}
		if !slices.Equal(led(), owed) {
			t.Errorf("it leads %v, not %v", led(), owed)
		}
	})
}
