package query_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

func (h deskHost) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	return new(h.w.cat.Do(e)), nil
}

func (h deskHost) Among(own *watched.Own, region *border.Region) host.Paths {
	return h.Narrowed(own, region)
}

// watchWithout has all the probers but some watch for a time.
func (w *world) watchWithout(d time.Duration, absent ...int) {
	for end := w.now.Add(d); w.now < end; {
		w.advance(time.Second)
		for vp := range vps {
			if !slices.Contains(absent, vp) {
				w.do(vp, shard.Entry{Heard: []shard.Heard{{VP: vpName(vp), At: w.now, Doing: watched.Watching}}})
			}
		}
	}
}

// traceSome has so many of each vantage point's paths through west traced through some hop.
func (w *world) traceSome(core route.Addr, paths int, absent ...int) {
	for vp := range vps {
		for n := 1; n <= paths && !slices.Contains(absent, vp); n++ {
			w.save(vp, probe.Result{Dest: dest(dests - 2*n), Trace: &route.Trace{Route: via(core, dests-2*n), At: w.now}})
		}
	}
}

// planWork begins a window of a minute, and returns a count of the paths that are not known to be back from it.
func (w *world) planWork(t *testing.T, s *query.Service, plan *api.Window) func() int {
	plan.Name = "work"
	must(w.desk(s).SetWindow(t.Context(), &api.SetWindowRequest{Window: plan, Length: durationpb.New(time.Minute)}))
	return func() (paths int) {
		req := &api.ListUnreturnedRequest{Window: "work", PageSize: 330}
		for more := true; more; more = req.PageToken != "" {
			page := must(w.desk(s).ListUnreturned(t.Context(), req))
			paths, req.PageToken = paths+len(page.GetPaths()), page.GetNextPageToken()
		}
		return paths
	}
}

func TestPathsAreNotBackFromWorkThatNobodyWatched(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.watchWithout(time.Minute)
		notBack := w.planWork(t, s, &api.Window{Hops: []string{west.String()}})
		w.report(watched.Paused, 90)
		want(t, "in the pause", notBack(), vps*dests/2)
		w.watchWithout(5 * time.Second)
		want(t, "just after it", notBack(), vps*dests/2)
		w.westFails()
		w.traceSome(bypass, 32)
		w.watchWithout(time.Minute)
		want(t, "once their event is found, in which one stayed", notBack(), vps*dests/2-1)
	})
}

func TestWhichAbsentProbersLeaveAWindowInDoubt(t *testing.T) {
	hops := []string{west.String()}
	for name, c := range map[string]struct {
		plan           *api.Window
		before, during []int
		paths          int
	}{
		"none":                    {&api.Window{Hops: hops}, nil, nil, 0},
		"one that stops in it":    {&api.Window{Hops: hops}, nil, []int{1}, dests / 2},
		"one that was long dead":  {&api.Window{Hops: hops}, []int{1}, []int{1}, 0},
		"all were long dead":      {&api.Window{Hops: hops}, []int{0, 1, 2, 3, 4}, []int{0, 1, 2, 3, 4}, vps * dests / 2},
		"the one that it names":   {&api.Window{VantagePoints: []string{"vp1"}}, []int{1}, []int{1, 2}, dests},
		"none crosses its hop":    {&api.Window{Hops: []string{"192.0.2.0/30"}}, nil, []int{1}, 0},
		"any may cross its AS":    {&api.Window{Asns: []uint32{64500}}, nil, []int{1}, dests},
		"another's private alike": {&api.Window{Hops: []string{gateway.String()}, VantagePoints: []string{"vp0"}}, nil, []int{1}, 0},
	} {
		w := newWorld(t)
		w.watchWithout(time.Minute)
		w.watchWithout(time.Minute, c.before...)
		notBack := w.planWork(t, query.New(w.still()), c.plan)
		w.watchWithout(10*time.Second, c.before...)
		w.watchWithout(70*time.Second, c.during...)
		want(t, name, notBack(), c.paths)
		w.watchWithout(40 * time.Second)
		w.traceSome(west, dests/2-2)
		want(t, name+", once all have watched again", notBack(), 0)
	}
}

var byway = addr("198.51.100.201")

// absentAtWork returns how many paths are in doubt after some work, if only a prober that is long dead crosses the byway.
func absentAtWork(t *testing.T, hops ...string) int {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	w.do(1, shard.Entry{Records: []route.Record{{VP: vpName(1), Dest: dest(1), Trace: route.Trace{Route: via(byway, 1), At: w.now}, OwnFlow: true}}})
	w.watchWithout(time.Minute, 1)
	notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: hops})
	w.watchWithout(80*time.Second, 1)
	return notBack()
}

