package report

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// written is what the ledger was last told.
type written struct {
	at                    route.Time
	leads, sites, missing int
	audit                 ledger.Audit
}

// Publish tells the ledger what has changed. A lead counts once every path that crossed it has a state.
func (e *Report) Publish(now route.Time, last bool) {
	followed := max(e.written.leads, 0)
	u := shard.EventUpdate{ID: e.ID, Round: e.Round, Began: e.Began, Leads: followed, Incident: !e.Background}
	gathered, missing := e.estimator.Progress()
	if gathered || last {
		u.Leads = len(e.Leads)
	}
	if last {
		u.Crossed = event.Kept(e.Leads)
	} else if u.Leads > followed {
		u.Followed = event.Kept(e.Leads[followed:])
	}
	u.Missing = int(missing+e.seeker.Unfound()+e.unroutedMissing()+0.5) + e.Withheld()
	if e.seeker.Audit() != e.written.audit {
		u.Audit = new(e.seeker.Audit())
	}
	proofs := last || now.Sub(e.written.at) >= scene.WriteEvery
	e.takeLatecomers(proofs, last)
	for _, a := range e.accounts {
		if gathered && !a.orphans.waiting.IsEmpty() {
			a.adoptOrphans(now)
		}
		u.Moves = a.write(now, u.Moves, proofs, last)
	}
	if e.learner != nil && proofs && slices.ContainsFunc(e.accounts, func(a *Account) bool { return !a.reported.IsEmpty() }) {
		u.Detours = e.learner.Drain()
	}
	addSites(&u, e.Sites()[min(e.written.sites, len(e.Sites())):])
	drifted := 20*max(u.Missing-e.written.missing, e.written.missing-u.Missing) > e.written.missing && proofs
	if len(u.Moves)+len(u.Detours)+len(u.Left)+len(u.Holes)+len(u.Crossed) > 0 || u.Leads > e.written.leads || drifted || u.Audit != nil {
		if proofs { // or a stream of other writes would hold the batch back for good
			e.written.at = now
		}
		e.written = written{e.written.at, u.Leads, len(e.Sites()), u.Missing, e.seeker.Audit()}
		e.p.Decisions.Events = append(e.p.Decisions.Events, u)
	}
}

func addSites(u *shard.EventUpdate, sites []*scene.Site) {
	for _, q := range sites {
		if q.Cell.Past {
			u.Holes = append(u.Holes, q.Cell.Hop)
		} else {
			u.Left = append(u.Left, q.Cell.Hop)
		}
	}
}

// unroutedMissing estimates how many of the paths that had no route have moved, from the share of the others that have.
func (e *Report) unroutedMissing() float64 {
	unrouted := e.seeker.Audit().Unrouted
	if unrouted == 0 {
		return 0
	}
	return float64(unrouted) * min(float64(e.Reported())/float64(max(e.p.countTracked()-unrouted, 1)), 1)
}

// Stalled reports whether all of the event's paths here are at vantage points that are paused or away.
func (e *Report) Stalled(now route.Time) bool {
	return e.Reported() > 0 && !slices.ContainsFunc(e.accounts, func(a *Account) bool {
		return !a.reported.IsEmpty() && (a.v.Removed || now.Sub(a.v.LastResult) <= spend.AbsentAfter)
	})
}

// Unanswerable reports whether none of the event's paths here can be asked, for longer than a prober takes to reconnect.
func (e *Report) Unanswerable() bool {
	return e.Reported() > 0 && !slices.ContainsFunc(e.accounts, func(a *Account) bool {
		return !a.v.Offline() && a.tracksAny()
	})
}

func (a *Account) tracksAny() bool { return a.reported.Intersects(a.v.Routes.Tracked()) }

// PublishEnd closes the round's ledger.
func (e *Report) PublishEnd(now route.Time, status event.Status) {
	e.Publish(now, true)
	// If most paths had no route as it began, it may be an incident however few it lists.
	sawLittle := 2*e.seeker.Audit().Unrouted > e.p.countTracked()
	u := shard.EventUpdate{ID: e.ID, Round: e.Round, Began: e.Began, Missing: e.written.missing, Close: status, Background: e.Background && !sawLittle || e.Opened == 0}
	if status == event.Undone && e.Opened != 0 {
		u.Joined = e.DetourHops()
	}
	e.p.Decisions.Events = append(e.p.Decisions.Events, u)
}

func (p *Books) countTracked() (n int) {
	for _, v := range p.scene.Vantages() {
		n += int(v.Routes.Tracked().GetCardinality())
	}
	return n
}

// Removed reports whether none of the event's paths here is tracked any more.
func (e *Report) Removed() bool {
	return e.Reported() > 0 && !slices.ContainsFunc(e.accounts, (*Account).tracksAny)
}
