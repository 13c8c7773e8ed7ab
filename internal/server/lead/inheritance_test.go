package lead

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAPathIsNotTracedWhileAnEarlierLeadersTraceLasts(t *testing.T) {
	held := host(9, 0)
	for who, wish := range map[string]func(*tracing, *shard.VantagePoint, routeset.Dest, *probe.SyncRequest){
		"an operator": func(c *tracing, _ *shard.VantagePoint, _ routeset.Dest, _ *probe.SyncRequest) { c.ask(0) },
		"an alert": func(c *tracing, vp *shard.VantagePoint, d routeset.Dest, _ *probe.SyncRequest) {
			c.leader.Refresh(c.now().Time, vp, d, 0, probe.Errand{Asker: probe.Undo, After: start})
		},
		"the planner": func(c *tracing, _ *shard.VantagePoint, _ routeset.Dest, req *probe.SyncRequest) {
			mismatch := probe.Result{Dest: held, At: c.now().Time, TTL: 3, Hop: host(7, 0)}
			req.Batches = []probe.Batch{{Epoch: c.p.Epoch(), Seq: 1, Results: []probe.Result{mismatch}}}
		},
	} {
		c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
		c.p.orders(c.cluster)
		c.elect()
		d, _ := c.state.Table().DestOf(held)
		tracedWithin := func(span time.Duration, inherited ...route.Addr) bool {
			for end := c.mono + span; c.mono < end; {
				req := c.p.request(c.cluster)
				if req.Inherited = inherited; req.InHand != nil {
					req.InHand.Dests = inherited
				}
				wish(c, c.state.VP("vp"), d, req)
				if slices.ContainsFunc(c.p.accept(c.cluster, c.round(req)[0]).Orders, func(o probe.Order) bool { return o.Dest == held && o.Kind != probe.Check }) {
					return true
				}
			}
			return false
		}
		if tracedWithin(15*time.Second, held) {
			t.Errorf("%s has the path traced again while it is in hand", who)
		} else if !tracedWithin(5 * time.Second) {
			t.Errorf("%s gets no trace, though the first was given up", who)
		}
	}
}
