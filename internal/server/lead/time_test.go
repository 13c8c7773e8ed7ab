package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestANewLeaderIsNeverBehindItsProbers(t *testing.T) {
	for _, behind := range []time.Duration{5 * time.Millisecond, 900 * time.Millisecond, 30 * time.Second} {
		c, p := newCluster(t), newCaller(1, "a")
		p.syncFor(c, time.Second)
		c.elect()
		call := p.request(c)
		if e := c.leader.Begin(Now{call.Now.Add(-behind), c.mono}, []*probe.SyncRequest{call}).Entry; e.Now < call.Now {
			t.Errorf("the prober's clock must stand still for %v", call.Now.Sub(e.Now))
		}
	}
}
