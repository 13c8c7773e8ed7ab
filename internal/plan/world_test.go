package plan_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lead"
	"changewatch.dev/changewatch/internal/packet"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routepack"
	"changewatch.dev/changewatch/internal/shard"
)

var seeds = flag.Uint64("seeds", 2, "how many seeds each story is played with")

// tick is the step of virtual time, and how long any packet or message takes.
const tick = 50 * time.Millisecond

var dawn = route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

var vantagePoints = []route.VP{"ams", "bos", "cpt"}

// setup describes a world. The zero value is a fork with 3,000 destinations, 100 probes a second for each
// vantage point, and one shard: an event in the west takes 15 seconds of probes to verify, at the very least.
type setup struct {
	layout func(path) string
	// imported gives the routes that the shards start with, if they differ from the layout.
	imported  func(path) string
	otherFlow bool

	dests, budget, shards int
	plan                  plan.Config
}

// world is the product's own catalog, shards, leaders and probers around a hand-written network.
// Whatever story it plays, it holds the ledgers to the rules in audit.
type world struct {
	*network
	*testing.T
	cfg     setup
	now     time.Duration
	catalog *catalog.State
	members []*member
	agents  map[route.VP]*agent

	// sent lists every probe, and started every order that a prober began.
	sent    []sentProbe
	started []startedOrder
	// probedAway holds when each path was last probed while off the layout's route.
	probedAway map[path]time.Duration
}

type member struct {
	state    *shard.State
	rows     *shard.MemRows
	term     probe.Term
	leader   *lead.Leader
	report   event.Report
	assigned []event.ID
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
	}
}

func newWorld(t *testing.T, s setup) *world {
	s.dests, s.budget, s.shards = cmp.Or(s.dests, 3000), cmp.Or(s.budget, 100), cmp.Or(s.shards, 1)
	if s.layout == nil {
		s.layout = fork
	}
	w := &world{T: t, cfg: s, catalog: catalog.New(), agents: map[route.VP]*agent{}, probedAway: map[path]time.Duration{}}
	w.network = &network{
		layout: s.layout, routes: map[path][]string{}, routers: map[string]route.Addr{},
		quotas: map[route.Addr]*quota{}, rng: rand.New(rand.NewPCG(s.plan.Seed, 0)),
	}
	w.tell(catalog.Entry{Origins: originTable(s.dests)})
	for range s.shards {
		m := &member{}
		m.state, m.rows = shard.NewInMemory()
		w.members = append(w.members, m)
	}
	if s.imported != nil {
		w.layout = s.imported
	}
	for i, vp := range vantagePoints {
		w.addVantagePoint(vp, w.members[i%s.shards])
	}
	w.layout = s.layout
	clear(w.routes)
	w.elect()
	return w
}

func (w *world) addVantagePoint(vp route.VP, m *member) {
	routes := routepack.NewEncoder(vp, !w.cfg.otherFlow)
	for d := range w.cfg.dests {
		routes.Add(path{vp, d}.addr(), w.truth(path{vp, d}), dawn.Add(-time.Minute))
	}
	for _, pack := range routes.Packs() {
		if out := m.state.Do(&shard.Entry{Now: dawn, Pack: pack}, m.rows); out.Refused != nil || len(out.Skipped) > 0 {
			w.Fatalf("importing the routes of %s: %v, skipped %v", vp, out.Refused, out.Skipped)
		}
	}
	w.agents[vp] = &agent{member: m, core: prober.New(prober.Config{
		VP: vp, Process: probe.Process{Nonce: 1}, Step: tick,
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
		m.leader, m.term, m.report = leader, cfg.Term, event.Report{}
	}
}

func (w *world) moment() lead.Now { return lead.Now{Time: dawn.Add(w.now), Mono: w.now} }

// tell commits an entry to the catalog.
func (w *world) tell(e catalog.Entry) catalog.Outcome {
	e.Now = w.moment().Time
	return w.catalog.Do(&e)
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
	for _, vp := range vantagePoints {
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
		if !m.report.Empty() {
			m.assigned = w.tell(catalog.Entry{Reports: []event.Report{m.report}}).Events[0]
		}
	}
	if w.catalog.Due(w.moment().Time) {
		w.tell(catalog.Entry{})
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
		on := path{vp, numberOf(p.Dest)}
		hop := w.reach(on, int(p.TTL))
		w.sent = append(w.sent, sentProbe{on, w.now, hop})
		if w.moved(on) {
			w.probedAway[on] = w.now
		}
		if reply, ok := w.answer(w.now, p, hop); ok {
			a.replies = append(a.replies, reply)
		}
	}
}

func (w *world) lead(m *member, calls []*probe.SyncRequest) {
	if !m.report.Empty() {
		m.leader.Assigned(w.moment(), m.report, m.assigned)
	}
	m.leader.Brief(w.catalog)
	round := m.leader.Begin(w.moment(), calls)
	if m.report = round.Report; round.Entry == nil {
		return
	}
	for i, reply := range m.leader.Finish(w.moment(), round, m.state.Do(round.Entry, m.rows)) {
		w.agents[calls[i].VP].answer = &reply
	}
}
