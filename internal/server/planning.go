package server

import (
	"context"
	"runtime"
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lead"
)

// reportsWaiting bounds the reports that wait for the catalog. The planner sends again what is dropped.
const reportsWaiting = 32

// task is something to do on the planner's goroutine.
type task struct {
	run  func(*lead.Leader)
	done chan error
}

// do runs f on the planner's goroutine, with the shard held still.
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

// plan runs the planner until the term ends.
func (o *office) plan() {
	reports := make(chan event.Report, reportsWaiting)
	defer close(reports)
	go o.report(reports)
	r, ticks := o.server.replicas, time.NewTicker(lead.DecideEvery/4)
	defer ticks.Stop()
	for {
		var seat chan<- struct{}
		if o.lead.Due(r.now()) {
			seat = o.server.deciders
		}
		select {
		case <-o.term.ctx.Done():
			return
		case seat <- struct{}{}:
			o.decide(reports)
		case task := <-o.tasks:
			o.perform(task)
		case <-o.stored:
		case <-ticks.C:
		}
		_ = o.during(func() { o.lead.Plan(r.now()) }) // if the term is over, so is the loop
		o.planned.raise()
	}
}

// decide holds one of the server's seats for deciding.
func (o *office) decide(reports chan<- event.Report) {
	defer func() { <-o.server.deciders }()
	o.deciding.Store(true)
	defer o.deciding.Store(false)
	var report event.Report
	_ = o.during(func() { report = o.lead.Decide(o.server.replicas.now()) })
	if o.lead.Decided() {
		o.decided.raise()
	}
	if !report.Empty() {
		select {
		case reports <- report:
		default:
		}
	}
}

func (o *office) perform(t task) {
	done := false
	defer func() { // even if pause ends the goroutine
		if done {
			t.done <- nil
		} else {
			t.done <- o.shard.notLeader()
		}
	}()
	done = o.during(func() { t.run(o.lead) }) == nil
}

// pause lets go of the shard for a moment, so that results are saved while the planner works.
// Once the term is over the state may be another, so the planner's goroutine ends here.
func (o *office) pause() time.Duration {
	o.shard.group.RUnlock()
	o.shard.group.RLock()
	if !o.term.live() {
		runtime.Goexit()
	}
	return o.server.replicas.mono()
}

// report takes reports to the catalog in order, and its answers back to the planner.
func (o *office) report(reports <-chan event.Report) {
	for first := range reports {
		entry := &catalog.Entry{Reports: []event.Report{first}}
		for range len(reports) {
			entry.Reports = append(entry.Reports, <-reports)
		}
		outcome, err := o.server.Commit(o.term.ctx, entry)
		if err != nil {
			continue
		}
		_ = o.do(o.term.ctx, func(current *lead.Leader) { // fails only once the term is over
			for i, ids := range outcome.Events {
				if current == o.lead {
					current.Assigned(o.server.replicas.now(), entry.Reports[i], ids)
				}
			}
		})
	}
}
