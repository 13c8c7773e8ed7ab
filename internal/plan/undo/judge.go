// Package undo finds out whether an event's paths are back. A panel asks some of them, and the pool closes the event
// by its votes. It also tells a traced return from a change that is news.
package undo

import (
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// Judge holds the panels of the live events, and the spot checks of those that are undone.
type Judge struct {
	*term.Term
	spend      *spend.Spender
	evidence   *evidence.Reader
	scene      *scene.Scene
	books      *report.Books
	sites      *site.Sampler
	rng        *rand.Rand
	panels     map[*scene.Footprint]*Panel
	spotChecks map[*scene.Footprint]*spotCheck
}

// New returns one with no panel.
func New(t *term.Term, sp *spend.Spender, e *evidence.Reader, sc *scene.Scene, b *report.Books, s *site.Sampler, rng *rand.Rand) *Judge {
	return &Judge{Term: t, spend: sp, evidence: e, scene: sc, books: b, sites: s, rng: rng, panels: map[*scene.Footprint]*Panel{}, spotChecks: map[*scene.Footprint]*spotCheck{}}
}

// Open begins to ask an event's paths whether they are back.
func (p *Judge) Open(of *site.Set) *Panel {
	p.panels[of.Footprint] = &Panel{Set: of, p: p}
	return p.panels[of.Footprint]
}

// ClosePanel ends that.
func (e *Panel) ClosePanel() { delete(e.p.panels, e.Footprint) }

// looker is a panel's work at one vantage point.
type looker struct {
	*site.Holding
	e *Panel
	v *scene.Vantage
}

func (e *Panel) lookerOf(h *site.Holding) *looker { return &looker{h, e, h.Vantage()} }

// affords reports whether the vantage point can take one more check.
func (a *looker) affords(now route.Time) bool {
	return a.v.AffordsRecheck(now, a.e.Stirring(now), now.Sub(a.e.Hurried()) < scene.RecantAfter && !a.e.Young(now))
}

// affordsLook is like affords, but a look for returning paths does not queue behind the other checks.
// Younger events ask first, and one that is half undone may take all for minutes, so each incident has a little of its own.
func (a *looker) affordsLook(now route.Time) bool {
	const ownShare = 0.04
	e := a.e
	return a.affords(now) || !a.v.Absent() && (e.Stirring(now) && a.v.AffordsLook(now) ||
		!e.Background && spend.Allow(&e.reserved, now, min(ownShare*(float64(a.v.Budget())+1), calmLooks)))
}
