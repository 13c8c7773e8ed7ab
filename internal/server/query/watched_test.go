package query_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

// report has every prober say what it is doing, now and in each of some seconds.
func (w *world) report(doing watched.Reason, seconds int) {
	for left := seconds; left >= 0; left-- {
		for vp := range vps {
			w.do(vp, shard.Entry{Heard: []shard.Heard{{VP: vpName(vp), At: w.now, Doing: doing}}})
		}
		w.advance(time.Duration(min(left, 1)) * time.Second)
	}
}

func (w *world) restart() {
	for i, s := range w.states {
		want(w.t, "checkpoint", s.Checkpoint()(w.rows[i]), nil)
		want(w.t, "load", s.Load(w.rows[i]), nil)
	}
}

func (w *world) exclude(dests ...uint32) {
	for vp := range vps {
		w.do(vp, shard.Entry{Excluded: roaring.BitmapOf(dests...)})
	}
}

func atSecond(n int) *timestamppb.Timestamp {
	return wire.Stamp(start.Add(time.Duration(n) * time.Second))
}

func gapsOf(x *api.Watched) string {
	seconds := func(t *timestamppb.Timestamp) float64 { return wire.Time(t).Sub(start).Seconds() }
	parts := []string{fmt.Sprintf("%.3f of %v-%v", x.GetShare(), seconds(x.GetSince()), seconds(x.GetUntil()))}
	for _, g := range x.GetGaps() {
		parts = append(parts, fmt.Sprintf("%s %v-%v %d", api.Name(g.GetReason()), seconds(g.GetSince()), seconds(g.GetUntil()), g.GetPaths()))
	}
	return strings.Join(parts, ", ")
}

func TestEveryAnswerAboutASpanNamesItsGaps(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.report(watched.Watching, 20)
		w.report(watched.Paused, 10)
		w.report(watched.Watching, 20)
		w.restart()
		w.advance(30 * time.Second)
		w.report(watched.Watching, 20)
		ctx, from, to, d := t.Context(), atSecond(0), atSecond(60), dest(4).String()
		const gaps = "0.667 of 0-60, paused 20-30 %d, offline 50-60 %[1]d"
		for name, got := range map[string]*api.Watched{
			"events":  must(s.ListEvents(ctx, &api.ListEventsRequest{Since: from, Until: to})).GetWatched(),
			"changes": must(s.ListChanges(ctx, &api.ListChangesRequest{Since: from, Until: to})).GetWatched(),
			"paths":   must(s.ListPaths(ctx, &api.ListPathsRequest{At: to})).GetWatched(),
			"count":   must(s.CountPaths(ctx, &api.ListPathsRequest{At: to})).GetWatched(),
		} {
			want(t, name, gapsOf(got), fmt.Sprintf(gaps, vps*dests))
		}
		history := must(s.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: "vp0", Destination: d, Since: from, Until: to}))
		want(t, "history", gapsOf(history.GetWatched()), fmt.Sprintf(gaps, 1))
		diff := must(s.DiffRoutes(ctx, &api.DiffRoutesRequest{VantagePoint: "vp0", Destination: d, From: from, To: to}))
		want(t, "diff", gapsOf(diff.GetWatched()), fmt.Sprintf(gaps, 1))
		then := must(s.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "vp0", Destination: d, At: atSecond(25)}))
		want(t, "route", gapsOf(then.GetWatched()), "0.006 of -3600-25, unrecorded -3600-0 1, paused 20-25 1")

		since := func(n int) string {
			return gapsOf(must(s.ListEvents(ctx, &api.ListEventsRequest{Since: atSecond(n), Until: atSecond(999)})).GetWatched())
		}
		want(t, "a watched span", since(85), "1.000 of 85-100")
		want(t, "the future", since(500), "0.000 of 100-100")
		w.advance(15 * time.Second)
		want(t, "a gap that lasts", since(85), "0.500 of 85-115, offline 100-115 2000")
	})
}

func TestGapsOfSomePathsAreNamedOnlyForThose(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		track := func(change shard.Tracking) {
			change.VPs = []route.VP{"vp0"}
			w.do(0, shard.Entry{Tracking: &change})
		}
		w.report(watched.Watching, 10)
		w.exclude(4)
		track(shard.Tracking{Add: []route.Addr{dest(500), dest(501)}, Remove: []route.Addr{dest(6)}})
		w.report(watched.Watching, 15)
		w.save(0, probe.Result{Dest: dest(500), Trace: &route.Trace{Route: via(west, 500)}})
		w.save(0, probe.Result{Dest: dest(8), Unsent: true})
		w.report(watched.Watching, 25)
		w.restart()
		w.exclude()
		w.report(watched.Watching, 15)
		w.save(0, probe.Result{Dest: dest(8), TTL: 2, Hop: west})
		w.report(watched.Watching, 35)
		for i, gaps := range map[int]string{
			3: "1.000 of 0-100", 4: "0.600 of 0-100, excluded 10-50 1", 6: "0.100 of 0-100, removed 10-100 1",
			500: "0.750 of 0-100, undiscovered 0-25 1", 501: "0.000 of 0-100, undiscovered 0-100 1", 8: "0.500 of 0-100, blind 20-70 1",
		} {
			req := &api.ListEventsRequest{Since: atSecond(0), Filter: &api.PathFilter{VantagePoint: "vp0", Prefix: dest(i).String()}}
			want(t, dest(i).String(), gapsOf(must(s.ListEvents(t.Context(), req)).GetWatched()), gaps)
		}
	})
}

