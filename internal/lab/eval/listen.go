package eval

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Listener follows a run from inside.
type Listener interface {
	// Stored is given the results that a shard has just committed. Shards call it side by side.
	Stored(findings []shard.Finding)
	// Second is called at each whole second of the scenario's clock, while the shards stand still.
	Second(r *Run, now time.Duration) error
}

// TimeAt returns the cluster's time at a moment of the scenario's clock.
func TimeAt(at time.Duration) route.Time { return zero.Add(at) }

func (r *Run) memberOf(vp route.VP) *member {
	return r.cluster.members[shard.Of(vp, len(r.cluster.members))]
}

func (r *Run) path(vp, dest int) (*member, *shard.VantagePoint, routeset.Dest) {
	m := r.memberOf(r.net.VPs[vp].Name)
	d, _ := m.state.Table().DestOf(r.net.Dests[dest])
	return m, m.state.VP(r.net.VPs[vp].Name), d
}

// Reporting returns the open events that report a path as moved.
func (r *Run) Reporting(vp, dest int) []event.ID {
	_, v, d := r.path(vp, dest)
	return v.Reporting(d)
}

// Believed returns where the product takes a path to be: on an event's predicted detour, on its stored route,
// or back on an earlier one after an undo.
func (r *Run) Believed(vp, dest int) route.Route {
	m, v, d := r.path(vp, dest)
	if guess := m.state.BestGuess(v, d); len(guess.Route.Hops) > 0 {
		return guess.Route
	}
	if own, ok := m.leader.Planner().(believer); ok && len(v.Reporting(d)) == 0 {
		return own.Believed(v, d)
	}
	stored, _ := v.Routes.Route(d, nil)
	return stored
}

// Import stores routes of one vantage point, as an operator's upload does.
func (r *Run) Import(vp route.VP, records []route.Record) error {
	m := r.memberOf(vp)
	return m.state.Do(&shard.Entry{Now: r.clusterTime(), Records: records}, m.rows).Refused
}

// believer is the product's own planner.
type believer interface {
	Believed(*shard.VantagePoint, routeset.Dest) route.Route
}
