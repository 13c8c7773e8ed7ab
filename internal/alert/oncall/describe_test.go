package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/delay"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestPathsAreNotSlowerThanALinkThatHadSlowed(t *testing.T) {
	sideBySide(t)
	for verdict, slower := range map[quality.Verdict]bool{quality.Usual: true, quality.Here: false} {
		s := newScene(t)
		timed := func(via int, rtt time.Duration) (*api.Route, route.Addr) {
			trace, _ := wire.ParseTrace(s.way(2, via, 99))
			trace.Details = []route.Detail{{RTT: time.Millisecond}, {RTT: rtt}, {RTT: rtt}}
			r := wire.Route(trace)
			r.Details = wire.Details(trace, func(route.Addr) route.ASN { return 0 })
			return r, trace.Route.At(2)
		}
		old, hop := timed(3, 7*time.Millisecond)
		s.skip(3 * time.Minute)
		sheet := quality.Sheet{Minute: quality.MinuteOf(s.now) - 1, Links: []quality.Figures{{Link: quality.Link{Hop: hop}}}}
		sheet.Links[0].Verdicts[quality.Delay] = verdict
		stored := &catalog.Sheet{Minute: uint32(sheet.Minute)}
		for _, page := range sheet.Split() {
			data, _ := codec.Marshal(page)
			stored.Pages = append(stored.Pages, data)
		}
		_, rows := shard.NewInMemory()
		entry, _ := codec.Marshal(&catalog.Entry{Swap: &catalog.Swap{Key: delay.QualityKey}, Sheet: stored})
		if err := s.catalog.Load(rows); err != nil {
			t.Fatal(err)
		} else if _, err := s.catalog.Apply(entry, rows); err != nil {
			t.Fatal(err)
		}
		next, _ := timed(4, 40*time.Millisecond)
		s.move("ams", 30, old, next)
		sample, _, err := s.watcher.Sample(t.Context(), s.event, nil)
		if got := sample.Impact(30).GetSlower(); err != nil || (got != nil) != slower {
			t.Errorf("with verdict %d, %v are slower: %v", verdict, got, err)
		}
	}
}
