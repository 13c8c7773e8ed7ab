package lead

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// planning belongs to the planner's loop.
type planning struct {
	Planner
	decided, reported lease.Mono
	// yielded is when Plan last left probers waiting, if it has yet to catch up with them.
	yielded lease.Mono
	// calling is set from a Report until its Hear.
	calling bool
	// learnt is set once the planner has had the catalog's events. The numbers say how much else it has had.
	learnt                             bool
	hinted, excluded, version, revised uint64
	// shown holds the events that clients were told of since the last decision, and that have a ledger here.
	shown []event.ID
	// orphans go with the next decision.
	orphans []shard.EventUpdate
	// unseen are the events of the topology that have changed since then.
	unseen []*event.Event
	// requests holds the paths that operators have lately asked to be traced.
	requests requests
}

// want is a prober's call for orders.
type want struct {
	vp      *shard.VantagePoint
	budget  int
	backlog probe.Backlog
}

// StartPlanner makes a planner that starts from the shard alone, as a new leader's does, in place of any before it.
// It does nothing while that one's last decisions are uncommitted. Otherwise Brief must follow. The drawing may be nil.
func (l *Leader) StartPlanner(now Now, drawing *plan.Drawing) (started bool) {
	l.tray.with(func() {
		if started = !l.tray.uncommitted; started {
			l.tray.forgetPlanner()
		}
	})
	if !started {
		return false
	}
	cfg := l.cfg.Plan
	cfg.Drawing, cfg.Lost = drawing, max(l.cfg.Lost, l.state.LostAt())
	cfg.FirstOrder, l.nextOrder = l.nextOrder, l.nextOrder+1
	l.planning = planning{decided: now.Mono, reported: now.Mono, requests: newRequests()}
	if l.cfg.Strategy != nil {
		l.planning.Planner = l.cfg.Strategy.NewPlanner(cfg, l.state, now.Time)
	} else {
		l.planning.Planner = ownPlanner{plan.New(cfg, l.state, now.Time)}
	}
	return true
}

func (l *Leader) learn(now route.Time) {
	var n news
	l.tray.with(func() { n, l.tray.news.events = l.tray.news, nil })
	p := &l.planning
	for _, e := range n.events {
		p.revised = max(p.revised, e.Revised)
		if e.Status == event.Open && !ofTopology(e) && e.Shown > p.version && !l.state.Watermark().Knows(e.Shown) && l.state.Event(e.ID) != nil {
			p.shown = append(p.shown, e.ID)
		}
	}
	if !p.learnt && n.briefed {
		p.orphans = orphans(l.state, n.events)
	}
	if l.cfg.Restore != 0 { // it hears of these once the catalog has closed them too
		n.events = slices.DeleteFunc(n.events, func(e *event.Event) bool { return outran(l.state, e) })
	}
	var unseen []*event.Event
	n.events, unseen = divide(n.events)
	p.unseen = append(p.unseen, unseen...)
	first := !p.learnt && n.briefed // even with no events, it then recalls what the shard has of old ones
	p.learnt, p.version = true, n.version
	p.Describe(n.origins, n.weights)
	if own, ok := p.Planner.(ownPlanner); ok {
		own.ShareWith(n.placement.Span)
		own.Watch(n.watchlist)
		own.Discount(n.passing)
	}
	if n.rules.ExcludedVersion > p.excluded {
		p.excluded = n.rules.ExcludedVersion
		p.Exclude(now, n.rules.Excludes)
	}
	if len(n.events) > 0 || first {
		p.Learn(now, n.events)
	}
	for _, h := range n.hints {
		if h.Number > p.hinted && now.Sub(h.At) <= catalog.HintLife {
			p.Hint(now, h.At, h.Hint)
		}
		p.hinted = max(p.hinted, h.Number)
	}
}

func (l *Leader) observe(now route.Time) {
	if !l.planning.learnt {
		l.learn(now)
	}
	var stored [][]shard.Finding
	l.tray.with(func() { stored, l.tray.findings = l.tray.findings, nil })
	for _, findings := range stored {
		l.planning.requests.observe(findings)
		l.planning.Observe(now, findings)
		l.pause()
	}
}

// pause returns the time after it, or zero if the planner takes none.
func (l *Leader) pause() lease.Mono {
	if l.cfg.Plan.Pause == nil {
		return 0
	}
	return l.cfg.Plan.Pause()
}

