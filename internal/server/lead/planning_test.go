package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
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
	c.leader.StartPlanner(c.now(), nil)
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

func TestANewPlannerDrawsNoAtlasIfItIsGivenOneOfItsShard(t *testing.T) {
	c := newCluster(t)
	work := func(d *plan.Drawing) uint64 {
		c.leader.StartPlanner(c.now(), d)
		c.leader.Brief(c.catalog)
		c.leader.Plan(c.now())
		return c.leader.Planner().Work()
	}
	draw := func(of *cluster) *plan.Drawing {
		return plan.Draw(c.now().Time, of.state, c.catalog.Origins(), func() {})
	}
	if none, own, other := work(nil), work(draw(c)), work(draw(newCluster(t))); own != none-200 || other != none {
		t.Errorf("it did work of %d with none, %d with its own, and %d with another state's", none, own, other)
	}
}
