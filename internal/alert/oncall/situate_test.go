package oncall

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/maintenance"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/heard"
)

func (s *scene) locate(cause string, sure bool, suspects ...string) {
	s.event.Cause, s.event.Suspects = causeOf(cause), nil
	s.event.Cause.Sure = sure
	for _, host := range suspects {
		s.event.Suspects = append(s.event.Suspects, &api.Suspect{Address: "192.0.2." + host})
	}
}

func TestAWindowCoversOnlyWhatItsPlaceExplains(t *testing.T) {
	sideBySide(t)
	deadRouter := func(most int, cause string, sure bool) func(*scene) {
		return func(s *scene) {
			s.move("ams", most, s.way(2, 6, 10, 99), s.way(2, 40, 99))
			s.move("fra", 20-most, s.way(50, 25, 18, 99), s.way(50, 40, 99))
			s.locate(cause, sure, "6", "25")
		}
	}
	hole := func(sure bool) func(*scene) {
		return func(s *scene) {
			s.move("ams", 20, s.way(2, 6, 10, 14, 99), s.way(2, 6))
			s.locate("ROUTER r6", sure, "6", "2")
		}
	}
	for name, c := range map[string]struct {
		fault        func(*scene)
		cover, pages string
	}{
		"a black hole":          {hole(true), "br br:peer 192.0.2.8/30", "br:core core:br core 192.0.2.4/30 192.0.2.6"},
		"a guessed black hole":  {hole(false), "br br:peer", "br:core core"},
		"a dead router":         {deadRouter(16, "ROUTER r6", true), "br 192.0.2.0/24", "core:br br:spare br:peer core"},
		"a guess at a part":     {deadRouter(13, "LINK r2 p6", false), "br", "core:br br:spare"},
		"the next link":         {func(s *scene) { s.blame("6", "10") }, "192.0.2.8/30 192.0.2.9", "192.0.2.4/30 192.0.2.6"},
		"a hop that is cleared": {func(s *scene) { s.blame("6", "10"); s.locate("LINK r6 p10", false, "10", "6") }, "br:peer br", "192.0.2.14"},
	} {
		for _, hop := range strings.Fields(c.cover + " | " + c.pages) {
			if hop == "|" {
				c.cover = ""
				continue
			}
			t.Run(name+"/"+hop, func(t *testing.T) {
				s := newBorder(t)
				if err := s.plan(&api.Window{Hops: []string{hop}, AllowUnreachable: true}); err != nil {
					t.Fatal(err)
				}
				c.fault(s)
				if s.run(20 * time.Second); c.cover != "" {
					s.expect("")
				} else if details := s.expect("opened")[0].GetAlert().GetDetails(); !strings.HasSuffix(details, "explain it: work") {
					t.Errorf("the alert does not mention the window: %s", details)
				}
			})
		}
	}
}

func TestTheVantagePointsOfAPrivateHopAreNoFurtherSubject(t *testing.T) {
	sideBySide(t)
	for hop, want := range map[string]string{"10.0.0.1": "", "10.0.0.9": "opened", "192.0.2.77": ""} {
		s := newScene(t, cut)
		if err := s.plan(&api.Window{Hops: []string{hop}, VantagePoints: []string{"ams"}, AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		usual := s.way(2, 3, 99)
		usual.Hops[1] = "10.0.0.1"
		s.move("ams", 20, usual, s.way(2))
		s.run(20 * time.Second)
		s.expect(want)
	}
}

func TestAWindowOnAPrivateHopExcusesItsSlowLink(t *testing.T) {
	sideBySide(t)
	for vp, want := range map[string]int{"ams": 0, "fra": 1} {
		s := newScene(t)
		if err := s.plan(&api.Window{Hops: []string{"10.0.0.2"}, VantagePoints: []string{"ams"}}); err != nil {
			t.Fatal(err)
		}
		state, link := s.state(), &api.Cause{Ends: []*api.Suspect{{Address: "10.0.0.2"}}}
		state.FollowDegradations(alert.Config{}, s.now, s.now, []alert.DegradationSight{{
			Degradation: &api.Degradation{Rules: []string{"slow"}, Latest: &api.Quality{Minute: wire.Stamp(s.now)}},
			Site:        alert.Site{Places: s.watcher.Annotator().PlacesOf(link), VantagePoints: []string{vp}},
		}})
		if len(state.Degraded) != want {
			t.Errorf("at %s there are %d alerts", vp, len(state.Degraded))
		}
	}
}

func TestAWindowKnowsALinkByItsOtherAddressAndItsNeighbour(t *testing.T) {
	sideBySide(t)
	for _, w := range []*api.Window{{Asns: []uint32{4}}, {Hops: []string{"2001:db8::/127"}}} {
		s := newProvider(t)
		ports := []*api.Interface{{Address: "192.0.2.25", Router: "br", Name: "acme", PrefixLength: 30}, {Address: "2001:db8::1", Router: "br", Name: "acme"}}
		if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
			t.Fatal(err)
		}
		if err := s.plan(w); err != nil {
			t.Fatal(err)
		}
		s.move("ams", 20, s.way(2, 6, 26, 99), s.way(2, 6, 18, 99))
		s.locate("LINK r6 p26", true, "26")
		s.run(20 * time.Second)
		s.expect("")
	}
}

func TestAChangeInTheRoutesToAnASIsNotListedUnderALink(t *testing.T) {
	sideBySide(t)
	if got := show.Link(causeOf("ORIGIN a4 p26")); got != "the routes to AS4" {
		t.Errorf("got %q", got)
	}
}

// The peering and the link after it carry the same paths, so the work on the second may well be the cause.
func TestAWindowOnAHealthyPortDoesNotCoverAGuess(t *testing.T) {
	sideBySide(t)
	s := newBorder(t)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.14"}}); err != nil {
		t.Fatal(err)
	}
	s.blame("6", "10")
	s.event.Cause.Sure = false
	s.event.Suspects = append(s.event.Suspects, &api.Suspect{Address: "192.0.2.14"})
	if s.run(20 * time.Second); s.state().Covering(s.event) != "" {
		t.Error("the peering is down, and a window on the next link covers it")
	}
}

