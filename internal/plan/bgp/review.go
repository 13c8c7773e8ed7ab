package bgp

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

const (
	reviewEvery = 500 * time.Millisecond
	// settle is how long a word must stand before anything is done about it.
	settle = time.Second / 2
	// samples of a happening that is no event's are traced at a time.
	samples = 12
	// It takes outweigh paths that have moved to make up for one that has stayed. With mostStays, only those are asked again.
	outweigh, mostStays = 8, 4
)

// stratum is those that one router has said of one vantage point's paths in one burst. Nothing is inferred of them but
// from their own samples, so a feed that is wrong, or tied to the wrong vantage point, costs only those samples.
type stratum struct {
	of    *happening
	tie   *tie
	began route.Time
	words []*word
	// These count the credible words by what their own probes have shown. Other work's traces are no fair sample.
	moved, stayed, awaited int
}

func (s *stratum) add(now route.Time, w *word) {
	switch s.words = append(s.words, w); {
	case !w.credible:
	case w.found == moved:
		if w.tries > 0 {
			s.moved++
		}
	case w.found == stayed:
		s.stayed++
	case now < w.due:
		s.awaited, s.of.awaited = s.awaited+1, s.of.awaited+1
	}
}

// needed returns how many samples must have moved before the rest are inferred to have.
func (s *stratum) needed() int {
	const most = 24
	return max(min(1+int(math.Sqrt(float64(len(s.words)))/4), most), outweigh*s.stayed)
}

// Review has the paths reported that traces vouch for, and picks the next to trace.
func (p *Listener) Review(now route.Time) {
	// A review takes about a microsecond for each word.
	const busy, idle = 15 * time.Microsecond, 100 * time.Microsecond
	each := idle
	if 100*p.news > len(p.words) {
		each = busy
	}
	if len(p.words) == 0 || now.Sub(p.reviewed) < max(reviewEvery, time.Duration(len(p.words))*each) {
		return
	}
	while := now.Sub(p.reviewed)
	p.reviewed, p.news = now, 0
	p.words = slices.DeleteFunc(p.words, func(w *word) bool {
		if now.Sub(w.at) > bestpath.Life {
			p.forget(w)
		}
		if w.earlier != nil && w.earlier.void {
			w.earlier = nil
		}
		return w.void
	})
	if p.regroup {
		p.regroup = false
		p.findRoots()
	}
	for _, k := range p.desks {
		k.clear()
	}
	p.findOwners()
	for _, s := range p.stratify(now) {
		p.judge(now, s)
		p.Pause()
	}
	p.contest(now, while)
	p.Worked(uint64(len(p.words) / 2))
}

// stratify returns the strata, those of the largest happening first. The words that are of no happening are left to be traced.
func (p *Listener) stratify(now route.Time) (all []*stratum) {
	type place struct {
		of  *happening
		tie *tie
	}
	latest := map[place]*stratum{}
	var s *stratum
	for _, w := range p.words {
		if now.Sub(w.at) < settle {
			continue
		}
		if w.of == nil {
			p.leave(now, w)
			continue
		}
		if s == nil || s.of != w.of || s.tie != w.tie {
			s = latest[place{w.of, w.tie}]
		}
		if s == nil || w.first.Sub(s.began) > exploring {
			s = &stratum{of: w.of, tie: w.tie, began: w.first}
			latest[place{w.of, w.tie}], all, w.of.strata = s, append(all, s), w.of.strata+1
		}
		s.add(now, w)
	}
	slices.SortStableFunc(all, func(a, b *stratum) int { return cmp.Compare(b.of.words, a.of.words) })
	return all
}

// readTraces notes if other work's trace has shown a word to be true. It returns the moves of its path that events have taken.
func (p *Listener) readTraces(w *word) []scene.Former {
	v := w.tie.v
	formers := v.Formers(w.dest)
	if n := len(formers); (w.found != moved || w.checked) && n > 0 && formers[n-1].Left != w.read {
		var buf [route.MaxHops + 1]route.Addr
		w.read = formers[n-1].Left
		if r, _ := v.Routes.Route(w.dest, buf[:0]); p.arrived(w, r) {
			w.find(moved)
			w.checked = false
		}
	}
	return formers
}

// judge has a stratum's paths reported if its probes bear the router out, and picks some more.
func (p *Listener) judge(now route.Time, s *stratum) {
	h, v, k := s.of, s.tie.v, p.deskOf(s.tie.v)
	s.forgetEarlyStays()
	if h.event != nil {
		a, borne := p.books.ReportOf(h.event).Account(v), s.moved >= s.needed()
		for _, w := range s.words {
			doubted := w.found == untraced && a.WasAtSite(w.dest)
			switch {
			case !w.credible:
			case w.disproved() || doubted || w.found == untraced && !borne && s.stayed >= mostStays:
				w.vouchIn(nil)
			case w.found == moved || borne:
				w.vouchIn(a)
			}
			if l := w.lot; w.credible && len(k.spare) < 4*mostQueued && w.mayTrace(now) && (doubted && !w.disproved() || l != nil && l.found == untraced && now >= l.due) {
				if k.spare = append(k.spare, w); l != nil {
					l.due = now.Add(leastWait)
				}
				p.news += len(s.words)
			}
		}
	}
	// As many again are asked afterwards, to find the few whose packets do not follow BGP.
	checks, wanted, again := &k.checks, s.needed()-s.moved-s.awaited, mostStays
	if s.moved >= s.needed() {
		checks, wanted = &k.spare, wanted+s.needed()
	}
	queue := checks
	if s.stayed >= mostStays {
		wanted = 0
	} else if h.event == nil {
		queue, wanted = &k.samples, max((samples-h.awaited+h.strata-1)/h.strata, 1-s.moved-s.awaited)
	}
	if s.moved < s.needed() && s.stayed < 2*mostStays && now.Sub(s.began) < term.Converging {
		p.news += len(s.words)
	}
	from, stride := p.rng.IntN(len(s.words)), watch.Stride(len(s.words))
	for i := range s.words {
		switch w := s.words[(from+i*stride)%len(s.words)]; {
		case w.found == stayed && w.credible:
			if again > 0 && w.mayTrace(now) {
				*checks, again = append(*checks, w), again-1
			}
		case wanted > 0 && w.credible && w.found == untraced && w.mayTrace(now):
			*queue, wanted = append(*queue, w), wanted-1
		default:
			p.leave(now, w)
		}
	}
}

// forgetEarlyStays lets go of the stays from before one that has moved after all. A router speaks before the others forward the new way.
func (s *stratum) forgetEarlyStays() {
	var until route.Time
	for i := 0; s.stayed > 0 && i < len(s.words); i++ {
		if w := s.words[i]; w.found == moved {
			until = max(until, w.stayedAt)
		}
	}
	for i := 0; until != 0 && i < len(s.words); i++ {
		if w := s.words[i]; w.found == stayed && w.credible && w.stayedAt <= until.Add(settle) {
			w.find(untraced)
			w.stayedAt, s.stayed = 0, s.stayed-1
		}
	}
}
