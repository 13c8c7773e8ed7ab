package plan_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

var seeds = flag.Uint64("seeds", 2, "how many seeds each story is played with")

// tick is the step of virtual time, and how long any packet or message takes.
const tick = 50 * time.Millisecond

var dawn = route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

var vantagePoints = []route.VP{"ams", "bos", "cpt", "del", "eze", "fra", "gru", "hkg", "ist", "jnb", "kix", "lax"}

// setup describes a world. The zero value is a fork with 3,000 destinations, 100 probes a second for each
// of three vantage points, and one shard: an event in the west takes 15 seconds of probes to verify, at the very least.
type setup struct {
	layout func(path) string
	// imported gives the routes that the shards start with, if they differ from the layout.
	imported  func(path) string
	otherFlow bool
	// A new user has no routes to import, and no table of origins.
	discovered, noOrigins bool
	source                packet.Source

	vps, dests, budget, shards int
	plan                       plan.Config
}

// world is the product's own catalog, shards, leaders and probers around a hand-written network.
// Whatever story it plays, it holds the ledgers to the rules in audit.
type world struct {
	// onResult, if set, may alter each on its way to the shard.
	onResult func(route.VP, *probe.Result)
	*network
	*testing.T
	cfg     setup
	vps     []route.VP
	now     time.Duration
	catalog *catalog.State
	members []*member
	agents  map[route.VP]*agent

	pool *lead.Pool
	// feeds are nil unless routers have been connected.
	feeds *feeds
	// sent lists every probe, and started every order that a prober began.
	sent    []sentProbe
	started []startedOrder
	// probedAway holds when each path was last probed while off the layout's route.
	probedAway map[path]time.Duration
}

type member struct {
	state  *shard.State
	rows   *shard.MemRows
	term   probe.Term
	leader *lead.Leader
	report *lead.Report
	news   *lead.News
	// cutOff says that its calls to the pool fail.
	cutOff bool
	// slow, if set, is the time from one of its decisions to the next. Results are saved and orders made meanwhile.
	slow time.Duration
}

type agent struct {
	*member
	core    *prober.Core
	away    bool
	replies []packet.Reply
	answer  *probe.SyncReply
}

type sentProbe struct {
	path
	at  time.Duration
	hop route.Addr
}

type startedOrder struct {
	probe.Order
	path
	at time.Duration
}

// play runs a story once for each seed.
func play(t *testing.T, s setup, story func(*world)) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s.plan.Seed = seed
			story(newWorld(t, s))
		})
		if testing.Short() {
			return
		}
	}
}

func newWorld(t *testing.T, s setup) *world {
	s.dests, s.budget, s.shards = cmp.Or(s.dests, 3000), cmp.Or(s.budget, 100), cmp.Or(s.shards, 1)
	if s.layout == nil {
		s.layout = fork
	}
	w := &world{T: t, cfg: s, vps: vantagePoints[:cmp.Or(s.vps, 3)], catalog: catalog.New(), agents: map[route.VP]*agent{}, probedAway: map[path]time.Duration{}}
	w.network = &network{
		layout: s.layout, routes: map[path][]string{}, routers: map[string]route.Addr{},
		quotas: map[route.Addr]*quota{}, rng: rand.New(rand.NewPCG(s.plan.Seed, 0)),
	}
	if !s.noOrigins {
		w.tell(catalog.Entry{Origins: originTable(s.dests)})
	}
	w.electPool()
	for range s.shards {
		m := &member{}
		m.state, m.rows = shard.NewInMemory()
		w.members = append(w.members, m)
	}
	if s.imported != nil {
		w.layout = s.imported
	}
	for i, vp := range w.vps {
		w.addVantagePoint(vp, w.members[i%s.shards])
	}
	w.layout = s.layout
	clear(w.routes)
	w.elect()
	return w
}

func (w *world) addVantagePoint(vp route.VP, m *member) {
	routes, tracking := routepack.NewEncoder(vp, !w.cfg.otherFlow), &shard.Tracking{VPs: []route.VP{vp}}
	for d := range w.cfg.dests {
		if p := (path{vp, d}); w.cfg.discovered {
			tracking.Add = append(tracking.Add, p.addr())
		} else {
			routes.Add(p.addr(), w.truth(p), dawn.Add(-time.Minute))
		}
	}
	m.state.Do(&shard.Entry{Now: dawn, AddVPs: tracking.VPs, Tracking: tracking}, m.rows)
	for _, pack := range routes.Packs() {
		if out := m.state.Do(&shard.Entry{Now: dawn, Pack: pack}, m.rows); out.Refused != nil || len(out.Skipped) > 0 {
			w.Fatalf("importing the routes of %s: %v, skipped %v", vp, out.Refused, out.Skipped)
		}
	}
	w.agents[vp] = &agent{member: m, core: prober.New(prober.Config{
		VP: vp, Process: probe.Process{Nonce: 1}, Step: tick, Source: w.cfg.source,
		Started: func(o probe.Order) { w.started = append(w.started, startedOrder{o, path{vp, numberOf(o.Dest)}, w.now}) },
	})}
}

