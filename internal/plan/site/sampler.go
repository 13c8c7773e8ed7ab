// Package site finds which paths an event has moved at each of its sites. It gathers the paths that crossed a site,
// samples them, infers the rest, and then verifies and traces as many as the budget allows.
package site

import (
	"iter"
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Links are what the sites need of the parts that find changes.
type Links struct {
	// Loose yields a vantage point's recent changes that no event had taken, oldest first.
	Loose func(*scene.Vantage) iter.Seq[*scene.Change]
	// Reconsider has its earlier ones looked at again for a site that was found late.
	Reconsider func(*scene.Site, *scene.Vantage)
	// FollowUp has the paths searched that are like one which an event has taken.
	FollowUp func(*report.Account, *scene.Change)
}

// Sampler holds the work on the sites of the live events.
type Sampler struct {
	*term.Term
	spend    *spend.Spender
	evidence *evidence.Reader
	scene    *scene.Scene
	books    *report.Books
	rng      *rand.Rand
	links    Links

	sets      map[*scene.Footprint]*Set
	inquiries map[cause.SiteID]*Inquiry
	scratch   scratch
}

// scratch is room for what one call works out, and copies if it keeps it.
type scratch struct {
	// Most questions are refused.
	question   question
	was, guess [route.MaxHops + 1]route.Addr
	hits       [3]pace.Hit

	// ways is by destination, and all zero between calls.
	ways                []uint32
	groups              []group
	news                belief.News
	shortlist           shortlist
	moved, unsure, mute []routeset.Dest
}

// New returns one with no site.
func New(t *term.Term, s *spend.Spender, e *evidence.Reader, sc *scene.Scene, b *report.Books, rng *rand.Rand, links Links) *Sampler {
	return &Sampler{Term: t, spend: s, evidence: e, scene: sc, books: b, rng: rng, links: links, sets: map[*scene.Footprint]*Set{}, inquiries: map[cause.SiteID]*Inquiry{}}
}

// SetOf returns a live event's sites.
func (p *Sampler) SetOf(e *scene.Footprint) *Set { return p.sets[e] }

// HoldingFor returns the work that goes with one of its accounts.
func (p *Sampler) HoldingFor(a *report.Account) *Holding {
	return p.sets[a.Report().Footprint].HoldingOf(a)
}

// InquiryInto returns the work on a live site, or nil.
func (p *Sampler) InquiryInto(id cause.SiteID) *Inquiry { return p.inquiries[id] }

// InquiriesAt yields the work on the live sites at a hop.
func (p *Sampler) InquiriesAt(hop route.Addr) iter.Seq[*Inquiry] {
	return func(yield func(*Inquiry) bool) {
		for _, q := range p.scene.SitesAt(hop) {
			if !yield(p.inquiries[q.ID]) {
				return
			}
		}
	}
}

// Revisit has all of a vantage point's members gone through again.
func (p *Sampler) Revisit(v *scene.Vantage) {
	for _, a := range p.books.AccountsAt(v) {
		for _, t := range p.HoldingFor(a).parts {
			t.revisit()
		}
	}
}
