package oncall

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

var farHome, farDetour = []int{1, 3, 8, 9, 99}, []int{1, 4, 8, 9, 99}

// expectOwnAlert checks that the one alert tells of one path, and names no event.
func (s *scene) expectOwnAlert() {
	s.t.Helper()
	s.expect("opened")
	if a := s.state().Alerts[0]; !strings.HasPrefix(a.Message().GetSummary(), "Outage: 1 path unreachable") || len(a.Parts)+len(a.Claim.Events) > 0 {
		s.t.Errorf("it claims the events %v and %v, and says: %s", a.Parts, a.Claim.Events, a.Message().GetSummary())
	}
}

func TestADarkPathIsNotToldAsTheRerouteThatMovedItEarlier(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.truth = map[*api.Path]*api.Route{}
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.run(time.Minute)
	s.then(farDetour, 10*time.Second)
	s.trace(s.paths[:1], farDetour[:4])
	s.run(time.Minute)
	s.expectOwnAlert()
}

func TestADarkPathIsNotToldAsTheRerouteThatMovesItLater(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	dark := s.vanish(1, 2)[0]
	s.run(time.Minute)
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.paths[0].Destination, s.paths[0].OldRoute, s.paths[0].NewRoute, s.paths[0].Route = dark.Destination, dark.OldRoute, dark.NewRoute, dark.Route
	s.loose = nil
	s.run(time.Minute)
	s.expectOwnAlert()
}

