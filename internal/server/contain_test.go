package server_test

import (
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/rival"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// buggy is a strategy that panics in the method that a test names. It serves one vantage point.
type buggy struct {
	lead.Strategy
	in             atomic.Value
	panics, reused atomic.Int64
	lastOrder      atomic.Uint64
}

func (b *buggy) pass(method string) {
	if b.in.Load() == method {
		b.panics.Add(1)
		panic("a bug in " + method)
	}
}

func (b *buggy) NewPlanner(cfg plan.Config, state *shard.State, now route.Time) lead.Planner {
	b.pass("NewPlanner")
	return buggyPlanner{b.Strategy.NewPlanner(cfg, state, now), b}
}

func (b *buggy) NewGrouper(recent []*event.Event, lastID event.ID) lead.Grouper {
	return buggyPool{b.Strategy.NewGrouper(recent, lastID), b}
}

type buggyPlanner struct {
	lead.Planner
	*buggy
}

func (p buggyPlanner) Decide(now route.Time) shard.Decisions {
	p.pass("Decide")
	return p.Planner.Decide(now)
}

func (p buggyPlanner) Request(now route.Time, vp *shard.VantagePoint, d routeset.Dest) {
	p.pass("Request")
	p.Planner.Request(now, vp, d)
}

func (p buggyPlanner) Orders(now route.Time, vp *shard.VantagePoint, budget int, backlog probe.Backlog) []probe.Order {
	p.pass("Orders")
	orders := p.Planner.Orders(now, vp, budget, backlog)
	for _, o := range orders {
		if p.lastOrder.Swap(uint64(o.ID)) >= uint64(o.ID) {
			p.reused.Add(1)
		}
	}
	return orders
}

type buggyPool struct {
	lead.Grouper
	*buggy
}

func (p buggyPool) Exchange(now route.Time, r *lead.Report) *lead.News {
	p.pass("Exchange")
	return p.Grouper.Exchange(now, r)
}

func (p buggyPool) Decide(now route.Time) []*event.Event {
	p.pass("the pool's Decide")
	return p.Grouper.Decide(now)
}

func TestAPanicCostsOnlyItsPlannerOrPool(t *testing.T) {
	t.Parallel()
	b := &buggy{Strategy: must(rival.Named("zones"))}
	c, ctx := servertest.Start(t, 1, server.Config{Shards: 1, Strategy: b, Log: slog.New(slog.DiscardHandler)}), t.Context()
	network, trace := c.Probe("ams"), &api.TraceRequest{VantagePoint: "ams", Destination: servertest.Dest(0)}
	panicIn := func(method string) {
		before := b.panics.Load()
		b.in.Store(method)
		servertest.Await(t, "a panic in "+method, func() bool { return b.panics.Load() > before })
	}
	for _, methods := range [][]string{{"Orders"}, {"Decide", "NewPlanner", "Decide"}, {"Exchange"}, {"the pool's Decide"}} {
		for _, method := range methods {
			panicIn(method)
			// Both need the shard's lock, which the planner held.
			must(c.Client.Import(ctx, &api.ImportRequest{Records: []*api.Record{record("other", time.Now().Add(-time.Minute), "192.0.2.1")}}))
			must(c.Client.GetRoute(ctx, routeOf("other")))
		}
		b.in.Store("")
		must(c.Client.Trace(ctx, trace))
	}

	traced := make(chan error)
	b.in.Store("Request")
	before := b.panics.Load()
	go func() {
		_, err := c.Client.Trace(ctx, trace)
		traced <- err
	}()
	servertest.Await(t, "a panic in Request", func() bool { return b.panics.Load() > before })
	if b.in.Store(""); <-traced != nil {
		t.Error("a trace did not outlast the planner that it was asked of")
	}

	network.WestDown.Store(true)
	servertest.Await(t, "the new planner and pool to find an event", func() bool {
		return must(c.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetOpenEvents() > 0
	})
	if n := b.reused.Load(); n > 0 {
		t.Errorf("%d orders had the id of an earlier one", n)
	}
	res, err := http.Get("http://" + c.Addresses[0] + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	if counted := regexp.MustCompile(`changewatch_panics_total\{part="\w+"\} [1-9]`).FindAll(must(io.ReadAll(res.Body)), -1); len(counted) != 2 {
		t.Errorf("the metrics count %q", counted)
	}
}
