package site

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Set is the work on the sites of one round of an event. They learn from each other's samples.
type Set struct {
	*report.Report
	p         *Sampler
	inquiries []*Inquiry
	holdings  []*Holding // by the vantage point's index
	word      *belief.Word
	// asked holds until when the first sample of each origin is waited for.
	asked map[atlas.Origin]route.Time
	// checks and traces learn which routers the probes of moved paths end at, the former for each distance from a site.
	// aims are like checks, for those that went by a predicted route.
	checks, aims [offsets]pace.Forecast
	traces       pace.Forecast
	// refreshed is when the word last was.
	refreshed route.Time
	// unreconciled are the accounts that have yet to be held against their traces since then.
	unreconciled []*report.Account
	// turn is the site that is the first to be worked on.
	turn int
	// wrong is the errors to be expected at all the sites.
	wrong float64
	// size is the event's, as of the last step. That takes a look at every site.
	size int
	// pooled says that the word has the classes of all shards.
	pooled bool
	// concluded says that none is being sampled any more.
	concluded bool
}

// Holding is a set's work at one vantage point.
type Holding struct {
	*report.Account
	e     *Set
	v     *scene.Vantage
	parts []*Part
	// calm says that they are all resting.
	calm bool
	// untested are the paths whose proofs wait for the test of a swap, and swapsDue the tests that a backlog has put off.
	untested roaring.Bitmap
	// leftovers were found still cut off between an undo and this round. Until they are traced again, the ledger takes that cut for their old route.
	leftovers roaring.Bitmap
	// missed have had a check that was aimed by their predicted route, and showed nothing.
	missed   roaring.Bitmap
	swapsDue []*swapTest
	// wanted are the paths to trace next, as of wantedAt. tracingAll says that more will be as soon as these have gone.
	wanted     []routeset.Dest
	wantedAt   route.Time
	tracingAll bool
	tracing    patience
}

// Open begins the work for a report.
func (p *Sampler) Open(r *report.Report) *Set {
	p.sets[r.Footprint] = &Set{Report: r, p: p, size: r.Size(), word: p.newWord(), pooled: p.Atlas.Pooled(), asked: map[atlas.Origin]route.Time{}}
	return p.sets[r.Footprint]
}

func (p *Sampler) newWord() *belief.Word {
	return belief.NewWord(func(c atlas.Class) []alike.Upstream { return p.Atlas.Upstreams(c) })
}

// CloseSet ends it.
func (e *Set) CloseSet() {
	delete(e.p.sets, e.Footprint)
	for _, q := range e.inquiries {
		delete(e.p.inquiries, q.ID)
	}
}

// HoldingOf returns the work that goes with one of the report's accounts.
func (e *Set) HoldingOf(a *report.Account) *Holding {
	for len(e.holdings) <= a.Vantage().Index {
		next := e.Accounts()[len(e.holdings)]
		e.holdings = append(e.holdings, &Holding{Account: next, e: e, v: next.Vantage()})
	}
	return e.holdings[a.Vantage().Index]
}

// HoldingAt returns the work at a vantage point.
func (e *Set) HoldingAt(v *scene.Vantage) *Holding { return e.HoldingOf(e.Account(v)) }

// UpdateSites takes in the sites that the catalog has named.
func (e *Set) UpdateSites(named []*scene.Site) {
	for _, s := range named {
		q := e.p.inquiries[s.ID]
		if q == nil {
			q = e.p.sets[s.Footprint()].newInquiry(s)
		} else if s.Restarted > q.restarted {
			q.restart(q.model.Converged(s.Restarted))
		}
		q.restarted = s.Restarted
	}
}

// AbsorbSites takes over the work on an event whose report has become part of this one's.
func (e *Set) AbsorbSites(from *Set) {
	for _, q := range from.inquiries {
		q.e, q.stale = e, true
		q.model.Listen(e.word)
	}
	e.inquiries, from.inquiries = append(e.inquiries, from.inquiries...), nil
	for _, was := range from.holdings {
		a := e.HoldingAt(was.v)
		for _, t := range was.parts {
			t.Holding = a
		}
		a.parts, a.calm, was.parts = append(a.parts, was.parts...), false, nil
		a.swapsDue = append(a.swapsDue, was.swapsDue...)
	}
}