func TestARerouteThatCutsNothingOffIsNoPartOfAnOutage(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.run(time.Minute)
	s.vanish(1, 2)
	s.run(time.Minute)
	s.expectOwnAlert()
	s.trace(s.paths, farDetour[:2]) // a claim on the event would swallow this
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestAPathThatARerouteCutsOffIsToldAsItsEvent(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.truth = map[*api.Path]*api.Route{}
	s.move("ams", 1, s.way(farHome...), s.way(1))
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.run(time.Minute)
	if summary := s.expect("opened")[0].GetSummary(); !strings.HasPrefix(summary, "Event 1: 1 of 101 paths unreachable") {
		t.Error(summary)
	}
}

func TestAHeadlineCountsEveryPathThatIsMeasuredAsCutOff(t *testing.T) {
	sideBySide(t)
	for phase := time.Duration(0); phase < describeEvery; phase += 2 * time.Second {
		s := newScene(t, alert.Rule{Name: "cut", MinUnreachable: 10})
		s.truth = map[*api.Path]*api.Route{}
		s.move("ams", 45, s.way(homeWay...), s.way(brokenWay...))
		s.then(brokenWay, time.Minute)
		s.then(detourWay, 2*pastHold+phase)
		s.trace(s.paths[:17], brokenDetour)
		s.run(2 * time.Second)
		s.trace(s.paths[17:], detourWay)
		s.run(2 * time.Second)
		s.trace(s.paths[17:], brokenDetour)
		s.run(time.Minute)
		notices := s.state().Waiting("pager")
		n := notices[len(notices)-1]
		if n.GetKind() != api.NoticeKind_NOTICE_KIND_OPENED || !strings.HasPrefix(n.GetSummary(), "Event 1: 45 paths unreachable") || strings.Contains(n.GetSummary(), "got through") {
			t.Error(phase, n.GetKind(), n.GetSummary())
		}
	}
}

func TestAnOutageJustAfterAReroutesRepairIsNotToldAsTheReroute(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.watcher.Host, s.truth = twoEvents{scene: s}, map[*api.Path]*api.Route{}
	s.move("ams", 3, s.way(farHome...), s.way(farDetour...))
	s.run(5 * time.Second)
	s.then(farDetour, 20*time.Second)
	s.end(undone)
	s.run(10 * time.Second)
	s.sequel(s.paths)
	dark := s.way(farHome[:3]...)
	dark.Stop = api.Stop_STOP_DARK
	for i, p := range s.paths {
		p.NewRoute, p.Route, s.earlierPaths[i].Route = dark, dark, dark
	}
	s.run(time.Minute)
	summary, a := s.expect("opened")[0].GetSummary(), s.state().Alerts[0]
	if !strings.HasPrefix(summary, "Event 2: 3 paths unreachable") || len(a.Parts) > 0 || len(a.Claim.Events) != 1 {
		t.Errorf("it claims the events %v and %v, and says: %s", a.Parts, a.Claim.Events, summary)
	}
}

// drainAndCut moves a hundred paths off the link from 2 to 6, which is ours, as so many of them come to end on a way.
func (s *scene) drainAndCut(paths int, stop api.Stop, way ...int) {
	s.truth = map[*api.Path]*api.Route{}
	home, end := s.way(2, 6, 66, 70, 99), s.way(way...)
	home.MeasuredAt, end.Stop = wire.Stamp(s.now.Add(-time.Second)), stop
	s.move("ams", paths, home, end)
	s.move("ams", 100-paths, home, s.way(2, 7, 66, 70, 99))
	s.event.Cause = causeOf("LINK r2 p6")
	s.run(90 * time.Second)
}

// quietOfDrains are the ways to say that such a drain pages nobody, though the peer's faults do.
var quietOfDrains = map[string]func(*testing.T) *scene{
	"a window": func(t *testing.T) *scene {
		s := newScene(t, bank)
		if err := s.plan(&api.Window{Hops: []string{"192.0.2.6"}, AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		return s
	},
	"a rule on the peer": func(t *testing.T) *scene {
		s := newProvider(t)
		s.watcher.setup.Load().Rules = []alert.Rule{{Name: "peer", MinUnreachable: 3, Neighbours: []string{"2"}}}
		return s
	},
}

func TestAQuietRerouteHidesNoBlackHoleElsewhereThatBeginsWithIt(t *testing.T) {
	sideBySide(t)
	for name, begin := range quietOfDrains {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.drainAndCut(3, api.Stop_STOP_DARK, 2, 7, 66)
			if summary := s.expect("opened")[0].GetSummary(); !strings.HasPrefix(summary, "Outage: 3 paths unreachable") || !strings.Contains(summary, "192.0.2.66") {
				t.Error(summary)
			}
			// Packets that vanish on the link are the work's own. A router that has a way round it refuses them for some other reason.
			for stop, want := range map[api.Stop]string{api.Stop_STOP_DARK: "", api.Stop_STOP_UNREACHABLE: "opened"} {
				s = begin(t)
				s.drainAndCut(3, stop, 2)
				s.expect(want)
			}
		})
	}
}

func TestAQuietRerouteHidesNoOutageElsewhereThatIsLargeOrRefused(t *testing.T) {
	sideBySide(t)
	for name, begin := range quietOfDrains {
		for stop, paths := range map[api.Stop]int{api.Stop_STOP_DARK: 10, api.Stop_STOP_UNREACHABLE: 3} {
			t.Run(name+" "+api.Name(stop), func(t *testing.T) {
				s := begin(t)
				s.drainAndCut(paths, stop, 2, 7, 66)
				s.expect("opened")
			})
		}
	}
}

func TestAnOutageIsNotToldAsTheRerouteThatBeginsWithIt(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	s.drainAndCut(3, api.Stop_STOP_DARK, 2, 7, 66)
	if summary := s.expect("opened")[0].GetSummary(); !strings.Contains(summary, "192.0.2.66") {
		t.Error(summary)
	}
}

func TestARoutersWindowExcusesItsSingleHomedCustomer(t *testing.T) {
	sideBySide(t)
	s := newScene(t, bank)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.8"}, AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	s.truth = map[*api.Path]*api.Route{}
	home := s.way(1, 3, 8, 20, 99)
	home.MeasuredAt = wire.Stamp(s.now.Add(-time.Second))
	s.move("ams", 6, home, &api.Route{Stop: api.Stop_STOP_DARK, MeasuredAt: wire.Stamp(s.now)})
	s.move("ams", 240, s.way(1, 3, 8, 30, 40, 99), s.way(1, 3, 12, 50, 44, 99))
	s.event.Cause = causeOf("ROUTER r8")
	s.run(90 * time.Second)
	s.expect("")
}

func TestAWindowKeepsItsEventAsACustomerReturnsByTheBackup(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "moved", MinPaths: 5})
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: []*api.Interface{{Address: "192.0.2.21", PrefixLength: 30, Router: "br", Name: "to-beta"}}}); err != nil {
		t.Fatal(err)
	} else if err := s.plan(&api.Window{Hops: []string{"br:to-beta"}, AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	s.move("ams", 25, s.way(1, 4, 8, 22, 99), s.way(1))
	s.move("ams", 5, s.way(1, 4, 8, 22, 99), s.way(1, 4, 12, 26, 99))
	s.event.Cause = causeOf("LINK r8 p22")
	s.event.Cause.Sure = false
	s.run(time.Minute)
	s.expect("")
}

func TestARoundIsSparedTheOutagesElsewhere(t *testing.T) {
	sideBySide(t)
	for want, end := range map[uint32][]int{0: {2, 7}, 3: {2}} { // the link from 2 to 6 is drained, and 7 is another port of 6's router
		s := newScene(t)
		s.move("ams", 30, s.way(2, 6, 66, 70, 99), s.way(2, 7, 66, 70, 99))
		s.event.Cause = causeOf("LINK r2 p6")
		s.run(time.Minute)
		for i, p := range s.paths {
			dest, _ := route.ParseAddr(p.GetDestination())
			stay := route.Stay{Route: host.HopsOf(p.GetRoute()), Times: []route.Time{s.now}}
			if i < 3 {
				stay.Route = route.Route{Hops: host.HopsOf(s.way(end...)).Hops, Stop: route.Dark}
			}
			s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Stays: []route.Stay{stay}})
		}
		s.run(time.Minute)
		d, err := s.watcher.DescribeEvent(t.Context(), &api.DescribeEventRequest{Id: 1})
		if got := d.GetAll().GetUnreachable(); err != nil || got != want {
			t.Errorf("with 3 paths that end at %v it has %d unreachable (%v)", end, got, err)
		}
	}
}

