package server

import (
	"context"
	"runtime"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/lead"
)

// turnLength is how long a planner keeps a core while others may be waiting for it.
// Work that pauses more often than this gets no less of the cores for it.
const turnLength = 10 * time.Millisecond

// do runs f on the planner's goroutine, with the shard held still.
func (l *leader) do(ctx context.Context, asker probe.Asker, f func(*lead.Leader)) error {
	if term := l.shard.term.Load(); term.live() {
		if ran, err := l.tasks.do(ctx, term.ctx.Done(), asker, f); ran || err != nil {
			return err
		}
	}
	return l.shard.notLeader()
}

// keepPlanning runs one planner after another until the term ends. Results are saved between them too.
func (o *office) keepPlanning() {
	// The planner's atlas is lost with the term. A server that was only paused would otherwise take the shard straight back.
	o.sayIfWarm()
	context.AfterFunc(o.term.ctx, o.sayIfWarm)
	for o.term.live() {
		_ = o.server.contain("planner", o.plan, "shard", o.shard.index)
		select {
		case <-o.term.ctx.Done():
		case <-time.After(restartAfter):
		}
	}
}

// plan runs a new planner until the term ends, unless it is too soon to start one.
func (o *office) plan() {
	r, started := o.server.replicas, false
	if _ = o.planning(func() { started = o.lead.StartPlanner(r.now(), o.drawing.Swap(nil)) }); !started {
		return
	}
	r.Catalog(o.lead.Brief)
	answers, ticks := make(chan answer, 1), time.NewTicker(lead.DecideEvery/4)
	defer ticks.Stop()
	life, end := context.WithCancel(o.term.ctx)
	defer end()
	routers := o.newCanvass()
	decided, heard := o.server.metrics.PlannerGaps("decide"), o.server.metrics.PlannerGaps("pool")
	hear := func(a answer) {
		o.step(func() { o.lead.Hear(r.now(), a.sent, a.news) })
		heard()
	}
	for {
		select {
		case <-o.term.ctx.Done():
			return
		case a := <-answers:
			hear(a)
		case a := <-routers.answers:
			routers.hear(a)
		case <-o.tasks.waiting:
			o.step(func() {}) // before the orders, which may be for these
		case <-o.stored:
		case <-ticks.C:
		}
		// A busy loop always has something else to select.
		for range len(answers) {
			hear(<-answers)
		}
		for range len(routers.answers) {
			routers.hear(<-routers.answers)
		}
		if o.lead.Due(r.now()) {
			o.decide()
			decided()
		}
		o.step(func() {
			if o.lead.Plan(r.now()) {
				o.stored.raise()
			}
		})
		o.planned.raise()
		o.report(answers)
		routers.ask(life)
	}
}

func (o *office) decide() {
	o.deciding.Store(true)
	defer o.deciding.Store(false)
	o.step(func() { o.lead.Decide(o.server.replicas.now()) })
	if o.lead.Decided() {
		o.decided.raise()
	}
}

// step is planning for one part of the loop's turn. The calls that have come meanwhile follow it on the same core.
func (o *office) step(f func()) {
	_ = o.planning(func() { // if the term is over, so is the loop
		f()
		o.tasks.serve(o.lead)
	})
}

// planning is during for the planner's goroutine, which first waits for one of the planners' cores.
func (o *office) planning(f func()) error {
	o.awaitTurn()
	defer o.endTurn()
	return o.during(f)
}

func (o *office) awaitTurn() {
	o.server.planners <- struct{}{}
	o.turnBegan = time.Now()
}

func (o *office) endTurn() { <-o.server.planners }

// pause lets go of the shard for a moment, so that results are saved while the planner works.
// Once the term is over the state may be another, so the planner's goroutine ends here.
func (o *office) pause() time.Duration {
	o.shard.group.RUnlock()
	if time.Since(o.turnBegan) > turnLength {
		o.endTurn()
		o.awaitTurn()
	}
	o.shard.group.RLock()
	if !o.term.live() {
		runtime.Goexit()
	}
	return o.server.replicas.mono()
}

// answer is how a call to the pool ended.
type answer struct {
	sent *lead.Report
	news *lead.News
}

// report starts a call to the pool, if one is due.
func (o *office) report(answers chan<- answer) {
	var sent *lead.Report
	o.step(func() { sent = o.lead.Report(o.server.replicas.now()) })
	if sent != nil {
		go func() { answers <- answer{sent, o.server.exchange(o.term.ctx, sent)} }()
	}
}
