package oncall

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/wire"
)

// vanish has some more paths traced once, and found dark after a router, with no event.
func (s *scene) vanish(paths, router int) []*api.Path {
	s.truth = map[*api.Path]*api.Route{}
	for range paths {
		home, dark := s.way(1, router, router+1, 99), s.way(1, router)
		home.MeasuredAt, dark.Stop = wire.Stamp(s.now.Add(-time.Hour)), api.Stop_STOP_DARK
		s.loose = append(s.loose, &api.Path{VantagePoint: "ams", Destination: fmt.Sprint("198.51.100.", len(s.loose)), OldRoute: home, NewRoute: dark, Route: dark})
	}
	return s.loose[len(s.loose)-paths:]
}

// repair has the next traces find some paths at home.
func (s *scene) repair(paths []*api.Path) {
	for _, p := range paths {
		s.truth[p] = p.GetOldRoute()
	}
}

// failOver loses all that the leader had only in memory.
func (s *scene) failOver() {
	d := New(s.watcher.Host, s.watcher.Peek, s.watcher.Log)
	d.setup.Store(s.watcher.setup.Load())
	s.now, s.watcher = s.now.Add(2*time.Second), &watcher{Desk: d}
}

var bank = alert.Rule{Name: "bank", Prefix: "198.51.100.0/24", MinUnreachable: 1}

func TestOneConfirmedDarkPathPagesARuleThatAsksForOne(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	dark := s.vanish(1, 2)
	s.run(time.Minute)
	if summary := s.expect("opened")[0].GetSummary(); summary != "Outage: 1 path unreachable, perhaps on the link between router 192.0.2.2 and 192.0.2.3; worst hit: 198.51.100.0" {
		t.Errorf("it says: %s", summary)
	}
	s.skip(72 * time.Hour)
	s.run(pastHold)
	s.expect("opened")
	s.repair(dark)
	s.run(recountEvery + pastHold)
	s.expect("opened closed")
}

func TestAPathThatOneTraceFoundDarkPagesNobody(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.repair(s.vanish(20, 2))
	s.run(time.Minute)
	s.expect("")
}

func TestAnOutageWithNoEventPagesOnceUnderAFailoverEveryEightSeconds(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "cut", MinUnreachable: 10})
	for range 20 {
		s.vanish(3, 2)
		s.run(6 * time.Second)
		s.failOver()
	}
	s.repair(s.loose)
	s.run(2 * pastHold)
	s.expect("opened updated closed")
}

func TestAnOutagesAlertFollowsTheEventThatIsFoundForIt(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut, alert.Rule{Name: "moved", MinPaths: 5})
	s.vanish(10, 2)
	s.run(time.Minute)
	s.move("ams", 0, nil, nil)
	s.paths, s.loose = s.loose, nil
	s.run(time.Minute)
	if notices := s.expect("opened updated"); notices[0].GetAlert().GetId() != notices[1].GetAlert().GetId() || !strings.HasPrefix(notices[1].GetSummary(), "Event 1: 10 paths") {
		t.Errorf("the webhook is told %v", notices)
	}
	s.mend(s.paths)
	s.end(undone)
	s.run(pastHold)
	s.expect("opened updated closed")
}

func TestScatteredDarkHostsAddUpOnlyUnderARuleThatNamesThem(t *testing.T) {
	sideBySide(t)
	for prefix, want := range map[string]string{"": "", "198.51.100.0/24": "opened"} {
		s := newScene(t, alert.Rule{Name: "cut", Prefix: prefix, MinUnreachable: 5})
		for i := range 6 {
			s.vanish(1, 10+2*i)
		}
		s.run(time.Minute)
		s.expect(want)
	}
}