// planSlice is how long orders keep decisions and the pool waiting. A roll call lasts seconds, and takes several turns of each.
const planSlice = 10 * time.Millisecond

// Plan gives the planner the results that have been stored, and has it make orders for the probers that asked.
// It reports whether some must wait for the next call. However slow the other work is, orders get half of the time.
func (l *Leader) Plan(now Now) (more bool) {
	slice := planSlice
	if l.planning.yielded != 0 {
		slice = max(slice, now.Mono-l.planning.yielded)
	}
	l.planning.yielded = 0
	var hungry []*Prober
	var tracing [][]route.Addr // taken before the results, so that no path is let go ahead of its trace's
	var unanswered [][]probe.OrderID
	l.tray.with(func() {
		hungry, l.tray.hungry = l.tray.hungry, nil
		for _, p := range hungry {
			tracing, unanswered = append(tracing, p.tracing), append(unanswered, p.unanswered)
		}
	})
	l.observe(now.Time)
	began := l.pause()
	slice = max(slice, began-now.Mono)
	for i, p := range hungry {
		var w want
		var inHand []route.Addr
		l.tray.with(func() { w, inHand, p.inHand = *p.want, p.inHand, nil })
		l.planning.Adopt(now.Time, w.vp, inHand)
		l.planning.Inherit(w.vp, tracing[i])
		l.askAgain(now.Time, w.vp, unanswered[i])
		orders := l.planning.Orders(now.Time, w.vp, w.budget, w.backlog)
		for i := range orders {
			l.nextOrder = max(l.nextOrder, orders[i].ID+1)
			l.planning.requests.ordered(now.Time, w.vp.Name, &orders[i])
		}
		// On a busy server this is long after the call began, and orders that seem old are dropped.
		made := max(now.Mono, l.pause())
		l.tray.with(func() {
			if len(p.orders) > 0 {
				orders = append(p.orders, orders...)
			}
			p.orders, p.ordered, p.want = orders, made, nil
		})
		if rest := hungry[i+1:]; len(rest) > 0 && began != 0 && made-began >= slice {
			l.planning.yielded = made
			l.tray.with(func() { l.tray.hungry = append(rest, l.tray.hungry...) })
			return true
		}
	}
	return false
}

// Due reports whether it is time to Decide.
func (l *Leader) Due(now Now) bool {
	var uncommitted bool
	l.tray.with(func() { uncommitted = l.tray.uncommitted })
	return !uncommitted && now.Mono-l.planning.decided >= DecideEvery
}

// Decide has the planner decide, if that is Due. The decisions go into the next round.
func (l *Leader) Decide(now Now) {
	if !l.Due(now) {
		return
	}
	l.planning.decided = now.Mono
	l.observe(now.Time)
	l.learn(now.Time)
	d := l.planning.Decide(now.Time)
	d.Shown, l.planning.shown = l.planning.shown, nil
	d.Events, l.planning.orphans = append(d.Events, l.planning.orphans...), nil
	d.Events, l.planning.unseen = append(d.Events, igp.Account(l.state, l.planning.unseen, func() { l.pause() })...), nil
	l.tray.with(func() {
		l.tray.decidedUpTo, l.tray.revised = l.planning.version, l.planning.revised
		if l.tray.work = l.planning.Work(); !d.Empty() {
			l.tray.decisions, l.tray.uncommitted = &d, true
		}
	})
}

// Decided reports whether decisions wait for a round.
func (l *Leader) Decided() (waiting bool) {
	l.tray.with(func() { waiting = l.tray.decisions != nil })
	return waiting
}

// Work returns the planner's Work at its latest decision. Anyone may call it.
func (l *Leader) Work() (work uint64) {
	l.tray.with(func() { work = l.tray.work })
	return work
}

// Report returns what to tell the pool, or nil if no call is due. Hear must follow. Both belong to the planner's loop.
func (l *Leader) Report(now Now) *Report {
	p := &l.planning
	if p.calling || now.Mono-p.reported < ExchangeEvery {
		return nil
	}
	p.calling, p.reported = true, now.Mono
	return p.Report(now.Time)
}

// Hear ends a call to the pool. News is nil if the call failed, in which case the pool may or may not have had the report.
func (l *Leader) Hear(now Now, sent *Report, news *News) {
	l.planning.calling = false
	l.planning.Hear(now.Time, sent, news)
}

// Planner gives the planner's loop access to Request, Why and Work.
func (l *Leader) Planner() Planner { return l.planning.Planner }
