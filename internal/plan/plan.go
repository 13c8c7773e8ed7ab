// Package plan decides what the vantage points of one shard probe next, and what the replies show.
//
// The watch meets a change, and triage traces it. The pool then has every shard call the roll of the hops that it left,
// and makes a site of the one that explains most. Each site gets an inquiry, which samples the paths behind it and
// infers the rest. All of it is soft state: a new leader rebuilds it from the routes, the ledgers and the pool.
package plan

import (
	"cmp"
	"math/rand/v2"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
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
	cfg   Config
	state *shard.State
	table *routeset.Table
	rng   *rand.Rand
	start route.Time
	// lastResult is the time of the last before the start, and decided that of the last Decide.
	lastResult, decided route.Time

	origins  *asn.Table
	weights  *catalog.Weights
	excluded exclusions

	vantages []*vantage
	atlas    *atlas.Atlas
	drawn    *Drawing
	forks    atlas.Forks
	ways     ways
	pacer    pace.Pacer
	cap      pace.Cap
	watchCap watchCap
	// latest is the route that any of the vantage points last discovered.
	latest   route.Route
	hearings hearings
	// shuffled is the order in which audits draw destinations.
	shuffled audit.Order
	// lots is the audits' own source of chance, so that their draws owe nothing to the other work's.
	lots *rand.Rand

	dossiers []*dossier // the live ones, by ID
	ended    []*dossier // those lately undone
	// stranded is filled for the first Learn, after which recalled is set.
	stranded map[event.ID][]strandedPath
	recalled bool

	sites    map[cause.SiteID]*inquiry
	sitesAt  map[route.Addr][]*inquiry
	triage   triage
	refusers refusers
	rolls    []*roll
	mail     mail
	// rationedAfter holds when the refusals beyond each hop that ends in a gap were last seen to be rationed.
	rationedAfter map[route.Addr]route.Time

	decisions      shard.Decisions
	work, sliceEnd uint64
	tidied         route.Time
	nextDeck       route.Time
}

// slice bounds the work of one Decide to some tens of milliseconds, since orders wait for it.
const slice = 400_000

// New returns a planner that carries on from state.
func New(cfg Config, state *shard.State, now route.Time) *Planner {
	cfg.Shards, cfg.HopCap = max(cfg.Shards, 1), cmp.Or(cfg.HopCap, DefaultHopCap)
	p := &Planner{
		cfg: cfg, state: state, table: state.Table(), start: now,
		rng:   rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Shard)<<48^uint64(cfg.FirstOrder))),
		lots:  rand.New(rand.NewPCG(^cfg.Seed, uint64(cfg.Shard)<<48^uint64(cfg.FirstOrder))),
		sites: map[cause.SiteID]*inquiry{}, sitesAt: map[route.Addr][]*inquiry{},
		triage:   triage{inherited: state.Undecided(), traces: map[route.Addr]route.Time{}},
		ways:     ways{hopTimes{}, hopTimes{}, hopTimes{}},
		cap:      pace.Cap{Limit: float64(cfg.HopCap), Share: 1 / float64(cfg.Shards)},
		refusers: refusers{}, rationedAfter: map[route.Addr]route.Time{},
		mail: mail{tallied: map[event.ID]bool{}},
	}
	p.atlas = atlas.Blank(p.table, p.asOf)
	for _, vp := range state.VPs() {
		p.vantage(vp).gaps.measured, p.lastResult = vp.LastResult, max(p.lastResult, vp.LastResult)
	}
	return p
}

// Describe gives the planner the operator's tables. It may be called with the same ones again.
func (p *Planner) Describe(origins *asn.Table, weights *catalog.Weights) {
	p.origins, p.weights = origins, weights
}

func (p *Planner) asOf(a route.Addr) route.ASN { return p.origins.Of(a) }

