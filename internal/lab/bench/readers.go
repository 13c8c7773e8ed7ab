package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/lab/stage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// maxWaiting bounds the reads under way. One that would exceed it counts as refused.
	maxWaiting = 1000
	pageSize   = 100
	readerStep = 5 * time.Millisecond
)

// readers is the scenario's query load. Reads start on time however slow the earlier ones are.
type readers struct {
	stage   *stage.Stage
	record  *record
	popular *popularity
	// clients has one client for each server, which asks that server first.
	clients []*client.Client
	// events holds the events to ask about, and firstEvent when there first was one.
	events     atomic.Pointer[[]*api.Event]
	firstEvent atomic.Pointer[time.Duration]

	latency        latencies
	asked, refused atomic.Int64
}

func newReaders(s *stage.Stage, rec *record) (*readers, error) {
	r := &readers{stage: s, record: rec, popular: rec.popular}
	for i := range s.Servers {
		c, err := s.DialFrom(i)
		if err != nil {
			return nil, err
		}
		r.clients = append(r.clients, c)
	}
	r.events.Store(new([]*api.Event))
	return r, nil
}

func (r *readers) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { r.followEvents(ctx) })
	scenario, began, waiting := r.stage.Net.Scenario, time.Now(), make(chan struct{}, maxWaiting)
	for n := 0; stage.Sleep(ctx, readerStep); {
		for ; float64(n) < time.Since(began).Seconds()*scenario.Queries.Rate; n++ {
			c, rng := r.clients[n%len(r.clients)], rand.New(rand.NewPCG(scenario.Seed, uint64(n)*0x9e3779b97f4a7c15+1))
			select {
			case waiting <- struct{}{}:
				running.Go(func() {
					r.read(ctx, c, rng)
					<-waiting
				})
			default:
				r.asked.Add(1)
				r.refused.Add(1)
			}
		}
	}
}

// followEvents keeps the readers on the large events, which cost most to ask about, or failing those the newest.
func (r *readers) followEvents(ctx context.Context) {
	large := 0
	for _, o := range r.stage.Net.Occurrences {
		large = max(large, o.Affected.Count()/10)
	}
	for stage.Sleep(ctx, time.Second) {
		list, err := r.stage.Client.ListEvents(ctx, &api.ListEventsRequest{PageSize: 10, MinPaths: uint32(large)})
		if err == nil && len(list.Events) == 0 {
			list, err = r.stage.Client.ListEvents(ctx, &api.ListEventsRequest{PageSize: 10})
		}
		if err == nil && len(list.Events) > 0 {
			r.events.Store(&list.Events)
			r.firstEvent.CompareAndSwap(nil, new(r.stage.Clock()))
		}
	}
}

func (r *readers) read(ctx context.Context, c *client.Client, rng *rand.Rand) {
	query := r.pick(rng)
	began := time.Now()
	err := query(ctx, c)
	if ctx.Err() != nil {
		return
	}
	r.latency.add(time.Since(began))
	r.asked.Add(1)
	if !answered(err) {
		r.refused.Add(1)
	}
}

// answered counts "no such path" as an answer: a recorded network does not have every path.
func answered(err error) bool { return err == nil || connect.CodeOf(err) == connect.CodeNotFound }

type query func(context.Context, *client.Client) error

// pick draws a query from the mix. Until there is an event to ask about, it asks for the list of them instead.
func (r *readers) pick(rng *rand.Rand) query {
	mix, p, events := r.stage.Net.Scenario.Queries.Mix, r.popular.draw(rng), *r.events.Load()
	u := rng.Float64()
	switch {
	case u < mix.Route:
		return func(ctx context.Context, c *client.Client) error { return r.route(ctx, c, p) }
	case u < mix.Route+mix.History:
		return func(ctx context.Context, c *client.Client) error { return r.history(ctx, c, p) }
	case u < mix.Route+mix.History+mix.ThroughHop:
		return listing(r.through(rng, p))
	case len(events) == 0:
		return func(ctx context.Context, c *client.Client) error {
			_, err := c.ListEvents(ctx, &api.ListEventsRequest{})
			return err
		}
	}
	id := events[rng.IntN(len(events))].Id
	if u >= 1-mix.EventPaths {
		return listing(&api.ListPathsRequest{EventId: id, Routes: true, PageSize: pageSize})
	}
	return func(ctx context.Context, c *client.Client) error {
		_, err := c.GetEvent(ctx, &api.GetEventRequest{Id: id})
		return err
	}
}

func listing(req *api.ListPathsRequest) query {
	return func(ctx context.Context, c *client.Client) error {
		_, err := c.ListPaths(ctx, req)
		return err
	}
}

// through asks for the paths through one of p's hops.
func (r *readers) through(rng *rand.Rand, p path) *api.ListPathsRequest {
	imported, _ := r.stage.Net.Import(p.vp, p.dest, nil)
	hops := slices.DeleteFunc(slices.Clone(imported.Hops), func(a route.Addr) bool { return !a.Answers() || a.Local() })
	hops = append(hops, r.stage.Net.Dests[p.dest])
	return &api.ListPathsRequest{Through: hops[rng.IntN(len(hops))].String(), PageSize: pageSize}
}

func (r *readers) names(p path) (vp, dest string) {
	return string(r.stage.Net.VPs[p.vp].Name), r.stage.Net.Dests[p.dest].String()
}

func (r *readers) route(ctx context.Context, c *client.Client, p path) error {
	vp, dest := r.names(p)
	asked := now()
	a, err := c.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: vp, Destination: dest})
	if err != nil {
		return err
	}
	r.record.read(p, promise.Read{
		Span: promise.Span{From: asked, To: now()}, Measured: wire.Time(a.Route.GetMeasuredAt()), Checked: wire.Time(a.CheckedAt),
		Current: a.Current, AsOf: wire.Time(a.AsOf), Heard: wire.Time(a.VantagePointHeardAt),
	})
	return nil
}

func (r *readers) history(ctx context.Context, c *client.Client, p path) error {
	vp, dest := r.names(p)
	asked := now()
	a, err := c.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: vp, Destination: dest})
	if err != nil {
		return err
	}
	read := promise.Read{Span: promise.Span{From: asked, To: now()}, Checked: wire.Time(a.CheckedAt)}
	for _, row := range a.Changes {
		read.History = append(read.History, wire.Time(row.Route.GetMeasuredAt()))
	}
	r.record.read(p, read)
	return nil
}

func now() promise.Wall { return promise.WallOf(time.Now()) }
