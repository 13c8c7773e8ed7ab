package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Evidence says how a route is known.
type Evidence uint8

const (
	// NotKnown means that there is no route to give.
	NotKnown Evidence = iota
	// Measured routes were traced on that very path.
	Measured
	// Predicted routes are put together from other paths' detours.
	Predicted
)

// Served is a route with its evidence. A predicted one has a time and details only if it is an old trace of the path itself.
type Served struct {
	route.Trace
	Evidence Evidence
	// CheckedTTL is the TTL of a predicted route that a probe on this path bore out, or zero.
	CheckedTTL int
	// Choices are the hops that a balancer may pick in place of a predicted route's.
	Choices []detour.Choice
}

// EventPath is one path of an event. Only a reported path has a New route.
type EventPath struct {
	Dest     routeset.Dest
	State    ledger.State
	Old, New Served
	// Proof is the probe that showed a Changed path to have moved. It has a TTL if it was a check. A round of format 1 has none.
	Proof Doubt
}

// EventView is one round of an event in one shard.
type EventView struct {
	Ledger *EventLedger
	// Details asks for the details of measured routes, which are read from the history.
	Details bool
	// Event and Lookup, which finds other events of any age and may return nil, are needed only for an event that format 1 opened.
	// One of the topology needs Event too.
	Event  *event.Event
	Lookup func(event.ID) *event.Event
}

// EventPaths visits paths of an event, which must be in order, with their old and new routes. It may skip those that have no state.
func (s *State) EventPaths(view EventView, vp *VantagePoint, dests []routeset.Dest, visit func(EventPath)) error {
	if view.Event != nil && view.Event.Loss != nil {
		return s.unseenPaths(view, vp, dests, visit)
	}
	if view.Ledger.format1 {
		return s.historicPaths(view, vp, dests, visit)
	}
	open, err := s.Detours(view.Ledger)
	if err != nil || len(dests) == 0 {
		return err
	}
	book, err := open()
	if err != nil {
		return err
	}
	earlier, err := s.earlierMoves1(view, vp, dests)
	if err != nil {
		return err
	}
	paths := make([]EventPath, 0, len(dests))
	err = s.moves(view.Ledger, vp, dests, func(d routeset.Dest, m move) { paths = append(paths, earlier[d].mend(m).serve(vp, d, book)) })
	if err == nil && view.Details {
		err = s.addDetails(view.Ledger, vp, paths)
	}
	for i := 0; i < len(paths) && err == nil; i++ {
		visit(paths[i])
	}
	return err
}

func (s *State) moves(l *EventLedger, vp *VantagePoint, dests []routeset.Dest, visit func(routeset.Dest, move)) error {
	acc := l.account(vp)
	if l.inRows || l.Closed && acc != nil && acc.unfrozen == nil {
		return s.frozenMoves(l, vp, dests, visit)
	}
	if acc == nil {
		return nil
	}
	vp.warmPaths(dests)
	m := l.mover(vp)
	for len(dests) > 0 {
		d, n := dests[0], 1
		switch {
		case !l.Closed || acc.unfrozen.Contains(uint32(d)):
			mv, _, _, _ := s.moveOf(m, d)
			visit(d, mv)
		case acc.freezing.fixed.has(d):
			mv, err := vp.readMove(acc.freezing.fixed.get(d), d)
			if err != nil {
				return err
			}
			visit(d, mv)
		default:
			for n < len(dests) && !acc.unfrozen.Contains(uint32(dests[n])) && !acc.freezing.fixed.has(dests[n]) {
				n++
			}
			if err := s.frozenMoves(l, vp, dests[:n], visit); err != nil {
				return err
			}
		}
		dests = dests[n:]
	}
	return nil
}

// serve adds what the round's detours predict.
func (m move) serve(vp *VantagePoint, d routeset.Dest, book *detour.Book) EventPath {
	return m.serveWith(guessNew, vp, d, book)
}

