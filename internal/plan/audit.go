package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/pool"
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
	scope audit.Scope
	// result is what the ledger is to say.
	result ledger.Audit
	// inherited is an earlier leader's result.
	inherited     ledger.Audit
	review, renew route.Time
}

func (e *dossier) openAudit() {
	e.audit.result = ledger.Audit{Shards: 1, Blind: 1}
	for _, v := range e.p.vantages {
		// A barren path has been traced, and had no route to lose.
		unrouted := v.Routes.Unrouted()
		e.audit.result.Unrouted += int(unrouted.GetCardinality() - unrouted.AndCardinality(&v.barren))
	}
	if l := e.ledger(); l != nil && l.Audit.Shards > 0 {
		e.audit.result, e.audit.inherited = l.Audit, l.Audit
	}
}

// reviewAudit brings the samples and the result up to date.
func (e *dossier) reviewAudit(now route.Time) {
	p, u, age := e.p, &e.audit, now.Sub(e.Began)
	if e.Opened == 0 || e.ledger() == nil || len(e.inquiries) == 0 || e.Background && u.review == 0 || age < auditFrom || now < u.review || e.ebbing(now) || !e.widenAudit() {
		return
	}
	e.tellOrigins()
	renew := now >= u.renew
	for u.renew = max(u.renew, e.Began.Add(auditFrom)); u.renew <= now; {
		u.renew = u.renew.Add(u.renew.Sub(e.Began))
	}
	var samples []ledger.Audit
	for _, a := range e.accounts {
		if renew {
			a.auditor.Renew()
		}
		samples = append(samples, a.auditor.Review(&u.scope, a.v.Routes.Tracked(), &a.reported))
		a.rouse()
		p.work += uint64(samples[len(samples)-1].Candidates/64 + 100)
		p.pause()
	}
	own := audit.Combine(samples, p.cfg.Shards)
	withheld := min(e.withheld(), own.Candidates-own.Open)
	own.Unrouted, own.Open, own.Unknown = u.result.Unrouted, own.Open+withheld, own.Unknown+withheld
	switch {
	case u.review == 0: // the other shards have yet to tell of their origins
	case now.Sub(p.mail.heard) > absentAfter:
		u.result.Blind = 1
	default:
		u.result = audit.Succeed(u.inherited, own)
	}
	u.review = now.Add(max(age/reviewsPerAge, time.Second))
}

// tellOrigins makes candidates, in every shard, of the paths to the origins that this one reports.
func (e *dossier) tellOrigins() {
	b := &e.p.mail.next.Bulletin
	for _, a := range e.accounts {
		for d := range routeset.Dests(e.audit.scope.Lacking(&a.reported)) {
			if e.auditOrigin(d) {
				b.Origins = append(b.Origins, pool.Origin{Site: e.inquiries[0].ID, Dest: e.p.table.Addr(d)})
			}
		}
	}
}

func (e *dossier) auditOrigin(d routeset.Dest) (news bool) {
	return e.audit.scope.AddOrigin(d, e.p.atlas.Dests(e.p.atlas.Class(d).Origin))
}

// widenAudit lists the candidates that the scope has gained, and reports whether the slice sufficed for that.
func (e *dossier) widenAudit() bool {
	p := e.p
	if len(p.shuffled) < max(p.table.Dests(), 1) {
		p.shuffled = audit.NewOrder(max(p.table.Dests(), 1), p.lots)
	}
	return !slices.ContainsFunc(e.accounts, func(a *account) bool {
		if a.auditor == nil {
			a.auditor = &auditor{Sample: audit.NewSample(p.shuffled, p.lots), p: p, v: a.v, scope: &e.audit.scope, reported: &a.reported, near: e.near}
			a.auditor.before = func(d routeset.Dest) route.Route { return p.state.Before(e.ledger(), a.v.VantagePoint, d) }
		}

		through := func(hop route.Addr) *roaring.Bitmap {
			paths := a.v.CrossedSince(e.Began, hop)
			p.work += paths.GetCardinality()/8 + 10
			return paths
		}
		for p.work < p.sliceEnd {
			if !a.auditor.Widen(&e.audit.scope, through) {
				return false
			}
		}
		return true
	})
}

// unroutedMissing estimates how many of the paths that had no route have moved, from the share of the others that have.
func (e *dossier) unroutedMissing() float64 {
	unrouted, tracked := e.audit.result.Unrouted, 0
	if unrouted == 0 {
		return 0
	}
	for _, v := range e.p.vantages {
		tracked += int(v.Routes.Tracked().GetCardinality())
	}
	return float64(unrouted) * min(float64(e.reported)/float64(max(tracked-unrouted, 1)), 1)
}
