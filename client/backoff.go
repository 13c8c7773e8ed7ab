package client

import (
	"context"
	"math/rand/v2"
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
	select {
	case <-ctx.Done():
		return false
	case <-time.After(b.rest/2 + rand.N(b.rest/2)): // so that calls refused together do not return together
		return true
	}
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
