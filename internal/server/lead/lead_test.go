package lead

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

const start = route.Time(1_800_000_000_000)

func host(net, n byte) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte{198, 18, net, n})) }

// cluster is one shard with a log that always commits.
type cluster struct {
	t       rapid.TB
	mono    lease.Mono
	state   *shard.State
	rows    *shard.MemRows
	catalog *catalog.State
	term    probe.Term
	leader  *Leader
	// stored counts how often each order's result has been stored.
	stored map[probe.OrderID]int
	shown  []event.ID
}

func newCluster(t rapid.TB) *cluster {
	c := &cluster{t: t, catalog: catalog.New(), stored: map[probe.OrderID]int{}}
	c.state, c.rows = shard.NewInMemory()
	e := &shard.Entry{Now: start}
	for n := range byte(200) {
		hops := []route.Addr{host(0, 1), host(1, n/20), host(2, n), host(9, n)}
		trace := route.Trace{Route: route.Route{Hops: hops, Stop: route.Reached}, At: start - 1}
		e.Records = append(e.Records, route.Record{VP: "vp", Dest: host(9, n), Trace: trace, OwnFlow: true})
	}
	c.state.Do(e, c.rows)
	c.elect()
	return c
}

func (c *cluster) now() Now { return Now{start.Add(c.mono), c.mono} }

func (c *cluster) elect() {
	c.term++
	var err error
	cfg := Config{Plan: plan.Config{Shards: 1, HopCap: plan.DefaultHopCap}, Term: c.term, Budget: 50}
	if c.leader, err = New(cfg, c.state, c.catalog, c.now()); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) round(calls ...*probe.SyncRequest) []probe.SyncReply {
	c.mono += probe.SyncEvery
	c.leader.Brief(c.catalog)
	r := c.leader.Begin(c.now(), calls)
	out := c.state.Do(r.Entry, c.rows)
	if d := r.Entry.Decisions; d != nil {
		c.shown = append(c.shown, d.Shown...)
	}
	for _, f := range out.Findings {
		c.stored[f.Result.Order]++
	}
	return c.leader.Finish(c.now(), r, out)
}

// caller is the least that speaks the protocol. It never carries an order out.
type caller struct {
	*lease.Holder
	wantInHand bool
}

func newCaller(nonce uint64, seat string) *caller {
	return &caller{Holder: lease.NewHolder("vp", probe.Process{Nonce: nonce, Seat: seat}, 0)}
}

func (p *caller) request(c *cluster) *probe.SyncRequest {
	req := p.Request(c.mono)
	if p.wantInHand {
		req.InHand = &probe.InHand{}
	}
	return &req
}

func (p *caller) accept(c *cluster, r probe.SyncReply) probe.SyncReply {
	if p.Accept(c.mono, &r) {
		p.wantInHand = r.WantInHand
	}
	return r
}

func (p *caller) sync(c *cluster) probe.SyncReply { return p.accept(c, c.round(p.request(c))[0]) }

// orders returns all that p is given in a second and a half.
func (p *caller) orders(c *cluster) (orders []probe.Order) {
	for range 10 {
		orders = append(orders, p.sync(c).Orders...)
	}
	return orders
}

func TestANewLeaderPlansOnlyOnceItKnowsWhatIsInHand(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	before := p.orders(c)
	c.elect()
	if r := p.sync(c); !r.WantInHand || len(r.Orders) > 0 {
		t.Fatalf("the first reply was %+v", r)
	}
	behind := p.request(c)
	behind.More = true
	if r := p.accept(c, c.round(behind)[0]); !r.WantInHand || len(r.Orders) > 0 {
		t.Fatalf("with results still to come, the reply was %+v", r)
	}
	after := p.orders(c)
	if len(before) == 0 || len(after) == 0 || after[0].ID <= before[len(before)-1].ID {
		t.Fatalf("%d orders before and %d after, or their ids do not rise", len(before), len(after))
	}
}

