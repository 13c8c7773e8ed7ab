// Package growing has the list in which a server keeps something for each shard.
package growing

import "sync/atomic"

// List only grows. One goroutine at a time may add to it, while any others read it without a lock.
type List[T any] struct{ items atomic.Pointer[[]T] }

// All returns the items so far, for reading only.
func (l *List[T]) All() []T {
	if items := l.items.Load(); items != nil {
		return *items
	}
	return nil
}

// At returns one of them.
func (l *List[T]) At(i int) T { return l.All()[i] }

// Add adds one at the end.
func (l *List[T]) Add(item T) { l.items.Store(new(append(l.All(), item))) }
