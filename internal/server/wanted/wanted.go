// Package wanted says whether a call is still to be carried out: its caller is there, and may still make it.
// A context ends some time after that stops being so, which is too late for a write.
package wanted

import (
	"context"
	"time"
)

// Condition returns why a call is no longer wanted, or nil.
type Condition func(context.Context) error

type conditionKey struct{}

// While adds a condition to those that ctx has. The earlier ones are checked last.
func While(ctx context.Context, holds Condition) context.Context {
	earlier := conditionOf(ctx)
	return Only(ctx, func(ctx context.Context) error {
		if err := holds(ctx); err != nil {
			return err
		}
		return earlier(ctx)
	})
}

// Only replaces the conditions that ctx has.
func Only(ctx context.Context, holds Condition) context.Context {
	return context.WithValue(ctx, conditionKey{}, holds)
}

func conditionOf(ctx context.Context) Condition {
	if holds, ok := ctx.Value(conditionKey{}).(Condition); ok {
		return holds
	}
	return func(context.Context) error { return nil }
}

// Check returns nil if the call was still wanted at some moment after Check began.
func Check(ctx context.Context) error {
	if err := conditionOf(ctx)(ctx); err != nil {
		return err
	}
	// After a pause, the deadline's timer may have yet to run.
	if deadline, ok := ctx.Deadline(); ok && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}