func TestOfTwoLinksInARowAWindowCoversBothOrTheOneThatItsRouterSpokeOf(t *testing.T) {
	sideBySide(t)
	for _, c := range []struct{ window, guess, spokenOf, want string }{
		{"10", "10", "", "opened"}, {"14", "14", "", "opened"}, {"14", "10", "", "opened"}, {"10", "14", "", "opened"},
		{"10 14", "10", "", ""}, {"10 14", "14", "", ""}, {"10", "10", "9", ""}, {"14", "14", "14", ""},
		{"14", "10", "14", ""}, {"10", "14", "9", ""}, {"14", "10", "9", "opened"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newBorder(t)
			var links []string
			for host := range strings.FieldsSeq(c.window) {
				links = append(links, "192.0.2."+host+"/30")
			}
			if err := s.plan(&api.Window{Hops: links}); err != nil {
				t.Fatal(err)
			}
			s.blame("6", "10")
			s.locate(map[string]string{"10": "LINK r6 p10", "14": "LINK r10 p14"}[c.guess], false, "10", "14")
			s.speakOf(strings.Fields(c.spokenOf)...)
			s.run(20 * time.Second)
			s.expect(c.want)
		})
	}
}

// The link into 14 has failed. Traces show the same as for work on the window's own link.
func TestAFaultThatIsTakenForTheWindowsLinkPages(t *testing.T) {
	sideBySide(t)
	s := newBorder(t)
	if err := s.plan(&api.Window{Hops: []string{"br:peer"}}); err != nil {
		t.Fatal(err)
	}
	s.blame("10", "14")
	s.locate("LINK r6 p10", false, "10", "14")
	s.run(20 * time.Second)
	s.expect("opened")
}

func TestAPageThatMayBeForWorkSaysWhichSuspectHasIt(t *testing.T) {
	sideBySide(t)
	for hop, want := range map[string]string{"192.0.2.14": "192.0.2.14.", "br:peer": "192.0.2.10.", "br:spare": ""} {
		s := newBorder(t)
		if err := s.plan(&api.Window{Hops: []string{hop}}); err != nil {
			t.Fatal(err)
		}
		s.blame("10", "14")
		s.locate("LINK r6 p10", false, "10", "14")
		s.run(20 * time.Second)
		details := s.expect("opened")[0].GetAlert().GetDetails()
		_, rest, _ := strings.Cut(details, "\nAt 192.0.2.10 or 192.0.2.14. Planned work work is at ")
		if got, _, _ := strings.Cut(rest, "\n"); got != want {
			t.Errorf("with work on %s the alert reads %s", hop, details)
		}
	}
}

func TestAWindowKnowsAPortInAnotherSpelling(t *testing.T) {
	sideBySide(t)
	for hop, want := range map[string]string{"br:Bundle-Ether7": "", "br:Bundle-Ether8": "opened"} {
		s := newScene(t, alert.Rule{Name: "any", MinPaths: 1})
		ports := []*api.Interface{{Address: "192.0.2.9", Router: "br", Name: "BE7.100"}, {Address: "192.0.2.21", Router: "br", Name: "BE8"}}
		_, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports})
		if err := errors.Join(err, s.plan(&api.Window{Hops: []string{hop}})); err != nil {
			t.Fatal(err)
		}
		s.blame("6", "10")
		s.run(20 * time.Second)
		s.expect(want)
	}
}

