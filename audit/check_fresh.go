package main

import (
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
)

const (
	maxAge      = 10 * time.Second
	traceMethod = "Trace"
	// traceSpan is how long before its end a trace may have measured a hop.
	traceSpan = 3 * time.Second
)

var freshChecks = []check{
	{"5a as_of is there, and within 10 s of the truth", answersDated, func(r *record) { r.Streamed[0].AsOf -= time.Minute }},
	{"5b a server without a quorum refuses reads and writes", refusesAlone, func(r *record) {
		forge(r.Faults, func(f *fault) bool { return f.Kind == outage }, func(f *fault) {
			r.Calls = append(r.Calls, call{Server: f.Target, Start: f.To - time.Second, End: f.To - time.Second})
		})
	}},
	{"5c an unheard vantage point's routes are not current", unheardNotCurrent, func(r *record) {
		forge(r.Faults, isLongUnheard, func(f *fault) {
			late := call{Start: f.To - time.Second, End: f.To - time.Second}
			r.Routes = append(r.Routes, routeRead{Call: late, Path: path{VP: f.Target}, Current: true})
		})
	}},
	{"5d a route that a saved probe contradicts is not current", doubtedNotCurrent, allCurrent},
	{"5e Trace returns a route measured for that call", tracesAreNew, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return x.Call.Method == traceMethod }, func(x *routeRead) { x.Current, x.Route.At = false, 1 })
	}},
	{"5f nor does a trace that skipped that hop make it current", carriedNotCurrent, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return x.Current && x.Route.hop(1) != silent }, func(x *routeRead) {
			x.Route.At, x.Route.Measured = x.Call.Start, nil
			r.Results = slices.DeleteFunc(r.Results, func(y result) bool { return y.Path == x.Path })
			r.Results = append(r.Results, result{Path: x.Path, Acked: 1, Route: row{At: x.Route.At}, TTL: 1, Hop: "192.0.2.1"})
		})
	}},
	{"5g a route that is inferred to be left is not current", inferredNotCurrent, func(r *record) {
		forge(r.Inferred, func(x *inferredRead) bool { return !x.Read.Current && x.Read.Route.At < x.Began }, func(x *inferredRead) { x.Read.Current = true })
	}},
	{"5h nor is the detour of an undone event, until it is traced", detoursNotCurrent, allCurrent},
	{"5i nor is a new route that only one trace has seen", newRoutesSeconded, allCurrent},
}

func allCurrent(r *record) {
	for i := range r.Routes {
		r.Routes[i].Current = true
	}
}

func (c call) isRead() bool {
	return slices.ContainsFunc([]string{"Get", "List", "Follow", "Stream", "Watch"}, func(verb string) bool { return strings.HasPrefix(c.Method, verb) })
}

// answersDated holds the Go client to the age on arrival. A caller without it must discard slow replies itself.
// Servers that all come back with their clocks behind count on from the log until a prober tells them better.
// Their as_of is then too early, which is safe as long as they call no route current.
func answersDated(r *record, v *verdict) {
	for _, x := range r.Routes {
		v.expect(!x.Current || x.Call.AsOf >= x.Call.Start-maxAge, "%v is current as of %s", x.Call, clock(x.Call.AsOf))
	}
	for _, c := range slices.Concat(r.Calls, r.Streamed) {
		if c.Err == "" {
			since := c.Start
			if c.Server == "client" && c.isRead() {
				since = c.End
			}
			for _, f := range r.Faults {
				if f.Kind == behind && c.End > f.From && c.Start < f.To {
					since = min(since, f.From)
				}
			}
			v.expect(c.AsOf >= since-maxAge && c.AsOf <= c.End+maxAge, "%v is as of %s", c, clock(c.AsOf))
		}
	}
}

