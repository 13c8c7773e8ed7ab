package server

import (
	"errors"
	"runtime/debug"
	"time"
)

// restartAfter spaces the restarts of a planner or pool whose fault comes back at once.
const restartAfter = time.Second

var errPanicked = errors.New("it panicked")

// contain runs a part whose state can be worked out again from the logs, and which the caller throws away if it panics.
// Every shard's planner hears of an event at once, so a panic that ended the process would end a majority of servers.
// Whatever f locks, it must unlock in a deferred call.
func (s *Server) contain(part string, f func(), where ...any) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = errPanicked
			s.metrics.Panicked(part)
			s.cfg.Log.With(where...).Error("a bug ended the "+part+", which will start again; please report it", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	f()
	return nil
}
