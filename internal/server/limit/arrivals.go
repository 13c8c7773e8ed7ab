package limit

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// A body is late once it has fallen lateAfter behind a pace of leastPace bytes a second.
	lateAfter, leastPace = time.Second, 64 << 10
	latePoll             = lateAfter / 10
)

var (
	errNoRoom = errors.New("there is no room for it")
	errLate   = errors.New("it came too slowly, and others needed its room")
)

// arrivals bounds the bytes of the bodies that are on their way in. Only bytes that have come count,
// and a body that is late gives way to any that waits, so no sender can hold up another.
type arrivals struct {
	size int64

	mu   sync.Mutex
	used int64
	// coming are those whose senders are being waited for.
	coming map[*arrival]bool
	// outsider is one that did not fit, and is not counted. Otherwise bodies that are half in could wait for each other.
	outsider *arrival
	// freed is closed and replaced whenever room is given back.
	freed chan struct{}
}

func newArrivals(size int64) *arrivals {
	return &arrivals{size: size, coming: map[*arrival]bool{}, freed: make(chan struct{})}
}

// arrival is a body that takes room for its bytes as they are read.
type arrival struct {
	io.ReadCloser
	all *arrivals
	// class is the one whose slot it holds.
	class *class
	// patience bounds one wait for room, and cut ends a read that is under way.
	patience func() (context.Context, context.CancelFunc)
	cut      func()

	// The rest is under all.mu.
	held, read int64
	// lag is how far it was behind when the read under way began, at since.
	lag     time.Duration
	since   time.Time
	dropped bool
}

func (b *arrival) Read(p []byte) (int, error) {
	b.all.mu.Lock()
	b.since, b.all.coming[b] = time.Now(), true
	b.all.mu.Unlock()

	n, err := b.ReadCloser.Read(p)

	b.all.mu.Lock()
	delete(b.all.coming, b)
	b.read, b.lag = b.read+int64(n), max(b.lag+time.Since(b.since)-time.Duration(n)*time.Second/leastPace, 0)
	dropped := b.dropped
	b.all.mu.Unlock()
	switch {
	case dropped:
		return n, errLate
	case b.read > tinyRequest && !b.awaitRoom():
		return n, errNoRoom
	}
	return n, err
}

func (b *arrival) awaitRoom() bool {
	freed := b.pay()
	if freed == nil {
		return true
	}
	ctx, cancel := b.patience()
	defer cancel()
	for ; freed != nil && ctx.Err() == nil; freed = b.pay() {
		b.all.dropLate(func(other *arrival) bool { return other.held > 0 })
		select {
		case <-freed:
		case <-time.After(latePoll):
		case <-ctx.Done():
		}
	}
	return freed == nil
}

// pay takes room for all that has been read. If there is none, it returns what to wait on.
func (b *arrival) pay() <-chan struct{} {
	a := b.all
	a.mu.Lock()
	defer a.mu.Unlock()
	switch owed := b.read - b.held; {
	case a.outsider == b:
	case a.used+owed <= a.size:
		a.used += owed
	case a.outsider == nil:
		a.outsider, a.used = b, a.used-b.held
	default:
		return a.freed
	}
	b.held = b.read
	return nil
}

func (b *arrival) release() {
	a := b.all
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.held == 0 {
		return
	}
	if a.outsider == b {
		a.outsider = nil
	} else {
		a.used -= b.held
	}
	b.held = 0
	close(a.freed)
	a.freed = make(chan struct{})
}

// dropLate ends the late bodies that are in the way, and reports whether there were any.
func (a *arrivals) dropLate(inTheWay func(*arrival) bool) (some bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for b := range a.coming {
		if inTheWay(b) && b.lag+time.Since(b.since) >= lateAfter {
			b.cut()
			b.dropped, some = true, true
		}
	}
	return some
}
