package spend

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Suspect is a path that disagreed with its stored route at a TTL, or somewhere if that is zero.
type Suspect struct {
	Dest       routeset.Dest
	TTL, tries int
}

const (
	// mostSuspects wait for a trace. Nothing is lost beyond that: the shard keeps the doubt, and the chores come back to it.
	mostSuspects   = 16
	mostMismatches = 64
	// traceGap spaces the traces of one hop's mismatches. In a large event's first seconds they all show the same.
	traceGap = 400 * time.Millisecond
)

// TraceSoon has a path traced, unless one that left the same hop has just been.
func (v *Prober) TraceSoon(now route.Time, s Suspect, hop route.Addr) {
	if hop.Answers() && now.Sub(v.p.traces[hop]) < traceGap {
		return
	}
	if v.p.traces[hop] = now; len(v.suspects) == mostSuspects {
		term.Pop(&v.suspects)
	}
	v.suspects = append(v.suspects, s)
}

// nextSuspect takes the newest first, since it is likeliest to be a sign of something that is still going on.
func (v *Prober) nextSuspect(now route.Time, needless func(routeset.Dest) bool) (Task, bool) {
	for i, s := range slices.Backward(v.suspects) {
		r, _ := v.Routes.Route(s.Dest, nil)
		switch {
		case needless(s.Dest):
			v.suspects = slices.Delete(v.suspects, i, i+1)
		case v.busy[s.Dest] == 0 && v.p.Book(now, pace.Urgent, v.p.EvenRate(), Around(r, s.TTL)...):
			v.suspects = slices.Delete(v.suspects, i, i+1)
			t := TraceTask(s.Dest, s.TTL, probe.Triage)
			t.Spreads, t.Sifted, t.Done = true, true, v.retryIfUnheard(s)
			return t, true
		}
	}
	return Task{}, false
}

// retryIfUnheard has a suspect traced once more if the hop in question gave the trace no reply.
func (v *Prober) retryIfUnheard(s Suspect) func(route.Time, *shard.Finding) {
	return func(now route.Time, f *shard.Finding) {
		if f != nil && f.Change == nil && f.Result.Missed.Has(s.TTL) && s.tries < 2 {
			s.tries++
			v.TraceSoon(now, s, route.Silent)
		}
	}
}

// SuspectLane adds the traces that are wanted soon, but for those that have become needless.
func (v *Prober) SuspectLane(now route.Time, lanes []Lane, needless func(routeset.Dest) bool) []Lane {
	if len(v.suspects) == 0 {
		return lanes
	}
	return append(lanes, Lane{Weight: SuspectWeight * PerTrace, Next: v.ForSuspects(now, func() (Task, bool) { return v.nextSuspect(now, needless) })})
}

// TraceLater leaves a path to the chores.
func (v *Prober) TraceLater(s Suspect) {
	v.mismatches = term.Newest(append(v.mismatches, s), mostMismatches)
}

// HasMismatches reports whether any such path waits.
func (v *Prober) HasMismatches() bool { return len(v.mismatches) > 0 }

// NextMismatch takes the newest of them. There must be one.
func (v *Prober) NextMismatch() Suspect {
	s := v.mismatches[len(v.mismatches)-1]
	v.mismatches = v.mismatches[:len(v.mismatches)-1]
	return s
}