func TestARouterThatDropsReroutedPathsIsStillTheirPlace(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	dark := s.way(2, 7, 66, 70)
	dark.Stop = api.Stop_STOP_DARK
	s.move("ams", 10, s.way(2, 6, 66, 70, 99), dark)
	s.move("ams", 1, s.way(2, 6, 66, 70, 99), s.way(2, 7, 66, 70, 99))
	s.event.Cause = causeOf("ROUTER r70")
	s.run(time.Minute)
	if summary := s.expect("opened")[0].GetSummary(); !strings.HasPrefix(summary, "Event 1: 10 of 11 paths unreachable") {
		t.Error(summary)
	}
}

func TestAWindowOnACustomersPortExcusesItsLostRoutesWithNoEvent(t *testing.T) {
	sideBySide(t)
	for customer, want := range map[int]string{0: "", 1: "opened"} {
		s := story{}.stage(t)
		if err := s.plan(&api.Window{Hops: wayTo(0, 0, 0)[3:4], AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		for i, p := range s.vanish(3, 2) {
			way := wayTo(customer, i, 0)
			p.Destination, p.OldRoute.Hops, p.NewRoute.Hops, p.NewRoute.Stop = way[5], way, way[:1], api.Stop_STOP_UNREACHABLE
		}
		s.run(time.Minute)
		s.expect(want)
	}
}

func TestARerouteIsSparedAnOutageElsewhereOfMostOfItsPaths(t *testing.T) {
	s := newScene(t)
	s.move("ams", 30, s.way(2, 6, 66, 70, 99), s.way(2, 7, 66, 70, 99))
	s.event.Cause = causeOf("LINK r2 p6")
	s.run(time.Minute)
	for _, p := range s.paths[:20] {
		dest, _ := route.ParseAddr(p.GetDestination())
		dark := route.Route{Hops: host.HopsOf(s.way(2, 7, 66)).Hops, Stop: route.Dark}
		s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Stays: []route.Stay{{Route: dark, Times: []route.Time{s.now}}}})
	}
	s.run(time.Minute)
	d, err := s.watcher.DescribeEvent(t.Context(), &api.DescribeEventRequest{Id: 1})
	if got := d.GetAll().GetUnreachable(); err != nil || got != 0 {
		t.Errorf("it has %d unreachable (%v)", got, err)
	}
}

