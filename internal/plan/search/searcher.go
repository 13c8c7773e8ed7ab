// Package search looks for the paths of an event that none of its sites has: among the origins that it has moved, and
// around its sites. It checks those that are believed to have stayed, and bounds how many are still missing.
package search

import (
	"maps"
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Links are where a search sends the checks that differ.
type Links struct {
	// Refer has a path sampled by a site that has not ruled it out, and reports whether there is one.
	Refer func(now route.Time, o scene.Path, r route.Route) bool
	// Watched passes a check to triage.
	Watched func(now route.Time, v *scene.Vantage, f *shard.Finding)
}

// Searcher holds what the searches of all events share.
type Searcher struct {
	*term.Term
	spend    *spend.Spender
	evidence *evidence.Reader
	scene    *scene.Scene
	books    *report.Books
	rng      *rand.Rand
	links    Links
	// lots is the audits' own source of chance, so that their draws owe nothing to the other work's.
	lots *rand.Rand
	// shuffled is the order in which they draw destinations.
	shuffled *audit.Order
	loose    []*loose // by the vantage point's index
	// sorter and hops are room for one zone's paths, and for one route.
	sorter sorter
	hops   [route.MaxHops + 1]route.Addr
}

// New returns one whose audits draw by lots.
func New(t *term.Term, s *spend.Spender, e *evidence.Reader, sc *scene.Scene, b *report.Books, rng, lots *rand.Rand, links Links) *Searcher {
	return &Searcher{Term: t, spend: s, evidence: e, scene: sc, books: b, rng: rng, lots: lots, links: links}
}

// Search is that for the rest of one round of an event.
type Search struct {
	*report.Report
	p         *Searcher
	canvasses []*canvass // by the vantage point's index
	zones     zones
	// yields holds what the shard's checks of each class have found. upturns counts the times that one's chance has risen by much.
	yields   [8 * (liesNearby + 1)]classYield
	upturns  int
	throttle pace.Throttle
	// lookEnds and traceEnds learn which routers its looks and its strays' traces end at.
	lookEnds, traceEnds pace.Forecast
	survey              survey
	nearby              nearby
	audit               auditing
}

// canvass is one vantage point's part in a search.
type canvass struct {
	*report.Account
	e *Search
	v *scene.Vantage
	// ranks hold its candidates. The plain ones have no zone, and the fruitful have had a hit.
	ranks    map[rankKey]*rank
	plain    [liesNearby + 1]*rank
	fruitful []*rank
	pass     int
	round
	strays strays
	sweep  sweep
	// auditor is nil until the event is audited.
	auditor *auditor
}

// round is one vantage point's progress in a pass.
type round struct {
	// order has all that is not spent. It was last kept at ordered, after so many upturns, and some ranks have been resting since.
	order   order
	ordered route.Time
	upturns int
	resting []*rank
	// roomy is what its vantage point then was.
	roomy     bool
	allowance allowance
	// zoned of the zones have had their leads, and two listings each.
	zoned    int
	listings []listing
	origins  origins
	asked    roaring.Bitmap
}

// Open begins the search for a report. It cannot speak for some paths that have no route.
func (p *Searcher) Open(r *report.Report, unrouted int) *Search {
	e := &Search{Report: r, p: p, audit: auditing{result: ledger.Audit{Shards: 1, Blind: 1, Unrouted: unrouted}}}
	e.zones = newZones()
	if l := e.Ledger(); l != nil && l.Audit.Shards > 0 {
		e.audit.result, e.audit.inherited = l.Audit, l.Audit
	}
	return e
}

func (e *Search) canvassOf(a *report.Account) *canvass {
	for len(e.canvasses) <= a.Vantage().Index {
		next := e.Accounts()[len(e.canvasses)]
		e.canvasses = append(e.canvasses, &canvass{Account: next, e: e, v: next.Vantage()})
	}
	return e.canvasses[a.Vantage().Index]
}

// AbsorbSearch takes in that another event has become part of this one.
func (e *Search) AbsorbSearch(from *Search) {
	if e.zones.known != nil {
		for _, z := range from.zones.list {
			e.addZone(new(*z))
		}
		maps.Copy(e.zones.left, from.zones.left)
		maps.Copy(e.zones.joined, from.zones.joined)
		maps.Copy(e.zones.routers, from.zones.routers)
	}
	e.audit.result.Unrouted = max(e.audit.result.Unrouted, from.audit.result.Unrouted)
}

// EndSurvey lets go of it once the pursuit is over.
func (e *Search) EndSurvey() {
	e.survey.asked, e.zones = nil, zones{}
	for _, a := range e.canvasses {
		a.ranks, a.plain, a.fruitful, a.round = nil, [liesNearby + 1]*rank{}, nil, round{}
		a.strays.hits, a.strays.offered, a.strays.seen = nil, nil, roaring.Bitmap{}
	}
}

// Audit returns the bound on the paths that have not been found.
func (e *Search) Audit() ledger.Audit { return e.audit.result }

// Unfound estimates how many of the candidates at no site have moved, and are not reported.
func (e *Search) Unfound() (paths float64) {
	for _, a := range e.canvasses {
		paths += a.strays.share() * (a.expected() + float64(len(a.strays.likely)))
	}
	return paths
}

// Stray has a path traced.
func (e *Search) Stray(a *report.Account, s spend.Suspect) {
	at := e.canvassOf(a)
	at.stray(&at.strays.likely, s, 0)
}

// Straying reports whether any waits for that.
func (e *Search) Straying(a *report.Account) bool { return len(e.canvassOf(a).strays.likely) > 0 }

// SearchLanes adds the work at an account's vantage point.
func (e *Search) SearchLanes(now route.Time, of *report.Account, lanes []spend.Lane) []spend.Lane {
	a := e.canvassOf(of)
	if a.searching(now) {
		a.keepMismatches(now)
		a.judgeHits(now)
		lanes = a.lookLanes(now, lanes)
	}
	if enough := e.audit.enough; a.auditor != nil && a.auditor.wants(now, enough) && a.e.Ledger() != nil {
		next := func() (spend.Task, bool) { return a.auditor.next(now, enough) }
		lanes = append(lanes, spend.Lane{Weight: spend.AuditWeight, Next: a.v.Rest(now, a.v.ForAudits(now, next))})
	}
	return a.strayLanes(now, e.SweepLanes(now, of, lanes))
}