func TestResultsAreAcknowledgedWhileThePlannerIsBusy(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	order := p.orders(c)[0]
	unplanned := func(req *probe.SyncRequest) probe.SyncReply {
		c.mono += probe.SyncEvery
		r := c.leader.Open(c.now(), []*probe.SyncRequest{req})
		c.leader.Stored(r, c.state.Do(r.Entry, c.rows))
		replies := c.leader.Acknowledge(c.now(), r)
		c.leader.Deliver(r, replies)
		return p.accept(c, replies[0])
	}
	req := p.request(c)
	req.Batches = []probe.Batch{{Epoch: p.Epoch(), Seq: 1, Results: []probe.Result{{Order: order.ID, Dest: order.Dest, At: c.now().Time, TTL: 1, Hop: host(0, 1)}}}}
	if r := unplanned(req); len(r.Acked) != 1 || len(r.Orders) > 0 {
		t.Fatalf("before the planner's turn, the reply was %+v", r)
	}
	c.leader.Plan(c.now())
	late := unplanned(p.request(c)).Orders
	c.leader.Plan(c.now())
	// The second call was made without the first one's orders, and must not be topped up as if it had none.
	if again := unplanned(p.request(c)).Orders; len(late) == 0 || len(again) > len(late)/4 {
		t.Fatalf("the next replies had %d orders and %d", len(late), len(again))
	}
	c.mono += probe.UnplannedAfter
	if !unplanned(p.request(c)).Unplanned {
		t.Error("the prober is not told that its planner has stalled")
	}
	if c.leader.Plan(c.now()); unplanned(p.request(c)).Unplanned {
		t.Error("the prober is not told that its planner is back")
	}
}

func TestRulesReachTheProberInOneSync(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.orders(c)
	if !p.MaySend(c.mono) || p.Budget() != 50 {
		t.Fatalf("may send: %v, on a budget of %d", p.MaySend(c.mono), p.Budget())
	}
	c.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Paused: new(true)}})
	if r := p.sync(c); p.MaySend(c.mono) || len(r.Orders) > 0 {
		t.Fatal("the pause did not take")
	}
	half := netip.MustParsePrefix("198.18.9.0/25")
	c.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Paused: new(false), Budget: new(20), Exclude: []netip.Prefix{half}}})
	p.sync(c)
	if !p.MaySend(c.mono) || p.Budget() != 20 || len(p.Policy().Excluded) != 1 {
		t.Fatalf("the policy is %+v", p.Policy())
	}
	if p.sync(c).Policy != nil {
		t.Error("an unchanged policy was sent again")
	}
	for _, o := range p.orders(c) {
		if half.Contains(o.Dest.IP()) {
			t.Fatalf("%s is excluded, yet was ordered", o.Dest)
		}
	}
}

func TestARivalGetsNoOrdersAndIsNotHeard(t *testing.T) {
	c, p, rival := newCluster(t), newCaller(1, "a"), newCaller(2, "b")
	p.orders(c)
	heard := c.state.VP("vp").Heard
	if orders := rival.orders(c); len(orders) > 0 || rival.Held(c.mono) || c.state.VP("vp").Heard != heard {
		t.Fatalf("the rival got %d orders", len(orders))
	}
	c.mono += lease.Duration
	if orders := rival.orders(c); len(orders) == 0 || len(p.orders(c)) > 0 {
		t.Fatal("the lease did not pass to the rival after the holder fell silent")
	}
}

func TestADelayedCallMakesNothingLookFresh(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.orders(c)
	stuck := p.request(c)
	c.mono += time.Minute
	if c.round(stuck); c.state.VP("vp").Heard != stuck.Now {
		t.Errorf("a call made at %d counts as heard at %d", stuck.Now, c.state.VP("vp").Heard)
	}
	earlier := p.request(c)
	c.elect()
	if c.round(earlier); c.state.VP("vp").Heard != stuck.Now {
		t.Error("a call timed by an earlier leader's clock counts as heard")
	}
}

func TestProbersRestoreTheTimeThatTheServersLost(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.orders(c)
	stray := p.request(c)
	stray.Now = stray.Now.Add(time.Hour)
	if c.round(stray); c.state.Now() != c.now().Time {
		t.Fatal("a prober moved the clock of a leader that had been running")
	}
	c.elect()
	call := p.Request(c.mono + time.Hour)
	if c.round(&call); c.state.Now() != call.Now {
		t.Errorf("the log is at %d, and the prober at %d", c.state.Now(), call.Now)
	}
}

func TestEveryAcknowledgedResultIsStoredOnce(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		c, p := newCluster(t), newCaller(0, "a")
		p.sync(c)
		var spool []probe.Batch
		var sent []*probe.SyncRequest
		var last probe.BatchID
		var order probe.OrderID
		t.Repeat(map[string]func(*rapid.T){
			"elect":   func(*rapid.T) { c.elect() },
			"restart": func(*rapid.T) { order++; p = newCaller(uint64(order), "a") },
			"measure": func(*rapid.T) {
				if p.Epoch() == 0 {
					return
				}
				if last.Epoch != p.Epoch() {
					last = probe.BatchID{Epoch: p.Epoch()}
				}
				last.Seq, order = last.Seq+1, order+1
				result := probe.Result{Order: order, Dest: host(9, 1), At: p.Now(c.mono), TTL: 1, Hop: host(0, 1)}
				spool = append(spool, probe.Batch{Epoch: last.Epoch, Seq: last.Seq, Results: []probe.Result{result}})
			},
			// A round has the latest call and, delayed or repeated, some earlier ones.
			"sync": func(t *rapid.T) {
				req := p.request(c)
				req.Batches, sent = spool, append(sent, req)
				calls := append(rapid.SliceOfN(rapid.SampledFrom(sent), 0, 2).Draw(t, "old calls"), req)
				if err := Check(c.now().Time, req); err != nil {
					t.Fatal(err)
				}
				reply := c.round(calls...)[len(calls)-1]
				if rapid.Bool().Draw(t, "reply lost") {
					return
				}
				if p.accept(c, reply); len(reply.Acked) != len(spool) {
					t.Fatalf("%d of %d batches were acknowledged", len(reply.Acked), len(spool))
				}
				for _, b := range spool {
					if n := c.stored[b.Results[0].Order]; n != 1 {
						t.Fatalf("batch %v was stored %d times", b.ID(), n)
					}
				}
				spool = nil
			},
		})
	})
}

