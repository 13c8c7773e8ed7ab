package main

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
)

const (
	// deadline is how long a path may be pending.
	deadline = 30 * time.Second
	// unsure is how near to a moment a route may change before it is unclear which side of it counts.
	unsure = 3 * time.Second
)

var ledgerChecks = []check{
	{"4a an event's counts add up, and it lists a path once", countsAddUp, func(r *record) {
		forge(r.Events, anything, func(e *eventRead) { e.Total++ })
	}},
	{"4b an event accounts for every path across its leads", leadsCovered, func(r *record) {
		for i := range r.Events {
			r.Events[i].Members = nil
		}
	}},
	{"4c a change accounts for every path across its zones", zonesCovered, func(r *record) {
		forge(r.Zones, func(z *zoneRead) bool { return len(z.Members) > 20 }, func(z *zoneRead) { z.Members = nil })
	}},
	{"4d no path is pending for over 30 s", pendingEnds, func(r *record) {
		forge(r.Events, anything, func(e *eventRead) { e.PendingSince = e.Call.AsOf - time.Minute })
	}},
	{"4e every change gets a fate", changesDecided, func(r *record) {
		r.History[path{}] = []row{{Fate: api.Fate_FATE_PENDING}}
	}},
	{"4f work deferred by a fault is taken up again", deferredResumes, func(r *record) {
		forge(r.Events, func(e *eventRead) bool { return e.Final }, func(e *eventRead) { e.States = map[string]uint32{"vantage_point_offline": 1} })
	}},
	{"4g changed and unchanged rest on a probe of that path", verifiedByProbe, func(r *record) { r.Probes = r.Probes[:len(r.Probes)/2] }},
	{"4h a followed membership equals a fresh listing", copiesMatch, func(r *record) {
		forge(r.Copies, anything, func(c *memberCopy) { c.Followed = append(c.Followed, member{}) })
	}},
	{"4i in the end no path of an old event waits for budget", budgetResumes, func(r *record) {
		r.Events = append(r.Events, eventRead{Final: true, Call: call{Start: r.Paused}, States: map[string]uint32{"budget": 1}})
	}},
	{"4j changed rests on a reply that the old route lacks", changedByReply, func(r *record) {
		forge(r.Moves, isShownChanged, func(m *moveRead) { m.Path = path{} })
	}},
	{"4k unchanged rests on a reply, not on silence", unchangedByReply, func(r *record) { r.Replies = r.Replies[:len(r.Replies)/4] }},
}

func statesOf(members []member) map[path]api.PathState {
	states := map[path]api.PathState{}
	for _, m := range members {
		states[m.Path] = m.State
	}
	return states
}

func countsAddUp(r *record, v *verdict) {
	for _, e := range r.Events {
		var sum uint32
		for _, n := range e.States {
			sum += n
		}
		v.expect(sum == e.Total && e.Reported == e.States["changed"]+e.States["inferred_changed"] && len(statesOf(e.Members)) == len(e.Members),
			"%v: event %d has %d paths, %d reported, in %v; %d listed", e.Call, e.ID, e.Total, e.Reported, e.States, len(e.Members))
	}
}

// crossing lists the paths whose route, by the final history, surely crossed one of the hops at a time.
func (r *record) crossing(hops []string, t moment) (paths []path) {
	crosses := func(route row) bool {
		return slices.ContainsFunc(route.Hops, func(hop string) bool { return hop != silent && slices.Contains(hops, hop) })
	}
	for p, rows := range r.History {
		if crosses(routeAt(rows, t-unsure)) && crosses(routeAt(rows, t)) && crosses(routeAt(rows, t+unsure)) {
			paths = append(paths, p)
		}
	}
	return paths
}

func unlisted(want []path, members []member) []path {
	states := statesOf(members)
	return slices.DeleteFunc(want, func(p path) bool { return states[p] != api.PathState_PATH_STATE_UNSPECIFIED })
}

// leadsCovered gives an open round the deadline to take in a new lead. A closed one has had its chance.
func leadsCovered(r *record, v *verdict) {
	for _, reads := range groupBy(r.Events, func(e eventRead) [2]uint64 { return [2]uint64{e.ID, uint64(e.Round)} }) {
		for _, e := range reads {
			var leads []string
			for _, earlier := range reads {
				if earlier.Call.End < e.Call.Start-deadline || !earlier.Open && earlier.Call.End < e.Call.Start-unsure {
					leads = earlier.Leads
				}
			}
			if e.Listed && len(leads) > 0 {
				missing := unlisted(r.crossing(leads, e.Began), e.Members)
				v.expect(len(missing) == 0, "%v: event %d, round %d from %s (open: %t) lists %d paths and lacks %d, such as %v",
					e.Call, e.ID, e.Round, clock(e.Began), e.Open, len(e.Members), len(missing), missing[:min(len(missing), 3)])
			}
		}
	}
}

