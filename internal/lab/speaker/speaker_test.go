package speaker_test

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/speaker"
	"changewatch.dev/changewatch/internal/loopback"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/server/feed"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/heard"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type deaf struct{}

func (deaf) Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error) { return nil, nil }
func (deaf) Hear(context.Context, []heard.Message) error                      { return nil }
func (deaf) InventorySince(context.Context, []byte) (iter.Seq[*api.Interface], []byte, error) {
	return nil, nil, nil
}

// told returns all that a planner could hear: each router, and the moves of each of its prefixes.
func told(answer func(*bestpath.Question) *bestpath.Answer) map[string]string {
	all := map[string]string{}
	for _, r := range answer(&bestpath.Question{Routers: true}).Routers {
		for _, news := range answer(&bestpath.Question{Since: []bestpath.Cursor{{Feed: r.ID}}}).News {
			for _, m := range news.Moves {
				for _, prefix := range m.Prefixes {
					all[fmt.Sprint(r.AS, r.Addrs[len(r.Addrs)-1], r.Chosen, prefix)] += fmt.Sprint(m.From, m.To)
				}
			}
		}
	}
	return all
}

// eval puts the updates straight into tables, so this is what makes its scores speak for real servers.
func TestAServerReadsFromBMPWhatTheSimulatorMeant(t *testing.T) {
	feeds := must(network.Build(must(scenario.Parse([]byte(`
duration: 60s
network: {routers: 3000, vantage_points: 12, destinations: 2000, ipv6: 0.3, feeds: own}
events: [{id: a, at: 5s, kind: depeer, size: 1000, converge: 10s, undo_after: 20s}, {id: b, at: 9s, kind: router_down, size: 500}]
`), "test.yaml")))).Feeds()
	meant, now := bestpath.New(0), time.Now()
	for i, s := range feeds.Speakers {
		table := meant.Connect().Open()
		table.Describe(s.Router())
		feeds.Table(i, 0, false, func(prefixes []netip.Prefix, w bestpath.Way) { table.Update(now, prefixes, w) })
		for _, u := range feeds.Updates {
			if u.Speaker == i {
				table.Update(now, u.Prefixes, u.Way)
			}
		}
	}
	want := told(func(q *bestpath.Question) *bestpath.Answer { return meant.Answer(now, q) })

	address, claim, err := loopback.Claim()
	defer must(claim, err).Close()
	server := must(feed.Open(feed.Config{BMP: feed.Inlet{Listen: address, Sources: []string{speaker.Sources}}}, deaf{}, slog.New(slog.DiscardHandler)))
	var running sync.WaitGroup
	running.Go(func() { server.Run(t.Context()) })
	t.Cleanup(running.Wait)
	routers := must(speaker.Connect(t.Context(), feeds, 0, nil, []string{address}))
	defer routers.Close()
	routers.Start(now.Add(-time.Hour))
	for !maps.Equal(told(server.Answer), want) || len(want) < 1000 {
		if time.Sleep(50 * time.Millisecond); time.Since(now) > time.Minute {
			t.Fatalf("the server has moves of %d routes, and they are not the %d that were meant", len(told(server.Answer)), len(want))
		}
	}
}
