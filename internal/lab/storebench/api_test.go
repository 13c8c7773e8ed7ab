package storebench

import (
	"context"
	"fmt"
	"iter"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// BenchmarkAPI asks about a core link's paths as a client does, over HTTP. Only Raft is left out.
func BenchmarkAPI(b *testing.B) {
	for _, vps := range []int{40, 400} {
		b.Run(fmt.Sprint("vps=", vps), func(b *testing.B) {
			f := newFleet(b, vps)
			f.load(f.pack())
			cat, began := catalog.New(), start.Add(2*time.Hour)
			cat.Do(&catalog.Entry{Now: began, Events: []*event.Event{{ID: 1, Round: 1, Status: event.Open, FirstSeen: began, Began: began, Opened: began}}})
			c, e := f.serve(cat), cat.Events().Get(1)

			hop, crossing := f.busiestCause()
			asked := time.Now()
			if n := must(c.CountPaths(b.Context(), &api.ListPathsRequest{Through: hop.String()})).GetPaths(); int(n) != crossing {
				b.Errorf("counted %d of %d paths", n, crossing)
			}
			f.reportTime("count-s", time.Since(asked))

			f.each(func(m *member) { m.infer(e) })
			f.timePages("predicted", c.Paths(b.Context(), &api.ListPathsRequest{EventId: 1, Routes: true}))
			f.timePages("spelt-out", speltOut(b.Context(), c))
			f.each(func(m *member) { m.traceAffected(e) })
			f.timePages("measured", c.Paths(b.Context(), &api.ListPathsRequest{EventId: 1, Routes: true}))
			f.timePage("open-page-s", c)
			f.each(func(m *member) { m.undo(e) })
			closed := *e
			closed.Status, closed.Closed = event.Undone, began.Add(time.Minute)
			cat.Do(&catalog.Entry{Now: closed.Closed, Events: []*event.Event{&closed}})
			f.timePage("closed-page-s", c)
			f.timePages("closed", c.Paths(b.Context(), &api.ListPathsRequest{EventId: 1, Routes: true}))
		})
	}
}

// readOnly serves the calls that query answers alone.
type readOnly struct {
	*query.Service
	unimplemented
}

type unimplemented struct {
	api.UnimplementedChangewatchHandler
}

func (f *fleet) serve(cat *catalog.State) *client.Client {
	still := query.Still{Cat: cat, Clock: func() route.Time { return route.TimeOf(time.Now()) }}
	for _, m := range f.shards {
		still.States = append(still.States, m.State)
	}
	_, handler := api.NewChangewatchHandler(readOnly{Service: query.New(still)})
	web := httptest.NewServer(handler)
	f.b.Cleanup(web.Close)
	return must(client.New([]string{web.Listener.Addr().String()}, client.Options{}))
}

// speltOut streams pages that are not compact.
func speltOut(ctx context.Context, c *client.Client) iter.Seq2[*api.ListPathsResponse, error] {
	return func(yield func(*api.ListPathsResponse, error) bool) {
		stream := must(c.StreamPaths(ctx, &api.ListPathsRequest{EventId: 1, Routes: true}))
		for stream.Receive() && yield(stream.Msg(), nil) {
		}
		check(stream.Close())
	}
}

func (f *fleet) timePages(name string, pages iter.Seq2[*api.ListPathsResponse, error]) {
	began, paths, affected := time.Now(), 0, 0
	for page, err := range pages {
		check(err)
		for _, p := range page.GetPaths() {
			if hops := p.GetOldRoute().GetHops(); len(hops) > 0 {
				paths++
			}
		}
	}
	f.reportTime(name+"-s", time.Since(began))
	for _, m := range f.shards {
		for _, vp := range m.vps {
			affected += int(f.net.Occurrences[0].Affected[vp].GetCardinality())
		}
	}
	if f.b.ReportMetric(float64(paths), "paths"); paths != affected {
		f.b.Errorf("%s: %d of %d paths came with a route", name, paths, affected)
	}
}

// timePage reports the median time of the first hundred pages, each asked for by itself.
func (f *fleet) timePage(name string, c *client.Client) {
	var took []time.Duration
	req := &api.ListPathsRequest{EventId: 1, Routes: true}
	for more := true; more && len(took) < 100; more = req.GetPageToken() != "" {
		began := time.Now()
		req.PageToken = must(c.ListPaths(f.b.Context(), req)).GetNextPageToken()
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	f.reportTime(name, took[len(took)/2])
}
