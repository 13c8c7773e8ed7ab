package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
)

// The routers at a site can verify only a few hundred paths a second. But a path's predicted route shows every TTL at
// which it differs, and who would answer there. If it has changed its length, those go on to its far end, where routes
// have fanned out over thousands of routers.

// large reports whether one router would need over twenty seconds to answer for all the event's paths.
func (e *Set) large() bool { return float64(e.Size()) > 20*e.p.spend.Rate(1) }

// aimByRoute finds a TTL at which a reported member's predicted route differs, and whose router has room.
// Its first check is as far from the site as can be, and its second as near. It is not aimed if no TTL would do.
func (t *Part) aimByRoute(now route.Time, i int32) (x *question, aimed bool) {
	d, l := t.Dests[i], t.e.Ledger()
	if t.q.Dark || l == nil || t.marks[i] != unasked || t.Foreign(d) {
		return nil, false
	}
	x = &question{Part: t, member: i, aim: toVerify, was: t.before(i), predicted: true}
	x.hop, x.own = slices.Index(x.was.Hops, t.q.Cell.Hop)+1, scene.Telling(t.q.Cell, x.was)
	guess, ok := l.Detours.Predict(detour.Path{VP: t.v.Name, Old: x.was})
	if t.e.p.Worked(40); !ok || x.own == 0 || guess.Stop.Broken() {
		return nil, false
	}
	last, again := len(x.was.Hops), t.missed.Contains(uint32(d))
	for n := range last {
		ttl := last - n
		if again {
			ttl = n + 1
		}
		if hops := x.tellers(guess, ttl); len(hops) > 0 {
			if aimed = true; x.book(now, ttl, hops) {
				return x, true
			}
		}
	}
	return nil, aimed
}

// tellers returns the hops that may answer a TTL on a predicted route, if each of them would show the move.
func (x *question) tellers(guess detour.Prediction, ttl int) []route.Addr {
	was, is := x.was.At(ttl), guess.Expect(ttl)
	if !was.Answers() || !is.Answers() || was == is || x.v.Forks().Varies(x.was, ttl) {
		return nil
	}
	hops := []route.Addr{is}
	for _, c := range guess.Choices {
		if c.TTL == ttl {
			hops = append(hops, c.Others...)
		}
	}
	if slices.Contains(hops, was) {
		return nil
	}
	return hops
}

// book aims the check at a TTL, if all who may answer there have room.
func (x *question) book(now route.Time, ttl int, hops []route.Addr) bool {
	p, chance := x.e.p, 1/float64(len(hops))
	if slices.ContainsFunc(hops, func(hop route.Addr) bool { return !p.spend.Pacer.Free(now, p.Router(hop), pace.Idle) }) {
		return false
	}
	x.booking = spend.Booking{Hits: append(p.spend.Hits(chance, hops...), p.spend.Hits(0, x.was.At(ttl))...), Forecast: &x.e.aims[min(max(ttl-x.hop-nearest, 0), offsets-1)], Silence: x.e.silence()}
	if !p.spend.Fits(now, pace.Idle, x.booking) {
		return false
	}
	for _, hop := range hops {
		p.spend.Pacer.Book(now, p.Router(hop), chance, x.q.rate())
	}
	x.ttls, x.moved = spend.TTLs{uint8(ttl)}, hops[0]
	return true
}

// foreseen reports whether a reply that differs is the event's detour, or the path's own hop at another TTL.
// Far from the site, any other may be some other change.
func (x *question) foreseen(r *probe.Result) bool {
	return r.Hop == x.moved || x.was.Crosses(r.Hop) || x.q.familiarity(r.Hop) >= familiar
}
