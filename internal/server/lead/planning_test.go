package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

// slowCluster has a planner in each of whose pauses a hook runs, as the other loop would.
func slowCluster(t *testing.T, paused *func()) (*cluster, *caller) {
	c, p := newCluster(t), newCaller(1, "a")
	c.leader.cfg.Plan.Pause = func() time.Duration {
		if *paused != nil {
			(*paused)()
		}
		return c.mono
	}
	c.leader.StartPlanner(c.now())
	p.orders(c)
	return c, p
}

// call is a sync in which the planner has no turn.
func (p *caller) call(c *cluster) []probe.Order {
	r := c.leader.Open(c.now(), []*probe.SyncRequest{p.request(c)})
	c.leader.Stored(r, c.state.Do(r.Entry, c.rows))
	replies := c.leader.Acknowledge(c.now(), r)
	c.leader.Deliver(r, replies)
	return p.accept(c, replies[0]).Orders
}

func TestOrdersThatWereLongInTheMakingAreDelivered(t *testing.T) {
	var paused func()
	c, p := slowCluster(t, &paused)
	p.call(c)
	paused = func() { c.mono, paused = c.mono+3*ordersKeep, nil }
	if c.leader.Plan(c.now()); len(p.call(c)) == 0 {
		t.Error("the prober got no orders")
	}
}