func refusesAlone(r *record, v *verdict) {
	for _, f := range r.Faults {
		if f.Kind != noQuorum && f.Kind != outage {
			continue
		}
		for _, c := range r.Calls {
			if c.Server == f.Target && f.covers(c, 0) {
				v.expect(c.Err != "" && !notFound(c), "%v was answered, with %s from %s to %s", c, f.Kind, clock(f.From), clock(f.To))
			}
		}
	}
}

func unheardNotCurrent(r *record, v *verdict) {
	for _, x := range r.Routes {
		if x.Path.imported() || slices.ContainsFunc(r.Faults, func(f fault) bool {
			return f.Kind == unheard && f.Target == x.Path.VP && f.covers(x.Call, maxAge)
		}) {
			v.expect(!x.Current, "%v of %v", x.Call, x.Path)
		}
	}
}

// doubtedNotCurrent wants each contradiction since the served route to be settled by a later reply at its own TTL.
func doubtedNotCurrent(r *record, v *verdict) {
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Routes {
		for _, doubt := range results[read.Path] {
			hop := read.Route.hop(doubt.TTL)
			if doubt.Trace || doubt.Acked >= read.Call.Start || doubt.Route.At <= read.Route.At || !clash(doubt.Hop, hop) {
				continue
			}
			settles := func(x result) bool {
				return x.Route.At >= doubt.Route.At && x.Route.At < read.Call.End && x.heard(doubt.TTL) == hop &&
					(!x.Trace || x.Route.At >= doubt.Route.At+traceSpan)
			}
			if !slices.ContainsFunc(results[read.Path], settles) {
				v.expect(!read.Current, "%v of %v serves %v from %s, but %s answered TTL %d at %s",
					read.Call, read.Path, read.Route.Hops, clock(read.Route.At), doubt.Hop, doubt.TTL, clock(doubt.Route.At))
				break
			}
		}
	}
}

// tracesAreNew holds for an answer that is not current too, since the CLI calls a suspected one "just measured".
func tracesAreNew(r *record, v *verdict) {
	for _, x := range r.Routes {
		if x.Call.Method == traceMethod {
			v.expect(x.Route.At >= x.Call.Start-unsure, "%v of %v returned a route from %s (current: %t)", x.Call, x.Path, clock(x.Route.At), x.Current)
		}
	}
}

// heard returns who answered a result's own probe of a TTL.
func (x result) heard(ttl int) string {
	if x.Trace && x.Route.measured(ttl) {
		return x.Route.hop(ttl)
	} else if !x.Trace && x.TTL == ttl {
		return x.Hop
	}
	return silent
}

// carriedNotCurrent looks at contradictions that only agreeing traces have followed, none of which asked that TTL.
func carriedNotCurrent(r *record, v *verdict) {
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Routes {
		if !read.Current {
			continue
		}
		unchangedSince := routeAt(r.History[read.Path], read.Route.At-1).At
		if routeAt(r.History[read.Path], read.Route.At).At == read.Route.At && !routeAt(r.History[read.Path], unchangedSince).agrees(read.Route) {
			continue
		}
		var doubt result
		for _, x := range results[read.Path] {
			hop := read.Route.hop(x.TTL)
			if x.Acked < read.Call.Start && x.Route.At > max(unchangedSince, doubt.Route.At) && x.Route.At <= read.Route.At && clash(x.Hop, hop) && !read.Route.measured(x.TTL) &&
				!slices.ContainsFunc(results[read.Path], func(y result) bool {
					return y.Route.At >= x.Route.At && y.Route.At < read.Call.End && y.heard(x.TTL) == hop
				}) {
				doubt = x
			}
		}
		// It is the milder case if another TTL was contradicted as well, and did agree when it was asked again.
		partly := slices.ContainsFunc(results[read.Path], func(x result) bool {
			return x.Route.At > unchangedSince && x.Route.At <= read.Route.At && clash(x.Hop, read.Route.hop(x.TTL)) &&
				slices.ContainsFunc(results[read.Path], func(y result) bool {
					return y.Route.At >= doubt.Route.At && y.Route.At < read.Call.End && y.heard(x.TTL) == read.Route.hop(x.TTL)
				})
		})
		v.expect(doubt.Acked == 0, "%v of %v serves %v from %s, but %s answered TTL %d at %s (another doubt was settled since: %t)",
			read.Call, read.Path, read.Route.Hops, clock(read.Route.At), doubt.Hop, doubt.TTL, clock(doubt.Route.At), partly)
	}
}

