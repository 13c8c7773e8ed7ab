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

// loose are one vantage point's mismatches that nothing had taken up, when they were last gone through for all events.
type loose struct {
	paths roaring.Bitmap
	read  route.Time
}

func (p *Searcher) looseAt(now route.Time, v *scene.Vantage) *loose {
	for len(p.loose) <= v.Index {
		p.loose = append(p.loose, &loose{})
	}
	l := p.loose[v.Index]
	if now.Sub(l.read) < patience {
		return l
	}
	l.paths.Clear()
	l.read = now
	for d := range routeset.Dests(v.Contradicted()) {
		if v.Outdated(d) || p.books.Expected(v, d) {
			continue
		}
		if doubt, _ := v.Doubt(d); now.Sub(doubt.At) >= patience && now.Sub(doubt.At) < searchFor+term.EarlySign && doubt.Hop.Answers() {
			l.paths.Add(uint32(d))
		}
	}
	p.Worked(v.Contradicted().GetCardinality())
	return l
}

// keepMismatches goes through those that other work's checks have found, and that are new to the event.
func (a *canvass) keepMismatches(now route.Time) {
	const atOnce = 64
	e, s := a.e, &a.strays
	if e.Background || e.Opened == 0 {
		return
	}
	l, read := e.p.looseAt(now, a.v), 0
	if s.read == l.read {
		return
	}
	for d := range routeset.Dests(roaring.AndNot(&l.paths, &s.seen)) {
		doubt, ok := a.v.Doubt(d)
		if e.p.Worked(1); !ok || now.Sub(doubt.At) < patience || !a.Open(d) {
			continue
		}
		if read++; read > atOnce {
			return // the next call for orders goes on
		}
		s.seen.Add(uint32(d))
		if doubt.At <= e.Began.Add(-term.EarlySign) || !doubt.Hop.Answers() {
			continue
		}
		r := a.route(d)
		if ttl := min(doubt.TTL, len(r.Hops)); !a.v.Forks().Explain(r, ttl, doubt.Hop) {
			a.keep(d, r, ttl, doubt.Hop)
		}
	}
	s.read = l.read
}
