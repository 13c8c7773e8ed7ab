package plan

import (
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Explanation is the planner's account of one path, in sentences.
type Explanation = []string

// Why explains what the planner believes of a path, and on what grounds.
func (p *Planner) Why(vp *shard.VantagePoint, d routeset.Dest) (out Explanation) {
	v := p.vantage(vp)
	say := func(format string, args ...any) { out = append(out, fmt.Sprintf(format, args...)) }
	if p.barred().Contains(uint32(d)) {
		say("The destination is excluded, so it gets no probes.")
	}
	if v.offline {
		say("The vantage point is not asking for work. Its paths are taken up when it returns.")
	}
	if doubt, ok := v.Doubt(d); ok {
		stored, _ := v.Routes.Route(d, nil)
		say("A probe with TTL %d at %s was answered by %s, where the stored route has %s.",
			doubt.TTL, doubt.At.Std().Format("15:04:05.000 UTC"), doubt.Hop, stored.Expect(doubt.TTL))
	}
	if v.busy[d] > 0 {
		say("A probe of this path is under way.")
	}
	concerned := false
	for _, a := range v.accounts {
		state := a.e.ledger().Account(vp).State(d)
		if state == ledger.None || a.e.Opened == 0 {
			continue
		}
		concerned = true
		var grounds []string
		for _, t := range a.parts {
			if i, ok := t.find(d); ok {
				grounds = append(grounds, t.explain(i, state)...)
			}
		}
		if state == ledger.Changed {
			grounds = append(grounds, "a probe of this very path showed that it moved")
		} else if a.shown.Contains(uint32(d)) {
			grounds = append(grounds, "a probe has just shown that it moved, which is about to be recorded")
		}
		for _, text := range grounds {
			say("Event %d: %s.", a.e.ID, text)
		}
	}
	if !concerned && len(out) == 0 && !slices.ContainsFunc(p.state.Events(), func(l *shard.EventLedger) bool {
		return !l.Closed && p.dossier(l.ID) == nil && l.Account(vp).State(d) != ledger.None
	}) {
		say("The watch checks its links, and the path itself in turn.")
	}
	return out
}

var witnesses = map[belief.Nearness]string{
	belief.SameOrigin:       "paths to its origin AS elsewhere",
	belief.RoutedAlike:      "paths elsewhere to destinations that are routed like its own",
	belief.SameLegAndOrigin: "paths to its origin AS that cross the AS there as it does",
	belief.SameLegAndAlike:  "paths that cross the AS there as it does, to destinations routed like its own",
	belief.Twin:             "paths that come and go the same way, to destinations routed like its own",
}

// explain gives the grounds of a member's state. It draws no conclusion that the ledger does not have yet.
func (t *part) explain(i int32, state ledger.State) (grounds []string) {
	g, all := t.group(i), t.q.model.Fresh()
	say := func(format string, args ...any) { grounds = append(grounds, fmt.Sprintf(format, args...)) }
	say("the path crossed %s, where %d of %d samples have moved", t.q.Cell.Hop, all.Moved, all.Total())
	switch m := t.marks[i]; {
	case t.shown.Contains(uint32(t.dests[i])):
		return grounds
	case m == stayed, state == ledger.InferredUnchanged && t.sweep.inPlace.Contains(uint32(t.dests[i])):
		say("a probe of this very path was answered by its old hop")
		return grounds
	case m.moved():
		say("probes of this path drew only silence beyond that, which takes a trace to prove")
		return grounds
	case m == silent:
		say("no probe of this path gave a usable reply")
	}
	if w, count := t.q.model.Witness(g.row, g.class); count.Total() > 0 {
		say("of the %s, %d were seen to move and %d to stay", witnesses[w.Nearness], count.Moved, count.Stayed)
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
