package site

import (
	"fmt"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

var witnesses = map[belief.Nearness]string{
	belief.SameOrigin:       "paths to its origin AS elsewhere",
	belief.RoutedAlike:      "paths elsewhere to destinations that are routed like its own",
	belief.SameLegAndOrigin: "paths to its origin AS that cross the AS there as it does",
	belief.SameLegAndAlike:  "paths that cross the AS there as it does, to destinations routed like its own",
	belief.Twin:             "paths that come and go the same way, to destinations routed like its own",
}

// explain gives the grounds of a member's state. It draws no conclusion that the ledger does not have yet.
func (t *Part) explain(i int32, state ledger.State) (grounds []string) {
	g, all := t.group(i), t.q.model.Fresh()
	say := func(format string, args ...any) { grounds = append(grounds, fmt.Sprintf(format, args...)) }
	say("the path crossed %s, where %d of %d samples have moved", t.q.Cell.Hop, all.Moved, all.Total())
	switch m := t.marks[i]; {
	case t.IsShown(t.Dests[i]):
		return grounds
	case m == stayed, state == ledger.InferredUnchanged && t.IsInPlace(t.Dests[i]):
		say("a probe of this very path was answered by its old hop")
		return grounds
	case m.moved():
		say("probes of this path drew only silence beyond that, which takes a trace to prove")
		return grounds
	case m == silent:
		say("no probe of this path gave a usable reply")
	}
	if w, count := t.q.model.Witness(g.row, g.class); count.Total() > 0 {
		say("of the %s, %d were seen to move and %d to stay", witnesses[w], count.Moved, count.Stayed)
	}
	if place, open := t.rankOf(g); g.open > 0 {
		say("by its chance it has rank %d of the site's %d unprobed paths at this vantage point", place, open)
	}
	conclusion := ""
	switch {
	case g.standing == inferredMoved && state == ledger.InferredChanged:
		conclusion = ", so it is inferred to have moved, and waits its turn to be verified"
	case g.standing == inferredStayed && state == ledger.Budget:
		conclusion = ", so nothing speaks against its route while it waits its turn to be checked"
	case g.standing == inDoubt && state == ledger.Budget:
		conclusion = ", so it waits for a probe"
	}
	say("its chance of having moved is %.1f%%%s", 100*g.chance, conclusion)
	return grounds
}

// rankOf returns where a group's paths stand among the part's open ones, and how many those are.
func (t *Part) rankOf(g *group) (place, open int) {
	for i := range t.groups {
		o := &t.groups[i]
		if open += int(o.open); o.chance > g.chance {
			place += int(o.open)
		}
	}
	return place + 1, open
}

// Grounds gives those of a path's state, from each site that has it.
func (a *Holding) Grounds(d routeset.Dest, state ledger.State) (grounds []string) {
	for _, t := range a.parts {
		if i, ok := t.find(d); ok {
			grounds = append(grounds, t.explain(i, state)...)
		}
	}
	return grounds
}
