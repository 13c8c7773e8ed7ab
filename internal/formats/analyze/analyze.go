// Package analyze finds routing events in recorded traceroutes, with no cluster and no probe of its own.
//
// A live cluster proves a change by probing the same flow again. A recording cannot, and RIPE Atlas takes
// another flow each round, so here the proof is that a steady hop is lost by many paths at once.
package analyze

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Report is what a recording shows.
type Report struct {
	// Paths counts pairs of vantage point and destination.
	Paths int `json:"paths"`
	// Changes counts traces that differ from what was known of their path. Load balancing causes most.
	Changes int     `json:"changes"`
	Events  []Event `json:"events"`
}

// Event is one routing event.
type Event struct {
	FirstSeen time.Time `json:"first_seen"`
	// UndoneAt is nil if the paths had not returned when the recording ended.
	UndoneAt *time.Time `json:"undone_at"`
	VPs      []route.VP `json:"vantage_points"`
	// Left and Joined are hop addresses, those that most paths left or joined first.
	Left   []string `json:"left"`
	Joined []string `json:"joined"`
	// Changed counts the paths that moved, and Unchanged those next seen still crossing the first hop of Left.
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
}

// Recording collects traces, in any order. The zero value is empty.
type Recording struct {
	paths map[pathKey]*path
}

type pathKey struct {
	vp   route.VP
	dest route.Addr
}

// Add takes one trace.
func (r *Recording) Add(rec route.Record) {
	if r.paths == nil {
		r.paths = map[pathKey]*path{}
	}
	key := pathKey{rec.VP, rec.Dest}
	if r.paths[key] == nil {
		r.paths[key] = &path{pathKey: key}
	}
	r.paths[key].add(rec.Trace)
}

// Report analyses the traces added so far. Neither their order nor repeats of a trace affect it.
func (r *Recording) Report() Report {
	report := Report{Paths: len(r.paths), Events: []Event{}}
	paths := slices.SortedFunc(maps.Values(r.paths), func(a, b *path) int {
		return cmp.Or(cmp.Compare(a.vp, b.vp), a.dest.Compare(b.dest))
	})
	var spells []*spell
	for _, p := range paths {
		own, changes := p.replay()
		spells, report.Changes = append(spells, own...), report.Changes+changes
	}
	for _, g := range gather(withoutReturns(findLosses(spells))) {
		report.Events = append(report.Events, g.event())
	}
	return report
}
