package paging

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

var (
	firstSeed = flag.Uint64("first", 1, "the seed of the first drawn story")
	stories   = flag.Uint64("stories", 0, "how many stories to draw")
	logs      = flag.Bool("logs", false, "show the servers' and probers' logs")
)

func playAndJudge(t *testing.T, s *Story) []Finding {
	pager, log := NewPager(), slog.New(slog.DiscardHandler)
	defer pager.Close()
	if *logs {
		log = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	var record *Record
	var err error
	synctest.Test(t, func(t *testing.T) { record, err = Play(t.Context(), s, pager, t.TempDir(), log) })
	t.Log(s)
	if err != nil {
		t.Fatal("not played: ", err)
	}
	t.Log(record)
	found := Judge(s, record)
	for _, f := range found {
		t.Errorf("%s: %s", f.Wrong, f.Why)
	}
	return found
}

func TestDrawnStories(t *testing.T) {
	if *stories == 0 {
		t.Skip("it plays as many as -stories says")
	}
	var mu sync.Mutex
	var all [][]Finding
	t.Cleanup(func() {
		for _, w := range Wrongs {
			with := slices.DeleteFunc(slices.Clone(all), func(found []Finding) bool {
				return !slices.ContainsFunc(found, func(f Finding) bool { return f.Wrong == w })
			})
			t.Logf("%d of %d stories: %s", len(with), len(all), w)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*stories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			found := playAndJudge(t, Draw(seed))
			mu.Lock()
			defer mu.Unlock()
			all = append(all, found)
		})
	}
}

func TestPlainOutagesPageOnceAtTheirPlace(t *testing.T) {
	if testing.Short() {
		t.Skip("each story takes seconds")
	}
	customers := []Customer{{Number: 0, Hosts: 60}, {Number: 1, Hosts: 1, Imported: true}, {Number: 2, Border: 1, Hosts: 12}}
	during := func(from, to time.Duration) []Span { return []Span{{from * time.Second, to * time.Second}} }
	for name, s := range map[string]*Story{
		"imported hosts go dark": {Faults: []Fault{{Kind: Hosts, At: 1, Stop: route.Dark, Spans: during(15, 120)}}},
		"an import meets an outage": {
			Faults: []Fault{{Kind: Hosts, At: 2, Stop: route.Unreachable, Code: 1, Spans: during(15, 170)}}, Upsets: []Upset{{ImportStale, 70 * time.Second}},
		},
		"a filter in the core": {Faults: []Fault{{Kind: Filter, At: 2, Stop: route.Unreachable, Code: 13, Spans: during(15, 120)}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.Servers, s.Customers = 1, customers
			playAndJudge(t, s)
		})
	}
}
