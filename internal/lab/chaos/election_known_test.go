//go:build knownissues

package chaos

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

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