// Paths leave a-b-c-d for a-e-d. The guess is a-b or, since the detour is shorter, a-e.
func TestAWindowHidesNoFaultFurtherAlongTheStretchThatPathsLeft(t *testing.T) {
	sideBySide(t)
	const all = "34 38 6 10 14"
	for _, c := range []struct{ window, guess, suspects, spokenOf, want string }{
		{"a:b", "34", all, "9", "opened"}, {"a:b", "34", all, "13", "opened"}, {"a:b", "34", all, "", "opened"},
		{"a:b", "34", "34", "", "opened"}, {"a:e", "34", all, "", "opened"}, {"a:b", "6", all, "9", "opened"}, {"a", "6", all, "13", "opened"},
		{"a:b", "34", "34 38 6 2 50", "", "opened"},
		{"a:b", "34", all, "5", ""}, {"b:c", "34", all, "9", ""}, {"a:b", "34", "34 6", "", ""}, {"b c", "34", all, "", ""}, {"a", "34", "34 6", "", ""},
		{"a", "34", all, "", "opened"}, {"a:b", "6", all, "", "opened"}, {"a:b", "6", all, "33", "opened"},
		{"a:b", "6", "6 34 38", "", ""}, {"b c", "6", all, "33", ""}, {"a:b", "6", all, "5 9", ""}, {"b", "6", all, "9", ""},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newScene(t, alert.Rule{Name: "any", MinPaths: 1})
			var ports []*api.Interface
			for host, name := range map[int]string{2: "a:in", 5: "a:b", 6: "b:a", 9: "b:c", 10: "c:b", 13: "c:d", 14: "d:c", 33: "a:e", 34: "e:a", 37: "e:d", 38: "d:e"} {
				router, port, _ := strings.Cut(name, ":")
				ports = append(ports, &api.Interface{Address: fmt.Sprint("192.0.2.", host), Router: router, Name: port, PrefixLength: 30})
			}
			_, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports})
			if err := errors.Join(err, s.plan(&api.Window{Hops: strings.Fields(c.window)})); err != nil {
				t.Fatal(err)
			}
			s.move("ams", 20, s.way(2, 6, 10, 14, 50, 99), s.way(2, 34, 38, 50, 99))
			s.locate("LINK r2 p"+c.guess, false, strings.Fields(c.suspects)...)
			s.speakOf(strings.Fields(c.spokenOf)...)
			s.run(20 * time.Second)
			s.expect(c.want)
		})
	}
}

// speakOf has routers say that some ports are down, during an event that is guessed to be on a link.
func (s *scene) speakOf(hosts ...string) {
	e := &event.Event{
		ID: 1, Round: 1, Status: event.Open, Began: s.now, Opened: s.now,
		Cause: event.Cause{Kind: event.LinkCause, Ends: []route.Addr{route.Silent, maintenance.LastEnd(s.event.GetCause())}},
	}
	for _, suspect := range s.event.GetSuspects() {
		e.Suspects = append(e.Suspects, inventory.AddrOf(suspect))
	}
	s.catalog.Do(&catalog.Entry{Events: []*event.Event{e}})
	var said []heard.Message
	for _, host := range hosts {
		said = append(said, heard.Message{At: s.now, Text: "link down", About: []route.Addr{hopAt("192.0.2." + host)}})
	}
	if err := s.watcher.SwapEach(s.t.Context(), s.watcher.Filings(said)); err != nil {
		s.t.Fatal(err)
	}
}

func TestAnAlertAboutPathsNotBackIsListedOnceItHasEnded(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.3"}}); err != nil {
		t.Fatal(err)
	}
	s.skip(time.Hour)
	s.run(time.Minute)
	state := s.state()
	state.Conclude(alert.Config{}, "work", &api.Aftermath{At: wire.Stamp(s.now), Paths: 9})
	if list := state.List(s.now.Add(16 * time.Minute)); len(list.GetNotBack()) != 0 || len(list.GetNotBackClosed()) != 1 {
		t.Error("it has vanished from the alerts of the last hour")
	}
	for after, want := range map[time.Duration]string{time.Minute: "firing", 16 * time.Minute: "closed", 76 * time.Minute: "No alerts"} {
		var out strings.Builder
		if show.Alerts(&out, state.List(s.now.Add(after))); !strings.Contains(out.String(), want) {
			t.Errorf("after %v the list reads %s", after, &out)
		}
	}
}
