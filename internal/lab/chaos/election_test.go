package chaos

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestAnElectionWaitsForVotesOnSlowDisks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		servers int
		slow    []int
	}{{3, []int{2}}, {3, []int{1}}, {3, []int{1, 2}}, {4, []int{2, 3}}, {5, []int{1, 2, 3, 4}}} {
		for _, sync := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
			t.Run(fmt.Sprint(c, sync), func(t *testing.T) {
				s := busy(t, c.servers, 0)
				for _, i := range c.slow {
					s.servers[i].drag = sync
				}
				s.runFor(3 * sync)
				old := s.leaders(roster.Catalog)[0]
				term := old.term
				old.crash()
				// The vote and the new leader's first entry may each wait for a write that is under way.
				for end := s.now + 4*sync + 2*time.Second; s.now < end && len(s.leaders(roster.Catalog)) == 0; {
					s.runFor(10 * time.Millisecond) // a slow winner soon hands over, in a later term
				}
				if next := s.leaders(roster.Catalog); len(next) != 1 || next[0].term != term+1 {
					t.Fatalf("the first ballot gave no leader: term %d has become %d", term, catalogAt(s.servers[1]).Term)
				}
				for _, server := range s.servers {
					server.drag = 0
				}
				old.start()
				s.end()
			})
		}
	}
}

func TestAWinnerAmongSlowDisksLastsOrHandsOverOnce(t *testing.T) {
	const sync = 2 * time.Second
	s := busy(t, 3, 0)
	s.servers[1].drag, s.servers[2].drag = sync, sync
	s.runFor(3 * sync)
	old := s.leaders(roster.Catalog)[0]
	term := old.term
	old.crash()
	s.runFor(8*sync + 4*time.Second)
	if now := catalogAt(s.servers[1]).Term; now > term+2 {
		t.Errorf("term %d has become %d", term, now)
	}
}
