package plan

import (
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Explanation is the planner's account of one path, in sentences.
type Explanation = []string

// Why explains what the planner believes of a path, and on what grounds.
func (p *Planner) Why(vp *shard.VantagePoint, d routeset.Dest) (out Explanation) {
	v := p.vantageOf(vp)
	say := func(format string, args ...any) { out = append(out, fmt.Sprintf(format, args...)) }
	if p.spend.Barred().Contains(uint32(d)) {
		say("The destination is excluded, so it gets no probes.")
	}
	if v.Offline() {
		say("The vantage point is not asking for work. Its paths are taken up when it returns.")
	}
	if doubt, ok := v.Doubt(d); ok {
		stored, _ := v.Routes.Route(d, nil)
		say("A probe with TTL %d at %s was answered by %s, where the stored route has %s.",
			doubt.TTL, doubt.At.Std().Format("15:04:05.000 UTC"), doubt.Hop, stored.Expect(doubt.TTL))
	}
	if v.IsBusy(d) {
		say("A probe of this path is under way.")
	}
	for _, text := range p.bgp.Why(v, d) {
		say("%s.", text)
	}
	concerned := false
	for _, a := range p.books.AccountsAt(v) {
		state := a.Report().Ledger().Account(vp).State(d)
		if a.Report().Opened == 0 {
			continue
		}
		grounds := p.dossierOf(a).search.Candidacy(vp.LastResult, a, d)
		if state != ledger.None {
			concerned, grounds = true, append(grounds, p.sites.HoldingFor(a).Grounds(d, state)...)
		}
		if a.Vouches(d) && state == ledger.InferredChanged {
			grounds = append(grounds, "BGP is the evidence: its router says that it has moved, and probes of other paths that the router named have borne that out")
		}
		if state == ledger.Changed {
			grounds = append(grounds, "a probe of this very path showed that it moved")
		} else if a.IsShown(d) {
			grounds = append(grounds, "a probe has just shown that it moved, which is about to be recorded")
		}
		for _, text := range grounds {
			say("Event %d: %s.", a.Report().ID, text)
		}
	}
	if !concerned && len(out) == 0 && !slices.ContainsFunc(p.term.State.Events(), func(l *shard.EventLedger) bool {
		return !l.Closed && p.find(l.ID) == nil && l.Account(vp).State(d) != ledger.None
	}) {
		say("The watch checks its links, and the path itself in turn.")
	}
	return out
}
