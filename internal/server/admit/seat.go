package admit

import (
	"context"
	"sync"
	"time"
)

// seat is one read's place in its lane. Several goroutines may work on the read.
type seat struct {
	lane   *lane
	method string

	mu sync.Mutex
	// patience is what is left of its time in the queue.
	patience   time.Duration
	held, over bool
}

type seatKey struct{}

// Aside gives a read's turn to another while it waits for other servers, and then waits for the next.
// That is most of a read's time and takes no core, so a narrow lane would otherwise refuse reads and spare nothing.
func Aside(ctx context.Context, wait func() error) error {
	s, _ := ctx.Value(seatKey{}).(*seat)
	if s == nil {
		return wait()
	}
	s.giveUp(false)
	if err := wait(); err != nil {
		return err
	}
	return s.take(ctx, true)
}

func (s *seat) take(ctx context.Context, begun bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held || s.over {
		return nil
	}
	began := time.Now()
	s.held = s.lane.await(ctx, s.lane.join(s.method, false, begun), s.patience)
	if s.patience -= time.Since(began); !s.held {
		return tooBusy("read", readQueueFor)
	}
	return nil
}

func (s *seat) giveUp(forGood bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held {
		s.lane.leave()
	}
	s.held, s.over = false, s.over || forGood
}
