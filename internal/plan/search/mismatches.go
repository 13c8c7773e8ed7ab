package search

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// patience is how long other work has to take up a mismatch.
const patience = 3 * time.Second

// mismatch is a reply at a TTL in place of a path's hop, which was after another.
type mismatch struct {
	dest                routeset.Dest
	ttl                 int
	before, hop, answer route.Addr
}

func mismatchOn(d routeset.Dest, r route.Route, ttl int, reply route.Addr) mismatch {
	return mismatch{d, ttl, r.At(ttl - 1), r.At(ttl), reply}
}

// loose are one vantage point's mismatches that other work's checks have found, and that nothing has taken up.
// Each is read once for all events. They are numbered as they come, and the first so many have been dropped.
type loose struct {
	list    []looseMismatch
	dropped int
	// listed holds their paths for as long as those are in doubt, as of read.
	listed roaring.Bitmap
	read   route.Time
}

type looseMismatch struct {
	mismatch
	at route.Time
}

func (p *Searcher) looseAt(v *scene.Vantage) *loose {
	for len(p.loose) <= v.Index {
		p.loose = append(p.loose, &loose{})
	}
	return p.loose[v.Index]
}

// refresh adds the new ones.
func (l *loose) refresh(now route.Time, a *canvass) {
	const atOnce, life = 256, searchFor + term.EarlySign
	p, v, added := a.e.p, a.v, 0
	if now.Sub(l.read) < patience {
		return
	}
	for ; len(l.list) > 0 && now.Sub(l.list[0].at) > life; l.dropped++ {
		l.listed.Remove(uint32(term.Pop(&l.list).dest))
	}
	l.listed.And(v.Contradicted())
	for d := range routeset.Dests(roaring.AndNot(v.Contradicted(), &l.listed)) {
		if p.Worked(1); v.Outdated(d) || p.books.Expected(v, d) {
			continue
		}
		doubt, _ := v.Doubt(d)
		if age := now.Sub(doubt.At); age < patience || age > life || !doubt.Hop.Answers() {
			continue
		}
		if added++; added > atOnce {
			return // the next call for orders goes on
		}
		l.listed.Add(uint32(d))
		r := a.route(d)
		if ttl := min(doubt.TTL, len(r.Hops)); !v.Forks().Explain(r, ttl, doubt.Hop) {
			l.list = append(l.list, looseMismatch{mismatchOn(d, r, ttl, doubt.Hop), doubt.At})
		}
	}
	l.read = now
}

// keepMismatches goes through those that are new to the event.
func (a *canvass) keepMismatches(now route.Time) {
	const atOnce = 64
	e, s := a.e, &a.strays
	if e.Background || e.Opened == 0 {
		return
	}
	l := e.p.looseAt(a.v)
	l.refresh(now, a)
	s.read = max(s.read, l.dropped)
	for kept := 0; s.read-l.dropped < len(l.list) && kept < atOnce; s.read++ {
		m := &l.list[s.read-l.dropped]
		if e.p.Worked(1); !e.concerns(m.mismatch) || s.seen.Contains(uint32(m.dest)) || a.Reports(m.dest) {
			continue
		}
		if doubt, ok := a.v.Doubt(m.dest); !ok || doubt.At != m.at || !a.Open(m.dest) {
			l.listed.Remove(uint32(m.dest)) // it comes back if other work leaves it in doubt
		} else if m.at > e.Began.Add(-term.EarlySign) {
			s.seen.Add(uint32(m.dest))
			a.keep(m.dest, a.route(m.dest), m.ttl, m.answer)
			kept++
		}
	}
}

// suggests reports whether a mismatch is at the event's hops or routers, or leads to a destination that has moved.
func (e *Search) suggests(m mismatch) bool {
	return e.hasLeft(m.hop) || e.hasJoined(m.answer) || e.HasMoved(m.dest) || e.onRouter(m.hop) || e.onRouter(m.before)
}

// concerns allows too for its origins and ASes.
func (e *Search) concerns(m mismatch) bool {
	return e.MovedOrigin(m.dest) || e.Near(m.hop) || e.suggests(m)
}
