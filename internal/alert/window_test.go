package alert

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

func (w *world) planWork(length time.Duration, allowUnreachable bool) {
	if err := w.plan(&api.Window{Name: "work", Hops: []string{"192.0.2.1"}, AllowUnreachable: allowUnreachable}, length); err != nil {
		w.t.Fatalf("%v", err)
	}
}

func TestUnreachablePathsPierceAWindowUnlessItAllowsThem(t *testing.T) {
	for _, c := range []struct {
		rule   Rule
		broken uint32
		allow  bool
		want   []string
	}{
		{Rule{MinUnreachable: 10}, 56, false, []string{"opened 1"}},
		{Rule{MinPaths: 50}, 56, false, []string{"opened 1"}},
		{Rule{MinPaths: 50}, 3, false, nil},
		{Rule{MinUnreachable: 10}, 56, true, nil},
	} {
		w := newWorld(t)
		w.cfg.Rules = []Rule{c.rule}
		w.planWork(time.Hour, c.allow)
		w.broken[w.begin(60).Id] = c.broken
		w.run(5 * time.Minute)
		w.expect("pager", c.want...)
	}
}

func TestAnEventThatOutlastsItsWindowIsJudgedAgain(t *testing.T) {
	w := newWorld(t)
	w.planWork(5*time.Minute, true)
	mended, lasting := w.begin(100_000), w.begin(100_000)
	w.run(5*time.Minute + sealAfter/2)
	w.end(mended, undone)
	w.expect("pager")
	w.run(sealAfter)
	if w.expect("pager", "opened 2"); w.state().Covering(lasting) != "work" {
		t.Error("the event has lost its tag")
	}
}

func TestTheAftermathFollowsARepair(t *testing.T) {
	w := newWorld(t)
	w.planWork(time.Minute, false)
	w.run(time.Minute + sealAfter)
	for _, left := range []uint32{180, 20, 0, 0} {
		w.run(time.Second)
		w.edit(func(s *State) { s.Conclude(w.cfg, "work", &api.Aftermath{At: wire.Stamp(w.now), Paths: left}) })
		s := w.state()
		_, ends := s.Windows[0].Alarm()
		if s.Windows[0].Plan.Is.Aftermath.Paths != left || len(s.List(w.now).NotBack) != min(int(left), 1) || (ends > w.now) != (left > 0) {
			t.Errorf("with %d left, the window is %v, and its alert ends in %v", left, s.Windows[0].Plan.Is, ends.Sub(w.now))
		}
	}
	w.expect("pager", "window_ended 0", "paths_back 0")
}

func TestWeightIsAThreshold(t *testing.T) {
	x := Extent{Paths: 3, Unreachable: 1, Weight: 102, UnreachableWeight: 1}
	for _, c := range []struct {
		rule             Rule
		matches, pierces bool
	}{
		{Rule{MinWeight: 100}, true, false},
		{Rule{MinWeight: 103}, false, false},
		{Rule{MinWeight: 1}, true, true},
		{Rule{MinWeight: 100, MinUnreachable: 1}, false, false},
		{Rule{MinWeight: 100, MinPaths: 4}, false, false},
	} {
		if c.rule.Matches(x) != c.matches || c.rule.Pierces(x) != c.pierces {
			t.Errorf("%+v: matches %v, pierces %v", c.rule, c.rule.Matches(x), c.rule.Pierces(x))
		}
	}
}

func TestAPrivateHopIsAWindowsOwnOnlyAtItsVantagePoints(t *testing.T) {
	for vps, covered := range map[string]bool{"ams": false, "lon": false, "ams fra": true} {
		w := newWorld(t)
		if err := w.plan(&api.Window{Name: "work", Hops: []string{"192.168.1.1"}, VantagePoints: strings.Fields(vps)}, time.Hour); err != nil {
			t.Fatal(err)
		}
		e := w.begin(100_000) // at ams and fra
		e.Suspects = []*api.Suspect{{Address: "192.168.1.1"}}
		w.run(time.Minute)
		if s := w.state(); (s.Covering(e) != "") != covered || (len(s.Outbox) == 0) != covered {
			t.Errorf("a window at %s: the event is tagged %q, with %d notices", vps, s.Covering(e), len(s.Outbox))
		}
	}
}

func TestTheWayBackFromLongWorkWakesNoOne(t *testing.T) {
	for _, c := range []struct {
		left, broken uint32
		want         []string
	}{
		{0, 0, []string{"window_ended 0"}},
		{7, 0, []string{"window_ended 0", "opened 2"}},
		{0, 90_000, []string{"window_ended 0", "opened 2"}},
	} {
		w := newWorld(t)
		w.planWork(time.Minute, true)
		detour := w.begin(100_000)
		w.run(30 * time.Second)
		w.end(detour, settled)
		back := w.begin(100_000)
		w.run(30*time.Second + sealAfter + 2*time.Second)
		w.edit(func(s *State) { s.Conclude(w.cfg, "work", &api.Aftermath{At: wire.Stamp(w.now), Paths: c.left}) })
		w.broken[back.Id] = c.broken
		w.run(5 * time.Minute)
		w.expect("pager", c.want...)
	}
}

func TestAFailureThatUndoesTheWayBackAfterTheWindowIsTold(t *testing.T) {
	for status, want := range map[api.EventStatus][]string{undone: {"window_ended 0", "opened 2", "closed 2"}, settled: {"window_ended 0"}} {
		w := newWorld(t)
		w.planWork(time.Minute, true)
		detour := w.begin(100_000)
		w.run(30 * time.Second)
		w.end(detour, settled)
		back := w.begin(100_000)
		w.run(30*time.Second + sealAfter + 2*time.Second)
		w.edit(func(s *State) { s.Conclude(w.cfg, "work", &api.Aftermath{At: wire.Stamp(w.now)}) })
		w.run(2 * time.Minute)
		w.end(back, status)
		w.run(5 * time.Minute)
		w.expect("pager", want...)
	}
}
