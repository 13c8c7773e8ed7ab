package query_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// find has the first vantage point trace a path some time later.
func (w *world) find(after time.Duration, i int, r route.Route, fate shard.FateKind) {
	w.pass(after)
	if c := w.save(0, probe.Result{Dest: dest(i), Trace: &route.Trace{Route: r, At: w.now}}).Findings[0].Change; c != nil {
		w.do(0, shard.Entry{Decisions: &shard.Decisions{Fates: []shard.Fate{{Change: c.Key, Kind: fate}}}})
	}
}

func darkOn(i int) route.Route { return route.Route{Hops: via(west, i).Hops[:1], Stop: route.Dark} }

func TestAPathThatNoEventHasIsCutOffUntilItIsTracedBack(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		acme := &api.PathFilter{Labels: map[string]string{"customer": "acme"}}
		expect := func(when, told string) {
			t.Helper()
			got := ""
			for _, p := range must(s.CutOff(t.Context(), acme, 1)).Paths {
				got += fmt.Sprint(p.Dest == dest(4), " ", w.now.Sub(p.From), " ", p.Confirmed())
			}
			want(t, when, got, told)
			want(t, "paths listed "+when, len(listAll(s, &api.ListPathsRequest{Unreachable: true, Filter: acme})), min(len(told), 1))
		}
		w.find(time.Second, 2, darkOn(2), shard.NotSpreading)
		expect("while only another's is dark", "")
		w.find(time.Second, 4, darkOn(4), shard.NotSpreading)
		expect("after one trace", "true 0s false")
		w.find(10*time.Second, 4, darkOn(4), shard.NotSpreading)
		expect("after two", "true 10s true")
		w.find(72*time.Hour, 4, darkOn(4), shard.NotSpreading)
		w.restart()
		s = query.New(w.still())
		expect("after three days and a restart", "true 72h0m10s true")
		w.find(time.Second, 4, route.Route{Hops: via(east, 4).Hops[:2], Stop: route.Gap}, shard.NotSpreading)
		expect("when it is silent on another way", "true 72h0m11s true")
		w.find(time.Second, 4, via(west, 4), shard.NotSpreading)
		expect("once it is back", "")
	})
}

func TestATargetThatOnlyAHijackerAnsweredIsNoOutage(t *testing.T) {
	w := newWorld(t)
	w.follow(w.cat.Do(&catalog.Entry{Wants: true, Guard: catalog.GuardOf(catalog.AlertKey, nil), Listing: &catalog.Listing{Add: []target.Row{target.BareRow(dest(6))}}}).Edit)
	for range 2 {
		w.find(10*time.Second, 2, darkOn(2), shard.NotSpreading)
		w.find(10*time.Second, 6, darkOn(6), shard.NotSpreading)
	}
	s := query.New(w.still())
	for name, paths := range map[string][]cutoff.Path{"now": must(s.CutOff(t.Context(), nil, 1)).Paths, "so far": must(s.Spells(t.Context(), nil, 0, w.now))} {
		if len(paths) != 1 || paths[0].Dest != dest(2) {
			t.Errorf("cut off %s: %+v", name, paths)
		}
	}
}

func TestAnImportThatWasOutOfDateIsNoOutage(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.find(time.Second, 4, darkOn(4), shard.Correction)
		w.find(time.Minute, 4, darkOn(4), shard.Correction)
		want(t, "paths cut off", len(must(s.CutOff(t.Context(), nil, 1)).Paths), 0)
		w.find(time.Second, 2, via(west, 2), shard.NotSpreading)
		w.find(time.Second, 2, darkOn(2), shard.NotSpreading)
		unknown := map[string]bool{}
		for _, p := range listAll(s, &api.ListPathsRequest{Unreachable: true}) {
			unknown[p.GetDestination()] = p.GetUsualUnknown()
		}
		want(t, "the listed paths with no usual route", fmt.Sprint(unknown), fmt.Sprint(map[string]bool{dest(2).String(): false, dest(4).String(): true}))
	})
}