func (m move) serveWith(guess guesser, vp *VantagePoint, d routeset.Dest, book *detour.Book) EventPath {
	p := EventPath{Dest: d, State: m.state, Old: served(m.old), New: served(m.next)}
	if m.doubted {
		p.Old.Evidence = Predicted
	}
	if m.state == ledger.Changed {
		p.Proof = m.seen
	}
	if m.seen.At < m.old.At { // it may still stand against a hop which that trace carried, but it met a route before
		m.seen = Doubt{}
	}
	path := detour.Path{VP: vp.Name, Old: m.old.Route}
	if !m.state.Reported() || p.Old.Evidence == NotKnown {
		return p
	}
	if whole, ok := book.CompleteOld(path); ok {
		// A changed path's old route is never revised, and later traces may fill the hole otherwise.
		if path.Old = whole.Route; m.state != ledger.Changed {
			p.Old = predicted(whole)
		}
	}
	switch again := p.New.Evidence == Predicted; {
	// An earlier round's detour stands in for this one's, but only this round's traces may say that a path is cut off.
	case p.New.Evidence == Measured, again && !p.New.Route.Stop.Broken():
		if whole, ok := book.Complete(path, m.next.Route); ok {
			p.New = predicted(whole)
		}
		if again {
			p.New.CheckedTTL = m.seen.TTL
		}
	default:
		p.New = guess(book, path, m.seen)
	}
	return p
}

func served(t route.Trace) Served {
	switch {
	case t.At != 0:
		return Served{Trace: t, Evidence: Measured}
	case known(t):
		return Served{Trace: t, Evidence: Predicted}
	}
	return Served{}
}

func (s *State) addDetails(l *EventLedger, vp *VantagePoint, paths []EventPath) error {
	dests := make([]routeset.Dest, len(paths))
	for i, p := range paths {
		dests[i] = p.Dest
	}
	return s.timelines(vp, dests, reading{details: true}.asOf(l), func(_ routeset.Dest, line timeline) {
		for _, r := range [...]*Served{&paths[0].Old, &paths[0].New} {
			if i := slices.IndexFunc(line, func(p point) bool { return p.At == r.At && p.Route.Equal(r.Route) }); i >= 0 {
				r.Details = line[i].attested().Details
			}
		}
		paths = paths[1:]
	})
}

func predicted(p detour.Prediction) Served {
	return Served{Trace: route.Trace{Route: p.Route}, Evidence: Predicted, CheckedTTL: p.CheckedTTL, Choices: p.Choices}
}

// Prediction returns the route that the latest of the open events that report a path put it on, unless it has been traced there.
func (s *State) Prediction(vp *VantagePoint, d routeset.Dest) Served { return vp.predict(d, guessNew) }

// BestGuess is Prediction with nothing withheld. It is for choosing what to probe, and no answer.
func (s *State) BestGuess(vp *VantagePoint, d routeset.Dest, kin *detour.Kin) Served {
	return vp.predict(d, likeliest(kin))
}

func (v *VantagePoint) predict(d routeset.Dest, how guesser) Served {
	reporting := v.reporting(d)
	if len(reporting) == 0 {
		return Served{}
	}
	l := slices.MaxFunc(reporting, byBeginning)
	m, c, _, next := l.mover(v).move(d)
	// A round of format 1 has no course to tell that by.
	if traced := c[len(c)-1].at; m.next.At != 0 || next < len(c)-1 && !c[len(c)-1].stale() || l.format1 && traced >= l.began {
		return Served{}
	}
	if x, _ := v.Doubt(d); x.At > m.seen.At && x.At >= l.earliest() && x.Hop.Answers() {
		m.seen, m.next = x, route.Trace{}
	}
	guess := m.serveWith(how, v, d, l.Detours).New
	if m.seen.At <= c[len(c)-1].at { // a later trace may have found another hop there
		guess.CheckedTTL = 0
	}
	return guess
}
