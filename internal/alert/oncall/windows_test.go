package oncall

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/maintenance"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/watched"
)

func (s *scene) plan(w *api.Window) error {
	w.Name = "work"
	_, err := s.watcher.SetWindow(s.t.Context(), &api.SetWindowRequest{Window: w, Length: durationpb.New(time.Hour)})
	return err
}

func TestAWindowCoversTheEventWhosePathsLeftItsHop(t *testing.T) {
	sideBySide(t)
	usual, detour := []int{2, 3, 4, 5, 99}, []int{2, 31, 32, 33, 99}
	for name, c := range map[string]struct {
		from, to []int
		others   int
		covered  bool
	}{
		"a long detour":          {usual, detour, 0, true},
		"the way back":           {detour, usual, 0, true},
		"a break before the hop": {usual, []int{2, 3}, 0, true},
		"a break further up":     {usual, []int{2}, 0, false},
		"a detour behind it":     {usual, []int{2, 3, 4, 35, 99}, 0, false},
		"a much wider event":     {usual, detour, 20, false},
	} {
		s := newScene(t, alert.Rule{Name: "any", MinPaths: 1})
		if err := s.plan(&api.Window{Hops: []string{"192.0.2.4"}, AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		s.move("ams", 20, s.way(c.from...), s.way(c.to...))
		s.move("ams", c.others, s.way(2, 3, 7, 99), s.way(detour...))
		s.run(time.Minute)
		if state := s.state(); (state.Covering(s.event) != "") != c.covered || (len(state.Outbox) == 0) != c.covered {
			t.Errorf("%s: the event is tagged %q, with %d notices", name, state.Covering(s.event), len(state.Outbox))
		}
	}
}

func TestAWindowOnAPrivateHopNeedsAVantagePoint(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	ports := []*api.Interface{{Address: "10.0.0.1", Router: "gw"}, {Address: "10.0.0.2", Router: "core"}, {Address: "192.0.2.1", Router: "core", Name: "xe-0"}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	for hop, private := range map[string]bool{
		"192.168.1.1": true, "10.0.0.0/8": true, "fd00::/8": true, "gw": true, "core": true, "core xe-0": false, "10.0.0.0/7": false, "192.0.2.0/24": false,
	} {
		if err := s.plan(&api.Window{Hops: []string{hop}}); (connect.CodeOf(err) == connect.CodeInvalidArgument) != private {
			t.Errorf("%s: got %v", hop, err)
		}
		if err := s.plan(&api.Window{Hops: []string{hop}, VantagePoints: []string{"ams"}}); err != nil {
			t.Errorf("%s at ams: got %v", hop, err)
		}
	}
}

func TestTheNoticeOfAFurtherRuleHasTheFiguresThatItMatched(t *testing.T) {
	sideBySide(t)
	for lag := range describeEvery / time.Second {
		s := newScene(t, alert.Rule{Name: "large", MinPaths: 100}, alert.Rule{Name: "cut", VantagePoint: "fra", MinUnreachable: 3})
		s.move("ams", 100, s.way(2, 3, 99), s.way(2, 4, 99))
		s.run(alert.DefaultWait + lag*time.Second)
		s.move("fra", 3, s.way(2, 3, 99), s.way(2))
		s.run(time.Second)
		if got := s.expect("opened updated")[1].GetAlert().GetDescription().GetAll(); got.GetUnreachable() != 3 {
			t.Errorf("the update says %v", got)
		}
	}
}

func TestASuspectFarBehindABreakIsNotWhereAnEventIs(t *testing.T) {
	sideBySide(t)
	for hop, covered := range map[string]bool{"192.0.2.2": true, "192.0.2.3": true, "192.0.2.5": false} {
		s := newScene(t, cut)
		if err := s.plan(&api.Window{Hops: []string{hop}, AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		s.move("ams", 20, s.way(2, 3, 4, 5, 99), s.way(2))
		s.event.Suspects = []*api.Suspect{{Address: "192.0.2.3"}, {Address: "192.0.2.5"}, {Address: "192.0.2.2"}}
		s.run(time.Minute)
		if state := s.state(); (len(state.Outbox) == 0) != covered {
			t.Errorf("with work on %s there are %d notices", hop, len(state.Outbox))
		}
	}
}

func TestAnAllowedOutageThatSettlesAndOutlastsItsWindowPages(t *testing.T) {
	sideBySide(t)
	for _, mended := range []bool{false, true} {
		s := newScene(t, cut)
		if err := s.plan(&api.Window{Hops: []string{"192.0.2.3"}, AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		s.refuse("ams", 10)
		s.run(time.Minute)
		s.end(settled)
		s.run(3 * time.Minute)
		if mended {
			s.mend(s.paths[1:])
		}
		s.skip(time.Hour)
		s.run(time.Second)
		s.expect("")
		if err := (&maintenance.Keeper{Book: s.watcher.Book, Summons: s.watcher.Summons, Config: s.watcher.config}).Step(t.Context()); err != nil {
			t.Fatal(err)
		}
		s.truth = map[*api.Path]*api.Route{}
		if s.run(time.Minute); mended {
			s.expect("window_ended")
			continue
		}
		s.skip(time.Hour)
		s.run(time.Minute)
		s.expect("window_ended opened")
		s.mend(s.paths)
		s.sitOutHold()
		s.run(time.Minute)
		if summary := s.expect("window_ended opened closed")[2].GetSummary(); strings.Contains(summary, "count as normal") {
			t.Errorf("the closing says %q", summary)
		}
	}
}

func TestAWindowsEndIsToldWithinAMinuteThoughItsTracesAreStillAwaited(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	if err := s.plan(&api.Window{VantagePoints: []string{"ams"}, AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.end(undone)
	if _, err := s.watcher.EndWindow(t.Context(), &api.EndWindowRequest{Name: s.state().Windows[0].Plan.Is.GetName()}); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"", "window_ended"} {
		s.run(26 * time.Second) // the next count may be ten seconds away
		if err := (&maintenance.Keeper{Book: s.watcher.Book, Summons: s.watcher.Summons, Config: s.watcher.config}).Step(t.Context()); err != nil {
			t.Fatal(err)
		}
		s.expect(want)
	}
}

// answerSummons has the next few paths that are wanted of ams traced on the routes that they have.
func (s *scene) answerSummons() {
	dests, _ := s.watcher.Summons.Next("ams", summons.TracesAtOnce)
	for _, p := range slices.Concat(s.paths, s.earlierPaths) {
		if slices.Contains(dests, p.GetDestination()) {
			p.Route = proto.CloneOf(p.GetRoute())
			p.Route.MeasuredAt = wire.Stamp(s.now)
		}
	}
}

func TestAWindowThatNobodyWatchedGivesNoAllClear(t *testing.T) {
	sideBySide(t)
	for resumed, kinds := range map[time.Duration]string{5 * time.Second: "window_ended", 2 * time.Minute: "window_ended paths_back"} {
		s := newScene(t)
		s.move("ams", 20, s.way(2, 4, 99), s.way(2, 4, 99))
		s.event = nil
		if err := s.plan(&api.Window{Hops: []string{"192.0.2.4"}}); err != nil {
			t.Fatal(err)
		}
		s.skip(time.Hour)
		s.lapses = map[route.VP][]watched.Lapse{"ams": {{From: s.now.Add(-time.Minute), To: s.now.Add(resumed)}}}
		for range 180 {
			if s.run(time.Second); s.now > s.lapses["ams"][0].To {
				s.answerSummons()
			}
			if err := (&maintenance.Keeper{Book: s.watcher.Book, Summons: s.watcher.Summons, Config: s.watcher.config}).Step(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if notices := s.expect(kinds); int(notices[0].GetWindow().GetAftermath().GetPaths()) != 20*(len(notices)-1) {
			t.Errorf("with probing resumed after %v: %s", resumed, notices[0].GetSummary())
		}
	}
}

func TestAnAllClearFromASampleSaysHowManyPathsItPresumes(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	s.move("ams", 100, s.way(2, 4, 99), s.way(2, 4, 99))
	s.event = nil
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.4"}}); err != nil {
		t.Fatal(err)
	}
	s.skip(time.Hour)
	s.lapses = map[route.VP][]watched.Lapse{"ams": {{From: s.now.Add(-time.Minute), To: s.now}}}
	s.run(time.Second)
	s.mend(s.paths[:40])
	s.run(time.Minute)
	if err := (&maintenance.Keeper{Book: s.watcher.Book, Summons: s.watcher.Summons, Config: s.watcher.config}).Step(t.Context()); err != nil {
		t.Fatal(err)
	}
	if got := s.expect("window_ended")[0].GetSummary(); !strings.HasSuffix(got, "no path is known to be away; not traced since, and presumed back: 60") {
		t.Error(got)
	}
}
