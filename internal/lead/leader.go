// Package lead is what the leader of one shard does between its probers, its log, its planner and the catalog.
//
// It has no goroutine, socket or clock. The caller goes round one loop:
//
//	l.Brief(catalog)                           // holding the catalog still
//	round := l.Begin(now, calls)               // holding the shard still; every call that is waiting
//	...                                        // commit round.Entry, if any; send round.Report, if any
//	replies := l.Finish(now, round, outcome)   // holding the shard still
//
// With one round under way at a time, the calls that arrive meanwhile share the next entry and its disk sync.
// If an entry is not known to have committed, the Leader must be thrown away.
package lead

import (
	"time"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// DecideEvery is how often the planner is asked for decisions. Begin a round this often even if no prober calls.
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

// Leader leads one shard for one term. It is not safe for concurrent use.
type Leader struct {
	cfg     Config
	state   *shard.State
	planner *plan.Planner
	since   lease.Mono
	decided lease.Mono
	probers map[route.VP]*Prober

	// What Brief took from the catalog, and how much of it the planner has had.
	rules    *catalog.Rules
	origins  *asn.Table
	events   []*event.Event
	hints    []catalog.Hint
	briefed  uint64
	hinted   uint64
	excluded uint64
}

// Round is one entry of the log, and the calls that wait for it.
type Round struct {
	// Entry is nil if there is nothing to commit.
	Entry *shard.Entry
	// Report goes to the catalog's leader unless it is empty, and the answer to Assigned. Rounds need not wait for it.
	Report event.Report

	calls  []*probe.SyncRequest
	epochs []probe.Epoch
}

// New takes over a shard. Every entry of earlier terms must have been applied to state, and cat must have
// been brought up to date since the election, so that no pause or exclusion is forgotten.
func New(cfg Config, state *shard.State, cat *catalog.State, now Now) (*Leader, error) {
	l := &Leader{cfg: cfg, state: state, since: now.Mono, decided: now.Mono, probers: map[route.VP]*Prober{}}
	l.Brief(cat)
	cfg.Plan.FirstOrder = cfg.Term.FirstOrder()
	cfg.Plan.ASOf = func(a route.Addr) route.ASN { return l.origins.Of(a) }
	var err error
	if l.planner, err = plan.New(cfg.Plan, state, now.Time); err != nil {
		return nil, err
	}
	return l, nil
}

// Brief quickly takes what is new in the local replica of the catalog. The next round acts on it.
func (l *Leader) Brief(cat *catalog.State) {
	l.rules, l.origins, l.hints = cat.Rules(), cat.Origins(), cat.Hints()
	if book := cat.Events(); book.Version() > l.briefed {
		l.events = append(l.events, book.Since(l.briefed)...)
		l.briefed = book.Version()
	}
}

func (l *Leader) learn(now route.Time) {
	if l.rules.ExcludedVersion > l.excluded {
		l.excluded = l.rules.ExcludedVersion
		l.planner.Exclude(now, l.rules.Excludes)
	}
	if len(l.events) > 0 {
		l.planner.Learn(now, l.events)
		l.events = nil
	}
	for _, h := range l.hints {
		if h.Number > l.hinted && now.Sub(h.At) <= catalog.HintLife {
			l.planner.Hint(now, h.Hint)
		}
		l.hinted = max(l.hinted, h.Number)
	}
}

// Begin starts a round. Each call must have passed Check.
func (l *Leader) Begin(now Now, calls []*probe.SyncRequest) *Round {
	l.learn(now.Time)
	e := &shard.Entry{Now: now.Time}
	r := &Round{calls: calls, epochs: make([]probe.Epoch, len(calls))}
	if now.Mono-l.decided >= DecideEvery {
		l.decided = now.Mono
		var d shard.Decisions
		if d, r.Report = l.planner.Decide(now.Time); !d.Empty() {
			e.Decisions = &d
		}
	}
	for i, call := range calls {
		r.epochs[i] = l.admit(now, call, e)
	}
	// Even a call that changes nothing waits for an entry: its commit shows that this leader still leads.
	if len(calls) > 0 || e.Decisions != nil {
		r.Entry = e
	}
	return r
}

// Finish ends a round whose entry has been committed and applied, and returns a reply for each call.
func (l *Leader) Finish(now Now, r *Round, out shard.Outcome) []probe.SyncReply {
	l.planner.Observe(now.Time, out.Findings)
	replies := make([]probe.SyncReply, len(r.calls))
	for i, call := range r.calls {
		replies[i] = l.reply(now.Time, call, r.epochs[i])
	}
	return replies
}

// Assigned takes the catalog's answer to a report. The shard must be held still.
func (l *Leader) Assigned(now Now, r event.Report, ids []event.ID) {
	l.planner.Assigned(now.Time, r, ids)
}

// Planner gives access to Request, Why and Work. The shard must be held still.
func (l *Leader) Planner() *plan.Planner { return l.planner }
