package prober

// queue is a first-in, first-out ring that allocates only to grow.
type queue[T any] struct {
	items      []T // a power of two long
	head, size int
}

func (q *queue[T]) len() int { return q.size }

// at returns the item that has i before it.
func (q *queue[T]) at(i int) *T { return &q.items[(q.head+i)&(len(q.items)-1)] }

func (q *queue[T]) push(v T) {
	if q.size == len(q.items) {
		grown := make([]T, max(16, 2*q.size))
		copy(grown[copy(grown, q.items[q.head:]):], q.items[:q.head])
		q.items, q.head = grown, 0
	}
	q.size++
	*q.at(q.size - 1) = v
}

func (q *queue[T]) pop() (v T) {
	v, *q.at(0) = *q.at(0), v
	q.head, q.size = (q.head+1)&(len(q.items)-1), q.size-1
	return v
}
