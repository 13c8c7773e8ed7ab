// Package triage finds out, for a few probes each, which mismatches are signs of something larger. It gives each traced
// change to an event or tells the pool of it, and takes the samples of the pool's roll calls.
package triage

import (
	"iter"
	"math/rand/v2"
	"slices"

	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/undo"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Triage finds out, for a few probes each, which mismatches are signs of something larger.
type Triage struct {
	*term.Term
	spend    *spend.Spender
	evidence *evidence.Reader
	scene    *scene.Scene
	books    *report.Books
	sites    *site.Sampler
	undo     *undo.Judge
	rng      *rand.Rand

	trays     []*tray // by the vantage point's index
	rolls     []*roll
	leftovers map[*scene.Footprint]*leftovers
	// news holds the loose changes that may yet prove to be an event's, oldest first. Most loose ones are stale imports.
	news []*looseChange
	// inherited are the changes that an earlier leader left undecided.
	inherited []*shard.Change
	// unruled are the changes that wait for the test of a balancer, whose probes may be held up for long.
	unruled []ruling
	ran     route.Time
	// contrasted is the time until which its rate of contrasts is spent.
	contrasted route.Time
}

// New returns one that carries on with the changes that an earlier leader left undecided.
func New(t *term.Term, s *spend.Spender, e *evidence.Reader, sc *scene.Scene, b *report.Books, sites *site.Sampler, u *undo.Judge, rng *rand.Rand) *Triage {
	return &Triage{
		Term: t, spend: s, evidence: e, scene: sc, books: b, sites: sites, undo: u, rng: rng,
		inherited: t.State.Undecided(), leftovers: map[*scene.Footprint]*leftovers{},
	}
}

// tray is one vantage point's part.
type tray struct {
	// loose holds its recent changes that no event has taken, oldest first.
	loose []*looseChange
	gaps  gaps
	// heard is noteHeard's.
	heard map[routeset.Dest]probe.TTLSet
	// sifted is the time until which its rate of sifting is spent, and silenced and sampled those of the watch's and the events' silences that are traced first.
	// reasked is that of the latter which are asked again before.
	sifted, silenced, sampled, reasked route.Time
	// reviewed is the last turn at which its outages were looked at again.
	reviewed int64
}

// AddTray makes room for the vantage point with the next index.
func (p *Triage) AddTray() { p.trays = append(p.trays, &tray{heard: map[routeset.Dest]probe.TTLSet{}}) }

func (p *Triage) at(v *scene.Vantage) *tray { return p.trays[v.Index] }

// LooseAt yields a vantage point's recent changes that no event took at once, oldest first.
func (p *Triage) LooseAt(v *scene.Vantage) iter.Seq[*scene.Change] {
	return func(yield func(*scene.Change) bool) {
		for _, c := range p.at(v).loose {
			if !yield(c.Change) {
				return
			}
		}
	}
}

// looseChange is a change, with how far triage has come with it.
type looseChange struct {
	*scene.Change
	// otherFlow says that its old route was measured with other ports than ours, which a balancer may have sent another way.
	otherFlow bool
	// unsure says that nothing but that speaks for its being stale, so an event may yet be found for it.
	unsure bool
	// hinted says that a hint led to it, sifted that like paths did, and back that it takes back the path's last change.
	hinted, sifted, back bool
	// fromHome says that its old route is an import from before an undone event, and not the stored one.
	fromHome bool
	// settled is the event, if any, that reported the move and settled before it was traced.
	settled event.ID
	// claimed says that an event has it for want of a better.
	claimed bool
	// lasts says that its path is on the watchlist, and has been found on the new route again.
	lasts bool
	// moved says that its path is on the watchlist, and that an event had moved it too.
	moved bool
	// outlasted says that it stands for a listed path's break which has outlasted convergence.
	outlasted bool
	// asked is when such a path was last tested.
	asked route.Time
	// unheard is as noteHeard returned it.
	unheard probe.TTLSet
	// faint says that it is only a silence of routers, which may have run out of replies.
	faint bool
	// due is when it is next looked at, and sight whether it is then to be sent to the pool.
	due   route.Time
	sight bool
	// undoes is the event, if any, that it takes the path back from besides.
	undoes *scene.Footprint
	// decideBy is when it gets a fate if no event has taken it.
	decideBy route.Time
}

func newChange(now route.Time, v *scene.Vantage, stored *shard.Change) *looseChange {
	return &looseChange{
		Change: &scene.Change{
			Path: scene.Path{V: v, Dest: stored.Key.Dest}, Key: stored.Key, Stored: stored.Key, Old: v.Unmuffled(stored), New: stored.New, Imported: stored.OldImported,
		},
		settled: stored.Settled, otherFlow: stored.OldImported && !stored.OldOwnFlow, due: now, decideBy: stored.Key.At.Add(decideAfter),
	}
}

// ruling rules on a change when it is due, unless that has been done.
type ruling struct {
	change shard.ChangeKey
	due    route.Time
	rule   func(route.Time)
}

// Run takes the steps that are due with all loose changes.
func (p *Triage) Run(now route.Time) {
	p.inherit(now, p.inherited)
	for _, v := range p.scene.Vantages() {
		p.reviewOutages(now, v)
		p.makeUp(now, v)
	}
	p.inherited = nil
	for len(p.unruled) > 0 && now >= p.unruled[0].due {
		term.Pop(&p.unruled).rule(now)
	}
	spent := func(c *looseChange) bool { return c.Taken || c.Decided && now.Sub(c.Key.At) > looseLife }
	p.news = slices.DeleteFunc(p.news, func(c *looseChange) bool {
		p.follow(now, c)
		return spent(c) || c.Stale && c.Decided
	})
	if now.Sub(p.ran) >= pool.CallLife {
		p.ran = now
		for _, v := range p.scene.Vantages() {
			p.at(v).loose = slices.DeleteFunc(p.at(v).loose, spent)
			p.reviseFates(now, v)
		}
		p.sightCrowds(now)
		p.sightCuts(now)
	}
	p.meetDeadline(now)
}