func TestNothingIsClaimedForTheTimeOfAnEarlierRelease(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.westFails()
		w.pass(17 * time.Second)
		w.advance(30 * time.Second)
		w.report(watched.Watching, 50)
		got := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Since: atSecond(0)})).GetWatched()
		want(t, "gaps", gapsOf(got), "0.500 of 0-100, unrecorded 0-20 2000, offline 20-50 2000")
	})
}

func TestARouteIsCurrentOnlyWhileItIsWatched(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		is := func(i int, why string) {
			t.Helper()
			got := must(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: dest(i).String()}))
			want(t, "staleness", api.Name(got.GetStaleness()), why)
			want(t, "current", got.GetCurrent(), why == "")
		}
		w.report(watched.Watching, 1)
		is(4, "")
		w.cat.Do(&catalog.Entry{Rules: &catalog.RuleChange{Paused: new(true)}})
		is(4, "paused")
		w.report(watched.Paused, 30)
		w.cat.Do(&catalog.Entry{Rules: &catalog.RuleChange{Paused: new(false)}})
		is(4, "just_resumed")
		w.report(watched.Watching, 1)
		w.save(0, probe.Result{Dest: dest(4), TTL: 2, Hop: west})
		is(4, "")
		is(6, "just_resumed")
		w.report(watched.Watching, 8)
		is(6, "")

		only := []netip.Prefix{netip.PrefixFrom(dest(4).IP(), 32)}
		w.cat.Do(&catalog.Entry{Rules: &catalog.RuleChange{Exclude: only}})
		is(4, "excluded")
		w.exclude(4)
		w.report(watched.Watching, 30)
		w.cat.Do(&catalog.Entry{Rules: &catalog.RuleChange{Allow: only}})
		w.exclude()
		is(4, "just_resumed")
		is(6, "")

		for doing, why := range map[watched.Reason]string{watched.CutOff: "cut_off", watched.Idle: "vantage_point_idle", watched.Blind: "vantage_point_unheard"} {
			w.report(doing, 1)
			is(6, why)
		}
	})
}

// restarted is a server that cannot yet tell how old its entries are.
type restarted struct{ query.Still }

func (s restarted) Judged(int) route.Time { return s.Now().Add(7 * time.Second) }

func TestAServersClockDoesNotEndJustResumed(t *testing.T) {
	w := newWorld(t)
	w.report(watched.Watching, 1)
	w.advance(30 * time.Second)
	w.report(watched.Watching, 4)
	got := must(query.New(restarted{w.still()}).GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: dest(4).String()}))
	want(t, "staleness", api.Name(got.GetStaleness()), "just_resumed")
}

func TestASiteThatIsCutOffOverOneIPVersionWatchesOnlyTheOther(t *testing.T) {
	w, six := newWorld(t), addr("2001:db8::1")
	w.do(0, shard.Entry{Records: []route.Record{{VP: "vp0", Dest: six, Trace: route.Trace{Route: route.Route{Hops: []route.Addr{six}, Stop: route.Reached}, At: w.now}}}})
	is := func(d route.Addr, why string) {
		t.Helper()
		got := must(query.New(w.still()).GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: d.String()}))
		want(t, "staleness", api.Name(got.GetStaleness()), why)
	}
	w.report(watched.Watching, 20)
	for range 30 {
		w.do(0, shard.Entry{Heard: []shard.Heard{{VP: "vp0", At: w.now, Doing: watched.Watching, Severed: probe.IPv6}}})
		w.advance(time.Second)
	}
	w.restart()
	is(six, "cut_off")
	is(dest(4), "")
	w.report(watched.Watching, 1)
	is(six, "just_resumed")
	w.report(watched.Watching, 49)
	is(six, "")
	for prefix, gaps := range map[string]string{"2001:db8::/32": "0.650 of 0-100, cut_off 15-50 1", "203.0.0.0/16": "1.000 of 0-100"} {
		req := &api.ListEventsRequest{Since: atSecond(0), Filter: &api.PathFilter{VantagePoint: "vp0", Prefix: prefix}}
		want(t, "gaps", gapsOf(must(query.New(w.still()).ListEvents(t.Context(), req)).GetWatched()), gaps)
	}
}

func TestAnImportDoesNotEndJustResumed(t *testing.T) {
	w := newWorld(t)
	w.report(watched.Watching, 1)
	w.advance(30 * time.Second)
	w.report(watched.Watching, 4)
	w.do(0, shard.Entry{Records: []route.Record{importOf(4, bypass, w.now)}})
	got := must(query.New(w.still()).GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: dest(4).String()}))
	want(t, "staleness", api.Name(got.GetStaleness()), "just_resumed")
}
