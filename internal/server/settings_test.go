package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// idleProber holds a lease and measures nothing.
type idleProber struct {
	*lease.Holder
	line  *link.Prober
	began time.Time
}

func newIdleProber(c *servertest.Cluster, vp route.VP, nonce uint64, limit int) *idleProber {
	return &idleProber{lease.NewHolder(vp, probe.Process{Nonce: nonce}, limit), link.NewProber(slices.Clone(c.Addresses), link.New(nil, nil)), time.Now()}
}

// callUntil calls until the prober holds the lease, and done returns true.
func (p *idleProber) callUntil(t *testing.T, what string, done func() bool) {
	t.Helper()
	servertest.Await(t, what, func() bool {
		req := p.Request(time.Since(p.began))
		reply, err := p.line.Sync(t.Context(), &req)
		return err == nil && p.Accept(time.Since(p.began), reply) && p.Epoch() != 0 && done()
	})
}

func TestTheServersBudgetReachesARunningProber(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1, Budget: 200})
	p := newIdleProber(c, "vp", 1, 0)
	p.callUntil(t, "a budget of 200", func() bool { return p.Budget() == 200 })
	for budget, want := range map[int]int{50: 50, 0: probe.DefaultBudget} {
		c.Stop(0)
		c.Configure(0, func(cfg *server.Config) { cfg.Budget = budget })
		c.Run(0)
		p.callUntil(t, fmt.Sprint("a budget of ", want), func() bool { return p.Budget() == want })
	}
}

func TestAProbersCapNeverRaisesTheBudget(t *testing.T) {
	t.Parallel()
	p := newIdleProber(servertest.Start(t, 1, server.Config{Shards: 1}), "vp", 1, 1000)
	p.callUntil(t, "a policy", func() bool { return p.Policy().Version > 0 })
	if p.Budget() != probe.DefaultBudget {
		t.Errorf("the budget is %d", p.Budget())
	}
}
