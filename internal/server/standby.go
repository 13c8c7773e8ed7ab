package server

import (
	"context"
	"runtime"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const standbyEvery = 250 * time.Millisecond

// standBy keeps an atlas ready for each shard that this server is next in line to lead.
func (s *Server) standBy(ctx context.Context) {
	if s.cfg.Strategy == nil {
		keepReady(ctx, s.leaders.All)
	}
}

// successor is a shard that this server may come to lead.
type successor interface {
	// prepare may take seconds.
	prepare(context.Context)
	// sayIfReady sees to it that the shard is handed back only once that will not keep probers waiting.
	sayIfReady()
}

// keepReady prepares the shards one at a time, and meanwhile speaks for all. A server that has restarted takes itself
// for ready until its log shows probers at work, and must take that back before it has caught up.
func keepReady[S successor](ctx context.Context, shards func() []S) {
	repeat := func(do func(S)) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(standbyEvery):
			}
			for _, shard := range shards() {
				do(shard)
			}
		}
	}
	var saying sync.WaitGroup
	defer saying.Wait()
	saying.Go(func() { repeat(S.sayIfReady) })
	repeat(func(shard S) { shard.prepare(ctx) })
}

// follows reports whether another server leads. Otherwise a planner may be about to take the atlas.
func (l *leader) follows() bool {
	leader, known := l.shard.group.Leader()
	return known && leader != l.server.cfg.Advertise
}

func (l *leader) prepare(ctx context.Context) {
	switch s := l.server; {
	case !l.follows():
	case !l.shard.group.Next():
		l.drawing.Store(nil)
	// A failover leaves other shards without a successor just when the planners here have most to do.
	case s.replicas.probing() && len(s.planners) < cap(s.planners):
		var drawing sync.WaitGroup // a pause may end its goroutine
		drawing.Go(func() { _ = s.contain("planner", func() { l.draw(ctx) }, "shard", l.shard.index) })
		drawing.Wait()
	}
}

func (l *leader) sayIfReady() {
	if l.follows() {
		l.sayIfWarm()
	}
}

func (l *leader) sayIfWarm() {
	s := l.server
	l.shard.group.SetWarm(l.drawing.Load() != nil || l.shard.term.Load().live() || !s.replicas.probing() || s.cfg.Strategy != nil)
}

func (l *leader) draw(ctx context.Context) {
	r, group, state := l.server.replicas, l.shard.group, l.shard.state
	var origins *asn.Table
	r.Catalog(func(c *catalog.State) { origins = c.Origins() })
	l.shard.read(func() {
		if table := state.Table(); l.drawing.Load().Due(r.Now(), state, origins) {
			l.drawing.Store(plan.Draw(r.Now(), state, origins, func() {
				group.RUnlock()
				if group.RLock(); state.Table() != table || ctx.Err() != nil || l.shard.term.Load().live() {
					runtime.Goexit()
				}
			}))
		}
	})
}
