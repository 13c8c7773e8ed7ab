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
	for s.cfg.Strategy == nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(standbyEvery):
		}
		for _, l := range s.leaders.All() {
			l.standBy(ctx)
		}
	}
}

// standBy sees to it that the shard is handed back only once that will not keep probers waiting.
func (l *leader) standBy(ctx context.Context) {
	s, group := l.server, l.shard.group
	switch leader, known := group.Leader(); {
	case !known || leader == s.cfg.Advertise:
		return // a planner may be about to take the atlas
	case !group.Next():
		l.drawing.Store(nil)
	// A failover leaves other shards without a successor just when the planners here have most to do.
	case s.replicas.probing() && len(s.deciders) < cap(s.deciders):
		var drawing sync.WaitGroup // a pause may end its goroutine
		drawing.Go(func() { _ = s.contain("planner", func() { l.draw(ctx) }, "shard", l.shard.index) })
		drawing.Wait()
	}
	l.sayIfWarm()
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