// Observe takes in the results that an entry stored.
func (p *Planner) Observe(now route.Time, findings []shard.Finding) {
	for i := range findings {
		if i%64 == 63 {
			p.pause()
		}
		f := &findings[i]
		v := p.vantage(f.VP)
		j, ordered := v.finish(f.Result.Order)
		p.settleCap(now, j.booking, f)
		if !f.Result.Unsent {
			if f.Result.At.Sub(v.gaps.measured) > offlineAfter {
				v.returned = now
			}
			p.noteResult(v, f.Result.At)
			p.noteRefusal(now, v, f)
		}
		switch {
		case f.Result.Unsent:
			if ordered {
				v.noteUnsent(now, f.Dest)
			}
			f = nil // as if the order were lost: its silence shows nothing
		case f.Result.Trace == nil:
			p.hear(f.Result.Hop, f.Result.At)
			v.retries.note(&f.Result)
			p.regainWay(now, v, f)
			if f.Result.Hop.Answers() {
				v.noteAnswer(f.Dest)
			}
		case p.noteDiscovery(v, f):
			v.askAfterRepair(f)
			p.traced(now, v, f, j)
			v.noteAway(f.Dest, f.Result.Trace)
		}
		switch {
		case j.done != nil:
			j.done(now, f)
		case !ordered && f != nil && f.Result.Trace == nil:
			p.watched(now, v, f)
		}
	}
	p.work += uint64(len(findings))
}

// Decide returns what the shard must commit.
func (p *Planner) Decide(now route.Time) shard.Decisions {
	p.refresh(now)
	p.sliceEnd = p.work + slice
	p.countLostTime(now)
	p.runTriage(now)
	p.pursue(now)
	if now.Sub(p.tidied) >= 10*time.Second {
		p.tidy(now)
	}
	d := p.decisions
	p.decisions = shard.Decisions{}
	return d
}

func (p *Planner) pause() {
	if p.cfg.Pause != nil {
		p.cfg.Pause()
	}
}

// Work counts the index and planning work done so far, in paths and nodes visited.
func (p *Planner) Work() uint64 { return p.work }

// refresh notices what changed without a call: new vantage points and destinations, new trees, lost orders.
func (p *Planner) refresh(now route.Time) {
	for _, vp := range p.state.VPs() {
		v := p.vantage(vp)
		v.expire(now)
		v.absent = now.Sub(max(v.Heard, v.asked, p.start)) > absentAfter
		if offline := now.Sub(max(v.asked, p.start)) > offlineAfter; offline != v.offline {
			v.offline = offline
			v.touch()
		}
		p.readImports(now, v)
		p.refreeze(now, v)
	}
	p.redraw(now)
}

// tidy lets go of what is no longer needed.
func (p *Planner) tidy(now route.Time) {
	p.tidied = now
	p.forks.Forget(now, shard.VariesFor)
	p.ways.forget(now)
	p.forgetRefusals(now)
	p.forgetEnded(now)
	p.pacer.Forget(now)
	p.watchCap.pacer.Forget(now)
	clear(p.triage.traces)
	for _, v := range p.vantages {
		v.trimDoubted()
	}
}

// hearings holds when each hop last answered a probe, in quarter seconds from the planner's start.
type hearings []uint32

const hearingStep = 250 * time.Millisecond

// hear notes a reply from a hop to a probe that was sent at a time.
func (p *Planner) hear(hop route.Addr, at route.Time) {
	id := p.atlas.ID(hop)
	if id == 0 {
		return
	}
	if grow := int(id) + 1 - len(p.hearings); grow > 0 {
		p.hearings = append(p.hearings, make([]uint32, grow)...)
	}
	p.hearings[id] = max(p.hearings[id], 1+uint32(max(at.Sub(p.start), 0)/hearingStep))
	p.pacer.Answered(at, p.atlas.Router(id))
}

// heard returns when a hop last answered in this term, or zero.
func (p *Planner) heard(hop route.Addr) route.Time {
	if id := p.atlas.ID(hop); int(id) < len(p.hearings) && p.hearings[id] > 0 {
		return p.start.Add(time.Duration(p.hearings[id]-1) * hearingStep)
	}
	return 0
}
