// Package evidence says what a reply can and cannot show. Balancers, rationed replies and stale imports all make paths
// seem to move, so it learns of those, with tests of its own. It knows no event.
package evidence

import (
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Reader holds what a shard has learnt of its routers' habits.
type Reader struct {
	*term.Term
	spend *spend.Spender
	rng   *rand.Rand
	// afoot reports whether replies in a zone are changing for reasons that have nothing to do with balancers.
	afoot func(route.Zone) bool

	vantages     []*View
	hearings     hearings
	forks        atlas.Forks
	ways         ways
	refusers     refusers
	warmth       warmth
	lastSiblings struct {
		asked  siblingsQuestion
		answer poll
	}
	// rationedAfter holds when the refusals beyond each hop that ends in a gap were last seen to be rationed.
	rationedAfter map[route.Addr]route.Time
}

// New returns one that learns no balancer from a zone in which something is afoot.
func New(t *term.Term, s *spend.Spender, rng *rand.Rand, afoot func(route.Zone) bool) *Reader {
	return &Reader{
		Term: t, spend: s, rng: rng, afoot: afoot,
		ways: ways{hopTimes{}, hopTimes{}, hopTimes{}}, refusers: refusers{}, rationedAfter: map[route.Addr]route.Time{},
	}
}

// View reads one vantage point's replies, and sends the tests that it needs for that.
type View struct {
	*spend.Prober
	p        *Reader
	silences silences
}

// NewView returns that of the vantage point with the next index.
func (p *Reader) NewView(of *spend.Prober) *View {
	p.vantages = append(p.vantages, &View{Prober: of, p: p})
	return p.vantages[len(p.vantages)-1]
}

// Forks returns the balancers that it may meet.
func (v *View) Forks() *atlas.Forks { return v.p.forks.At(v.Name) }

// viewPath is one vantage point's to one destination.
type viewPath struct {
	v    *View
	dest routeset.Dest
}

// Tidy lets go of what is no longer needed.
func (p *Reader) Tidy(now route.Time) {
	p.forks.Forget(now, shard.VariesFor)
	p.ways.forget(now)
	p.forgetRefusals(now)
}
