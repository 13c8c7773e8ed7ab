package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// The routers at a site can verify only a few hundred paths a second. But a path's predicted route shows every TTL at
// which it differs, and who would answer there. If it has changed its length, those go on to its far end, where routes
// have fanned out over thousands of routers.

// fansOut is about how many hops beyond a site its routes have parted.
const fansOut = 2

// large reports whether one router would need over twenty seconds to answer for all the event's paths.
func (e *Set) large() bool { return float64(e.size) > 20*e.p.spend.Rate(1) }

// aimByRoute finds a TTL at which a reported member's predicted route differs, and whose router has room.
// Its first check is as far from the site as can be, and its second as near. It is not aimed if no TTL would do.
func (t *Part) aimByRoute(now route.Time, i int32) (x *question, aimed bool) {
	d, l := t.Dests[i], t.e.Ledger()
	if t.q.Dark || l == nil || t.marks[i] != unasked || t.Foreign(d) {
		return nil, false
	}
	x = t.draft(i, toVerify)
	x.predicted, x.own = true, scene.Telling(t.q.Cell, x.was)
	guess, ok := l.Detours.Sketch(t.e.p.scratch.guess[:0], t.v.Name, x.was)
	if t.e.p.Worked(20); !ok || x.own == 0 || guess.Stop.Broken() {
		return nil, false
	}
	last, again := len(x.was.Hops), t.missed.Contains(uint32(d))
	for n := range last {
		ttl := last - n
		if again {
			ttl = n + 1
		}
		if was, is := x.was.At(ttl), guess.Expect(ttl); was.Answers() && is.Answers() && was != is && !t.v.Forks().Varies(x.was, ttl) {
			if aimed = true; x.book(now, ttl, is) {
				return x.keep(), true
			}
		}
	}
	return nil, aimed
}

// book aims the check at a TTL, if the hop that should answer there has room.
func (x *question) book(now route.Time, ttl int, hop route.Addr) bool {
	p := x.e.p
	router := p.Router(hop)
	if !p.spend.Pacer.Free(now, router, pace.Idle) {
		return false
	}
	forecast := &x.e.aims[min(max(ttl-x.hop-nearest, 0), offsets-1)]
	x.booking = spend.Booking{Hits: append(p.scratch.hits[:0], p.spend.Hit(hop, 1), p.spend.Hit(x.was.At(ttl), 0)), Forecast: forecast}
	// Near the site all silence may be one router's. Further on it is that of many.
	if slices.Index(x.was.Hops, hop) < x.hop+fansOut {
		x.booking.Silence = x.e.silence()
	}
	if !p.spend.Fits(now, pace.Idle, x.booking) {
		return false
	}
	p.spend.Pacer.Book(now, router, 1, x.q.rate())
	x.ttls, x.moved = spend.TTLs{uint8(ttl)}, hop
	return true
}

// foreseen reports whether a reply that differs is the event's detour, or the path's own hop at another TTL.
// Far from the site, any other may be some other change.
func (x *question) foreseen(r *probe.Result) bool {
	return r.Hop == x.moved || x.was.Crosses(r.Hop) || x.q.familiarity(r.Hop) >= familiar
}
