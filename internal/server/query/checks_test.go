package query_test

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestOnlyPathsThatWereAllCheckedAreSaidToBeWatchedForAll(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		ask := func(from, to int) (counts, words string) {
			req := &api.ListEventsRequest{Since: atSecond(from), Filter: &api.PathFilter{Prefix: dest(4).String()}}
			if to > 0 {
				req.Until = atSecond(to)
			}
			var text strings.Builder
			list := must(s.ListEvents(t.Context(), req))
			show.Events(&text, list)
			c := list.GetWatched().GetChecks()
			return fmt.Sprint(c.GetSampled(), c.GetDuring(), c.GetBefore(), c.GetAfter(), c.GetNever(), strings.Contains(text.String(), "Watched for all")), text.String()
		}
		check := func(from, to int) {
			for vp := from; vp < to; vp++ {
				w.save(vp, probe.Result{Dest: dest(4), TTL: 2, Hop: west})
			}
		}
		w.report(watched.Watching, 20)
		check(0, 2)
		w.report(watched.Watching, 20)
		got, words := ask(15, 0)
		want(t, words, got, "5 2 0 0 3 false")
		check(2, vps)
		w.report(watched.Watching, 20)
		for span, counts := range map[[2]int]string{{15, 0}: "5 5 0 0 0 true", {30, 0}: "5 3 2 0 0 false", {15, 30}: "5 2 0 3 0 false"} {
			got, words := ask(span[0], span[1])
			want(t, words, got, counts)
		}
	})
}

func TestAnAnswerWithNoEventsCountsThePathsThatCannotShowOne(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.report(watched.Watching, 5)
		for i, stop := range []route.Stop{route.Gap, route.Gap, route.Dark} {
			w.save(0, probe.Result{Dest: dest(i), Trace: &route.Trace{Route: route.Route{Hops: []route.Addr{gateway, bypass}, Stop: stop}, At: w.now}})
		}
		var events, listed strings.Builder
		list := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Since: atSecond(0)}))
		show.Events(&events, list)
		show.Destinations(&listed, must(s.ListDestinations(t.Context(), &api.ListDestinationsRequest{Filter: &api.PathFilter{VantagePoint: "vp0", Prefix: "203.0.0.0/31"}})))
		want(t, "silent and stopped paths", fmt.Sprint(list.Watched.Checks.Silent, list.Watched.Checks.Stopped), "2 1")
		want(t, events.String(), strings.Contains(events.String(), "do not answer: 2. Outages of those cannot be seen. Track an address that answers."), true)
		want(t, listed.String(), strings.Contains(listed.String(), "Outages of the 2 destinations that do not answer cannot be seen."), true)
	})
}

func TestAnAnswerCountsThePathsWithBranchesAndHiddenRouters(t *testing.T) {
	w := newWorld(t)
	s, desk := query.New(w.still()), deskOf(w)
	s.Places = desk
	count := func(i int) string {
		var text strings.Builder
		list := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Since: atSecond(0), Filter: &api.PathFilter{VantagePoint: "vp0", Prefix: dest(i).String()}}))
		show.Events(&text, list)
		return fmt.Sprint(list.Watched.Checks.Balanced, list.Watched.Checks.Hidden, strings.Contains(text.String(), "equal-cost branches"), strings.Contains(text.String(), "or a tunnel: 1"))
	}
	w.report(watched.Watching, 5)
	ingress, egress := addr("192.0.2.1"), addr("192.0.2.6")
	for i, hops := range [][]route.Addr{{gateway, bypass, route.Silent, dest(0)}, {gateway, ingress, egress, dest(1)}} {
		w.save(0, probe.Result{Dest: dest(i), Trace: &route.Trace{Route: route.Route{Hops: hops, Stop: route.Reached}, At: w.now}})
	}
	want(t, "a silent router", count(0), "0 1 false true")
	want(t, "a plain route", count(1), "0 0 false false")
	want(t, "west or east", count(2), "1 0 true false")
	for router, counts := range map[string]string{"pe1": "0 0 false false", "p1": "0 1 false true"} {
		must(desk.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: []*api.Interface{
			{Address: ingress.String(), Router: "pe1"}, {Address: egress.String(), Router: "br1", PrefixLength: 30}, {Address: "192.0.2.5", Router: router},
		}}))
		want(t, "a link from "+router, count(1), counts)
	}
}

// BenchmarkWatched times what the page's list of events asks for every few seconds, at 400 vantage points.
func BenchmarkWatched(b *testing.B) {
	w, _ := largeEvent(b, 15_000)
	s := query.New(w.still())
	for b.Loop() {
		must(s.ListEvents(b.Context(), &api.ListEventsRequest{Since: atSecond(0), MinPaths: 1 << 30}))
	}
}
