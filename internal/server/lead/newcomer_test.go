package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A restored cluster takes results before it gives a lease.
func TestAProberThatTheBackupLacksGetsTheCommonListAndKeepsItsSpool(t *testing.T) {
	for name, emptied := range map[string]bool{"newer than the backup": false, "its shard was salvaged empty": true} {
		c := restored(t, probe.Process{Nonce: 1}, time.Minute, 5, 7)
		added := c.catalog.Do(&catalog.Entry{Now: start, Edit: &edit.Edit{Add: []route.Addr{host(9, 1), host(9, 2)}}})
		c.catalog.Do(&catalog.Entry{Now: start, ForgetEdits: added.Edit})
		if emptied {
			c.state, c.rows = shard.NewInMemory()
			c.leader, _ = New(c.leader.cfg, c.state, c.catalog, c.now())
		}
		call := lease.NewHolder("new", probe.Process{Nonce: 2}, 0).Request(c.mono)
		call.Batches = []probe.Batch{{Epoch: 1, Seq: 1, Results: []probe.Result{{Order: 1, Dest: host(9, 1), At: start, TTL: 1, Hop: host(0, 1)}}}}
		if reply := c.round(&call)[0]; reply.Epoch != 0 || len(reply.Acked) != 1 {
			t.Fatalf("%s: the reply is %+v", name, reply)
		}
		if paths := c.state.VP("new").Routes.Tracked().GetCardinality(); paths != 2 || c.stored[1] != 1 {
			t.Errorf("%s: it tracks %d paths, and its result was stored %d times", name, paths, c.stored[1])
		}
	}
}