// Step moves every site on.
func (e *Set) Step(now route.Time) {
	e.reclass()
	if e.wrong, e.size = 0, e.Size(); now.Sub(e.refreshed) >= time.Second {
		e.refreshed = now
		e.word.Refresh()
		maps.DeleteFunc(e.asked, func(_ atlas.Origin, until route.Time) bool { return until <= now })
		if len(e.unreconciled) == 0 && e.Wide() && now.Sub(e.Began) < term.Pursuit {
			e.unreconciled = e.Accounts()
		}
	}
	if e.Stirring(now) {
		e.unreconciled = nil
	}
	for hasTime := e.p.Stint(); len(e.unreconciled) > 0 && hasTime(); e.unreconciled = e.unreconciled[1:] {
		e.unreconciled[0].Reconcile()
	}
	for _, q := range e.inquiries {
		e.wrong += q.wrong
	}
	inquiries := e.inquiries
	for i := range e.p.InTurn(&e.turn, len(inquiries)) {
		inquiries[i].step(now)
	}
}

// Progress reports whether every site has been assessed, and how many moved paths they expect not to be reported.
func (e *Set) Progress() (assessed bool, missing float64) {
	assessed = true
	for _, q := range e.inquiries {
		assessed, missing = assessed && q.assessed != 0, missing+q.missing
	}
	return assessed, missing
}

// EmptiedLink reports whether a hop that was in use has ceased to answer.
func (e *Set) EmptiedLink() bool {
	return slices.ContainsFunc(e.inquiries, func(q *Inquiry) bool { return q.Held != 0 && q.failed() })
}

// Gathered reports whether a site has been given its members at a vantage point.
func (e *Set) Gathered(s *scene.Site, v *scene.Vantage) bool {
	q := e.p.inquiries[s.ID]
	return q != nil && v.Index < len(q.parts)
}

// Place makes members of some paths that were found late, for as long as it has time. It takes those out of the set.
func (e *Set) Place(a *report.Account, latecomers *roaring.Bitmap, hasTime func() bool) {
	e.HoldingOf(a).place(latecomers, hasTime)
}

// DistrustStays starts the sites afresh after an undo that did not last, since what stayed then says nothing. One that always had
// stays must keep them: without them it infers too much, and the panel takes each mistake for another undo.
func (e *Set) DistrustStays() {
	for _, q := range e.inquiries {
		if q.First.Stayed == 0 {
			q.restart(math.MaxInt64)
		}
	}
}

// TallySites adds them to the event's tally.
func (e *Set) TallySites(t *pool.Tally) {
	hashed := 0.0
	for _, q := range e.inquiries {
		if q.paths > 0 {
			t.Sites = append(t.Sites, pool.SiteTally{Site: q.ID, Paths: q.paths, Moved: int(q.expected + 0.5), Rechecks: q.rechecks, Away: q.TakeAway(), Regained: q.Regained()})
			if q.rechecks = (belief.Count{}); q.model.Hashed() {
				hashed += q.expected
			}
		}
	}
	t.Hashed = 2*hashed > float64(e.Reported())
}

// Remember picks a few of an undone event's paths, for the watch to keep an eye on.
func (e *Set) Remember(keep func(*scene.Vantage, watch.Pick)) {
	for _, a := range e.holdings {
		for _, t := range a.parts {
			if !t.Moved.IsEmpty() && t.q.Cell.Wide() {
				i, _ := t.find(term.Some(e.p.rng, &t.Moved))
				pick := watch.Pick{Dest: t.Dests[i], TTL: uint8(scene.Telling(t.q.Cell, t.before(i)))}
				keep(a.v, pick)
			}
		}
	}
}

// Inquiries returns the work on each site.
func (e *Set) Inquiries() []*Inquiry { return e.inquiries }

// Parts returns those of the sites that have members here.
func (a *Holding) Parts() []*Part { return a.parts }
