package limit

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// ErrDisplaced is the cause with which a stream's context ends when it gives way to a newer one.
var ErrDisplaced = unavailable("this server is at its limit of streams, and has ended its oldest: call again with the last cursor")

// watchers are the live streams over HTTP/1, oldest first. Nothing shows that the client of one has stopped: there are
// no pings, and its kernel takes in hours of small messages. So an old one gives way to a newcomer, and comes back if it is awake.
type watchers struct {
	mu  sync.Mutex
	all list.List
}

type watcher struct {
	since time.Time
	end   context.CancelCauseFunc
}

// join returns a context that ends if the stream is displaced.
func (ws *watchers) join(ctx context.Context) (_ context.Context, leave func()) {
	ctx, end := context.WithCancelCause(ctx)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	place := ws.all.PushBack(watcher{time.Now(), end})
	return ctx, func() {
		end(nil)
		ws.mu.Lock()
		defer ws.mu.Unlock()
		ws.all.Remove(place)
	}
}

// displace ends the oldest, and reports whether it was old enough.
func (ws *watchers) displace() bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	oldest := ws.all.Front()
	if oldest == nil || time.Since(oldest.Value.(watcher).since) < StallTimeout {
		return false
	}
	ws.all.Remove(oldest).(watcher).end(ErrDisplaced)
	return true
}
