package lead

import (
	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// planning belongs to the planner's loop.
type planning struct {
	*plan.Planner
	origins *asn.Table
	decided lease.Mono
	// learnt is set once the planner has had the catalog's events. The numbers say how much else it has had.
	learnt           bool
	hinted, excluded uint64
}

// want is a prober's call for orders.
type want struct {
	vp      *shard.VantagePoint
	budget  int
	backlog probe.Backlog
}

func (l *Leader) learn(now route.Time) {
	var n news
	l.tray.with(func() { n, l.tray.news.events = l.tray.news, nil })
	p := &l.planning
	p.origins, p.learnt = n.origins, true
	if n.rules.ExcludedVersion > p.excluded {
		p.excluded = n.rules.ExcludedVersion
		p.Exclude(now, n.rules.Excludes)
	}
	if len(n.events) > 0 {
		p.Learn(now, n.events)
	}
	for _, h := range n.hints {
		if h.Number > p.hinted && now.Sub(h.At) <= catalog.HintLife {
			p.Hint(now, h.Hint)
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
		l.planning.Observe(now, findings)
		l.pause()
	}
}

func (l *Leader) pause() {
	if l.cfg.Plan.Pause != nil {
		l.cfg.Plan.Pause()
	}
}

// Plan gives the planner the results that have been stored, and has it make orders for the probers that asked.
func (l *Leader) Plan(now Now) {
	var hungry []*Prober
	l.tray.with(func() { hungry, l.tray.hungry = l.tray.hungry, nil })
	l.observe(now.Time)
	for _, p := range hungry {
		var w want
		var inHand []route.Addr
		l.tray.with(func() { w, inHand, p.inHand = *p.want, p.inHand, nil })
		l.pause()
		l.planning.Adopt(now.Time, w.vp, inHand)
		orders := l.planning.Orders(now.Time, w.vp, w.budget, w.backlog)
		l.tray.with(func() { p.orders, p.ordered, p.want = append(p.orders, orders...), now.Mono, nil })
	}
}

// Due reports whether it is time to Decide.
func (l *Leader) Due(now Now) bool {
	var uncommitted bool
	l.tray.with(func() { uncommitted = l.tray.uncommitted })
	return !uncommitted && now.Mono-l.planning.decided >= DecideEvery
}

// Decide has the planner decide, if that is Due, and returns what the catalog's leader must hear.
// The decisions go into the next round.
func (l *Leader) Decide(now Now) event.Report {
	if !l.Due(now) {
		return event.Report{}
	}
	l.planning.decided = now.Mono
	l.observe(now.Time)
	l.learn(now.Time)
	d, report := l.planning.Decide(now.Time)
	l.tray.with(func() {
		if l.tray.work = l.planning.Work(); !d.Empty() {
			l.tray.decisions, l.tray.uncommitted = &d, true
		}
	})
	return report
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

// Assigned takes the catalog's answer to a report. It belongs to the planner's loop.
func (l *Leader) Assigned(now Now, r event.Report, ids []event.ID) {
	l.planning.Assigned(now.Time, r, ids)
}

// Planner gives the planner's loop access to Request, Why and Work.
func (l *Leader) Planner() *plan.Planner { return l.planning.Planner }
