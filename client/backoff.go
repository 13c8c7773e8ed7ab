package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// busyFor is how long a call waits for a place while the servers are at a limit.
	// It has to outlast other clients' uploads and listings, which take minutes at full size.
	busyFor      = 3 * time.Minute
	shortestRest = 20 * time.Millisecond
	longestRest  = time.Second
)

// backoff paces a call that servers refuse for being at a limit. The zero value has met no refusal.
type backoff struct {
	refusals int
	began    time.Time
	rest     time.Duration
}

// wait rests after a refusal, and reports whether to try again.
func (b *backoff) wait(ctx context.Context, limit time.Duration) bool {
	if b.refusals++; b.refusals == 1 {
		b.began = time.Now()
	}
	if time.Since(b.began) >= limit {
		return false
	}
	b.rest = min(max(2*b.rest, shortestRest), longestRest)
	return sleep(ctx, b.rest/2+rand.N(b.rest/2)) // so that calls refused together do not return together
}

type refusalsKey struct{}

func refusalsOf(ctx context.Context) int {
	refusals, _ := ctx.Value(refusalsKey{}).(int)
	return refusals
}

// steer has the pool begin one server further on for each refusal, since each server has limits of its own.
func (b *backoff) steer(ctx context.Context) context.Context {
	return context.WithValue(ctx, refusalsKey{}, b.refusals)
}

const (
	// A client repeats refused reads at this pace, after a burst, and once more for every so many that are answered.
	retryEvery      = 100 * time.Millisecond
	retryBurst      = 100
	answersPerRetry = 5
)

// retryBudget is shared by all of a client's reads. Without it, each that a flood offers would be sent again for minutes,
// and the flood would feed itself.
type retryBudget struct {
	mu sync.Mutex
	// next is when the next retry may go.
	next time.Time
}

func (b *retryBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = b.next.Add(-retryEvery / answersPerRetry)
}

// await waits for a retry's turn, and reports false at once if that is over MaxAge away.
func (b *retryBudget) await(ctx context.Context) bool {
	b.mu.Lock()
	wait := max(time.Until(b.next), -retryBurst*retryEvery)
	if wait <= MaxAge {
		b.next = time.Now().Add(wait + retryEvery)
	}
	b.mu.Unlock()
	return wait <= MaxAge && sleep(ctx, wait)
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
