package horizon

import (
	"math"
	"sync"
	"time"
)

// Latest remembers when a replica was last known to be up to date, by the monotonic clock. It is safe for concurrent use.
type Latest struct {
	mu    sync.Mutex
	noted bool
	asked time.Duration
}

// Note records that a linearizable read, which began at asked, has ended.
func (l *Latest) Note(asked time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noted, l.asked = true, max(l.asked, asked)
}

// Moment returns when the latest such read began, which is long ago if there was none.
func (l *Latest) Moment() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.noted {
		return math.MinInt64 / 2
	}
	return l.asked
}