func TestAHostThatHasGoneHidesNoLaterOutage(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.vanish(1, 2)
	s.run(time.Minute)
	s.skip(time.Hour)
	s.vanish(1, 6)
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestAWindowExcusesAnOutageWithNoEventUntilItEnds(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.3"}, AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	s.vanish(3, 2)
	s.run(5 * time.Minute)
	s.expect("")
	s.skip(time.Hour)
	s.run(30 * time.Second)
	s.expect("opened")
}

func TestAnOutageThatTheLastReleaseToldOfDoesNotPageAgain(t *testing.T) {
	sideBySide(t)
	s := secondHole(t, 2, cut)
	for range 3 { // it drops what it does not know each time that it leads
		s.edit(func(state *alert.State) {
			a, part := state.Alerts[0], &alert.Alert{ID: 2, Event: 2, Round: 1, Rules: []string{cut.Name}, Opened: s.now}
			p := a.Postings[cut.Name]
			a.Claim, a.Parts, p.Tally = nil, nil, nil
			a.Postings[cut.Name], part.Spread, state.Alerts = p, &alert.Spread{From: 1}, append(state.Alerts, part)
		})
		s.failOver()
		s.run(time.Minute)
	}
	s.mend(s.earlierPaths)
	s.earlier.Status, s.earlier.ClosedAt = undone, wire.Stamp(s.now)
	s.run(2 * pastHold)
	s.expect("opened updated")
	s.mend(s.paths)
	s.end(undone)
	s.run(pastHold)
	s.expect("opened updated closed")
}

func TestTwoRulesThatRelapseWithinSecondsPageOnce(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut, alert.Rule{Name: "own", VantagePoint: "fra", MinUnreachable: 5}, alert.Rule{Name: "moved", MinPaths: 5})
	s.refuse("ams", 10)
	s.refuse("fra", 10)
	s.then(brokenWay, time.Minute)
	s.then(detourWay, pastHold)
	s.trace(s.paths[:10], brokenDetour)
	s.run(2 * time.Second)
	s.then(brokenDetour, time.Minute)
	pages := 0
	for _, n := range s.state().Waiting("pager") {
		if n.GetKind() == api.NoticeKind_NOTICE_KIND_OPENED {
			pages++
		}
	}
	if a := s.state().Alerts; pages != 2 || a[len(a)-1].Postings["own"].Ended != 0 {
		t.Errorf("two outages have paged %d times", pages)
	}
}

func TestHostsThatKeepGoingAwayRaiseOnlySoManyAlerts(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	for i := range 20 {
		s.vanish(1, 10+2*i)
		s.run(25 * time.Second)
		s.skip(time.Hour)
	}
	if n := len(s.state().Alerts); n != 16 {
		t.Errorf("there are %d alerts", n)
	}
}

func TestOutagesWithNoEventThatAreFoundTogetherPageOnceForEachPlace(t *testing.T) {
	sideBySide(t)
	for router, want := range map[int]string{2: "opened", 6: "opened opened"} {
		s := newScene(t, cut)
		s.vanish(5, 2)
		s.vanish(5, router)
		s.run(time.Minute)
		s.expect(want)
	}
}

func TestAPathThatFlapsSlowlyPagesTwiceAtMost(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	p := s.vanish(1, 2)[0]
	for range 4 {
		s.run(time.Minute)
		s.repair(s.loose)
		s.run(4 * time.Minute)
		p.NewRoute.MeasuredAt, p.Route = wire.Stamp(s.now), p.GetNewRoute()
		delete(s.truth, p)
	}
	s.expect("opened closed opened")
}

func TestAPathThatPagedHidesNoEventOnAnotherLinkOfItsRouter(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "any", MinUnreachable: 1})
	s.watcher.Host = twoEvents{s, 100}
	small := s.vanish(1, 2)
	s.run(80 * time.Second)
	s.drop(2, 7)
	s.paths, s.loose = append(s.paths, small...), nil // the event takes it for one of its own
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestHostsOfOneNetworkThatGoAwayOneByOnePageNobody(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.origin = 64500
	for i := range 8 {
		p := s.vanish(1, 10+2*i)[0]
		p.OldRoute.Hops = slices.Delete(p.GetOldRoute().GetHops(), 2, 3)
		s.run(5 * time.Second)
	}
	s.run(time.Minute)
	s.expect("")
	for i := range 5 { // routes to it are lost
		s.vanish(1, 40+2*i)
	}
	s.run(time.Minute)
	s.expect("opened")
}

func TestAHostThatIsDownHidesNoLaterEventThatCrossesItsPath(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	down := s.vanish(1, 6)
	s.run(80 * time.Second)
	home, guess := s.way(1, 2, 6, 99), s.way(1, 2)
	guess.Predicted = true
	s.move("ams", 40, home, guess)
	for _, p := range s.paths {
		p.Route, p.State, s.truth[p] = home, api.PathState_PATH_STATE_INFERRED_CHANGED, s.way(1, 2)
	}
	truth := s.truth
	s.paths, s.loose, s.truth = append(s.paths, down...), nil, nil
	s.run(20 * time.Second) // in which it is the event's only path that was traced
	s.truth = truth
	s.run(20 * time.Second)
	s.expect("opened opened")
}

