// Package plan decides what the vantage points of one shard probe next, and what the replies show.
//
// The watch meets a change, and triage traces it. The pool then has every shard call the roll of the hops that it left,
// and makes a site of the one that explains most. Each site gets an inquiry, which samples the paths behind it and
// infers the rest. All of it is soft state: a new leader rebuilds it from the routes, the ledgers and the pool.
//
// Each of those jobs has a package below this one, which only connects them.
package plan

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/bgp"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/routine"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/search"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/triage"
	"changewatch.dev/changewatch/internal/plan/undo"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// DefaultHopCap is the rate at which Juniper's line cards send time-exceeded replies, which cannot be configured.
const DefaultHopCap = 500

// Config sets up a planner.
type Config struct {
	// Lost is when the shard last went on without some of its data, which it may not have logged yet.
	Lost          route.Time
	Seed          uint64
	Shard, Shards int
	// FirstOrder is the first order id that this planner may use.
	FirstOrder probe.OrderID
	// HopCap is the most probes a second that all vantage points together aim at one router. Zero means DefaultHopCap.
	HopCap int
	// Pause, if set, is called every few milliseconds of work, at points where the shard may apply more results. Their
	// findings come with the next Observe. It returns a monotonic time, or never if the planner is to be thrown away.
	Pause func() time.Duration
	// Drawing, if set, spares the planner its first.
	Drawing *Drawing
	// Redraw, if set, has another made meanwhile. It returns nil until that is ready.
	Redraw func() *Drawing
}

// Planner plans for one shard. The shard's state must not change during a call, except in Config.Pause.
type Planner struct {
	term *term.Term
	cfg  Config

	spend    *spend.Spender
	evidence *evidence.Reader
	scene    *scene.Scene
	books    *report.Books
	search   *search.Searcher
	sites    *site.Sampler
	undo     *undo.Judge
	triage   *triage.Triage
	routine  *routine.Routine
	bgp      *bgp.Listener

	dossiers map[*scene.Footprint]*dossier
	// recalled says that what earlier leaders left has been taken up.
	recalled bool
	drawn    *Drawing
	mail     mail
	// tidied and searched are when it last let go of things, and looked for orphans.
	tidied, searched route.Time
	turn             int
}

const orphansEvery = 5 * time.Second

// New returns a planner that carries on from state.
func New(cfg Config, state *shard.State, now route.Time) *Planner {
	t := &term.Term{State: state, Table: state.Table(), Start: now, Shard: cfg.Shard, Shards: max(cfg.Shards, 1), Seed: cfg.Seed, OnPause: cfg.Pause}
	t.Atlas = atlas.Blank(t.Table, func(a route.Addr) route.ASN { return t.Origins.Of(a) })
	stream := uint64(cfg.Shard)<<48 ^ uint64(cfg.FirstOrder)
	rng, lots := rand.New(rand.NewPCG(cfg.Seed, stream)), rand.New(rand.NewPCG(^cfg.Seed, stream))

	// Each part is given those below it. The few calls that go upwards are the functions here.
	p := &Planner{term: t, cfg: cfg, dossiers: map[*scene.Footprint]*dossier{}, mail: mail{tallied: map[event.ID]bool{}}}
	p.spend = spend.New(t, rng, cmp.Or(cfg.HopCap, DefaultHopCap))
	p.evidence = evidence.New(t, p.spend, rng, func(z route.Zone) bool { return p.scene.Afoot(z) })
	p.scene = scene.New(t, p.spend, p.evidence)
	p.books = report.New(t, p.spend, p.scene)
	p.sites = site.New(t, p.spend, p.evidence, p.scene, p.books, rng, site.Links{
		Loose:      func(v *scene.Vantage) iter.Seq[*scene.Change] { return p.triage.LooseAt(v) },
		Reconsider: func(q *scene.Site, v *scene.Vantage) { p.triage.ReconsiderFor(q, v) },
		FollowUp:   func(a *report.Account, c *scene.Change) { p.dossierOf(a).search.FollowUp(a, c) },
	})
	p.undo = undo.New(t, p.spend, p.evidence, p.scene, p.books, p.sites, rng)
	p.triage = triage.New(t, p.spend, p.evidence, p.scene, p.books, p.sites, p.undo, rng)
	p.search = search.New(t, p.spend, p.evidence, p.scene, p.books, rng, lots, search.Links{Refer: p.sites.Refer, Watched: p.triage.Watched})
	p.routine = routine.New(t, p.spend, p.evidence, p.scene, p.books, p.triage, rng)
	p.bgp = bgp.New(t, p.spend, p.evidence, p.scene, p.books, rng, p.sites.Refer)
	for _, vp := range state.VPs() {
		p.vantageOf(vp).Resume()
	}
	return p
}

