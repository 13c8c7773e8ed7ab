// Package plan decides what the vantage points of one shard probe next, and what the replies show.
//
// A watch looks for mismatches. Triage traces them and asks whether they spread. Each event then gets an
// inquiry, made of one search for each vantage point, which samples the paths that might have moved and
// infers the rest. All of it is soft state: a new leader rebuilds it from the routes and the ledger.
package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// Config sets up a planner.
type Config struct {
	Strategy      string
	Seed          uint64
	Shard, Shards int
	// FirstOrder is the first order id that this planner may use.
	FirstOrder probe.OrderID
	// HopCap is the most probes a second that all vantage points together aim at one hop. Zero means DefaultHopCap.
	HopCap int
	ASOf   func(route.Addr) route.ASN
	// Pause, if set, is called every few milliseconds of work, at points where the shard may apply more results. Their
	// findings come with the next Observe. It returns a monotonic time, or never if the planner is to be thrown away.
	Pause func() time.Duration
	// Off names Ideas to do without, to measure what they add.
	Off []string
}

// Planner plans for one shard. The shard's state must not change during a call, except in Config.Pause.
type Planner struct {
	cfg   Config
	ideas ideas
	state *shard.State
	table *routeset.Table
	rng   *rand.Rand
	start route.Time

	vantages []*vantage
	links    links
	throttle throttle
	origins  originIndex
	owners   hopOwners
	excluded func(route.Addr) bool

	inquiries  inquiries
	triage     triage
	departures departures
	scratch    scratch

	decisions      shard.Decisions
	report         event.Report
	work, sliceEnd uint64
	turn           int
	// paused is the time of the last pause, and sliceBegan that of the first in this slice.
	paused, sliceBegan time.Duration
}

// slice bounds the work of one Decide to some fifteen milliseconds, since orders wait for it.
// Where there is a clock, following leads and assessing each end after sliceTime too, however little they have counted.
const (
	slice     = 700_000
	sliceTime = 30 * time.Millisecond
)

// New returns a planner that carries on from state.
func New(cfg Config, state *shard.State, now route.Time) (*Planner, error) {
	set, err := ideasOf(cfg.Strategy, cfg.Off)
	if err != nil {
		return nil, err
	}
	cfg.Shards = max(cfg.Shards, 1)
	if cfg.ASOf == nil {
		cfg.ASOf = func(route.Addr) route.ASN { return 0 }
	}
	p := &Planner{
		cfg: cfg, ideas: set, state: state, table: state.Table(), start: now,
		rng:        rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Shard)<<48^uint64(cfg.FirstOrder))),
		excluded:   func(route.Addr) bool { return false },
		inquiries:  newInquiries(),
		departures: departures{byHop: map[route.Addr][]departure{}},
		triage:     triage{inherited: state.Undecided(), proofs: map[swap][]*trial{}, starved: map[swap]route.Time{}, byHop: map[route.Addr]*trial{}, latest: map[path]*change{}},
	}
	p.throttle = throttle{limit: float32(cmp.Or(cfg.HopCap, DefaultHopCap)) / float32(cfg.Shards), start: now, adapt: p.uses(backOff)}
	return p, nil
}

// Observe takes in the results that an entry stored.
func (p *Planner) Observe(now route.Time, findings []shard.Finding) {
	for i := range findings {
		p.pauseAt(i, 16)
		f := &findings[i]
		v := p.vantage(f.VP)
		j, ordered := v.finish(f.Result.Order)
		if f.Result.Trace == nil {
			p.noteReply(now, v, f, j.responder)
			p.heardLead(now, f.Result.At, f.Result.Hop)
		} else {
			p.noteTrace(now, v, f)
			p.noteOthers(v, f.Dest, f.Result.Trace)
			p.account(now, v, f)
		}
		if c := p.changeOf(v, f); c != nil {
			p.judge(now, v, c, j.via)
		}
		if q := p.owner(v, f.Dest); q != nil && (f.Verdict == shard.Confirmed || f.Change != nil) && q.traced(v, f.Dest) {
			q.noteHeard(f)
		}
		switch {
		case j.done != nil:
			j.done(now, f)
		case !ordered && f.Result.Trace == nil:
			p.watched(now, v, f)
		}
	}
	p.work += uint64(len(findings))
}

// Decide returns what the shard must commit and what the catalog must hear.
func (p *Planner) Decide(now route.Time) (shard.Decisions, event.Report) {
	p.refresh(now)
	p.inquiries.large = slices.DeleteFunc(slices.Clone(p.inquiries.live), func(q *inquiry) bool { return q.panel.paths <= leadFloor })
	p.runTriage(now)
	p.tendDepartures(now)
	p.followLeads(now)
	// The last inquiries may find the slice spent. So those that have waited longest go first, except that
	// every other time the largest do.
	live := slices.Clone(p.inquiries.live)
	// The two together take a slice and a half at most.
	p.beginSlice(min(p.work, p.sliceEnd-slice/2) + slice)
	p.turn++
	slices.SortStableFunc(live, func(a, b *inquiry) int {
		if p.turn%2 == 0 {
			return cmp.Compare(b.event.Paths, a.event.Paths)
		}
		return cmp.Compare(a.wake, b.wake)
	})
	for _, q := range live {
		q.step(now)
		p.pause()
	}
	d, r := p.decisions, p.report
	p.decisions, p.report = shard.Decisions{}, event.Report{}
	r.Shard = p.cfg.Shard
	return d, r
}

// Exclude sets which destinations must not be probed.
func (p *Planner) Exclude(now route.Time, excluded func(route.Addr) bool) {
	p.excluded = excluded
	p.origins.barred, p.origins.vetted = nil, 0
	for _, q := range p.inquiries.live {
		q.touch(now)
	}
}

func (p *Planner) pause() {
	if p.cfg.Pause != nil {
		p.paused = p.cfg.Pause()
	}
}

// pauseAt pauses at every so many steps of a long loop, which then holds the shard for a millisecond or two at a time.
func (p *Planner) pauseAt(step, every int) {
	if step%every == every-1 {
		p.pause()
	}
}

func (p *Planner) beginSlice(end uint64) {
	p.pause()
	p.sliceEnd, p.sliceBegan = end, p.paused
}

func (p *Planner) late() bool { return p.paused-p.sliceBegan >= sliceTime }

func (p *Planner) spent() bool { return p.work >= p.sliceEnd || p.late() }

// Work counts the index and planning work done so far, in paths and nodes visited.
func (p *Planner) Work() uint64 { return p.work }

// refresh notices what changed without a call: new vantage points and destinations, new trees, lost orders.
func (p *Planner) refresh(now route.Time) {
	p.origins.update(now, p)
	for _, vp := range p.state.VPs() {
		v := p.vantage(vp)
		v.expire(now)
		offline := now.Sub(max(v.asked, p.start)) > offlineAfter
		replanted := v.tree != vp.Routes.Tree()
		if replanted {
			v.tree, v.round, p.links.stale = vp.Routes.Tree(), nil, true
		}
		if replanted || offline != v.offline {
			v.offline = offline
			for _, q := range p.inquiries.live {
				q.revisit(now, v, replanted)
			}
		}
		p.tidy(now, v)
		p.pause()
	}
	p.links.update(now, p)
}
