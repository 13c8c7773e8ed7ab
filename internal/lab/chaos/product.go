package chaos

import (
	"fmt"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/horizon"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

// budget is each vantage point's probes a second.
const budget = 30

// product does in simulated time what package server does with goroutines.
type product struct {
	*sim
	world    world
	vps      []*vantagePoint
	offices  map[*replica]*office
	pools    map[*replica]*hub
	truth    truth
	pausing  pausing
	imported int
	changes  []shard.ChangeKey
	answers  map[replicaAt]uint32
}

// office is one term as a shard's leader.
type office struct {
	*replica
	term   uint64
	leader *lead.Leader // nil until the catalog has been read
	calls  []call
	busy   bool
	// stalled is until when the planner is busy, and takes no part in the rounds.
	stalled time.Duration
	// chores wait for the planner. While it is in one, yield suspends it.
	chores []func()
	yield  func(time.Duration) bool
}

type call struct {
	request *probe.SyncRequest
	reply   func(*probe.SyncReply)
}

func (*product) machine(id roster.Group) kv.Machine {
	if id == roster.Catalog {
		return catalog.New()
	}
	return shard.New()
}

func (r *replica) shard() *shard.State {
	state, _ := r.machine.(*shard.State)
	return state
}

func (l *life) catalog() *catalog.State {
	state, _ := l.replicas[roster.Catalog].machine.(*catalog.State)
	return state
}

func (l *life) clocks() lead.Now { return lead.Now{Time: l.clock.Now(l.mono()), Mono: l.mono()} }

func (p *product) begin() {
	p.start()
	p.stir()
}

// start starts the probers and the readers.
func (p *product) start() {
	p.offices, p.pools = map[*replica]*office{}, map[*replica]*hub{}
	for number := 0; len(p.vps) < vantagePoints; number++ {
		name := route.VP(fmt.Sprint("vp", number))
		if index := shard.Of(name, p.firstShards); index == len(p.vps)%p.firstShards {
			vp := &vantagePoint{name: name, number: len(p.vps), group: roster.Group(index + 1)}
			vp.late = map[probe.BatchID][]probe.Result{}
			if p.vps = append(p.vps, vp); p.shards > p.firstShards && vp.number >= p.firstShards {
				vp.group = roster.Catalog
			}
			p.place(vp)
		}
	}
	p.truth = newTruth()
	p.every(nil, 70*time.Millisecond, p.query)
	p.every(nil, 700*time.Millisecond, p.queryEvents)
	p.every(nil, horizon.Every, p.noteHorizons)
}

func (p *product) noteHorizons() {
	for _, server := range p.servers {
		if l := server.life; l != nil && l.pausedUntil <= p.now {
			l.readCatalog(func() {})
			for _, r := range l.replicas[1:] {
				asked := l.clocks()
				r.read(func() {
					r.horizon.Note(asked.Mono, r.shard().Now())
					r.freshAt = asked.Time
				})
			}
		}
	}
}

func (l *life) readCatalog(then func()) {
	asked := l.mono()
	l.replicas[roster.Catalog].read(func() {
		l.catalogRead.Note(asked)
		then()
	})
}

// load imports a vantage point's routes, again and again until that is acknowledged, and then starts its prober.
func (p *product) load(vp *vantagePoint) {
	if len(vp.stations) > 0 {
		return
	}
	p.after(nil, 500*time.Millisecond, func() { p.load(vp) })
	for _, r := range p.leaders(vp.group) {
		entry := &shard.Entry{Now: r.clocks().Time, Version: roster.LatestVersion}
		for d := range destinations {
			trace := route.Trace{Route: world{}.route(vp.number, d), At: dawn.Add(-time.Hour)}
			entry.Records = append(entry.Records, route.Record{VP: vp.name, Dest: destination(d), Trace: trace, OwnFlow: true})
		}
		r.propose(r.term, encode(entry), func(_ any, known bool) {
			if known && len(vp.stations) == 0 {
				p.imported++
				p.newStation(vp).start()
			}
		})
	}
}

func (p *product) applied(r *replica, outcome any, isNew bool) {
	if r.id == roster.Catalog {
		r.clock.Witness(r.mono(), r.catalog().Now())
		if isNew {
			p.noteEvents(r.catalog())
		}
		return
	}
	r.clock.Witness(r.mono(), r.shard().Now())
	p.compareReplica(r)
	if out, _ := outcome.(shard.Outcome); isNew {
		p.stored(out)
		p.noteReports(r.shard())
		p.noteCounts(r.id, r.shard())
	}
}

func (p *product) lead(r *replica, term uint64) {
	delete(p.offices, r)
	delete(p.pools, r)
	if term == 0 {
		return
	}
	if r.id == roster.Catalog {
		p.startPool(r, term)
		return
	}
	o := &office{replica: r, term: term}
	p.offices[r] = o
	var takeOver func()
	takeOver = func() {
		if p.offices[r] != o || o.leader != nil {
			return
		}
		p.after(&r.process, time.Second, takeOver)
		r.readCatalog(func() {
			if p.offices[r] == o && o.leader == nil {
				p.takeOver(o)
			}
		})
	}
	takeOver()
}

func (p *product) takeOver(o *office) {
	var err error
	o.leader, err = lead.New(lead.Config{
		Plan: plan.Config{Seed: p.rand.Uint64(), Shard: int(o.id) - 1, Shards: o.node.Roster().Shards(), Pause: o.pause},
		Term: probe.Term(o.term), Budget: budget, CatalogCurrent: o.catalogRead.Moment, FirstShards: p.firstShards,
	}, o.shard(), o.catalog(), o.clocks())
	check(err)
	p.pushLater(o, &query.Counter{Shard: int(o.id) - 1, Term: o.term})
	var turn func()
	turn = func() {
		if p.offices[o.replica] == o {
			p.plan(o)
			p.round(o)
			p.after(&o.process, lead.DecideEvery/2, turn)
		}
	}
	turn()
}

// sync takes a prober's call at a server, and reports whether it will be served.
func (p *product) sync(r *replica, c call) bool {
	o := p.offices[r]
	if o == nil || lead.Check(r.clocks().Time, c.request) != nil {
		return false
	}
	o.calls = append(o.calls, c)
	return true
}

func (p *product) round(o *office) {
	if o.busy {
		return
	}
	calls, requests := o.calls, []*probe.SyncRequest{}
	for _, c := range calls {
		requests = append(requests, c.request)
	}
	o.calls = nil
	o.leader.Brief(o.catalog())
	round := o.leader.Open(o.clocks(), requests)
	if round.Entry == nil {
		return
	}
	o.busy = true // for good, unless the entry is known to have committed
	round.Entry.Version = roster.LatestVersion
	o.propose(o.term, encode(round.Entry), func(outcome any, known bool) {
		if out, _ := outcome.(shard.Outcome); known {
			o.busy = false
			o.leader.Stored(round, out)
			replies := o.leader.Acknowledge(o.clocks(), round)
			if o.idle() {
				p.assign(o, func() { o.leader.Plan(o.clocks()) })
			}
			o.leader.Deliver(round, replies)
			for i, reply := range replies {
				calls[i].reply(&reply)
			}
		}
	})
}
