package oncall

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
)

func hopAt(text string) route.Addr { return addrOf(&api.Suspect{Address: text}) }

func TestALinkWithASilentFarEndHasOnlyItsOwnPaths(t *testing.T) {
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
	s := newScene(t)
	ports := []*api.Interface{{Address: "192.0.2.25", Router: "br", Name: "peer", PrefixLength: 30}, {Address: "2001:db8::2", Router: "br", Name: "peer", PrefixLength: 127}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	notes := s.watcher.annotator()
	if hops, err := s.watcher.hopsOfWork(t.Context(), notes.inventory, &api.GetImpactRequest{Hop: "192.0.2.26"}); len(hops) != 4 {
		t.Errorf("work on it is at %v: %v", hops, err)
	}
	all := []*quality.Degradation{{}, {}}
	all[0].Figures.Link.Hop, all[1].Figures.Link.Hop = hopAt("192.0.2.26"), hopAt("2001:db8::3")
	first := []alert.DegradationSight{{Degradation: &api.Degradation{Rules: []string{"slow"}, Latest: &api.Quality{Hop: "192.0.2.26"}}}}
	if rules := untoldOfLink([]string{"slow", "lossy"}, notes.degradedTwins(all[1], all), s.state(), first); fmt.Sprint(rules) != "[lossy]" {
		t.Errorf("its IPv6 side alerts under %v", rules)
	}
}

func TestQualityOfARouterOrPortIsThatOfItsOwnLinks(t *testing.T) {
	notes := newBorder(t).watcher.annotator()
	exchange := &quality.Figures{Link: quality.Link{Hop: hopAt("192.0.2.140")}, Near: hopAt("192.0.2.6")}
	silent := &quality.Figures{Link: quality.Link{Hop: hopAt("192.0.2.6"), Onward: true}, Near: hopAt("192.0.2.6")}
	for hop, want := range map[string]bool{"br": true, "br:core": false} {
		if x, err := notes.excerptOf(&api.GetQualityRequest{Hop: hop}, 10_000); err != nil || x.has(exchange) != want || x.has(silent) != want {
			t.Errorf("%s has the exchange's link: %v, and the silent one: %v; %v", hop, x.has(exchange), x.has(silent), err)
		}
	}
	if _, err := notes.excerptOf(&api.GetQualityRequest{Hop: "br:ix"}, 10_000); err == nil {
		t.Error("a port at an exchange is not refused")
	}
}
