//go:build knownissues

package chaos

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestItIsNoticedWhenEveryServerGoesBack(t *testing.T) {
	s := busy(t, 3, 0)
	s.copyDisk()
	acked := len(s.groups[roster.Catalog].acked)
	s.runFor(time.Second)
	lost := len(s.groups[roster.Catalog].acked) - acked
	for _, server := range s.servers {
		server.crash()
		server.disk = server.copies[0]
	}
	for _, server := range s.servers {
		server.start()
	}
	if s.runFor(10 * time.Second); lost > 0 && len(s.leaders(roster.Catalog))+len(s.result.Broken) > 0 {
		t.Errorf("it went on without %d acknowledged entries", lost)
	}
}
