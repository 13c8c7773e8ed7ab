package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/cli/show"
)

const (
	undone  = api.EventStatus_EVENT_STATUS_UNDONE
	settled = api.EventStatus_EVENT_STATUS_SETTLED
)

var cut = alert.Rule{Name: "cut", MinUnreachable: 5}

func (s *scene) refuse(vp string, paths int) { s.move(vp, paths, s.way(2, 3, 99), s.way(2)) }

func TestASilentShardHoldsUpNoOtherShardsAlert(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.silent = []int{1}
	s.refuse("ams", 10)
	s.run(alert.DefaultWait)
	if details := s.expect("opened")[0].GetAlert().GetDetails(); !strings.Contains(details, "Not counted in full: the paths of 1 shard") {
		t.Errorf("the alert does not say what it lacks:\n%s", details)
	}
	s.mend(s.paths)
	s.end(undone)
	s.run(alert.DefaultHold)
	s.expect("opened closed")
	s.now = s.now.Add(3 * time.Hour)
	s.run(5 * time.Second)
	s.silent = nil
	s.run(5 * time.Second)
	s.expect("opened closed")
}

func TestAnAlertStaysWhileItsOwnShardIsSilent(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("fra", 10)
	s.run(alert.DefaultWait)
	s.silent = []int{1}
	s.mend(s.paths)
	s.end(undone)
	s.now = s.now.Add(3 * time.Hour)
	s.run(5 * time.Second)
	if s.expect("opened"); s.state().Alerts[0].Description.Is.GetAll().GetUnreachable() != 10 {
		t.Errorf("the alert now says %q", s.state().Alerts[0].Message().GetSummary())
	}
	s.silent = nil
	s.run(time.Second)
	s.expect("opened")
	s.run(alert.DefaultHold)
	s.expect("opened closed")
}

func TestWhatASilentShardHidIsJudgedOnItsReturn(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("fra", 10)
	s.silent = []int{1}
	s.run(time.Second)
	s.mend(s.paths)
	s.end(undone)
	s.run(5 * time.Minute)
	s.expect("")
	s.silent = nil
	s.run(time.Second)
	s.expect("opened")
	s.run(alert.DefaultHold)
	s.expect("opened closed")
}

func TestASilentShardsPathsStillCountInAPercentage(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "most", MinPercent: 50})
	s.refuse("ams", 10)
	s.refuse("fra", 30)
	e := s.event
	s.event = nil
	s.run(recountEvery)
	s.event, s.silent = e, []int{1}
	s.run(time.Minute)
	s.expect("")
}

func TestAWindowDoesNotEndOnAPartOfItsPaths(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.3"}}); err != nil {
		t.Fatal(err)
	}
	s.refuse("fra", 3)
	s.silent = []int{1}
	s.now = s.now.Add(2 * time.Hour)
	s.run(time.Second)
	s.silent = nil
	s.run(time.Second)
	if w := s.state().Windows[0]; !w.Sealed || len(w.Plan.Is.GetEventIds()) != 1 {
		t.Errorf("the window is %v", w)
	}
}

func TestAnAlertStaysWhileItsPathsAreCutOff(t *testing.T) {
	sideBySide(t)
	for name, c := range map[string]struct {
		status api.EventStatus
		leave  func(*api.Path)
	}{
		"undone":         {undone, func(*api.Path) {}},
		"settled":        {settled, func(*api.Path) {}},
		"with no prober": {undone, func(p *api.Path) { p.Current = new(false) }},
		"never traced":   {undone, func(p *api.Path) { p.Route, p.Current = p.GetOldRoute(), new(false) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, alert.Rule{Name: "cut", VantagePoint: "fra", MinUnreachable: 5})
			s.refuse("fra", 6)
			s.refuse("ams", 30)
			s.run(alert.DefaultWait)
			for _, p := range s.paths[:6] {
				c.leave(p)
			}
			s.mend(s.paths[6:])
			s.end(c.status)
			s.run(alert.DefaultHold)
			s.skip(3 * time.Hour)
			s.run(5 * time.Second)
			if s.expect("opened"); !strings.Contains(s.state().Alerts[0].Message().GetSummary(), "has left 6 paths unreachable") {
				t.Errorf("the alert now says %q", s.state().Alerts[0].Message().GetSummary())
			}
			if s.mend(s.paths[:2]); c.status == settled { // in the other cases, no trace since the undo has found them cut off
				s.sitOutHold()
			}
			s.run(describeEvery)
			if summary := s.expect("opened closed")[1].GetSummary(); strings.Contains(summary, "has left") {
				t.Errorf("the closing says %q", summary)
			}
		})
	}
}

func TestARuleOnMovedPathsClosesWithItsEvent(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "large", MinPaths: 5})
	s.refuse("ams", 10)
	s.run(alert.DefaultWait)
	s.end(settled)
	s.run(time.Second)
	s.expect("opened closed")
}

func TestTheListOfAlertsSaysWhenItIsPartial(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	expect := func(when string, partial bool) {
		var out strings.Builder
		list, err := s.watcher.ListAlerts(t.Context(), &api.ListAlertsRequest{})
		if show.Alerts(&out, list); err != nil || strings.Contains(out.String(), "may be missing") != partial {
			t.Errorf("%s it says %q, %v", when, &out, err)
		}
	}
	for range 150 {
		s.run(time.Second)
		expect("while all is well", false)
	}
	s.silent = []int{1}
	s.run(time.Second)
	expect("while a shard is silent", true)
	s.silent = nil
	s.run(time.Second)
	expect("afterwards", false)
	s.now = s.now.Add(3 * time.Minute)
	expect("while nobody looks", true)
}