// elect gives every shard a new leader, which knows only what was committed.
func (w *world) elect() {
	for i, m := range w.members {
		cfg := lead.Config{Plan: w.cfg.plan, Term: m.term + 1, Budget: w.cfg.budget}
		cfg.Plan.Shard, cfg.Plan.Shards = i, w.cfg.shards
		leader, err := lead.New(cfg, m.state, w.catalog, w.moment())
		if err != nil {
			w.Fatal(err)
		}
		m.leader, m.term, m.report = leader, cfg.Term, nil
	}
}

func (w *world) hint(h event.Hint) { w.tell(catalog.Entry{Hints: []event.Hint{h}}) }

func (w *world) cutOffPool(cut bool) {
	for _, m := range w.members {
		m.cutOff = cut
	}
}

// electPool gives the catalog a new leader, which knows only the events.
func (w *world) electPool() { w.pool = lead.NewPool(nil, w.cfg.shards, w.catalog, w.moment().Time) }

// amend logs a decision that the pool would not make just then, and hands the catalog to a new leader.
func (w *world) amend(id event.ID, edit func(*event.Event)) {
	e := *w.event(id)
	edit(&e)
	w.tell(catalog.Entry{Events: []*event.Event{&e}})
	w.electPool()
}

func (w *world) moment() lead.Now { return lead.Now{Time: dawn.Add(w.now), Mono: w.now} }

// tell commits an entry to the catalog.
func (w *world) tell(e catalog.Entry) {
	e.Now = w.moment().Time
	w.catalog.Do(&e)
}

func (w *world) run(d time.Duration) {
	w.Helper()
	for end := w.now + d; w.now < end; {
		w.step()
	}
}

// await runs until the condition holds.
func (w *world) await(limit time.Duration, what string, holds func() bool) {
	w.Helper()
	began := w.now
	for !holds() {
		if w.now-began >= limit {
			w.Fatalf("waited %s for this: %s\n%s", limit, what, w)
		}
		w.run(2 * tick)
	}
}

func (w *world) step() {
	w.Helper()
	calls := map[*member][]*probe.SyncRequest{}
	for _, vp := range w.vps {
		a := w.agents[vp]
		if a.away {
			continue
		}
		w.probeFrom(vp, a)
		if a.core.Due(w.now) {
			calls[a.member] = append(calls[a.member], new(a.core.Request(w.now)))
		}
	}
	for _, m := range w.members {
		w.lead(m, calls[m])
	}
	for _, m := range w.members {
		if m.news = nil; m.report != nil && !m.cutOff {
			m.news = w.pool.Exchange(w.moment().Time, m.report)
		}
	}
	w.pool.Brief(w.catalog)
	if e := w.pool.Decide(w.moment().Time); e != nil {
		w.tell(*e)
	}
	if w.now += tick; w.now%(time.Second/2) == 0 {
		w.audit()
	}
}

func (w *world) probeFrom(vp route.VP, a *agent) {
	for _, r := range a.replies {
		a.core.Receive(w.now, r)
	}
	if a.answer != nil {
		a.core.Accept(w.now, a.answer)
	}
	a.replies, a.answer = a.replies[:0], nil
	for p, ok := a.core.Next(w.now); ok; p, ok = a.core.Next(w.now) {
		if p.Dest == w.routers["v-"+string(vp)] {
			a.replies = append(a.replies, packet.Reply{ID: p.ID, Dest: p.Dest, From: p.Dest, Kind: packet.Arrived})
			continue
		}
		on := path{vp, numberOf(p.Dest)}
		hop := w.reach(on, int(p.TTL))
		w.sent = append(w.sent, sentProbe{on, w.now, hop})
		if w.moved(on) {
			w.probedAway[on] = w.now
		}
		if reply, ok := w.answer(w.now, on, p, hop); ok {
			a.replies = append(a.replies, reply)
		}
	}
}

func (w *world) lead(m *member, calls []*probe.SyncRequest) {
	if m.report != nil {
		m.leader.Hear(w.moment(), m.report, m.news)
	}
	m.leader.Brief(w.catalog)
	w.fetchUpdates(m)
	for i := 0; i < len(calls) && w.onResult != nil; i++ {
		for _, b := range calls[i].Batches {
			for j := range b.Results {
				w.onResult(calls[i].VP, &b.Results[j])
			}
		}
	}
	begin := m.leader.Begin
	if m.slow > 0 && w.now%m.slow != 0 {
		begin = m.leader.Open
	}
	round := begin(w.moment(), calls)
	if m.report = m.leader.Report(w.moment()); round.Entry == nil {
		return
	}
	for i, reply := range m.leader.Finish(w.moment(), round, m.state.Do(round.Entry, m.rows)) {
		w.agents[calls[i].VP].answer = &reply
	}
}

func (w *world) request(p path) {
	_, vp, d := w.locate(p)
	w.agents[p.vp].leader.Planner().Request(w.moment().Time, vp, d)
}