func TestADeadHostsAlertDoesNotTakeALaterOutageOfAnotherRule(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "host", VantagePoint: "ams", MinUnreachable: 1}, alert.Rule{Name: "large", MinUnreachable: 20})
	down := s.vanish(1, 6)[0]
	down.OldRoute.Hops = s.way(1, 2, 3, 6, 7, 99).GetHops()
	s.run(2 * time.Minute)
	dark := s.way(1, 2)
	dark.Stop = api.Stop_STOP_DARK
	s.move("fra", 30, down.GetOldRoute(), dark)
	down.Route, s.paths, s.loose = dark, append(s.paths, down), nil
	s.run(time.Minute)
	if a := s.expect("opened opened")[1].GetAlert(); !slices.Contains(a.GetRules(), "large") {
		t.Errorf("the second page is for %v", a.GetRules())
	}
}

func TestTwoRulesShareAPageOnlyForOnePlace(t *testing.T) {
	sideBySide(t)
	for router, want := range map[int]string{2: "opened updated", 6: "opened opened"} {
		s := newScene(t, alert.Rule{Name: "bank", VantagePoint: "ams", MinUnreachable: 1}, alert.Rule{Name: "shop", VantagePoint: "fra", MinUnreachable: 1})
		s.vanish(1, 2)
		s.run(10 * time.Second)
		p := s.vanish(1, router)[0]
		p.VantagePoint = "fra"
		s.run(10 * time.Second)
		p.Route = proto.CloneOf(p.GetRoute())
		p.Route.MeasuredAt = wire.Stamp(s.now)
		s.run(40 * time.Second)
		s.expect(want)
	}
}

func TestAWebhookThatIsAddedDuringAnOutageIsToldOfIt(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	cfg := s.watcher.setup.Load()
	cfg.Receivers[0].Name = "old"
	dark := s.vanish(1, 2)
	s.run(time.Minute)
	cfg.Receivers = append(cfg.Receivers, alert.Receiver{Name: "pager", Webhook: "y"})
	s.run(time.Minute)
	s.repair(dark)
	s.run(recountEvery + pastHold)
	s.expect("opened closed")
}

func TestAPortThatFlapsPagesOnceThoughItMakesASecondEvent(t *testing.T) {
	sideBySide(t)
	for blamed, want := range map[string]string{"LINK r3 p4": "opened", "LINK r2 p3": "opened opened"} {
		s := newScene(t, cut)
		s.move("ams", 10, s.way(2, 3, 4, 5, 99), s.way(2))
		s.event.Cause = causeOf("LINK r3 p4")
		s.run(20 * time.Second)
		s.mend(s.paths)
		s.end(undone)
		s.run(20 * time.Second)
		s.sequel(s.paths)
		for _, p := range s.paths {
			p.OldRoute, p.NewRoute, p.Route = s.way(2, 3, 4, 5, 99), s.way(2, 3), s.way(2, 3)
		}
		s.event.Cause, s.backBetween = causeOf(blamed), true
		s.run(20 * time.Second)
		var pages []string
		for _, n := range s.state().Waiting("pager") {
			if n.GetKind() == api.NoticeKind_NOTICE_KIND_OPENED {
				pages = append(pages, "opened")
			}
		}
		if got := strings.Join(pages, " "); got != want {
			t.Errorf("with the second event at %s, the webhook is told %q", blamed, got)
		}
	}
}

// overtaken has something happen in the midst of each look.
type overtaken struct {
	*scene
	meanwhile func()
}

func (o overtaken) CutOff(ctx context.Context, f *api.PathFilter, oneIn uint32) (cutoff.Set, error) {
	o.meanwhile()
	return o.scene.CutOff(ctx, f, oneIn)
}

func TestAnOutageWithNoEventPagesOnceThoughTwoLeadersLooksOverlap(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.vanish(1, 2)
	old := s.watcher
	s.failOver()
	s.now++
	s.watcher.Host = overtaken{s, func() { // the old leader's look began just before
		s.now--
		if err := old.step(t.Context()); err != nil {
			t.Error(err)
		}
		s.now++
	}}
	s.run(time.Minute + pastHold)
	s.expect("opened")
}
