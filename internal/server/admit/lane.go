package admit

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A call's cost is in reads of one shard. lightRate of those a second are never held back: so few are not why the server is busy.
const lightRate, lightBurst = 50, 1024

// lane bounds the calls of one kind that are under way. The bound falls while the server is busy, and rises while it is not.
type lane struct {
	least, most float64
	// queueFor is how long a call waits for its turn before it is refused.
	queueFor time.Duration
	light    *rate.Limiter

	mu     sync.Mutex
	limit  float64
	inside int
	// peak is the most that were inside since the last adjustment.
	peak int
	// queues holds those who wait, by method. The methods take turns, so a flood of one does not keep out another.
	queues []*queue
}

type queue struct {
	method  string
	waiting []chan struct{}
	// begun counts those at the front that have been inside before.
	begun int
}

func newLane(least, most float64, queueFor time.Duration) *lane {
	return &lane{least: least, most: most, queueFor: queueFor, limit: most, light: rate.NewLimiter(lightRate, lightBurst)}
}

func (l *lane) adjust(busy bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if busy {
		l.limit = max(l.least, 0.8*min(l.limit, float64(l.peak)))
	} else {
		l.limit = min(l.most, 1.1*l.limit+0.2)
	}
	l.peak = l.inside
	l.letIn()
}

// enter reports whether a call got its turn. If so, leave must follow.
func (l *lane) enter(ctx context.Context, method string, cost int) bool {
	return l.await(ctx, l.join(method, l.light.AllowN(time.Now(), cost), false), l.queueFor)
}

// await waits for what join returned, for some time at most.
func (l *lane) await(ctx context.Context, turn chan struct{}, most time.Duration) bool {
	if turn == nil {
		return true
	}
	select {
	case <-turn:
		return true
	case <-ctx.Done():
	case <-time.After(most):
	}
	if !l.withdraw(turn) {
		l.leave()
	}
	return false
}

// join returns nil if the call may go ahead, and otherwise a channel that is closed when it may.
// One that has begun goes before those of its method that have not.
func (l *lane) join(method string, light, begun bool) chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if light || l.hasRoom() {
		l.occupy()
		return nil
	}
	i := slices.IndexFunc(l.queues, func(q *queue) bool { return q.method == method })
	if i < 0 {
		i, l.queues = len(l.queues), append(l.queues, &queue{method: method})
	}
	q, turn := l.queues[i], make(chan struct{})
	if begun {
		q.waiting, q.begun = slices.Insert(q.waiting, q.begun, turn), q.begun+1
	} else {
		q.waiting = append(q.waiting, turn)
	}
	return turn
}

// withdraw reports false if the turn has come meanwhile.
func (l *lane) withdraw(turn chan struct{}) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, q := range l.queues {
		if place := slices.Index(q.waiting, turn); place >= 0 {
			if place < q.begun {
				q.begun--
			}
			if q.waiting = slices.Delete(q.waiting, place, place+1); len(q.waiting) == 0 {
				l.queues = slices.Delete(l.queues, i, i+1)
			}
			return true
		}
	}
	return false
}

func (l *lane) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inside--
	l.letIn()
}

func (l *lane) hasRoom() bool { return l.inside < int(l.limit) }

func (l *lane) occupy() {
	l.inside++
	l.peak = max(l.peak, l.inside)
}

func (l *lane) letIn() {
	for l.hasRoom() && len(l.queues) > 0 {
		q := l.queues[0]
		l.occupy()
		close(q.waiting[0])
		q.begun = max(q.begun-1, 0)
		if l.queues, q.waiting = l.queues[1:], q.waiting[1:]; len(q.waiting) > 0 {
			l.queues = append(l.queues, q)
		}
	}
}