func (p *Planner) vantageOf(vp *shard.VantagePoint) *scene.Vantage {
	for n := len(p.scene.Vantages()); n <= vp.Index; n++ {
		p.routine.AddBeat(p.scene.AddVantage(p.evidence.NewView(p.spend.NewProber(p.term.State.VPs()[n], p.cfg.FirstOrder))))
		p.books.AddDesk()
		p.triage.AddTray()
	}
	return p.scene.Vantages()[vp.Index]
}

// Describe gives the planner the operator's tables. It may be called with the same ones again.
func (p *Planner) Describe(origins *asn.Table, weights *catalog.Weights) {
	p.term.Origins, p.term.Weights = origins, weights
}

// Watch gives the planner the watchlist. It may be called with the same one again.
func (p *Planner) Watch(list *watchlist.List) { p.term.Watchlist = list }

// Discount names the destinations that only a foreign route's alert tracks. What becomes of them begins no event.
func (p *Planner) Discount(passing []route.Addr) { p.term.Passing = passing }

// ShareWith says that at least so many shards have come to probe, and so share each router's cap.
func (p *Planner) ShareWith(shards int) { p.term.Shards = max(p.term.Shards, shards) }

// Exclude sets which destinations must not be probed.
func (p *Planner) Exclude(_ route.Time, excluded func(route.Addr) bool) {
	p.spend.Exclude(excluded)
	for _, v := range p.scene.Vantages() {
		p.touch(v)
	}
}

// touch has all of a vantage point's paths gone through again, since others can be probed now.
func (p *Planner) touch(v *scene.Vantage) {
	p.books.Touch(v)
	p.sites.Revisit(v)
}

// Observe takes in the results that an entry stored.
func (p *Planner) Observe(now route.Time, findings []shard.Finding) {
	for i := range findings {
		if i%spend.InStep == 0 {
			if i > 0 {
				p.term.Pause()
			}
			p.evidence.Warm(findings[i:min(i+spend.InStep, len(findings))])
		}
		p.observe(now, &findings[i])
	}
	p.term.Worked(uint64(len(findings)))
}

func (p *Planner) observe(now route.Time, f *shard.Finding) {
	v := p.vantageOf(f.VP)
	chores := p.routine.BeatOf(v)
	j, ordered, last := v.Settle(now, f)
	if f.Result.Unsent {
		if ordered {
			chores.NoteUnsent(now, f.Dest)
		}
		if j.Done != nil {
			j.Done(now, nil) // as if the order were lost: its silence shows nothing
		}
		return
	}
	p.triage.NoteResult(v, last, f.Result.At)
	if evidence.MayBeRefusal(f) && v.NoteRefusal(now, f, v.Claimed(f.Dest) > 0) {
		chores.RetrySoon(f.Dest)
	}
	if f.Result.Trace == nil {
		if v.ReadCheck(now, f); f.Result.Hop.Answers() {
			p.books.NoteAnswer(v, f.Dest)
		} else if ordered {
			p.triage.Unanswered(now, v, f)
		}
	} else if chores.NoteTrace(now, f) {
		if j.Foretold != nil && f.Change != nil && !j.Foretold(f.Change) {
			j.Hinted = false
		}
		p.triage.Traced(now, v, f, j)
		v.NoteAway(f.Dest, f.Result.Trace)
	}
	if j.Done != nil {
		j.Done(now, f)
	} else if !ordered && f.Result.Trace == nil {
		p.triage.Watched(now, v, f)
	}
}

// Decide returns what the shard must commit.
func (p *Planner) Decide(now route.Time) shard.Decisions {
	p.term.NoteDecision(now)
	p.refresh(now)
	if now.Sub(p.searched) >= orphansEvery && len(p.term.Decisions.Events) == 0 {
		p.searched = now
		p.books.FindOrphans()
	}
	p.scene.CountLostTime(now)
	p.triage.Run(now)
	p.bgp.Review(now)
	p.term.BeginSlice()
	p.pursue(now)
	p.undo.SpotCheck(now)
	if now.Sub(p.tidied) >= 10*time.Second {
		p.tidy(now)
	}
	d := p.term.Decisions
	p.term.Decisions = shard.Decisions{}
	return d
}

// Work counts the index and planning work done so far, in paths and nodes visited.
func (p *Planner) Work() uint64 { return p.term.Work() }

// refresh notices what changed without a call: new vantage points and destinations, new trees, lost orders.
func (p *Planner) refresh(now route.Time) {
	for _, vp := range p.term.State.VPs() {
		v := p.vantageOf(vp)
		if v.Refresh(now) {
			p.touch(v)
		}
		p.books.ReadImports(now, v)
		p.routine.BeatOf(v).Refreeze(now)
	}
	p.redraw(now)
}

// tidy lets go of what is no longer needed.
func (p *Planner) tidy(now route.Time) {
	p.tidied = now
	p.spend.Tidy(now)
	p.evidence.Tidy(now)
	p.scene.ForgetEnded(now)
	p.books.TrimDoubted()
	p.triage.ForgetLeftovers()
}
