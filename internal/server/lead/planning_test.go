package lead

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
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

func TestSlowOrdersLetOtherWorkGoBetweenProbers(t *testing.T) {
	var paused func()
	c, first := slowCluster(t, &paused)
	callers := []*caller{first}
	for i, vp := range []route.VP{"b", "c", "d", "e"} {
		p := &caller{Holder: lease.NewHolder(vp, probe.Process{Nonce: uint64(i + 2), Seat: string(vp)}, 0)}
		for range 3 {
			p.accept(c, c.round(p.request(c))[0])
		}
		callers = append(callers, p)
	}
	for _, p := range callers {
		p.call(c)
	}
	paused = func() { c.mono += planSlice }
	waiting := func() (vps []route.VP) {
		for _, p := range c.leader.tray.hungry {
			vps = append(vps, p.want.vp.Name)
		}
		return vps
	}
	if more := c.leader.Plan(c.now()); !more || !slices.Equal(waiting(), []route.VP{"b", "c", "d", "e"}) {
		t.Fatalf("after one slice, more is %v and %v wait", more, waiting())
	}
	first.call(c)
	c.mono += 3 * planSlice // a slow decision, for which orders get as long again
	if c.leader.Plan(c.now()); !slices.Equal(waiting(), []route.VP{"e", "vp"}) {
		t.Errorf("after the next, %v wait", waiting())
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
