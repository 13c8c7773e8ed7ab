package main

import (
	"slices"
	"strings"
	"time"
)

const maxAge = 10 * time.Second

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
	{"5d a route that a saved probe contradicts is not current", doubtedNotCurrent, func(r *record) {
		for i := range r.Routes {
			r.Routes[i].Current = true
		}
	}},
	{"5e Trace returns a route measured for that call", tracesAreNew, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return x.Call.Method == "Trace" }, func(x *routeRead) { x.Current, x.Route.At = true, 1 })
	}},
}

func (c call) isRead() bool {
	return slices.ContainsFunc([]string{"Get", "List", "Follow"}, func(verb string) bool { return strings.HasPrefix(c.Method, verb) })
}

// answersDated holds the Go client to the age on arrival. A caller without it must discard slow replies itself.
func answersDated(r *record, v *verdict) {
	for _, c := range slices.Concat(r.Calls, r.Streamed) {
		if c.Err == "" {
			since := c.Start
			if c.Server == "client" && c.isRead() {
				since = c.End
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

// doubtedNotCurrent lets any later trace, or any later probe of that TTL that agrees, settle the doubt.
func doubtedNotCurrent(r *record, v *verdict) {
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Routes {
		var doubt result
		for _, x := range results[read.Path] {
			if !x.Trace && x.Acked < read.Call.Start && x.Route.At > max(read.Route.At, doubt.Route.At) && clash(x.Hop, read.Route.hop(x.TTL)) {
				doubt = x
			}
		}
		settled := slices.ContainsFunc(results[read.Path], func(x result) bool {
			return x.Route.At >= doubt.Route.At && x.Route.At < read.Call.End && x.TTL == doubt.TTL && x.Hop == read.Route.hop(x.TTL)
		})
		if doubt.Acked != 0 && !settled {
			v.expect(!read.Current, "%v of %v serves %v from %s, but %s answered TTL %d at %s",
				read.Call, read.Path, read.Route.Hops, clock(read.Route.At), doubt.Hop, doubt.TTL, clock(doubt.Route.At))
		}
	}
}

func tracesAreNew(r *record, v *verdict) {
	for _, x := range r.Routes {
		if x.Call.Method == "Trace" {
			v.expect(!x.Current || x.Route.At >= x.Call.Start-unsure, "%v of %v returned as current a route from %s", x.Call, x.Path, clock(x.Route.At))
		}
	}
}
