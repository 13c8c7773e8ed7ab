package oncall

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/delay"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
)

func hopAt(text string) route.Addr { return inventory.AddrOf(&api.Suspect{Address: text}) }

func TestALinkWithASilentFarEndHasOnlyItsOwnPaths(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	silent := s.way(2, 6, 10, 99)
	silent.Hops[2] = "*"
	s.move("ams", 10, silent, silent)
	s.move("fra", 20, s.way(2, 6, 18, 99), s.way(2, 6, 18, 99))
	d := &api.Degradation{Latest: &api.Quality{Hop: "192.0.2.6", Link: causeOf("LINK r6"), Delay: api.Level_LEVEL_ARISES_HERE, AddedMs: new(float32(9))}}
	rules := []alert.Rule{{Name: "ams", VantagePoint: "ams", MinDelay: time.Millisecond}, {Name: "fra", VantagePoint: "fra", MinDelay: time.Millisecond}}
	if err := matchDegradation(t.Context(), s, rules, d, nil); err != nil || fmt.Sprint(d.GetRules(), d.GetPaths()) != "[ams] 10" {
		t.Errorf("it has %d paths, and matches %v: %v", d.GetPaths(), d.GetRules(), err)
	}
}

func TestALinkIsOneInBothIPVersions(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	ports := []*api.Interface{{Address: "192.0.2.25", Router: "br", Name: "peer", PrefixLength: 30}, {Address: "2001:db8::2", Router: "br", Name: "peer", PrefixLength: 127}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	notes := routers{Annotator: s.watcher.Annotator()}
	if hops, err := s.watcher.HopsOfWork(t.Context(), notes.Inventory, &api.GetImpactRequest{Hop: "192.0.2.26"}); len(hops) != 4 {
		t.Errorf("work on it is at %v: %v", hops, err)
	}
	all := []*quality.Degradation{{}, {}}
	all[0].Figures.Link.Hop, all[1].Figures.Link.Hop = hopAt("192.0.2.26"), hopAt("2001:db8::3")
	first := []alert.DegradationSight{{Degradation: &api.Degradation{Id: delay.IDOf(all[0]), Rules: []string{"slow"}, Latest: &api.Quality{Hop: "192.0.2.26"}}}}
	if rules := untoldOfLink([]string{"slow", "lossy"}, notes.degradedTwins(all[1], all), s.state(), first); fmt.Sprint(rules) != "[lossy]" {
		t.Errorf("its IPv6 side alerts under %v", rules)
	}
}

func TestQualityOfARouterOrPortIsThatOfItsOwnLinks(t *testing.T) {
	sideBySide(t)
	notes := newBorder(t).watcher.Annotator()
	exchange := &quality.Figures{Link: quality.Link{Hop: hopAt("192.0.2.140")}, Near: hopAt("192.0.2.6")}
	silent := &quality.Figures{Link: quality.Link{Hop: hopAt("192.0.2.6"), Onward: true}, Near: hopAt("192.0.2.6")}
	for hop, want := range map[string]bool{"br": true, "br:core": false} {
		if x, err := delay.ExcerptOf(notes.Territory, &api.GetQualityRequest{Hop: hop}, 10_000); err != nil || x.Has(exchange) != want || x.Has(silent) != want {
			t.Errorf("%s has the exchange's link: %v, and the silent one: %v; %v", hop, x.Has(exchange), x.Has(silent), err)
		}
	}
	if _, err := delay.ExcerptOf(notes.Territory, &api.GetQualityRequest{Hop: "br:ix"}, 10_000); err == nil {
		t.Error("a port at an exchange is not refused")
	}
}

func TestARouterIsNotGivenItsNeighboursSilentLink(t *testing.T) {
	sideBySide(t)
	x, _ := delay.ExcerptOf(newBorder(t).watcher.Annotator().Territory, &api.GetQualityRequest{Hop: "core"}, 10_000)
	if x.Has(&quality.Figures{Link: quality.Link{Hop: hopAt("192.0.2.6"), Onward: true}}) {
		t.Error("a link that leads on from br is shown as one of core's")
	}
}

func TestALinkWithASilentFarEndAlertsOnce(t *testing.T) {
	sideBySide(t)
	notes, state := routers{Annotator: newBorder(t).watcher.Annotator()}, &alert.State{}
	var all []*quality.Degradation
	// Three ports lead into br, and one into core. The first link from silence is the slow one's other direction, and the second slows later.
	for i, host := range []string{"6", "9", "17", "2", "21", "13"} {
		d := &quality.Degradation{Began: quality.Minute(10 * (i / 5))}
		if d.Figures.Link = (quality.Link{Hop: hopAt("192.0.2." + host), Onward: i < 4}); i < 4 {
			d.Figures.Near = d.Figures.Link.Hop
		}
		all = append(all, d)
	}
	var sights []alert.DegradationSight
	var told []string
	for _, d := range all {
		sight := alert.DegradationSight{Degradation: delay.Degradation(notes.Annotator, d, d.Seen)}
		sight.Rules = untoldOfLink([]string{"slow"}, append(notes.degradedTwins(d, all), notes.degradedReturns(d, all)...), state, sights)
		if sights = append(sights, sight); len(sight.Rules) > 0 {
			told = append(told, sight.GetLatest().GetHop())
		}
	}
	if fmt.Sprint(told) != "[192.0.2.6 192.0.2.2 192.0.2.13]" {
		t.Errorf("there are alerts for %v", told)
	}
}

func TestARuleOnANeighbourKnowsBothSidesOfALink(t *testing.T) {
	sideBySide(t)
	notes := newProvider(t).watcher.Annotator()
	for cause, want := range map[string]string{"LINK r70 p230": "[peer customer 4]", "LINK r6 p26": "[customer 4]", "LINK r2 p6": "[]", "ROUTER r100": "[3]"} {
		var got []string
		for _, neighbour := range []string{"peer", "customer", "3", "4"} {
			if notes.Concerns(alert.Rule{Neighbours: []string{neighbour}}, causeOf(cause)) {
				got = append(got, neighbour)
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s is at %v, want %s", cause, got, want)
		}
	}
}

func TestAWindowOnANeighbourDoesNotCoverOurRouterThatItNumbered(t *testing.T) {
	sideBySide(t)
	s := newProvider(t)
	_, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: []*api.Interface{{Address: "192.0.2.66", Router: "br", Name: "peer"}}})
	if err := errors.Join(err, s.plan(&api.Window{Asns: []uint32{2}, AllowUnreachable: true})); err != nil {
		t.Fatal(err)
	}
	s.move("ams", 20, s.way(70, 66, 2, 99), s.way(70, 66))
	s.locate("ROUTER r66", true, "66")
	s.run(20 * time.Second)
	s.expect("opened")
}

func TestALinkWithASilentFarEndAlertsOnceWithNoInventory(t *testing.T) {
	sideBySide(t)
	s := newScene(t, alert.Rule{Name: "any", MinPaths: 1})
	var all []*quality.Degradation
	// 6 and 9 are one router's ports, and 11 is another's. 13 leads to 20 as well, as across an exchange, and slows later.
	for _, port := range []struct{ hop, next, began int }{{6, 20, 0}, {9, 20, 1}, {11, 21, 0}, {13, 20, 9}} {
		way := s.way(1, port.hop, port.next, 99)
		s.move("ams", 1, way, way)
		hop := host.HopsOf(way).Hops[1]
		all = append(all, &quality.Degradation{Began: quality.Minute(port.began), Figures: quality.Figures{Link: quality.Link{Hop: hop, Onward: true}, Near: hop}})
	}
	notes := routers{Annotator: s.watcher.Annotator()}
	var err error
	if notes.successors, err = notes.successorsOf(t.Context(), s, all); err != nil {
		t.Fatal(err)
	}
	if twins := notes.degradedTwins(all[0], all); len(twins) != 1 || twins[0] != all[1] {
		t.Errorf("it shares its alert with %d others", len(twins))
	}
}
