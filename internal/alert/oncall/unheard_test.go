package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

const pastUnheard = alert.UnheardFor + 2*rollCallEvery

func newSites(t *testing.T, rules ...alert.Rule) *scene {
	s := newScene(t, rules...)
	for shard, vp := range vantagePoints {
		s.probing = append(s.probing, &api.VantagePoint{Name: string(vp), Shard: uint32(shard), Paths: 200, Online: true, HeardAt: wire.Stamp(s.now)})
	}
	s.run(time.Minute)
	return s
}

func TestASiteWhoseGatewayIsDeadPagesOnceUntilItIsBack(t *testing.T) {
	sideBySide(t)
	s := newSites(t)
	s.probing[0].Online = false
	s.run(pastUnheard)
	if n := s.expect("opened")[0]; !strings.HasPrefix(n.GetSummary(), "Vantage point ams is cut off") || n.GetSeverity() != "critical" {
		t.Errorf("it is %s, and says: %s", n.GetSeverity(), n.GetSummary())
	}
	s.skip(3 * time.Hour)
	s.watcher = &watcher{Desk: s.watcher.Desk}
	for _, online := range []bool{false, true, false, false} {
		s.probing[0].Online = online
		s.run(pastUnheard)
	}
	s.silent = []int{0}
	s.run(pastHold)
	s.expect("opened")
	s.silent, s.probing[0].Online = nil, true
	s.run(pastHold + rollCallEvery)
	s.expect("opened closed")
}

func TestSitesThatFallSilentTogetherPageOnceAndEachCanPageAgain(t *testing.T) {
	sideBySide(t)
	s := newSites(t)
	for _, vp := range s.probing {
		vp.Online = false
		s.run(rollCallEvery)
	}
	s.run(pastUnheard)
	s.expect("opened")
	s.probing[0].Online = true
	s.run(pastHold + rollCallEvery)
	s.probing[0].Online = false
	s.run(pastUnheard)
	s.expect("opened updated opened")
}