func TestAPathThatIsCutOffNamesItsEvent(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, _, trace, _ := w.retraced(s, e)
		trace(route.Route{Hops: old.Hops[:1], Stop: route.Dark})
		if paths := must(s.CutOff(t.Context(), nil, 1)).Paths; len(paths) != 1 || paths[0].Event != uint64(e.ID) || paths[0].After != old.Hops[0] {
			t.Errorf("got %+v", paths)
		}
	})
}

func TestAReportCountsTheDarkMinutesOfAPathThatNoEventHad(t *testing.T) {
	w := newWorld(t)
	s := query.New(w.still())
	w.watchWithout(time.Minute)
	for _, r := range []route.Route{darkOn(4), darkOn(4), via(west, 4), darkOn(4), via(west, 4)} { // the last spell is never confirmed
		w.find(0, 4, r, shard.NotSpreading)
		w.watchWithout(time.Minute)
	}
	res := must(w.desk(s).GetSummary(t.Context(), &api.GetSummaryRequest{By: api.Grouping_GROUPING_LABEL}))
	if rows := res.GetRows(); len(rows) != 1 || rows[0].GetName() != "customer=acme" || rows[0].GetDarkPathMinutes() != 2 || rows[0].GetEvents()+rows[0].GetFlaps() != 0 {
		t.Errorf("got %v", rows)
	}
	want(t, "dark minutes of the whole Internet", must(w.desk(s).GetSummary(t.Context(), &api.GetSummaryRequest{})).GetAll().GetDarkMinutes(), 0)
}

func TestAReportCountsNoMinuteForBothAPathAndItsEvent(t *testing.T) {
	w := newWorld(t)
	s, e := query.New(w.still()), w.westFails()
	old, _, trace, _ := w.retraced(s, e)
	for range 3 {
		trace(route.Route{Hops: old.Hops[:1], Stop: route.Dark})
	}
	dark := func(background bool) float64 {
		return must(w.desk(s).GetSummary(t.Context(), &api.GetSummaryRequest{Background: background})).GetAll().GetDarkPathMinutes()
	}
	if with, alone := dark(true), dark(false); with != alone || alone == 0 {
		t.Errorf("the event has %v, and with the paths' own spells there are %v", alone, with)
	}
}

func TestAReportLeavesOutTheTimeInWhichAPathWasRemoved(t *testing.T) {
	for then, minutes := range map[string]float64{"still removed": 2, "back and well": 2, "back and dark": 3} {
		w := newWorld(t)
		w.watchWithout(time.Minute)
		for range 2 {
			w.find(0, 4, darkOn(4), shard.NotSpreading)
			w.watchWithout(time.Minute)
		}
		w.do(0, shard.Entry{Tracking: &shard.Tracking{Remove: []route.Addr{dest(4)}}})
		if w.watchWithout(10 * time.Minute); then != "still removed" {
			w.do(0, shard.Entry{Tracking: &shard.Tracking{Add: []route.Addr{dest(4)}}})
			w.find(0, 4, map[bool]route.Route{true: darkOn(4), false: via(west, 4)}[then == "back and dark"], shard.NotSpreading)
			w.watchWithout(time.Minute)
		}
		res := must(w.desk(query.New(w.still())).GetSummary(t.Context(), &api.GetSummaryRequest{Background: true}))
		want(t, "dark minutes when it is "+then, res.GetAll().GetDarkPathMinutes(), minutes)
	}
}

func TestCoverageTakesNoOutageForAHostThatNeverAnswers(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	w.find(0, 4, via(west, 4), shard.NotSpreading)
	w.find(time.Second, 4, route.Route{Hops: darkOn(4).Hops, Stop: route.Unreachable, Code: 1}, shard.NotSpreading)
	checks := must(query.New(w.still()).ListEvents(t.Context(), &api.ListEventsRequest{Since: atSecond(0)})).GetWatched().GetChecks()
	want(t, "silent and stopped paths", fmt.Sprint(checks.GetSilent(), checks.GetStopped()), "0 1")
}
