package query

import (
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/admit"
	"changewatch.dev/changewatch/internal/store/event"
)

// An open event's count asks every shard, and a larger cluster has more readers too. So those who come while one count is
// under way share the next. It begins after they have all asked, and is as fresh as one of their own.

const (
	// fewShards can all be asked for each reader.
	fewShards = 16
	// countPatience is how long a count waits for the one before, which a shard without a quorum may hold up for seconds.
	countPatience = 100 * time.Millisecond
)

type sharedCounts struct {
	mu            sync.Mutex
	running, next map[countKey]*sharedCount
}

type countKey struct {
	round
	shards int
}

type sharedCount struct {
	done chan struct{}
	// ended is false if the reader that made the count left before it was whole.
	ended bool
	sum   tally
	asOf  route.Time
	err   error
}

func newSharedCounts() *sharedCounts {
	return &sharedCounts{running: map[countKey]*sharedCount{}, next: map[countKey]*sharedCount{}}
}

// sharesCounts reports whether an event's count is one that readers share.
func (a *answer) sharesCounts(e *event.Event, f filter) bool {
	return !e.Counted() && f.empty() && len(a.omitted) == 0 && a.countShards() > fewShards
}

// sharedSums is sums for one such event. It needs nothing of the catalog, which the reader must confirm.
func (a *answer) sharedSums(events []*event.Event, _ filter) ([]tally, error) {
	key, all := countKey{roundOf(events[0]), a.countShards()}, a.counts
	for a.ctx.Err() == nil {
		all.mu.Lock()
		c, before := all.next[key], all.running[key]
		first := c == nil
		if first {
			c = &sharedCount{done: make(chan struct{})}
			all.next[key] = c
		}
		all.mu.Unlock()
		var err error
		if first {
			err = a.countForAll(events, key, c, before)
		} else {
			err = a.awaitCount(c, nil)
		}
		if err != nil {
			return nil, err
		}
		if c.ended {
			if c.err == nil {
				a.drawsOn(c.asOf)
			}
			return []tally{c.sum}, c.err
		}
	}
	return nil, a.ctx.Err()
}

// countForAll returns an error only if this reader could not wait. Another then counts.
func (a *answer) countForAll(events []*event.Event, key countKey, c, before *sharedCount) (err error) {
	all := a.counts
	if before != nil {
		err = a.awaitCount(before, time.After(countPatience))
	}
	all.mu.Lock()
	delete(all.next, key)
	all.running[key] = c
	all.mu.Unlock()
	defer func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if close(c.done); all.running[key] == c {
			delete(all.running, key)
		}
	}()
	if err != nil {
		return err
	}
	// Its age must not be that of this reader's catalog, which the others confirm for themselves.
	own := &answer{Service: a.Service, ctx: a.ctx, counted: key.shards, confirmed: true}
	var sums []tally
	if sums, c.err = own.gather(events, filter{}); c.err == nil {
		c.sum, c.asOf = sums[0], own.age()
	}
	c.ended = a.ctx.Err() == nil
	return nil
}

func (a *answer) awaitCount(c *sharedCount, limit <-chan time.Time) error {
	return admit.Aside(a.ctx, func() error {
		select {
		case <-c.done:
		case <-limit:
		case <-a.ctx.Done():
			return a.ctx.Err()
		}
		return nil
	})
}