func zonesCovered(r *record, v *verdict) {
	for _, z := range r.Zones {
		missing := unlisted(r.crossing(z.Change.Left, z.Change.At), z.Members)
		v.expect(len(missing) == 0, "the change of %v at %s (%v) lists %d paths and lacks %d, such as %v",
			z.Path, clock(z.Change.At), z.Change.Fate, len(z.Members), len(missing), missing[:min(len(missing), 3)])
	}
}

// pendingEnds waives the deadline only while there was no quorum, as the manual does.
func pendingEnds(r *record, v *verdict) {
	for _, e := range r.Events {
		if e.PendingSince == 0 {
			v.expect(e.States["pending"] == 0, "%v: event %d has pending paths, and does not say since when", e.Call, e.ID)
			continue
		}
		waived := time.Duration(0)
		for _, f := range r.Faults {
			if f.Kind == outage && f.From < e.Call.End && f.To > e.PendingSince {
				waived = max(waived, f.To-f.From)
			}
		}
		v.expect(e.Call.AsOf-e.PendingSince <= deadline+waived, "%v: event %d has %d paths pending since %s",
			e.Call, e.ID, e.States["pending"], clock(e.PendingSince))
	}
}

func changesDecided(r *record, v *verdict) {
	for p, rows := range r.History {
		for _, row := range rows {
			if row.At < r.Paused-deadline {
				v.expect(row.Fate != api.Fate_FATE_PENDING, "the change of %v at %s", p, clock(row.At))
			}
		}
	}
}

func deferredResumes(r *record, v *verdict) {
	for _, e := range r.Events {
		if e.Final {
			v.expect(e.States["vantage_point_offline"] == 0, "event %d ends with %v", e.ID, e.States)
		}
	}
}

func verifiedByProbe(r *record, v *verdict) {
	r.expectEvidence(v, r.Probes, "probe", api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_UNCHANGED)
}

func unchangedByReply(r *record, v *verdict) {
	r.expectEvidence(v, r.Replies, "reply", api.PathState_PATH_STATE_UNCHANGED)
}

// expectEvidence wants one of the packets on each path in one of the states, since its event's round began.
func (r *record) expectEvidence(v *verdict, packets []packet, kind string, states ...api.PathState) {
	seen := floors[path]{}
	for _, p := range packets {
		seen.note(p.Path, p.At, p.At)
	}
	seen.seal()
	for _, e := range r.Events {
		for _, m := range e.Members {
			if slices.Contains(states, m.State) {
				last := seen.before(m.Path, e.ListedBy)
				v.expect(last >= e.Began-unsure, "%v: event %d, round %d from %s has %v as %v, but its last %s was at %s",
					e.Call, e.ID, e.Round, clock(e.Began), m.Path, m.State, kind, clock(last))
			}
		}
	}
}

func copiesMatch(r *record, v *verdict) {
	for _, c := range r.Copies {
		v.expect(maps.Equal(statesOf(c.Followed), statesOf(c.Listed)) && len(c.Followed) == len(c.Listed),
			"event %d: %d paths followed, %d listed", c.Event, len(c.Followed), len(c.Listed))
	}
}

func isOldAndFinal(e *eventRead) bool {
	return e.Final && e.Call.Start > max(e.Began, e.Closed)+settling
}

// budgetResumes relies on the scenario: a vantage point can probe all its paths in five seconds.
func budgetResumes(r *record, v *verdict) {
	for _, e := range r.Events {
		if isOldAndFinal(&e) {
			v.expect(e.States["budget"] == 0 && (e.Open || e.States["pending"] == 0), "event %d (open: %t) ends with %v", e.ID, e.Open, e.States)
		}
	}
}

func isShownChanged(m *moveRead) bool {
	return m.State == api.PathState_PATH_STATE_CHANGED && m.Old.At != 0
}

// changedByReply takes as evidence a reply from a hop off the old route, a hop at another TTL, or a trace of another length.
func changedByReply(r *record, v *verdict) {
	replies := groupBy(r.Replies, func(p packet) path { return p.Path })
	results := groupBy(r.Results, func(x result) path { return x.Path })
	for _, m := range r.Moves {
		if !isShownChanged(&m) {
			continue
		}
		inTime := func(t moment) bool { return t > m.Old.At && t < m.At+unsure }
		v.expect(slices.ContainsFunc(replies[m.Path], func(p packet) bool { return inTime(p.At) && !slices.Contains(m.Old.Hops, p.Hop) }) ||
			slices.ContainsFunc(results[m.Path], func(x result) bool {
				return inTime(x.Route.At) && (clash(x.Hop, m.Old.hop(x.TTL)) || x.Trace && (!x.Route.agrees(m.Old) || len(x.Route.Hops) != len(m.Old.Hops)))
			}), "at %s event %d from %s has %v as changed, but nothing differed from %v of %s", clock(m.At), m.Event, clock(m.Began), m.Path, m.Old.Hops, clock(m.Old.At))
	}
}