func TestCheckNamesWhatIsWrong(t *testing.T) {
	results := func(r probe.Result) []probe.Batch {
		return []probe.Batch{{Epoch: 1, Seq: 1, Results: []probe.Result{r}}}
	}
	for want, call := range map[string]probe.SyncRequest{
		"protocol 7":       {Version: 7, VP: "vp"},
		"before 0.4.0":     {Version: probe.Version, VP: "vp"},
		"no vantage point": {Version: probe.Version, Brief: true},
		"out of order":     {Version: probe.Version, Brief: true, VP: "vp", Batches: []probe.Batch{{Epoch: 1, Seq: 2}, {Epoch: 1, Seq: 1}}},
		"is dated":         {Version: probe.Version, Brief: true, VP: "vp", Batches: results(probe.Result{At: start.Add(time.Hour)})},
		"malformed":        {Version: probe.Version, Brief: true, VP: "vp", Batches: results(probe.Result{At: start, Trace: &route.Trace{}})},
	} {
		if err := Check(start, &call); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The planner hears of an exclusion only when it next decides, and its orders may wait for the next reply.
func TestNoOrderGoesOutForADestinationOnceItIsExcluded(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.orders(c)
	c.mono += probe.SyncEvery
	r := c.leader.Open(c.now(), []*probe.SyncRequest{p.request(c)})
	c.leader.Stored(r, c.state.Do(r.Entry, c.rows))
	replies := c.leader.Acknowledge(c.now(), r)
	c.leader.Plan(c.now())
	if len(c.leader.tray.probers["vp"].orders) == 0 {
		t.Fatal("no orders were made")
	}
	c.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Exclude: []netip.Prefix{netip.MustParsePrefix("198.18.9.0/24")}}})
	c.leader.Brief(c.catalog)
	if c.leader.Deliver(r, replies); len(replies[0].Orders) > 0 {
		t.Errorf("%d orders went out", len(replies[0].Orders))
	}
}

// teller is a planner that notes how its calls to the pool end.
type teller struct {
	Planner
	failed []*Report
}

func (*teller) Report(route.Time) *Report { return &Report{} }

func (p *teller) Hear(_ route.Time, sent *Report, news *News) {
	if news == nil {
		p.failed = append(p.failed, sent)
	}
}

func TestOneCallToThePoolIsUnderWayAndAFailedOneGoesBackToThePlanner(t *testing.T) {
	c, p := newCluster(t), &teller{}
	c.leader.planning.Planner = p
	report := func() *Report {
		c.mono += ExchangeEvery
		return c.leader.Report(c.now())
	}
	sent := report()
	if sent == nil || report() != nil {
		t.Fatal("there should be one call, and no second before it ends")
	}
	if c.leader.Hear(c.now(), sent, nil); len(p.failed) != 1 || p.failed[0] != sent || report() == nil {
		t.Errorf("the planner heard of %d failed calls, or makes no more", len(p.failed))
	}
}

func TestTheShardHearsOnceThatAnEventIsShown(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	e := &event.Event{ID: 1, Round: 1, FirstSeen: start, Began: start}
	c.catalog.Do(&catalog.Entry{Now: start, Events: []*event.Event{e}})
	c.state.Do(&shard.Entry{Decisions: &shard.Decisions{Events: []shard.EventUpdate{{ID: 1, Round: 1}}}}, c.rows)
	if p.orders(c); len(c.shown) != 0 {
		t.Fatalf("%v are shown while they form", c.shown)
	}
	e.Status, e.Opened = event.Open, c.now().Time
	for range 2 {
		c.catalog.Do(&catalog.Entry{Now: c.now().Time, Events: []*event.Event{e}})
		p.orders(c)
	}
	c.elect()
	if p.orders(c); !slices.Equal(c.shown, []event.ID{1}) {
		t.Errorf("the shard heard of %v", c.shown)
	}
}
