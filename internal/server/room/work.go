package room

import (
	"context"
	"time"
)

// workWait is how long a call waits for room to work in. It leaves time to answer while the answer is current.
const workWait = 5 * time.Second

// Work claims memory that an answer needs only while it is worked out. The server's own work, such as alerts,
// bounds itself and never queues behind callers. A live stream waits for as long as it takes.
func Work(ctx context.Context, bytes int64) (done func(), err error) {
	c, admitted := ctx.Value(claimKey{}).(*claim)
	if !admitted {
		return func() {}, nil
	}
	if c.space != c.room.spaces[live] {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, workWait)
		defer cancel()
	}
	s := c.room.spaces[working]
	if bytes = min(bytes, s.size); s.free.Acquire(ctx, bytes) != nil {
		return nil, s.full()
	}
	return func() { s.free.Release(bytes) }, nil
}