func TestARouterThatDropsAFewPathsFromTwoLinksPagesOnce(t *testing.T) {
	s := newScene(t, cut)
	ports := []*api.Interface{{Address: "192.0.2.3", Router: "core", Name: "west"}, {Address: "192.0.2.7", Router: "core", Name: "east"}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	s.vanish(5, 2)
	s.vanish(5, 6)
	s.run(time.Minute)
	s.expect("opened")
}

func TestASmallOutagesAlertTakesNoLaterOutageElsewhere(t *testing.T) {
	sideBySide(t)
	for _, cause := range []string{"ROUTER r3", "LINK r3 p8", "ROUTER r50"} { // the last is a wrong guess
		s := newScene(t, alert.Rule{Name: "small", VantagePoint: "ams", MinUnreachable: 1}, alert.Rule{Name: "large", VantagePoint: "fra", MinUnreachable: 20})
		small := s.vanish(3, 20)
		s.run(time.Minute)
		dark := s.way(farHome[:2]...)
		dark.Stop = api.Stop_STOP_DARK
		s.move("fra", 100, hosttest.Way(s.now.Add(-time.Hour), farHome...), dark)
		s.paths, s.loose, s.event.Cause = append(s.paths, small...), nil, causeOf(cause)
		s.run(time.Minute)
		if n := s.expect("opened opened"); !strings.HasPrefix(n[1].GetSummary(), "Event 1") || s.state().Alerts[0].Event != 0 {
			t.Error(cause, n[1].GetSummary())
		}
	}
}

func TestASecondLinkIntoARouterPagesIfItFailsLater(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	ports := []*api.Interface{{Address: "192.0.2.3", Router: "core", Name: "west"}, {Address: "192.0.2.7", Router: "core", Name: "east"}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	s.vanish(5, 2)
	s.run(2 * time.Minute)
	s.vanish(5, 6)
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestADeadHostIsNotToldAsTheRouterThatFailsWithIt(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "any", MinUnreachable: 1})
	host, dark := s.vanish(1, 20)[0], s.way(farHome[:2]...)
	host.OldRoute.Hops, dark.Stop = slices.Delete(host.GetOldRoute().GetHops(), 2, 3), api.Stop_STOP_DARK
	s.move("ams", 100, hosttest.Way(s.now.Add(-time.Hour), farHome...), dark)
	s.paths, s.loose, s.event.Cause = append(s.paths, host), nil, causeOf("ROUTER r3")
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestAWindowOnACustomersPortExcusesItsRefusalsOnADetour(t *testing.T) {
	sideBySide(t)
	s := story{}.stage(t)
	way := func(path, core int) []string { // the customer's first router answers from our address
		return slices.Replace(wayTo(0, path, core), 3, 4, "198.18.50.2")
	}
	if err := s.plan(&api.Window{Hops: way(0, 0)[3:4], AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	for i, p := range s.vanish(3, 2) {
		p.Destination, p.OldRoute.Hops, p.NewRoute.Stop = way(i, 0)[5], way(i, 0), api.Stop_STOP_UNREACHABLE
		p.NewRoute.Hops = append(way(i, 0)[:2], way(i, 1)[1:3]...)
	}
	s.run(time.Minute)
	s.expect("")
}

func TestAWindowOnACustomersPortExcusesItsPathsThoughTheGuessIsTheRouter(t *testing.T) {
	sideBySide(t)
	for customer, want := range map[int]string{0: "", 1: "opened"} {
		s := story{}.stage(t)
		way := func(customer, path int) []string {
			return slices.Replace(wayTo(customer, path, 0), 3, 4, fmt.Sprintf("198.18.%d.2", 50+customer))
		}
		if err := s.plan(&api.Window{Hops: way(0, 0)[3:4], AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		for i := range pathsEach {
			hops := way(customer, i)
			s.move("ams", 1, &api.Route{Hops: hops, Stop: api.Stop_STOP_REACHED, MeasuredAt: wire.Stamp(s.now.Add(-time.Hour))},
				&api.Route{Hops: hops[:3], Stop: api.Stop_STOP_DARK, MeasuredAt: wire.Stamp(s.now)})
			s.paths[i].Destination = hops[5]
		}
		s.event.Cause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Ends: []*api.Suspect{{Address: way(0, 0)[2], RouterOnly: true}}}
		s.event.BeganAt = wire.Stamp(s.now.Add(-5 * time.Second)) // so that the window does not cover it
		s.run(time.Minute)
		s.expect(want)
	}
}
