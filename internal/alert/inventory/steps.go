package inventory

import (
	"context"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// stepsKept is how long a count of the steps is used for. Routes change all the time, but hardly their steps.
const stepsKept = 3 * time.Second

// stepCounts remembers the latest count, which asks every shard.
type stepCounts struct {
	mu     sync.Mutex
	of     any
	at     time.Time
	counts map[route.Step]int
}

// steps returns how many paths come to some hops by each step, for reading only. The hops are the same whenever of is.
func (d *Book) steps(ctx context.Context, of any, hops []route.Addr) (map[route.Step]int, error) {
	c := &d.stepCounts
	c.mu.Lock()
	counts, kept := c.counts, c.of == of && time.Since(c.at) < stepsKept
	c.mu.Unlock()
	if kept {
		return counts, nil
	}
	counts, err := d.Host.CountSteps(ctx, hops)
	if err == nil {
		c.mu.Lock()
		c.of, c.at, c.counts = of, time.Now(), counts
		c.mu.Unlock()
	}
	return counts, err
}

// Unseen counts the times that paths pass between two of an inventory's routers by others that do not show.
func (d *Book) Unseen(ctx context.Context, inv Table) (paths int, _ error) {
	if len(inv.Bits) == 0 {
		return 0, nil
	}
	counts, err := d.steps(ctx, &inv.sorted[0], inv.sorted)
	for step, n := range counts {
		if inv.Skips(step) {
			paths += n
		}
	}
	return paths, err
}
