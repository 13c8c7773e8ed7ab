package main

import (
	"slices"
	"time"
)

var savedChecks = []check{
	{"1a an acknowledged import is in every later history", importsKept, func(r *record) {
		forge(r.Histories, func(h *historyRead) bool { return h.Path.imported() }, func(h *historyRead) { h.Times = h.Times[len(h.Times)/2:] })
	}},
	{"1b an acknowledged trace is in the final history", tracesKept, func(r *record) {
		forge(r.Results, func(x *result) bool { return x.Trace && len(x.Route.Hops) > 0 }, func(x *result) { delete(r.History, x.Path) })
	}},
	{"1c a read shows every route acknowledged before it", routesFresh, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return x.Path.imported() }, func(x *routeRead) { x.Route.At -= time.Minute })
	}},
	{"1d a read shows every confirmation acknowledged before it", confirmationsKept, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return x.Current && x.Checked > x.Route.At+time.Minute }, func(x *routeRead) { x.Checked = x.Route.At })
	}},
	{"1e an acknowledged exclusion is in every later list", exclusionsKept, func(r *record) {
		forge(r.Exclusions, anything, func(x *exclusionsRead) { x.Addrs = nil })
	}},
	{"1f all recover, and nothing exits by itself", func(r *record, v *verdict) {
		v.cases = len(r.Faults)
		v.breaches = r.Troubles
	}, func(r *record) { r.trouble("planted") }},
	{"1g both ends of a cut link go on reading and saving", cutLinkBridged, func(r *record) {
		r.Faults = append(r.Faults, fault{Kind: linkCut, To: time.Minute})
		r.Calls = append(r.Calls, call{Method: "Import", Start: long, End: long, Err: "planted"})
	}},
}

func cutLinkBridged(r *record, v *verdict) {
	for _, f := range r.Faults {
		for _, c := range r.Calls {
			if f.Kind == linkCut && c.Server == f.Target && (c.Method == "GetRoute" || c.Method == "Import") && c.Start > f.From+brief && c.Start < f.To-brief {
				v.expect((c.Err == "" || notFound(c)) && c.End < f.To, "%v, with a link cut from %s to %s: %q", c, clock(f.From), clock(f.To), c.Err)
			}
		}
	}
}

func (w importWrite) saved() bool { return w.Call.Err == "" && !w.Future }

func importsKept(r *record, v *verdict) {
	writes := groupBy(r.Imports, func(w importWrite) path { return w.Path })
	for _, h := range r.Histories {
		for _, w := range writes[h.Path] {
			if w.saved() && w.Call.End < h.Call.Start {
				v.expect(slices.Contains(h.Times, w.Route.At), "%v of %v lacks the record of %v", h.Call, h.Path, w.Call)
			}
		}
	}
	for _, w := range r.Imports {
		if kept := routeAt(r.History[w.Path], w.Route.At); w.saved() {
			v.expect(slices.Equal(kept.Hops, w.Route.Hops), "the final history of %v lacks the record of %v", w.Path, w.Call)
		}
	}
}

func tracesKept(r *record, v *verdict) {
	for _, x := range r.Results {
		if x.Trace && len(x.Route.Hops) > 0 {
			kept := routeAt(r.History[x.Path], x.Route.At)
			v.expect(kept.At != 0 && kept.agrees(x.Route), "%v traced at %s as %v, but the history has %v from %s",
				x.Path, clock(x.Route.At), x.Route.Hops, kept.Hops, clock(kept.At))
		}
	}
}

func routesFresh(r *record, v *verdict) {
	saved := floors[path]{}
	for _, w := range r.Imports {
		if w.saved() {
			saved.note(w.Path, w.Call.End, w.Route.At)
		}
	}
	for _, x := range r.Results {
		if x.Trace && !x.Route.Mixed && len(x.Route.Hops) > 0 {
			saved.note(x.Path, x.Acked, x.Route.At)
		}
	}
	saved.seal()
	for _, x := range r.Routes {
		want := saved.before(x.Path, x.Call.Start)
		v.expect(x.Route.At >= want, "%v of %v shows %s, but %s was acknowledged", x.Call, x.Path, clock(x.Route.At), clock(want))
	}
}

func confirmationsKept(r *record, v *verdict) {
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Routes {
		var want moment
		for _, x := range results[read.Path] {
			if !x.Trace && x.Acked < read.Call.Start && x.Route.At > read.Route.At && x.Hop != silent && x.Hop == read.Route.hop(x.TTL) {
				want = max(want, x.Route.At)
			}
		}
		if want != 0 {
			v.expect(read.Checked >= want, "%v of %v says checked at %s, but %s was acknowledged", read.Call, read.Path, clock(read.Checked), clock(want))
		}
	}
}

func exclusionsKept(r *record, v *verdict) {
	for _, read := range r.Exclusions {
		for _, w := range r.Excludes {
			if w.Call.Err == "" && w.Call.End < read.Call.Start {
				v.expect(slices.Contains(read.Addrs, w.Addr), "%v lacks %s of %v", read.Call, w.Addr, w.Call)
			}
		}
	}
}
