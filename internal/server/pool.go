package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

const exchangeReport link.Method[lead.Report, lead.News] = PeerPath + "Exchange"

// keepPool runs a pool for each term in which this server leads the catalog.
func (s *Server) keepPool(ctx context.Context) {
	m := &s.replicas.catalog.member
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.elected:
		}
		for t := m.term.Load(); t.live(); time.Sleep(leaderPoll) {
			var ended error
			if err := s.contain("pool", func() { ended = s.runPool(t) }); err != nil {
				ended = err
			}
			if s.cfg.Log.Debug("the pool has ended", "term", t.number, "cause", ended); errors.Is(ended, errPanicked) {
				time.Sleep(restartAfter)
			}
		}
	}
}

// runPool returns when the term ends, an entry fails, shards are added, or events were closed behind the pool's back.
func (s *Server) runPool(t *term) error {
	r := s.replicas
	log := func(e *catalog.Entry) error {
		_, err := propose[catalog.Outcome](t.ctx, &r.catalog.member, t, e, nil)
		return err
	}
	// A restore numbers events from the time of this entry, and until a lone server has been told the time, that is the backup's.
	if err := holdWhile(t.ctx, func() bool { return r.restore() != 0 && r.clock.Waiting() }); err != nil {
		return err
	}
	// Once this has committed, no entry of an earlier pool is still to come.
	if err := log(catalog.Opening(r.Now(), r.clock.Wall(), r.restore())); err != nil {
		return err
	}
	var p *lead.Pool
	shards := r.Shards()
	r.Catalog(func(c *catalog.State) { p = lead.NewPool(s.cfg.Strategy, shards, c, r.Now()) })
	s.pool.Store(p)
	defer s.pool.Store(nil)
	adder := lead.NewAdder(shards)
	s.adder.Store(adder)
	defer s.adder.Store(nil)
	for ticks := time.Tick(lead.DecideEvery); ; {
		select {
		case <-t.ctx.Done():
			return t.ctx.Err()
		case <-ticks:
		}
		if r.Shards() != shards {
			return nil
		}
		if p.Broken() {
			return errPanicked
		}
		var outrun []*event.Event
		if r.Catalog(func(c *catalog.State) { outrun = adder.Outrun(c) }); len(outrun) > 0 {
			return log(&catalog.Entry{Now: r.Now(), Events: outrun})
		}
		r.Catalog(p.Brief)
		e := cmp.Or(p.Decide(r.Now()), &catalog.Entry{Now: r.Now()})
		r.Catalog(func(c *catalog.State) { p.Rule(c, e.Now, e) })
		var counted bool
		if r.Catalog(func(c *catalog.State) { counted = adder.Add(c, e) }); counted || len(e.Events) > 0 {
			if err := log(e); err != nil {
				return err
			}
		}
	}
}

// tellCatalog calls the catalog's leader once, and returns nil if that fails. The caller decides what to say again.
func tellCatalog[Req, Res any](ctx context.Context, s *Server, method link.Method[Req, Res],
	here func(context.Context, *Req) (*Res, error), req *Req,
) (res *Res) {
	ctx, cancel := context.WithTimeout(ctx, lead.ExchangeWait)
	defer cancel()
	switch leader, known := s.replicas.catalog.group.Leader(); {
	case !known:
	case leader == s.cfg.Advertise:
		res, _ = here(ctx, req)
	default:
		res, _ = method.Call(ctx, s.peers, leader, req)
	}
	return res
}

func (s *Server) exchange(ctx context.Context, report *lead.Report) *lead.News {
	return s.mirror.Exchange(s.replicas.mono(), report, func(r *lead.Report) *lead.News {
		return tellCatalog(ctx, s, exchangeReport, s.exchangeHere, r)
	})
}

func (s *Server) exchangeHere(_ context.Context, report *lead.Report) (news *lead.News, err error) {
	if p := s.pool.Load(); p != nil {
		_ = s.contain("pool", func() { news = p.Exchange(s.replicas.Now(), report) })
	}
	if news == nil {
		return nil, s.replicas.catalog.notLeader()
	}
	return news, nil
}
