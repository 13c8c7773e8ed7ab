// Package search looks for the paths of an event that none of its sites has: among the origins that it has moved, and
// around its sites. It checks those that are believed to have stayed, and bounds how many are still missing.
package search

import (
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/evidence"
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
	shuffled audit.Order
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
	survey    survey
	nearby    nearby
	audit     auditing
}

// canvass is one vantage point's part in a search.
type canvass struct {
	*report.Account
	e *Search
	v *scene.Vantage
	// looks wait for a check, and strays for a trace.
	looks, strays []spend.Suspect
	// at counts the survey's entries that it has been through in its pass, and blind the looks at them that had no key to aim at.
	pass, at, blind int
	// turn is a TTL at which its traced paths differ from their old routes.
	turn  int
	sweep sweep
	// auditor is nil until the event is audited.
	auditor *auditor
}

// Open begins the search for a report. It cannot speak for some paths that have no route.
func (p *Searcher) Open(r *report.Report, unrouted int) *Search {
	e := &Search{Report: r, p: p, audit: auditing{result: ledger.Audit{Shards: 1, Blind: 1, Unrouted: unrouted}}}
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
	e.audit.result.Unrouted = max(e.audit.result.Unrouted, from.audit.result.Unrouted)
}

// EndSurvey lets go of it once the pursuit is over.
func (e *Search) EndSurvey() {
	if e.survey.asked = nil; e.Wide() {
		e.survey = survey{}
	}
}

// Audit returns the bound on the paths that have not been found.
func (e *Search) Audit() ledger.Audit { return e.audit.result }

// Stray has a path traced.
func (e *Search) Stray(a *report.Account, s spend.Suspect) { e.canvassOf(a).stray(s) }

// Straying reports whether any waits for that.
func (e *Search) Straying(a *report.Account) bool { return len(e.canvassOf(a).strays) > 0 }

// FollowUp has the paths looked at that are like one which the event has taken.
func (e *Search) FollowUp(a *report.Account, c *scene.Change) { e.canvassOf(a).followUp(c) }

// SearchLanes adds the work at an account's vantage point.
func (e *Search) SearchLanes(now route.Time, of *report.Account, lanes []spend.Lane) []spend.Lane {
	a := e.canvassOf(of)
	if a.surveying(now) {
		weight := float64(spend.SurveyWeight)
		if a.e.Background || a.v.IsPressed(now) && now.Sub(a.e.Began) > term.Converging/4 {
			weight /= 8
		}
		lanes = append(lanes, spend.Lane{Weight: weight, Next: a.v.ForSurveys(now, a.e.Young(now), func() (spend.Task, bool) { return a.nextLook(now) })})
	}
	if enough := audit.Enough(a.e.Size()); a.auditor != nil && a.e.Ledger() != nil && a.auditor.wants(enough) {
		next := func() (spend.Task, bool) { return a.auditor.next(now, enough) }
		lanes = append(lanes, spend.Lane{Weight: spend.AuditWeight, Next: a.v.Rest(now, a.v.ForAudits(now, next))})
	}
	if a.sweeping(now) {
		lanes = append(lanes, a.sweepLane(now))
	}
	if len(a.strays) > 0 {
		lanes = append(lanes, spend.Lane{Weight: spend.SuspectWeight * spend.PerTrace, Next: a.v.ForSuspects(now, func() (spend.Task, bool) { return a.nextStray(now) })})
	}
	return lanes
}
