// Package rival holds our rewrites of published methods, to measure the product's planner against.
//
// They share all that the methods leave open: a watch, a trial that tells a spreading change from a stale import,
// the grouping of change zones into events, and the test for an undo. None infers a path's state from another's.
package rival

import (
	"fmt"
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/shard"
)

// method is what sets one rival apart.
type method struct {
	name string
	// watch returns the next piece of a vantage point's search for changes.
	watch func(*planner, *vantage) (task, bool)
	// fansOut says that the paths which cross a change zone are probed.
	fansOut bool
}

var methods = []*method{
	{name: "zones", watch: (*planner).watchLinks, fansOut: true},
	{name: "dtrack", watch: (*planner).watchPaths},
	{name: "sweep", watch: (*planner).sweep},
}

// Names lists every strategy, the product's own first.
var Names = []string{lead.OwnStrategy, "zones", "dtrack", "sweep"}

// Named returns a strategy, which is nil for the product's own.
func Named(name string) (lead.Strategy, error) {
	for _, m := range methods {
		if m.name == name {
			return m, nil
		}
	}
	if name != lead.OwnStrategy {
		return nil, fmt.Errorf("there is no strategy %q: choose from %v", name, Names)
	}
	return nil, nil
}

func (m *method) Name() string { return m.name }

func (m *method) NewPlanner(cfg plan.Config, state *shard.State, now route.Time) lead.Planner {
	p := &planner{
		method: m, state: state, shard: cfg.Shard, backoff: backoff{}, newsAt: map[rankID]int{}, now: now, nextOrder: cfg.FirstOrder, unjudged: state.Undecided(),
		random:   rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.FirstOrder)+uint64(cfg.Shard))),
		excluded: func(route.Addr) bool { return false },
		jobs:     map[probe.OrderID]task{}, trialAt: map[route.Addr]*trial{},
		departed: map[route.Addr][]departure{}, leftBy: map[route.Addr][]*inquiry{},
	}
	for _, c := range p.unjudged {
		p.noteDeparture(c)
	}
	return p
}