func TestOthersVouchOnlyForTheHopsThatTheyCross(t *testing.T) {
	want(t, "paths in doubt", absentAtWork(t, west.String(), byway.String()), dests/2+1)
}

func TestASiteThatIsCutOffLeavesAWindowInDoubtUntilItIsRemoved(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: []string{west.String()}})
	w.watchWithout(10 * time.Second)
	for range 70 {
		w.watchWithout(time.Second, 1)
		w.do(1, shard.Entry{Heard: []shard.Heard{{VP: vpName(1), At: w.now, Doing: watched.CutOff}}})
	}
	want(t, "while it is cut off", notBack(), dests/2)
	w.do(1, shard.Entry{RemoveVPs: []route.VP{vpName(1)}})
	w.watchWithout(time.Minute, 1)
	want(t, "once it is removed", notBack(), 0)
}

func TestAReportDoesNotCountWhatAPathsOwnProberDidNotWatch(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.watchWithout(time.Minute)
		w.westFails()
		w.watchWithout(58 * time.Second)
		w.watchWithout(2*time.Minute, 1)
		w.watchWithout(2*time.Minute, 0, 1, 2, 3, 4)
		all := must(w.desk(s).GetSummary(t.Context(), &api.GetSummaryRequest{})).GetAll()
		const its, others = dests/2 - 1, (vps - 1) * dests / 2
		want(t, "rerouted path-minutes", all.GetReroutedPathMinutes(), its+3*others)
		want(t, "unknown path-minutes", all.GetUnknownPathMinutes(), 4*its+2*others)
	})
}

func TestUnwatchedWorkThatIsFoundLateGivesNoAllClear(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: []string{west.String()}})
	w.report(watched.Paused, 90)
	w.watchWithout(45 * time.Second)
	want(t, "before any trace", notBack(), vps*dests/2)
	w.westFails()
	w.traceSome(bypass, 32)
	want(t, "paths not back", notBack(), vps*dests/2-1)
}

func TestAReportDoesNotCountAPathWhileItIsExcluded(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	w.westFails()
	w.exclude(0)
	w.watchWithout(5 * time.Minute)
	all := must(w.desk(query.New(w.still())).GetSummary(t.Context(), &api.GetSummaryRequest{})).GetAll()
	want(t, "unknown path-minutes", all.GetUnknownPathMinutes(), 5*vps)
}

func TestNobodyVouchesForAPrefixThatOnlyAnAbsentSiteCrosses(t *testing.T) {
	if absentAtWork(t, netip.PrefixFrom(byway.IP(), 28).Masked().String()) == 0 {
		t.Error("every path is said to be back")
	}
}

func TestExcludedPathsAreNotSaidToBeBackFromWork(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	all := make([]uint32, dests)
	for i := range all {
		all[i] = uint32(i)
	}
	w.exclude(all...)
	notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: []string{west.String()}})
	w.watchWithout(90 * time.Second)
	want(t, "paths not back", notBack(), vps*dests/2)
}

func TestUnwatchedPathsAreBackOnlyOnceTraced(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.watchWithout(time.Minute)
		w.watchWithout(time.Minute, 0, 1, 2, 3, 4)
		notBack := w.planWork(t, s, &api.Window{Hops: []string{west.String()}})
		w.watchWithout(90*time.Second, 0, 1, 2, 3, 4)
		w.watchWithout(5*time.Minute, 1)
		want(t, "with no trace", notBack(), (vps-1)*dests/2)
		w.traceSome(west, 32, 1)
		want(t, "once traced, though one prober stays dead", notBack(), 0)
		w.watchWithout(time.Second, 1)
		w.traceSome(bypass, 1, 1)
		want(t, "with a few traced away, and in no event", notBack(), vps-1)
	})
}

func TestOthersVouchOnlyForAPrefixOrASThatTheyCross(t *testing.T) {
	for name, c := range map[string]struct {
		plan  *api.Window
		paths int
	}{
		"a shared prefix": {&api.Window{Hops: []string{"198.51.100.0/24"}}, 0},
		"nobody's prefix": {&api.Window{Hops: []string{"192.0.2.0/24"}}, 0},
		"its own prefix":  {&api.Window{Hops: []string{west.String(), "198.51.100.192/28"}}, dests},
		"a shared AS":     {&api.Window{Asns: []uint32{64500}}, 0},
		"its own AS":      {&api.Window{Asns: []uint32{64500, 64501}}, dests},
	} {
		both(t, func(t *testing.T, w *world, s *query.Service) {
			origins := &asn.Table{}
			origins.Add(netip.MustParsePrefix("198.51.100.0/25"), 64500)
			origins.Add(netip.MustParsePrefix("198.51.100.128/25"), 64501)
			w.cat.Do(&catalog.Entry{Origins: origins})
			w.watchWithout(time.Minute)
			w.do(1, shard.Entry{Records: []route.Record{{VP: vpName(1), Dest: dest(1), Trace: route.Trace{Route: via(byway, 1), At: w.now}, OwnFlow: true}}})
			w.watchWithout(time.Minute, 1)
			notBack := w.planWork(t, s, c.plan)
			w.watchWithout(80*time.Second, 1)
			want(t, name, notBack(), c.paths)
		})
	}
}

