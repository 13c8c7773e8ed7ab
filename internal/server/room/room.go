// Package room admits readers by the memory that their answers will hold, until those have been sent.
// Each kind of answer has room of its own, so slow readers of long ones cannot crowd out the others.
package room

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"
)

// queueFor is how long a call waits for room before it is refused.
const queueFor = time.Second

// space is the room for one kind of answer.
type space struct {
	name string
	size int64
	free *semaphore.Weighted
}

func newSpace(name string, size int64) *space { return &space{name, size, semaphore.NewWeighted(size)} }

func (s *space) full() error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this server is at its limit of %d MiB for %s", s.size>>20, s.name))
}

// Room is one server's. Its Interceptor works only inside Wrap.
type Room struct {
	spaces [kinds]*space
	// turns bounds the long answers that are being encoded. With one on every core, probers' calls would wait.
	turns chan struct{}
}

// New returns an empty Room. docs/api.md states its sizes.
func New() *Room {
	return &Room{
		spaces: [kinds]*space{
			short: newSpace("short answers", 128<<20), live: newSpace("live streams", 128<<20),
			long: newSpace("long answers", 384<<20), working: newSpace("rankings", 256<<20),
		},
		turns: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
	}
}

// claim is what one request holds. It is also its ResponseWriter, since an answer is encoded once it begins to be written.
type claim struct {
	http.ResponseWriter
	room *Room

	space *space
	bytes int64

	mu      sync.Mutex // a stream may be sent from another goroutine
	hasTurn bool
}

type claimKey struct{}

func claimOf(ctx context.Context) *claim { return ctx.Value(claimKey{}).(*claim) }

// Wrap gives back what a request has claimed, when its answer has been sent or its client dropped.
func (r *Room) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		c := &claim{ResponseWriter: w, room: r}
		defer c.release()
		next.ServeHTTP(c, req.WithContext(context.WithValue(req.Context(), claimKey{}, c)))
	})
}

func (c *claim) Write(p []byte) (int, error) {
	c.endTurn()
	return c.ResponseWriter.Write(p)
}

func (c *claim) Flush() { _ = http.NewResponseController(c.ResponseWriter).Flush() } // the next write fails too

// enter waits a short while for the room that an answer is expected to need.
func (c *claim) enter(ctx context.Context, n need) error {
	s := c.room.spaces[n.kind]
	bytes := min(n.bytes, s.size)
	if !s.free.TryAcquire(bytes) {
		ctx, cancel := context.WithTimeout(ctx, queueFor)
		defer cancel()
		if s.free.Acquire(ctx, bytes) != nil {
			return s.full()
		}
	}
	c.space, c.bytes = s, bytes
	return nil
}

// resize claims so much instead, and reports whether there was room.
func (c *claim) resize(bytes int64) bool {
	if bytes = min(bytes, c.space.size); bytes < c.bytes {
		c.space.free.Release(c.bytes - bytes)
	} else if bytes > c.bytes && !c.space.free.TryAcquire(bytes-c.bytes) {
		return false
	}
	c.bytes = bytes
	return true
}

// fit claims what an answer turned out to need. It refuses one that there is no room for.
func (c *claim) fit(answer any) error {
	if !c.resize(held(answer.(proto.Message))) {
		return c.space.full()
	}
	return nil
}

func (c *claim) awaitTurn(ctx context.Context) error {
	select {
	case c.room.turns <- struct{}{}:
	case <-ctx.Done():
		return connect.NewError(connect.CodeResourceExhausted, errors.New("this server is busy with other long answers"))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hasTurn = true
	return nil
}

func (c *claim) endTurn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasTurn {
		c.hasTurn = false
		<-c.room.turns
	}
}

func (c *claim) release() {
	if c.endTurn(); c.space != nil {
		c.resize(0)
	}
}
