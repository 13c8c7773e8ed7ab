package replica

import (
	"context"
	"iter"
	"sync"
)

// queue never blocks its producer. Raft's flow control is what keeps it short.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	some  chan struct{}
}

func newQueue[T any]() queue[T] { return queue[T]{some: make(chan struct{}, 1)} }

func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
	select {
	case q.some <- struct{}{}:
	default:
	}
}

// batches yields all that is waiting, again and again, until ctx ends.
func (q *queue[T]) batches(ctx context.Context) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-q.some:
				q.mu.Lock()
				items := q.items
				q.items = nil
				q.mu.Unlock()
				if len(items) > 0 && !yield(items) {
					return
				}
			}
		}
	}
}