func TestOnlyAStandingExclusionIsVouchedFor(t *testing.T) {
	for plan, sites := range map[*api.Window]int{{Hops: []string{west.String()}}: vps, {VantagePoints: []string{"vp1"}}: 1} {
		both(t, func(t *testing.T, w *world, s *query.Service) {
			w.watchWithout(time.Minute)
			w.exclude(0, 2)
			w.watchWithout(time.Minute)
			notBack := w.planWork(t, s, plan)
			w.watchWithout(10 * time.Second)
			w.exclude(0, 2, dests-2)
			w.watchWithout(2 * time.Minute)
			want(t, "while it is excluded", notBack(), sites)
			w.exclude(0, 2)
			w.watchWithout(time.Minute)
			want(t, "once it is allowed", notBack(), sites)
			w.traceSome(west, 1)
			want(t, "once it is traced", notBack(), 0)
		})
	}
}

func TestPathsWhoseIPVersionCannotBeProbedAreNeitherBackNorCounted(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.watchWithout(time.Minute)
		w.westFails()
		notBack := w.planWork(t, s, &api.Window{Hops: []string{east.String()}})
		for range 300 {
			w.advance(time.Second)
			for vp := range vps {
				w.do(vp, shard.Entry{Heard: []shard.Heard{{VP: vpName(vp), At: w.now, Doing: watched.Watching, Sourceless: probe.IPv4}}})
			}
		}
		want(t, "paths not back", notBack(), vps*dests/2)
		all := must(w.desk(s).GetSummary(t.Context(), &api.GetSummaryRequest{})).GetAll()
		want(t, "rerouted path-minutes", all.GetReroutedPathMinutes(), 0)
	})
}

func TestOnlyTracesThroughAWorksPlaceShowThatItIsOver(t *testing.T) {
	for _, hops := range [][]string{{"198.51.100.192/28"}, {west.String(), byway.String()}} {
		both(t, func(t *testing.T, w *world, s *query.Service) {
			trace := func(r route.Route) { w.save(1, probe.Result{Dest: dest(1), Trace: &route.Trace{Route: r, At: w.now}}) }
			w.watchWithout(time.Minute)
			trace(via(byway, 1))
			w.watchWithout(time.Second)
			notBack := w.planWork(t, s, &api.Window{Hops: hops})
			w.watchWithout(10 * time.Second)
			w.watchWithout(time.Minute, 1)
			w.watchWithout(time.Minute)
			w.traceSome(west, dests/2)
			want(t, "in doubt once all others are traced", notBack() > 0, true)
			trace(via(byway, 1))
			want(t, "once it is traced", notBack(), 0)
			w.watchWithout(time.Second)
			trace(route.Route{Hops: []route.Addr{gateway}, Stop: route.Dark})
			want(t, "once it is traced dark", notBack(), 1)
		})
	}
}

func TestARestartDoesNotMakeNewsOfAnIPVersionThatWasLongGone(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		sourceless := func(seconds int) {
			for range seconds {
				w.watchWithout(time.Second, 1)
				w.do(1, shard.Entry{Heard: []shard.Heard{{VP: vpName(1), At: w.now, Doing: watched.Watching, Sourceless: probe.IPv4}}})
			}
		}
		w.watchWithout(time.Minute)
		sourceless(60)
		notBack := w.planWork(t, s, &api.Window{Hops: []string{west.String()}})
		w.watchWithout(45*time.Second, 1)
		w.save(1, probe.Result{Dest: dest(2), TTL: 2, Unsent: true}) // a second lapse of a path that had one already
		sourceless(60)
		want(t, "paths not back", notBack(), 0)
	})
}

func TestALapseInAWindowsFirstSecondsIsNotTakenForAnEarlierOne(t *testing.T) {
	for name, heard := range map[string]shard.Heard{"no source": {Doing: watched.Watching, Sourceless: probe.IPv4}, "blind": {Doing: watched.Blind}} {
		w := newWorld(t)
		w.watchWithout(time.Minute)
		notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: []string{west.String()}})
		for range 80 {
			w.watchWithout(time.Second, 1)
			heard.VP, heard.At = vpName(1), w.now
			w.do(1, shard.Entry{Heard: []shard.Heard{heard}})
		}
		want(t, name, notBack(), dests/2)
	}
}
