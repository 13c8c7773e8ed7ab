package spend

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Job is an order in flight.
type Job struct {
	Dest routeset.Dest
	// Spreads says of a trace that whatever it finds is likely to have moved other paths too.
	Spreads bool
	// Sifted says that triage has reasons of its own to think so.
	Sifted bool
	// Hinted says that someone wants to hear of it, however few those are.
	Hinted bool
	// Foretold, if set, reports whether a change is the one that they want to hear of.
	Foretold func(*shard.Change) bool
	// Done gets the finding, or nil if none came.
	Done    func(now route.Time, f *shard.Finding)
	Booking Booking
}

// Task is an order that has not been given yet.
type Task struct {
	Job
	Kind    probe.Kind
	Purpose probe.Purpose
	TTLs    TTLs
	// Afresh holds the TTLs that a trace must ask, even if their routers are short of replies.
	Afresh probe.TTLSet
	// UnlessTraced, if set, is the time after which any trace of the path makes a hint's task needless.
	UnlessTraced route.Time
	// Lapses, if set, is the time after which nobody waits for its result.
	Lapses route.Time
	// Ahead puts it before the tasks that lack this.
	Ahead bool
	// retries is how many probes a check is expected to send after its first.
	retries int
}

// TTLs are those of a check, in the order in which they are tried.
type TTLs = [3]uint8

func (t Task) cost() int { return probe.Order{Kind: t.Kind}.Cost() + t.retries }

// isTest reports whether it asks who answers at one TTL, whoever that is, and nobody waits for it by a deadline.
func (t Task) isTest() bool { return t.Purpose == probe.Triage && t.TTLs[1] == 0 && t.Lapses == 0 }

// TraceTask measures a path that is thought to differ from its stored route at a TTL, or anywhere if that is zero.
func TraceTask(d routeset.Dest, ttl int, purpose probe.Purpose) Task {
	t := Task{Job: Job{Dest: d}, Kind: probe.Remap, Purpose: purpose, TTLs: TTLs{uint8(ttl)}}
	if ttl == 0 {
		t.Kind = probe.Trace
	}
	return t
}

// CheckTask asks a path's TTLs in turn, until one is answered.
func CheckTask(d routeset.Dest, at TTLs, purpose probe.Purpose, done func(route.Time, *shard.Finding)) Task {
	return Task{Job: Job{Dest: d, Done: done}, Purpose: purpose, TTLs: at}
}

// Onward asks a TTL, then the next hop, which shows if a silent router has taken its place, then the last, which
// tells a lost reply from a black hole.
func Onward(r route.Route, ttl int) TTLs {
	return TTLs{uint8(ttl), uint8(max(term.Answering(r, ttl+1), ttl)), uint8(max(len(r.Hops), ttl))}
}

// Around returns the hops that a remap from a TTL is likely to ask, or all but the first few if that is zero.
func Around(r route.Route, ttl int) []route.Addr {
	if ttl == 0 {
		return r.Hops[min(len(r.Hops), 3):]
	}
	return r.Hops[min(max(ttl-3, 0), len(r.Hops)):min(ttl+2, len(r.Hops))]
}

// Tasks wait in order.
type Tasks []Task

// Next takes the first.
func (q *Tasks) Next() (Task, bool) {
	if len(*q) == 0 {
		return Task{}, false
	}
	return term.Pop((*[]Task)(q)), true
}

func (q *Tasks) queue(t Task) {
	at := len(*q)
	for t.Ahead && at > 0 && !(*q)[at-1].Ahead {
		at--
	}
	*q = slices.Insert(*q, at, t)
}

// dropLapsed keeps tasks that are of no more use from making those behind them late too.
func (q *Tasks) dropLapsed(now route.Time) {
	*q = slices.DeleteFunc(*q, func(t Task) bool { return t.Lapses != 0 && now >= t.Lapses })
}
