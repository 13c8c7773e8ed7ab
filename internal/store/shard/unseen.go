package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// An unseen round lists paths that have moved inside a tunnel. Their stored routes hold, so it doubts none, takes no proof,
// and bears on no other round. It is in no vantage point's holdings, and has no routes to freeze.

func (a *applier) updateUnseen(l *EventLedger, u *EventUpdate) {
	for i := 0; !l.unseen && i < len(l.accounts); i++ { // it may have been given strays as it opened
		l.accounts[i].vp.leave(l)
		l.accounts[i].vp.holdings.remove(l)
	}
	l.unseen, l.background = true, true
	for _, m := range u.Moves {
		if vp := a.VP(m.VP); vp != nil && m.Paths != nil && (m.To == ledger.InferredChanged || m.To == ledger.Superseded) {
			a.move(l, vp, m.Paths, m.To)
		}
	}
	if !u.Close.Live() {
		a.closeLedger(l, u.Close)
	}
}

func (a *applier) closeUnseen(l *EventLedger, status event.Status) {
	a.finish(l, status)
	a.origin.noteClosed(l)
	a.ended.add(l.roundID())
	a.writeRound(l)
}

func withoutUnseen(rounds []*EventLedger) []*EventLedger {
	if unseen := func(l *EventLedger) bool { return l.unseen }; slices.ContainsFunc(rounds, unseen) {
		return slices.DeleteFunc(slices.Clone(rounds), unseen)
	}
	return rounds
}

// Unseen returns the open rounds that have a path as moved inside a tunnel, or perhaps so.
func (s *State) Unseen(vp *VantagePoint, d routeset.Dest) (rounds []*EventLedger) {
	for _, l := range s.ledgers {
		if l.unseen && !l.Closed && l.Account(vp).State(d) != ledger.None {
			rounds = append(rounds, l)
		}
	}
	return rounds
}

// unseenPaths gives each path the route that it had as the round began, and predicts that it shows the same hops since.
func (s *State) unseenPaths(view EventView, vp *VantagePoint, dests []routeset.Dest, visit func(EventPath)) error {
	account, err := s.Account(view.Ledger, vp)
	if err != nil {
		return err
	}
	old := map[routeset.Dest]route.Trace{}
	how := readFrom(view.Event.Began, view.Details).asOf(view.Ledger)
	err = s.traces(vp, dests, view.Event.Began, how, func(d routeset.Dest, then route.Trace, _ routeset.Source) { old[d] = then })
	for i := 0; i < len(dests) && err == nil; i++ {
		p := EventPath{Dest: dests[i], State: account.State(dests[i]), Old: served(old[dests[i]])}
		if p.State.Reported() {
			p.New = served(route.Trace{Route: p.Old.Route})
		}
		visit(p)
	}
	return err
}
