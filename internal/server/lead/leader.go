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
//	l.Decide(now)                         // for the next round
//	sent := l.Report(now)                 // for the Pool at the catalog's leader, if a call is due
//	l.Hear(now, sent, news)               // when that call has ended, well or not
//
// The shard must be held still during each of these calls, except as plan.Config.Pause allows.
// With one round under way at a time, the calls that arrive meanwhile share the next entry and its disk sync.
// If an entry is not known to have committed, the Leader must be thrown away.
package lead

import (
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// DecideEvery is how often the planner is asked for decisions. Call Decide and Open this often even if no prober calls.
const DecideEvery = 100 * time.Millisecond

// ExchangeEvery spaces a leader's calls to the pool, and ExchangeWait is how long one may take.
const (
	ExchangeEvery = 200 * time.Millisecond
	ExchangeWait  = time.Second
)

// AdriftAfter is how long a leader goes on probing without word from the catalog, where a pause or an event may be waiting.
// It outlasts the catalog's election, and a handover to a server that does hear.
const AdriftAfter = 3500 * time.Millisecond

// Now is one moment on the two clocks that a leader uses.
type Now struct {
	Time route.Time
	Mono lease.Mono
}

// Config sets up a leader.
type Config struct {
	// Plan's FirstOrder is filled in for each planner.
	Plan plan.Config
	// FirstShards is how many the cluster had before it first grew. Zero means Plan.Shards.
	FirstShards int
	// Strategy is nil but in the lab.
	Strategy Strategy
	// Term must differ for each Leader of a shard, and rise.
	Term probe.Term
	// Restore is the cluster's id if it began from a backup, and otherwise zero.
	Restore uint64
	// Lost is when the shard last went on from an old copy or none, or zero.
	Lost route.Time
	// Budget applies where the catalog sets none. Zero means probe.DefaultBudget.
	Budget int
	// CatalogCurrent returns the latest moment at which the local replica of the catalog is known to have been up to date.
	// Nil means that it always is.
	CatalogCurrent func() lease.Mono
	// Cleared is told the number of the catalog's latest edit, and returns that of the last which may be done yet. Nil clears all.
	Cleared func(latest uint64) uint64
}

// Leader leads one shard for one term.
type Leader struct {
	cfg   Config
	state *shard.State
	since lease.Mono
	tray  tray

	// openAtStart are the events whose ledgers were open when the term began.
	openAtStart   []event.ID
	vpsAtStart    []route.VP
	editedAtStart uint64
	startedAt     shard.Position
	knewCommon    bool
	// rolled is as it was when the roll was last found up to date.
	rolled rolled

	planning planning
	// nextOrder is above the first id of each planner so far, and every id that one has used.
	nextOrder probe.OrderID
}

// Round is one entry of the log, and the calls that wait for it.
type Round struct {
	// Entry is nil if there is nothing to commit.
	Entry *shard.Entry

	calls  []*probe.SyncRequest
	epochs []probe.Epoch
	// takers lists the calls that may be given orders.
	takers []int
}

// New takes over a shard. Every entry of earlier terms must have been applied to state, and cat must have
// been brought up to date since the election, so that no pause or exclusion is forgotten.
func New(cfg Config, state *shard.State, cat *catalog.State, now Now) (*Leader, error) {
	l := Unplanned(cfg, state, now)
	l.StartPlanner(now, nil)
	l.Brief(cat)
	return l, nil
}

// Unplanned is New for a caller that runs the two loops apart. Brief must come before the first round, and StartPlanner before planning.
func Unplanned(cfg Config, state *shard.State, now Now) *Leader {
	l := &Leader{cfg: cfg, state: state, since: now.Mono, nextOrder: cfg.Term.FirstOrder()}
	l.tray.probers = map[route.VP]*Prober{}
	l.editedAtStart, l.startedAt, l.knewCommon = state.Edited(), state.Position(), state.KnowsCommon()
	for _, vp := range state.VPs() {
		l.vpsAtStart = append(l.vpsAtStart, vp.Name)
	}
	for _, ledger := range state.Events() {
		if !ledger.Closed {
			l.openAtStart = append(l.openAtStart, ledger.ID)
		}
	}
	if mark := state.Watermark(); mark != nil {
		l.tray.decidedUpTo = mark.Events
	}
	return l
}

// Begin is Decide and then Open, for a caller that runs both loops as one.
func (l *Leader) Begin(now Now, calls []*probe.SyncRequest) *Round {
	l.learn(now.Time)
	l.Decide(now)
	return l.Open(now, calls)
}

// Finish ends such a round, whose entry has been committed and applied, and returns a reply for each call.
func (l *Leader) Finish(now Now, r *Round, out shard.Outcome) []probe.SyncReply {
	l.Stored(r, out)
	replies := l.Acknowledge(now, r)
	l.Plan(now)
	l.Deliver(r, replies)
	return replies
}
