//go:build knownissues

package oncall

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

// twoPortsDown has two customers' ports on one router go down, in windows that allow it and end after one minute and two.
// Each is watched from one site, which has a rule. One event has both, and blames the router.
func twoPortsDown(t *testing.T, sure bool) *scene {
	s := story{}.stage(t)
	s.watcher.setup.Load().Rules = []alert.Rule{{Name: "first", VantagePoint: "ams", MinUnreachable: 3}, {Name: "second", VantagePoint: "fra", MinUnreachable: 3}}
	way := func(customer, path int) []string {
		return slices.Replace(wayTo(customer, path, 0), 3, 4, fmt.Sprintf("198.18.%d.2", 50+customer))
	}
	for customer := range 2 {
		window := &api.Window{Name: fmt.Sprint("work-", customer), Hops: way(customer, 0)[3:4], AllowUnreachable: true}
		if _, err := s.watcher.SetWindow(t.Context(), &api.SetWindowRequest{Window: window, Length: durationpb.New(time.Duration(1+customer) * time.Minute)}); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 2 * pathsEach {
		hops := way(i/pathsEach, i%pathsEach)
		s.move([]string{"ams", "fra"}[i/pathsEach], 1, &api.Route{Hops: hops, Stop: api.Stop_STOP_REACHED, MeasuredAt: wire.Stamp(s.now.Add(-time.Hour))},
			&api.Route{Hops: hops[:3], Stop: api.Stop_STOP_DARK, MeasuredAt: wire.Stamp(s.now)})
		s.paths[i].Destination = hops[5]
	}
	s.event.Cause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Sure: sure, Ends: []*api.Suspect{{Address: way(0, 0)[2], RouterOnly: true}}}
	s.event.BeganAt = wire.Stamp(s.now.Add(-5 * time.Second))
	s.run(50 * time.Second)
	return s
}

func TestTwoPortsThatAreDownAsPlannedPageNobody(t *testing.T) {
	twoPortsDown(t, true).expect("")
}

func TestEachOfTwoPortsThatOutlastTheirWindowsPages(t *testing.T) {
	s := twoPortsDown(t, false)
	s.run(time.Minute)
	if rules := s.expect("opened")[0].GetAlert().GetRules(); len(rules) != 1 {
		t.Fatalf("the first page is for %v", rules)
	}
	s.run(2 * time.Minute)
	s.expect("opened opened")
}
