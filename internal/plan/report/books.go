// Package report gives each path of each event one state, and keeps the shard's ledger in line with that. The sites
// supply estimates and proofs. It decides when a report is made, withheld or taken back.
package report

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/routes"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// Books are the reports of the live events.
type Books struct {
	*term.Term
	spend *spend.Spender
	scene *scene.Scene

	reports map[*scene.Footprint]*Report
	desks   []*desk // by the vantage point's index
	// stranded is filled while the first events of a term are taken up.
	stranded map[event.ID][]strandedPath
}

// New returns those of a term that has just begun.
func New(t *term.Term, s *spend.Spender, sc *scene.Scene) *Books {
	return &Books{Term: t, spend: s, scene: sc, reports: map[*scene.Footprint]*Report{}}
}

// desk is what the accounts of one vantage point have in common.
type desk struct {
	accounts []*Account
	// awake lists those that may have something to probe, and alarms is when the others are next looked through.
	awake  []*Account
	alarms route.Time
	// doubting lists their estimates that have doubts, which are few of the thousands that an hour brings.
	doubting []*Estimate
	// doubted has at least their unsure paths, so that no estimate need be asked about any other.
	doubted roaring.Bitmap
	// unanswered holds the paths that have had no reply since their latest trace began.
	unanswered roaring.Bitmap
	imports    imports
}

// AddDesk makes room for the vantage point with the next index.
func (p *Books) AddDesk() { p.desks = append(p.desks, &desk{}) }

// AccountsAt returns the live events' accounts at a vantage point. The result is read-only.
func (p *Books) AccountsAt(v *scene.Vantage) []*Account { return p.desks[v.Index].accounts }

// ReportOf returns that of a live event.
func (p *Books) ReportOf(e *scene.Footprint) *Report { return p.reports[e] }

// estimator is what a report needs of its event's sites, besides their estimates.
type estimator interface {
	// Progress reports whether every site has been assessed, and how many moved paths they expect not to be reported.
	Progress() (assessed bool, missing float64)
	// EmptiedLink reports whether a hop that was in use has ceased to answer.
	EmptiedLink() bool
	// Gathered reports whether a site has been given its members at a vantage point.
	Gathered(q *scene.Site, v *scene.Vantage) bool
	// Place makes members of some paths that were found late, for as long as it has time. It takes those out of the set.
	Place(a *Account, latecomers *roaring.Bitmap, hasTime func() bool)
}

// seeker is what it needs of the search for the event's other paths.
type seeker interface {
	// Audit returns the bound on the paths that have not been found.
	Audit() ledger.Audit
	// Unfound estimates those of them that are at no site.
	Unfound() float64
	// Stray has a path traced, and Straying reports whether any waits for that.
	Stray(a *Account, s spend.Suspect)
	Straying(a *Account) bool
	// Resembles reports whether a change that no site has is like the event's own.
	Resembles(c *scene.Change) bool
	// Sweep has some paths checked that are believed to have stayed, in place of the last such.
	Sweep(a *Account, paths *roaring.Bitmap)
}

// Report is what the shard says of one round of an event.
type Report struct {
	*scene.Footprint
	p         *Books
	estimator estimator
	seeker    seeker
	accounts  []*Account // by the vantage point's index
	learner   *routes.Learner
	// established says that clients are told of the paths which are only inferred to have moved.
	established bool
	written     written
	// searchTurn and placeTurn are the accounts whose latecomers are the first to be looked for, and to be placed.
	searchTurn, placeTurn int
}

// Open begins the report of a round from what earlier leaders wrote. It must be connected before it is published.
func (p *Books) Open(of *scene.Footprint) *Report {
	e := &Report{Footprint: of, p: p, written: written{leads: -1}, established: of.Round > 1 || of.Opened != 0 && of.Opened < p.Start}
	p.reports[of] = e
	e.Enlist()
	e.recallStranded()
	return e
}

// Connect gives the report its sources.
func (e *Report) Connect(sites estimator, search seeker) { e.estimator, e.seeker = sites, search }

// Resembles reports whether a lasting change, which none of the event's sites has, is like those that they do have.
func (e *Report) Resembles(c *scene.Change) bool { return e.seeker.Resembles(c) }

// AbsorbReport takes over the paths of an event that has become part of this one.
func (e *Report) AbsorbReport(from *Report) {
	e.Enlist()
	for i, a := range from.accounts {
		e.accounts[i].absorb(a)
	}
	e.established = e.established || from.established
}

// NoteUntraced leaves the paths that were never traced in the footprint of an event that is undone.
func (e *Report) NoteUntraced() {
	for _, a := range e.accounts {
		e.LeaveUntraced(a.v, a.Untraced())
	}
}

// CloseReport gives up all its paths.
func (e *Report) CloseReport() {
	delete(e.p.reports, e.Footprint)
	for _, a := range e.accounts {
		a.release()
	}
}

// Enlist gives each vantage point an account, which starts from what an earlier leader wrote.
func (e *Report) Enlist() {
	for len(e.accounts) < len(e.p.scene.Vantages()) {
		v := e.p.scene.Vantages()[len(e.accounts)]
		desk := e.p.desks[v.Index]
		a := &Account{e: e, v: v, desk: desk, searched: desk.imports.read}
		desk.awake = append(desk.awake, a)
		e.accounts, desk.accounts = append(e.accounts, a), append(desk.accounts, a)
		if held := e.Ledger().Account(a.v.VantagePoint); held != nil {
			a.shown.Or(held.Paths(ledger.Changed))
			a.orphans.recall(held, e.Ledger().Unsuspected(v.VantagePoint))
			a.stays.recall(held, e.p.Start)
			a.inherited.Or(held.Paths(ledger.InferredChanged))
			a.report(held.In(ledger.Changed, ledger.InferredChanged))
			a.recall()
		}
	}
}

// Account returns the one for a vantage point.
func (e *Report) Account(v *scene.Vantage) *Account {
	e.Enlist()
	return e.accounts[v.Index]
}

// Touch has all of a vantage point's accounts written out again.
func (p *Books) Touch(v *scene.Vantage) {
	for _, a := range p.AccountsAt(v) {
		a.touch()
	}
}

// Accounts returns them by the vantage point's index.
func (e *Report) Accounts() []*Account { return e.accounts }
