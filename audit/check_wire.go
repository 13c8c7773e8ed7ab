package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	// ceiling is the budget less the packet that a prober keeps in hand.
	ceiling = budget - 1
	lease   = 8 * time.Second
	// frozenSend is how late the manual lets a packet leave after its lease was checked.
	frozenSend = 100 * time.Millisecond
)

var wireChecks = []check{
	{"3a no sliding second is over the budget", withinBudget, func(r *record) {
		r.Probes = append(r.Probes, slices.Repeat(r.Probes[:1], ceiling)...)
	}},
	{"3b no second holds packets of two probers", oneProber, func(r *record) { r.Probes[len(r.Probes)/2].Process = -1 }},
	{"3c a cut-off prober stops with its lease", stopsWithLease, func(r *record) {
		forge(r.Faults, isLongUnheard, func(f *fault) {
			r.Probes = append(r.Probes, packet{At: f.To - time.Second, Path: path{VP: f.Target}})
		})
	}},
	{"3d exclusions and a pause stop probes within a lease", stopsWhenTold, func(r *record) { r.Probes[0].At = r.Paused + 2*lease }},
	{"3e no order is carried out twice", ordersOnce, func(r *record) { r.Orders = append(r.Orders, r.Orders[0]) }},
	{"3f a measured hop answered on the wire, at that time", hopsWereSeen, func(r *record) {
		forge(r.Results, func(x *result) bool { return x.Hop != silent }, func(x *result) { x.Route.At += time.Hour })
	}},
	{"3g a predicted route's checked hop answered on that path", checkedHopsWereSeen, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return slices.Contains(x.Predicted.Measured, true) }, func(x *routeRead) { x.Path = path{} })
	}},
}

func isLongUnheard(f *fault) bool { return f.Kind == unheard && f.To-f.From >= long }

func probesByVP(r *record) map[string][]packet {
	groups := groupBy(r.Probes, func(p packet) string { return p.Path.VP })
	for _, probes := range groups {
		slices.SortFunc(probes, func(a, b packet) int { return cmp.Compare(a.At, b.At) })
	}
	return groups
}

func withinBudget(r *record, v *verdict) {
	for vp, probes := range probesByVP(r) {
		for i := ceiling; i < len(probes); i++ {
			span := probes[i].At - probes[i-ceiling].At
			v.expect(span >= time.Second, "%s sent %d probes in %v, up to %s", vp, ceiling+1, span, clock(probes[i].At))
		}
	}
}

func oneProber(r *record, v *verdict) {
	for vp, probes := range probesByVP(r) {
		for i := 1; i < len(probes); i++ {
			if a, b := probes[i-1], probes[i]; a.Process != b.Process {
				v.expect(b.At-a.At >= time.Second, "%s: process %d sent at %s, %v after process %d", vp, b.Process, clock(b.At), b.At-a.At, a.Process)
			}
		}
	}
}

func stopsWithLease(r *record, v *verdict) {
	probes := probesByVP(r)
	for _, f := range r.Faults {
		if isLongUnheard(&f) {
			late := slices.ContainsFunc(probes[f.Target], func(p packet) bool { return p.At > f.From+lease+frozenSend && p.At < f.To })
			v.expect(!late, "%s went on probing, though cut off at %s", f.Target, clock(f.From))
		}
	}
}

func stopsWhenTold(r *record, v *verdict) {
	excluded := map[string]moment{}
	for _, w := range r.Excludes {
		if w.Call.Err == "" && excluded[w.Addr] == 0 {
			excluded[w.Addr] = w.Call.End
		}
	}
	for _, p := range r.Probes {
		told := cmp.Or(excluded[p.Path.Dest], r.Paused)
		v.expect(p.At < told+lease+frozenSend, "%v was probed at %s, though stopped at %s", p.Path, clock(p.At), clock(told))
	}
}

func ordersOnce(r *record, v *verdict) {
	seen := map[order]bool{}
	for _, o := range r.Orders {
		v.expect(!seen[o], "order %d at %s", o.ID, o.VP)
		seen[o] = true
	}
}

// hopsWereSeen also ties the cluster's clock to the real one.
func hopsWereSeen(r *record, v *verdict) {
	const slack, longestTrace = 3 * time.Second, 30 * time.Second
	replies := groupBy(r.Replies, func(p packet) path { return p.Path })
	answered := func(p path, hop string, from, to moment) bool {
		return slices.ContainsFunc(replies[p], func(x packet) bool { return x.Hop == hop && x.At >= from && x.At <= to })
	}
	for _, x := range r.Results {
		if at := x.Route.At; !x.Trace && x.Hop != silent {
			v.expect(answered(x.Path, x.Hop, at-slack, at+slack), "%v: no reply from %s near %s", x.Path, x.Hop, clock(at))
		}
	}
	for p, rows := range r.History {
		for _, row := range rows {
			for i, measured := range row.Measured {
				if hop := row.Hops[i]; measured && hop != silent && !p.imported() {
					v.expect(answered(p, hop, row.At-longestTrace, row.At+slack), "%v: the row of %s calls %s measured", p, clock(row.At), hop)
				}
			}
		}
	}
}

// checkedHopsWereSeen wants a reply that is no older than the last trace that measured that TTL.
func checkedHopsWereSeen(r *record, v *verdict) {
	replies := groupBy(r.Replies, func(p packet) path { return p.Path })
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Routes {
		for i, hop := range read.Predicted.Hops {
			if !read.Predicted.measured(i + 1) {
				continue
			}
			var traced moment
			for _, x := range results[read.Path] {
				if x.Trace && x.Route.At <= read.Route.At && x.heard(i+1) != silent {
					traced = max(traced, x.Route.At)
				}
			}
			v.expect(slices.ContainsFunc(replies[read.Path], func(p packet) bool { return p.Hop == hop && p.At > traced-unsure && p.At < read.Call.End }),
				"%v of %v predicts %v and calls %s measured, though that TTL was traced at %s", read.Call, read.Path, read.Predicted.Hops, hop, clock(traced))
		}
	}
}
