package server

import (
	"cmp"
	"context"
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lead"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
	"changewatch.dev/changewatch/internal/wire"
)

const (
	// roundEvery spaces a shard's log entries. An entry costs far more than the results in it do.
	roundEvery = 20 * time.Millisecond
	// reportsWaiting bounds the reports that wait for the catalog. The planner sends again what is dropped.
	reportsWaiting = 32
)

// leader runs a lead.Leader for each term in which this server leads one shard.
type leader struct {
	server *Server
	shard  *shardReplica
	calls  chan *syncCall
	tasks  chan task
	// turn is held while an operator's entry commits.
	turn chan struct{}
}

// task is something to do with the leader between two rounds.
type task struct {
	run  func(*lead.Leader)
	done chan error
}

// syncCall is a prober's call on its way through a round. Its channel is closed without a reply if the round fails.
type syncCall struct {
	request *probe.SyncRequest
	reply   chan probe.SyncReply
}

func newLeader(s *Server, sh *shardReplica) *leader {
	return &leader{server: s, shard: sh, calls: make(chan *syncCall), tasks: make(chan task), turn: make(chan struct{}, 1)}
}

// sync serves a prober's call.
func (s *Server) sync(ctx context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
	if _, err := wire.ParseVP(string(req.VP)); err != nil {
		return nil, invalid("%w", err)
	}
	l := s.leaders[s.shardOf(req.VP)]
	term := l.shard.term.Load()
	if !term.live() {
		return nil, l.shard.notLeader()
	}
	if err := lead.Check(s.replicas.Now(), req); err != nil {
		return nil, invalid("%w", err)
	}
	call := &syncCall{req, make(chan probe.SyncReply, 1)}
	if err := hand(ctx, l, term, l.calls, call); err != nil {
		return nil, err
	}
	select {
	case reply, ok := <-call.reply:
		if !ok {
			return nil, l.shard.notLeader()
		}
		return &reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// leaderOf tells a prober which server leads its shard, or "" if none is known to.
func (s *Server) leaderOf(_ context.Context, vp *route.VP) (*string, error) {
	name, _ := s.replicas.shards[s.shardOf(*vp)].group.Leader()
	return &name, nil
}

// hand gives v to the leader's goroutine, unless the term ends first.
func hand[T any](ctx context.Context, l *leader, t *term, to chan<- T, v T) error {
	select {
	case to <- v:
		return nil
	case <-t.ctx.Done():
		return l.shard.notLeader()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// do runs f between two rounds, with the shard held still.
func (l *leader) do(ctx context.Context, f func(*lead.Leader)) error {
	term, done := l.shard.term.Load(), make(chan error, 1)
	if !term.live() {
		return l.shard.notLeader()
	}
	if err := hand(ctx, l, term, l.tasks, task{f, done}); err != nil {
		return err
	}
	return <-done
}

func (l *leader) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.shard.elected:
		}
		if t := l.shard.term.Load(); t.live() {
			log := l.server.cfg.Log.With("shard", l.shard.index, "term", t.number)
			log.Debug("leading")
			log.Debug("no longer leading", "cause", l.serve(t))
		}
	}
}

// serve leads until the term ends.
func (l *leader) serve(t *term) error {
	ld, err := l.takeOver(t)
	if err != nil {
		return err
	}
	reports := make(chan event.Report, reportsWaiting)
	defer close(reports)
	go l.report(t, ld, reports)
	for last := time.Now(); ; {
		calls := l.gather(t, ld, last)
		last = time.Now()
		err := l.round(t, ld, calls, reports)
		for _, c := range calls {
			close(c.reply)
		}
		if err != nil {
			return err
		}
	}
}

func (l *leader) takeOver(t *term) (ld *lead.Leader, err error) {
	r, cfg := l.server.replicas, l.server.cfg
	for r.catalog.group.Read(t.ctx) != nil { // a server that has just joined may lead a shard before it holds the catalog
		if !t.live() {
			return nil, t.ctx.Err()
		}
		time.Sleep(leaderPoll)
	}
	// Building a planner takes a while, and holding the catalog for that long would stop every query.
	// So it starts from the origins alone, and the first round briefs it on the rest.
	bare := catalog.New()
	r.Catalog(func(c *catalog.State) { bare.Do(&catalog.Entry{Origins: c.Origins()}) })
	ended := l.during(t, func() {
		ld, err = lead.New(lead.Config{
			Plan: plan.Config{Strategy: cfg.Strategy, Seed: cfg.Seed, HopCap: cfg.HopCap, Shard: l.shard.index, Shards: len(r.shards)},
			Term: probe.Term(t.number), Budget: cfg.Budget,
		}, l.shard.state, bare, r.now())
	})
	return ld, cmp.Or(ended, err)
}

// gather runs tasks and collects calls until the next round is due.
func (l *leader) gather(t *term, ld *lead.Leader, last time.Time) (calls []*syncCall) {
	due := time.NewTimer(time.Until(last.Add(lead.DecideEvery)))
	defer due.Stop()
	for {
		select {
		case c := <-l.calls:
			if calls = append(calls, c); len(calls) == 1 {
				due.Reset(time.Until(last.Add(roundEvery)))
			}
		case task := <-l.tasks:
			task.done <- l.during(t, func() { task.run(ld) })
		case <-t.ctx.Done():
			return calls
		case <-due.C:
			for {
				select {
				case c := <-l.calls:
					calls = append(calls, c)
				default:
					return calls
				}
			}
		}
	}
}

func (l *leader) round(t *term, ld *lead.Leader, calls []*syncCall, reports chan<- event.Report) error {
	r := l.server.replicas
	requests := make([]*probe.SyncRequest, len(calls))
	for i, c := range calls {
		requests[i] = c.request
	}
	var days int
	var common []byte
	r.Catalog(func(c *catalog.State) {
		ld.Brief(c)
		days, common = retainDays(c), c.Setting(commonKey)
	})
	var round *lead.Round
	err := l.during(t, func() {
		if round = ld.Begin(r.now(), requests); round.Entry == nil {
			return
		}
		if days != l.shard.state.RetainDays() {
			round.Entry.RetainDays = days
		}
		var granted []route.VP
		for _, g := range round.Entry.Grants {
			granted = append(granted, g.VP)
		}
		round.Entry.Tracking = welcome(l.shard.state, granted, common)
	})
	if err != nil {
		return err
	}
	if !round.Report.Empty() {
		select {
		case reports <- round.Report:
		default:
		}
	}
	if round.Entry == nil {
		return nil
	}
	outcome, err := propose[shard.Outcome](t.ctx, &l.shard.member, t, round.Entry)
	if err != nil {
		return err
	}
	return l.during(t, func() {
		for i, reply := range ld.Finish(r.now(), round, outcome) {
			calls[i].reply <- reply
		}
	})
}

// during runs f with the shard held still, unless the term is over: the state may since have been replaced.
func (l *leader) during(t *term, f func()) error {
	var live bool
	l.shard.read(func() {
		if live = t.live(); live {
			f()
		}
	})
	if !live {
		return l.shard.notLeader()
	}
	return nil
}

// report takes reports to the catalog in order, and its answers back to the planner.
func (l *leader) report(t *term, ld *lead.Leader, reports <-chan event.Report) {
	for first := range reports {
		entry := &catalog.Entry{Reports: []event.Report{first}}
		for range len(reports) {
			entry.Reports = append(entry.Reports, <-reports)
		}
		outcome, err := l.server.Commit(t.ctx, entry)
		if err != nil {
			continue
		}
		_ = l.do(t.ctx, func(current *lead.Leader) { // fails only once ld is gone
			for i, ids := range outcome.Events {
				if current == ld {
					ld.Assigned(l.server.replicas.now(), entry.Reports[i], ids)
				}
			}
		})
	}
}
