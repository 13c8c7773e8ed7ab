package shard

import (
	"cmp"
	"iter"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour/format1"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// oldCause is a round of format 1 that may have moved a vantage point's paths.
type oldCause struct {
	event.Round
	*oldRound
	account *ledger.Account
}

// oldPredictor predicts the routes of some paths in a round of format 1, as that format's release did.
type oldPredictor struct {
	*State
	backdrop
	vp    *VantagePoint
	dests []routeset.Dest
	own   *oldCause
	// causes holds own and the other rounds that report any of the paths, by their beginning.
	causes []*oldCause
	// known holds the round's paths at the upgrade. Another may since have handed it the rest.
	known *ledger.Account
	// past holds, for other vantage points, the routes that were stored when the backdrop was filed.
	past map[*VantagePoint]map[routeset.Dest]route.Trace
	err  error
}

func (s *State) oldPredictor(view EventView, vp *VantagePoint, dests []routeset.Dest) (*oldPredictor, error) {
	own, err := s.oldRound(view.Ledger)
	if err != nil {
		return nil, err
	}
	p := &oldPredictor{State: s, vp: vp, dests: dests, past: map[*VantagePoint]map[routeset.Dest]route.Trace{}}
	if p.backdrop, err = s.backdropOf(view.Ledger); err != nil {
		return nil, err
	}
	p.own = &oldCause{event.Round{Began: view.Event.Began, Closed: view.Event.Closed}, own, own.Account(vp)}
	if p.asLeft {
		p.known = p.own.account
	}
	asked := routeset.Bitmap(dests)
	for _, o := range p.open {
		if acc := o.Account(vp); o.roundID() == own.roundID() {
			p.known = acc
		} else if o.ID != own.ID && acc.ReportsAny(asked) {
			if e := view.Lookup(o.ID); e != nil && (p.asLeft || e.Into != own.ID) {
				p.causes = append(p.causes, &oldCause{asReleased(e), o, acc})
			}
		}
	}
	p.causes = append(p.causes, p.own)
	slices.SortStableFunc(p.causes, func(a, b *oldCause) int { return cmp.Compare(a.Began, b.Began) })
	return p, nil
}

// asReleased returns the round that an event was in at the upgrade. Format 1 kept no earlier one.
func asReleased(e *event.Event) event.Round {
	r, _ := e.RoundOf(e.Round - len(e.Rounds))
	return r
}

// reporting returns the causes that bear on a path, and the place of its own among them.
func (p *oldPredictor) reporting(d routeset.Dest) (causes []*oldCause, own int) {
	for _, c := range p.causes {
		if c == p.own || c.account.State(d).Reported() && p.known.State(d) != ledger.None {
			causes = append(causes, c)
		}
	}
	return causes, slices.Index(causes, p.own)
}

// predict takes a trace through the detours of the first n causes, leaving out those that began before it.
// The path's doubt bears on the event during which it arose, until the next one began.
func (p *oldPredictor) predict(d routeset.Dest, causes []*oldCause, n int, from route.Trace) (guess Served) {
	doubt := p.doubt(p.vp, d)
	for i, c := range causes[:n] {
		if c.Began <= from.At {
			continue
		}
		probed, closed, followed := doubt, c.Closed, i+1 < len(causes)
		if doubt.At < c.Began.Add(-EarlySighting) || closed != 0 && doubt.At >= closed || followed && doubt.At >= causes[i+1].Began {
			probed = Doubt{}
		}
		if doubt.At < c.Began && from.Route.Expect(doubt.TTL) == doubt.Hop {
			probed = Doubt{} // it met the detour of an earlier event
		}
		others := p.otherRoutes(d, c.Began)
		r, ok := c.book().Predict(from.Route, probed.TTL, probed.Hop, others)
		if !ok && followed {
			probed = Doubt{} // it met the next event, before that was first seen
			r, ok = c.book().Predict(from.Route, 0, route.Silent, others)
		}
		if ok {
			from.Route, guess = r, Served{Trace: route.Trace{Route: r}, Evidence: Predicted, CheckedTTL: probed.TTL}
		}
	}
	return guess
}

// otherRoutes visits the shard's other routes to d, less those measured since a time, which a later event may have moved.
func (p *oldPredictor) otherRoutes(d routeset.Dest, since route.Time) iter.Seq[route.Route] {
	return func(yield func(route.Route) bool) {
		for _, other := range p.vps {
			if other == p.vp {
				continue
			}
			if t := p.storedThen(other, d); t.At != 0 && t.At < since && !yield(t.Route) {
				return
			}
		}
	}
}

// storedThen returns the route that a path had when the backdrop was filed. It has no time if there was none.
func (p *oldPredictor) storedThen(vp *VantagePoint, d routeset.Dest) route.Trace {
	held, round := currentOf(vp, d), p.own.EventLedger
	if held == nil || round.Closed && vp.ArrivedSince(d, round.ClosedAt+1) {
		return route.Trace{}
	} else if held.At <= p.at && !round.Closed {
		return held.Trace
	}
	if p.past[vp] == nil {
		then := map[routeset.Dest]route.Trace{}
		p.err = cmp.Or(p.err, p.traces(vp, p.dests, p.at, readFrom(p.at, false).asOf(round), func(d routeset.Dest, t route.Trace, _ routeset.Source) { then[d] = t }))
		p.past[vp] = then
	}
	return p.past[vp][d]
}

// mended returns a measured route or, if it lacks hops that other paths' traces heard, a prediction that has them.
func mended(measured route.Trace, old route.Route, detours *format1.Book) Served {
	r := measured.Route
	if r.Stop == route.Dark {
		if guess, ok := detours.Predict(old, 0, route.Silent, nil); ok && guess.Stop == route.Dark && len(guess.Hops) > len(r.Hops) {
			r = guess
		}
	}
	if r.Crosses(route.Silent) {
		r = detours.Mend(r.Clone(), 0, len(r.Hops))
	}
	if r.Equal(measured.Route) {
		return Served{Trace: measured, Evidence: Measured}
	}
	return Served{Trace: route.Trace{Route: r}, Evidence: Predicted}
}
