package chaos

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// A server's planner has a goroutine, and lets go of the shard in the middle of its calls. Here it is a coroutine.

var errDeposed = errors.New("the planner's term is over")

// plan gives the planner its turn. Now and then it falls behind by seconds, while results go on being saved.
func (p *product) plan(o *office) {
	if !o.idle() {
		return
	}
	p.assign(o, func() {
		o.leader.Brief(o.catalog())
		o.leader.Plan(o.clocks())
		o.leader.Decide(o.clocks())
		if report := o.leader.Report(o.clocks()); report != nil {
			p.report(o, report)
		}
	})
	if p.rand.IntN(40) == 0 {
		o.stalled = o.mono() + p.upTo(time.Second)
	}
}

// stallPlanner leaves one shard behind with events for seconds, while the others go on.
func (p *product) stallPlanner() {
	for _, r := range p.leaders(roster.Group(1 + p.rand.IntN(p.shards))) {
		if o := p.offices[r]; o != nil {
			p.count("planners stalled")
			lasts := p.upTo(longestFault)
			p.say("the planner of %v at %s stalls for %v", r.id, r.name, lasts)
			o.stalled = o.mono() + lasts
		}
	}
}

func (o *office) idle() bool { return len(o.chores) == 0 && o.mono() >= o.stalled }

// assign has the planner do a chore, at once unless it is in the middle of another.
func (p *product) assign(o *office, chore func()) {
	if o.chores = append(o.chores, chore); len(o.chores) > 1 {
		return
	}
	next, stop := iter.Pull(o.doChores)
	var resume func()
	resume = func() {
		delete(p.suspended, o)
		if p.offices[o.replica] != o {
			stop()
		} else if wait, more := next(); more {
			p.count("planners paused")
			p.suspended[o] = stop
			p.after(&o.process, wait, resume)
		}
	}
	resume()
}

func (o *office) doChores(yield func(time.Duration) bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != any(errDeposed) {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // the coroutine's stack goes with it
		}
	}()
	for o.yield = yield; len(o.chores) > 0; o.chores = o.chores[1:] {
		o.chores[0]()
	}
	o.yield = nil
}

// pause is the planner's Pause. Now and then it lasts long enough for entries to be applied.
func (o *office) pause() time.Duration {
	if o.yield != nil && o.sim.chance(0.03) && !o.yield(o.sim.upTo(60*time.Millisecond)) {
		panic(errDeposed)
	}
	return o.mono()
}

// release ends the planners that a crash, or the end of the run, has left suspended.
func (s *sim) release() {
	for _, stop := range s.suspended {
		stop()
	}
}
