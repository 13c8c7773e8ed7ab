package search

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const (
	// auditFrom is the age at which an event is first audited. Each time that its age has doubled, the older looks are forgotten.
	auditFrom = 10 * time.Second
	// reviewsPerAge spaces the reviews of the samples: every three seconds at an age of two minutes.
	reviewsPerAge = 40
)

// auditing is the shard's part in bounding the paths that an event has not found.
type auditing struct {
	// result is what the ledger is to say.
	result ledger.Audit
	// inherited is an earlier leader's result.
	inherited     ledger.Audit
	review, renew route.Time
	// enough is the chance that the samples are to reach.
	enough float64
}

// ReviewAudit brings the samples and the result up to date.
func (e *Search) ReviewAudit(now route.Time) {
	p, u, age := e.p, &e.audit, now.Sub(e.Began)
	if e.Opened == 0 || e.Ledger() == nil || len(e.Sites()) == 0 || e.Background && u.review == 0 || age < auditFrom || now < u.review || e.Ebbing(now) || !e.widenAudit() {
		return
	}
	e.tellOrigins()
	u.enough = audit.Enough(e.Size())
	renew := now >= u.renew
	for u.renew = max(u.renew, e.Began.Add(auditFrom)); u.renew <= now; {
		u.renew = u.renew.Add(u.renew.Sub(e.Began))
	}
	var samples []ledger.Audit
	for _, a := range e.canvasses {
		if renew {
			a.auditor.Renew()
		}
		samples = append(samples, a.auditor.Review(e.AuditScope(), a.v.Routes.Tracked(), a.Reported()))
		a.Rouse()
		p.Worked(uint64(samples[len(samples)-1].Candidates/64 + 100))
		p.Pause()
	}
	own := audit.Combine(samples, p.Shards)
	withheld := min(e.Withheld(), own.Candidates-own.Open)
	own.Unrouted, own.Open, own.Unknown = u.result.Unrouted, own.Open+withheld, own.Unknown+withheld
	switch {
	case u.review == 0: // the other shards have yet to tell of their origins
	case now.Sub(p.PoolHeard) > spend.AbsentAfter:
		u.result.Blind = 1
	default:
		u.result = audit.Succeed(u.inherited, own)
	}
	u.review = now.Add(max(age/reviewsPerAge, time.Second))
}

// tellOrigins makes candidates, in every shard, of the paths to the origins that this one reports.
func (e *Search) tellOrigins() {
	b := &e.p.Outbox.Bulletin
	for _, a := range e.Accounts() {
		for d := range routeset.Dests(e.AuditScope().Lacking(a.Reported())) {
			if e.AuditOrigin(d) {
				b.Origins = append(b.Origins, pool.Origin{Site: e.Sites()[0].ID, Dest: e.p.Table.Addr(d)})
			}
		}
	}
}

// AuditOrigin makes candidates of the paths to a destination's origin.
func (e *Search) AuditOrigin(d routeset.Dest) (news bool) {
	return e.AuditScope().AddOrigin(d, e.p.Atlas.Dests(e.p.Atlas.Class(d).Origin))
}

// widenAudit lists the candidates that the scope has gained, and reports whether the slice sufficed for that.
func (e *Search) widenAudit() bool {
	p := e.p
	if p.shuffled == nil || p.shuffled.Len() < p.Table.Dests() {
		p.shuffled = audit.NewOrder(max(p.Table.Dests(), 1), p.lots)
	}
	return !slices.ContainsFunc(e.Accounts(), func(of *report.Account) bool {
		a := e.canvassOf(of)
		if a.auditor == nil {
			a.auditor = &auditor{Sample: audit.NewSample(p.shuffled, p.lots), p: p, v: a.v, scope: e.AuditScope(), reported: a.Reported(), near: e.Near, before: a.OldRoute}
		}
		through := func(hops ...route.Addr) *roaring.Bitmap {
			paths := a.v.CrossedSince(e.Began, hops...)
			p.Worked(paths.GetCardinality()/8 + 10)
			return paths
		}
		for p.HasTime() {
			if !a.auditor.Widen(e.AuditScope(), through) {
				return false
			}
		}
		return true
	})
}
