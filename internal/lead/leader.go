// Package lead is what the leader of one shard does between its probers, its log, its planner and the catalog.
//
// It has no goroutine, socket or clock. Its work falls into two loops, which may run side by side.
// One saves results and never waits for the planner:
//
//	round := l.Open(now, calls)           // every call that is waiting, and the planner's decisions
//	l.Stored(round, outcome)              // as round.Entry, if any, is applied
//	replies := l.Acknowledge(now, round)
//	l.Deliver(round, replies)             // adds the orders that are ready; the rest go with the next reply
//
// The other plans:
//
//	l.Plan(now)                           // takes in what was stored, and makes orders
//	report := l.Decide(now)               // for the catalog, whose answer goes to Assigned
//
// The shard must be held still during each of these calls, except as plan.Config.Pause allows.
// With one round under way at a time, the calls that arrive meanwhile share the next entry and its disk sync.
// If an entry is not known to have committed, the Leader must be thrown away.
package lead

import (
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// DecideEvery is how often the planner is asked for decisions. Call Decide and Open this often even if no prober calls.
const DecideEvery = 100 * time.Millisecond

// Now is one moment on the two clocks that a leader uses.
type Now struct {
	Time route.Time
	Mono lease.Mono
}

// Config sets up a leader.
type Config struct {
	// Plan's FirstOrder and ASOf are filled in by New.
	Plan plan.Config
	// Term must differ for each Leader of a shard, and rise.
	Term probe.Term
	// Budget applies where the catalog sets none. Zero leaves it to each prober.
	Budget int
}

// Leader leads one shard for one term.
type Leader struct {
	cfg   Config
	state *shard.State
	since lease.Mono
	tray  tray

	planning planning
}

// Round is one entry of the log, and the calls that wait for it.
type Round struct {
	// Entry is nil if there is nothing to commit.
	Entry *shard.Entry
	// Report is set by Begin. It goes to the catalog's leader unless it is empty. Rounds need not wait for that.
	Report event.Report

	calls  []*probe.SyncRequest
	epochs []probe.Epoch
	// takers lists the calls that may be given orders.
	takers []int
}

// New takes over a shard. Every entry of earlier terms must have been applied to state, and cat must have
// been brought up to date since the election, so that no pause or exclusion is forgotten.
func New(cfg Config, state *shard.State, cat *catalog.State, now Now) (*Leader, error) {
	l := &Leader{cfg: cfg, state: state, since: now.Mono, planning: planning{decided: now.Mono}}
	l.tray.probers = map[route.VP]*Prober{}
	l.Brief(cat)
	l.planning.origins = cat.Origins()
	cfg.Plan.FirstOrder = cfg.Term.FirstOrder()
	cfg.Plan.ASOf = func(a route.Addr) route.ASN { return l.planning.origins.Of(a) }
	var err error
	if l.planning.Planner, err = plan.New(cfg.Plan, state, now.Time); err != nil {
		return nil, err
	}
	return l, nil
}

// Begin is Decide and then Open, for a caller that runs both loops as one.
func (l *Leader) Begin(now Now, calls []*probe.SyncRequest) *Round {
	l.learn(now.Time)
	report := l.Decide(now)
	r := l.Open(now, calls)
	r.Report = report
	return r
}

// Finish ends such a round, whose entry has been committed and applied, and returns a reply for each call.
func (l *Leader) Finish(now Now, r *Round, out shard.Outcome) []probe.SyncReply {
	l.Stored(r, out)
	replies := l.Acknowledge(now, r)
	l.Plan(now)
	l.Deliver(r, replies)
	return replies
}
