package query_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

func (h deskHost) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	return new(h.w.cat.Do(e)), nil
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