// inferredNotCurrent allows only a route that the inference says nothing against: it was traced during the round, crosses none of
// its leads, and came of a move or a return that has been accounted for. A path that goes home from a failed detour is one such.
func inferredNotCurrent(r *record, v *verdict) {
	rounds := groupBy(r.Events, func(e eventRead) moment { return e.Began })
	for _, in := range r.Inferred {
		x, fate := in.Read, api.Fate_FATE_UNSPECIFIED
		for _, kept := range r.History[x.Path] {
			if kept.At <= x.Route.At && kept.Fate != api.Fate_FATE_UNSPECIFIED {
				fate = kept.Fate
			}
		}
		atLead := func(e eventRead) bool {
			return e.Call.End < x.Call.Start && slices.ContainsFunc(e.Leads, func(hop string) bool { return slices.Contains(x.Route.Hops, hop) })
		}
		ok := !x.Current || x.Route.At > in.Began && (fate == api.Fate_FATE_IN_EVENT || fate == api.Fate_FATE_UNDO) && !slices.ContainsFunc(rounds[in.Began], atLead)
		v.expect(ok, "%v of %v serves %v from %s", x.Call, x.Path, x.Route.Hops, clock(x.Route.At))
	}
}

// detoursNotCurrent takes a route for a detour if its row of the history belongs to the event.
// The shards close their ledgers a moment after the event.
func detoursNotCurrent(r *record, v *verdict) {
	reads, judged := groupBy(r.Routes, func(x routeRead) path { return x.Path }), map[[2]uint64]bool{}
	for _, e := range r.Events {
		round := [2]uint64{e.ID, uint64(e.Round)}
		if !e.Undone || !e.Listed || judged[round] {
			continue
		}
		judged[round] = true
		for _, m := range e.Members {
			for _, x := range reads[m.Path] {
				if m.State != api.PathState_PATH_STATE_CHANGED || x.Call.Start < e.Call.End+unsure || x.Route.At > e.Closed {
					continue
				}
				if kept := routeAt(r.History[m.Path], x.Route.At); kept.Fate == api.Fate_FATE_IN_EVENT && kept.Event == e.ID {
					v.expect(!x.Current, "%v of %v serves %v from %s, a detour of event %d since %s, whose round %d was undone at %s",
						x.Call, x.Path, x.Route.Hops, clock(x.Route.At), e.ID, clock(kept.At), e.Round, clock(e.Closed))
				}
			}
		}
	}
}

// newRoutesSeconded looks at routes with hops that their path never had before. Each that the first trace measured must have answered again.
func newRoutesSeconded(r *record, v *verdict) {
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Routes {
		rows := r.History[read.Path]
		first := routeAt(rows, read.Route.At)
		if read.Path.imported() || first.Mixed || !slices.ContainsFunc(rows, func(x row) bool { return x.At < first.At && !x.agrees(first) }) {
			continue
		}
		for i, hop := range first.Hops {
			had := func(x row) bool { return x.At < first.At && (slices.Contains(x.Hops, hop) || x.agrees(first)) }
			again := func(x result) bool { return x.Route.At > first.At && x.Route.At < read.Call.End && x.heard(i+1) == hop }
			if hop != silent && first.measured(i+1) && !slices.ContainsFunc(rows, had) && !slices.ContainsFunc(results[read.Path], again) {
				v.expect(!read.Current, "%v of %v serves %v, but only the trace of %s has heard %s", read.Call, read.Path, read.Route.Hops, clock(first.At), hop)
				break
			}
		}
	}
}
