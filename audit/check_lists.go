package main

import (
	"slices"

	"changewatch.dev/changewatch/api"
)

var listChecks = []check{
	{"7a a stream or its pages list every path, once", listsWhole, func(r *record) {
		forge(r.Listings, func(l *listing) bool { return l.whole() }, func(l *listing) { l.Lacking = []path{{}} })
	}},
	{"7b at rest, all servers' streams equal the pages", sameContents(false), plantDifference(false)},
	{"7c a restart or an upgrade of all keeps what is stored", sameContents(true), plantDifference(true)},
	{"7d unchanged rests on a reply from the old route", unchangedOnOldRoute, func(r *record) {
		forge(r.Moves, isShownUnchanged, func(m *moveRead) { m.Path = path{} })
	}},
}

func (l listing) whole() bool { return len(l.Lacking)+len(l.Extra) == 0 && l.Count == l.Distinct }

// listsWhole relies on promise 4: within a round, no path leaves an event's account.
func listsWhole(r *record, v *verdict) {
	for _, l := range r.Listings {
		v.expect(l.whole(), "event %d by %s, %s to %s: %d paths, %d distinct; %d listed before are lacking, such as %v; %d are not listed after, such as %v",
			l.Event, l.Way, clock(l.Start), clock(l.End), l.Count, l.Distinct,
			len(l.Lacking), l.Lacking[:min(len(l.Lacking), 3)], len(l.Extra), l.Extra[:min(len(l.Extra), 3)])
	}
}

func sameContents(restarted bool) func(*record, *verdict) {
	return func(r *record, v *verdict) {
		for _, c := range r.Comparisons {
			if c.Restarted == restarted {
				v.cases += c.Items
				for _, d := range c.Differences {
					v.breaches = append(v.breaches, c.Server+": "+d)
				}
			}
		}
	}
}

func plantDifference(restarted bool) func(*record) {
	return func(r *record) {
		forge(r.Comparisons, func(c *comparison) bool { return c.Restarted == restarted }, func(c *comparison) { c.Differences = append(c.Differences, "planted") })
	}
}

func isShownUnchanged(m *moveRead) bool {
	return m.State == api.PathState_PATH_STATE_UNCHANGED && m.Old.At != 0
}

func unchangedOnOldRoute(r *record, v *verdict) {
	replies := groupBy(r.Replies, func(p packet) path { return p.Path })
	for _, m := range r.Moves {
		if isShownUnchanged(&m) {
			v.expect(slices.ContainsFunc(replies[m.Path], func(p packet) bool {
				return p.At > m.Began-unsure && p.At < m.At && slices.Contains(m.Old.Hops, p.Hop)
			}), "at %s event %d from %s has %v as unchanged, but no hop of %v answered", clock(m.At), m.Event, clock(m.Began), m.Path, m.Old.Hops)
		}
	}
}