func TestASilentSitesAlertHidesNoEvent(t *testing.T) {
	sideBySide(t)
	s := newSites(t, cut)
	s.probing[1].Online = false
	s.run(pastUnheard)
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestASilentSiteDoesNotPage(t *testing.T) {
	sideBySide(t)
	for name, story := range map[string]func(*scene){
		"for a restart": func(s *scene) { s.probing[0].Online = true },
		"for the servers' own outage": func(s *scene) {
			s.now = s.now.Add(time.Hour)
			s.run(30 * time.Second)
			s.probing[0].Online = true
		},
		"in its window": func(s *scene) {
			if err := s.plan(&api.Window{VantagePoints: []string{"ams"}, AllowUnreachable: true}); err != nil {
				s.t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSites(t)
			s.probing[0].Online = false
			s.run(45 * time.Second)
			story(s)
			s.run(pastUnheard)
			s.expect("")
		})
	}
	s := newSites(t, alert.Rule{Name: "moved", MinPaths: 1}, alert.Rule{Name: "large", MinUnreachable: 300},
		alert.Rule{Name: "fra", VantagePoint: "fra", MinUnreachable: 1}, alert.Rule{Name: "acme", AS: 64500, MinUnreachable: 1},
		alert.Rule{Name: "heavy", MinUnreachable: 1, MinWeight: 300})
	s.probing[0].Online = false
	s.run(pastUnheard)
	s.expect("")
}

func TestSitesThatFallSilentOneByOneAreSummed(t *testing.T) {
	sideBySide(t)
	s := newSites(t, cut, alert.Rule{Name: "major", MinUnreachable: 300})
	for _, vp := range s.probing {
		vp.Online = false
		s.run(pastUnheard)
	}
	if a := s.expect("opened opened")[1].GetAlert(); len(a.GetRules()) != 2 || a.GetDescription().GetAll().GetUnreachable() != 200 {
		t.Errorf("the second alert is %v", a)
	}
}

func TestASilentSiteThatNoRuleCountsHoldsNoAlert(t *testing.T) {
	sideBySide(t)
	s := newSites(t, alert.Rule{Name: "ams", VantagePoint: "ams", MinUnreachable: 1})
	s.probing[0].Online, s.probing[1].Online = false, false
	s.run(pastUnheard)
	s.probing[0].Online = true
	s.run(pastHold + rollCallEvery)
	s.expect("opened closed")
}

func TestANewRuleIsToldOfASilentSite(t *testing.T) {
	sideBySide(t)
	s := newSites(t, alert.Rule{Name: "old", MinUnreachable: 1, Receivers: []string{"other"}})
	s.probing[0].Online = false
	s.run(pastUnheard)
	cfg := s.watcher.setup.Load()
	cfg.Rules = append(cfg.Rules, cut)
	s.run(time.Second)
	s.expect("opened")
}

func TestWorkOnASitesGatewayExcusesItsSilence(t *testing.T) {
	sideBySide(t)
	for hop, want := range map[string]string{"192.0.2.1": "", "192.0.2.2": "opened", "192.0.2.99": "opened"} {
		s := newSites(t)
		for _, way := range []*api.Route{s.way(1, 2, 99), s.way(1, 3, 99)} {
			s.move("ams", 10, way, way)
		}
		if err := s.plan(&api.Window{Hops: []string{hop}, AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
		s.event, s.probing[0].Online = nil, false
		s.run(pastUnheard)
		s.expect(want)
	}
}

func TestAProberThatIsRestartedBehindADeadGatewayPagesOnce(t *testing.T) {
	sideBySide(t)
	s := newSites(t)
	s.watcher.setup.Load().Hold = new(5 * time.Second)
	for range 4 {
		s.probing[0].Online = false
		s.run(30 * time.Second)
		s.probing[0].Online = true
		s.run(12 * time.Second)
	}
	s.expect("opened")
}

func TestSitesWithRulesOfTheirOwnPageOnceForTheirSum(t *testing.T) {
	sideBySide(t)
	own := func(vp string) alert.Rule {
		return alert.Rule{Name: vp, VantagePoint: vp, MinUnreachable: 1, Receivers: []string{"team"}}
	}
	major := alert.Rule{Name: "major", MinUnreachable: 300}
	s := newSites(t, own("ams"), own("fra"), major)
	s.probing[0].Online, s.probing[1].Online = false, false
	s.run(pastUnheard)
	s.expect("opened")

	s = newSites(t, own("ams"), own("fra"))
	for _, vp := range s.probing {
		vp.Online = false
		s.run(pastUnheard)
	}
	cfg := s.watcher.setup.Load()
	cfg.Rules = append(cfg.Rules, major)
	s.run(rollCallEvery)
	s.expect("opened")
}

// elect has another server lead, after a few seconds in which none does.
func (s *scene) elect() {
	s.now, s.watcher = s.now.Add(4*time.Second), &watcher{Desk: s.watcher.Desk}
}

func TestASitesClocksGoOnFromOneLeaderToTheNext(t *testing.T) {
	sideBySide(t)
	for _, term := range []time.Duration{17 * time.Second, 50 * time.Second} {
		s := newSites(t)
		for _, want := range []string{"opened", "opened closed"} {
			s.probing[0].Online = !s.probing[0].GetOnline()
			for end := s.now.Add(2*pastUnheard + pastHold); s.now < end; s.elect() {
				s.run(term)
			}
			s.expect(want)
		}
	}
}

func TestASiteThatWasNeverHeardHoldsAnAlertAndRaisesNone(t *testing.T) {
	sideBySide(t)
	s := newSites(t)
	s.probing[0].Online, s.probing[1].Online, s.probing[1].HeardAt = false, false, nil
	s.run(pastUnheard)
	all := s.probing
	s.probing[0].HeardAt, s.probing = nil, all[1:] // it is restored without its shard, which takes a moment to have it again
	s.elect()
	s.run(2 * rollCallEvery)
	s.probing = all
	s.run(pastUnheard + pastHold)
	if summary := s.expect("opened")[0].GetSummary(); !strings.HasPrefix(summary, "Vantage point ams is") {
		t.Error(summary)
	}
}
