package oncall

import (
	"context"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route/border"
)

// crossed has one path, with a detour of its own, through each hop but 10.0.0.1.
type crossed struct{ *scene }

func (crossed) Crossing(_ context.Context, place border.Place, _ func(*api.Cause) bool, _ *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	res := &api.GetImpactResponse{}
	for _, hop := range place.Hops {
		if hop.String() != "10.0.0.1" {
			res.Paths, res.Detours = res.Paths+1, append(res.Detours, &api.Detour{Paths: 1})
		}
	}
	return res, nil
}

func TestARouterWithAPrivateLoopbackNeedsNoVantagePoint(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	s.watcher.Host = crossed{s}
	ports := []*api.Interface{{Address: "10.0.0.1", Router: "br", Name: "lo0"}, {Address: "192.0.2.6", Router: "br", Name: "a"}, {Address: "192.0.2.9", Router: "br", Name: "b"}}
	ports = append(ports, &api.Interface{Address: "10.0.0.2", Router: "pe", Name: "lo0"}, &api.Interface{Address: "192.0.2.2", Router: "pe", Name: "a"})
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	res, err := s.watcher.GetImpact(t.Context(), &api.GetImpactRequest{Hop: "br", Top: 1})
	var out strings.Builder
	show.Work(&out, res)
	for _, text := range []string{"It carries 2 paths", "Rows left out: 1."} {
		if !strings.Contains(out.String(), text) {
			t.Errorf("%q is not in %s: %v", text, &out, err)
		}
	}
	through := &api.ListPathsRequest{Through: "br"}
	if err := s.watcher.Resolve(t.Context(), through); err != nil || through.GetThrough() != "192.0.2.6,192.0.2.9" {
		t.Errorf("its paths are those through %s: %v", through.GetThrough(), err)
	}
	if res, err := s.watcher.GetImpact(t.Context(), &api.GetImpactRequest{Hop: "pe"}); res.GetPaths() != 2 || len(res.GetWarnings()) != 1 {
		t.Errorf("a router that answers from its loopback gets %v: %v", res, err)
	}
	if _, err := s.watcher.GetImpact(t.Context(), &api.GetImpactRequest{Hop: "10.0.0.9"}); err == nil {
		t.Error("a private address that is nobody's is not refused")
	}
}

// inTransit has an event of 20 paths in an AS to which none of them leads.
type inTransit struct {
	*scene
	presence api.Presence
}

func (s inTransit) ListEvents(_ context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	if !req.GetOrAtAsn() {
		return &api.ListEventsResponse{}, nil
	}
	s.event.Rounds = []*api.Round{{Number: 1, BeganAt: s.event.GetBeganAt(), Paths: new(uint32(20)), Presence: &s.presence}}
	return &api.ListEventsResponse{Events: []*api.Event{s.event}}, nil
}

func TestAReportOnAnASCountsWhatSurelyHappenedInIt(t *testing.T) {
	sideBySide(t)
	for presence, want := range map[api.Presence]float64{api.Presence_PRESENCE_SURELY: 20, api.Presence_PRESENCE_PERHAPS: 0} {
		s := newScene(t)
		s.watcher.Host = inTransit{s, presence}
		s.move("ams", 20, s.way(2, 3, 99), s.way(2, 4, 99))
		s.skip(time.Minute)
		res, err := s.watcher.GetSummary(t.Context(), &api.GetSummaryRequest{Filter: &api.PathFilter{Asn: 7}, OrAtAsn: true})
		if got := res.GetAll().GetReroutedPathMinutes(); err != nil || got != want {
			t.Errorf("%v: %v path-minutes: %v", presence, got, err)
		}
	}
}

func TestAnOwnerThatIsGuessedIsNotSurelyAtFault(t *testing.T) {
	sideBySide(t)
	at, _ := newProvider(t).watcher.Presence(t.Context(), "", 2)
	if got := at(causeOf("LINK r100 p140 >70")); got != api.Presence_PRESENCE_PERHAPS {
		t.Errorf("an exchange's address before the peer's gives %v", got)
	}
}

// halfWatched was paused for half of its event.
type halfWatched struct{ *scene }

func (s halfWatched) GetEvent(ctx context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	res, err := s.scene.GetEvent(ctx, req)
	if req.GetWatched() {
		res.Watched = &api.Watched{Since: s.event.GetBeganAt(), Until: res.GetAsOf(), Paths: 20, Share: 0.5, Gaps: []*api.Gap{{Reason: api.GapReason_GAP_REASON_PAUSED}}}
	}
	return res, err
}

func TestAPostMortemSaysWhatWasNotWatched(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	s.watcher.Host = halfWatched{s}
	s.move("ams", 20, s.way(2, 3, 99), s.way(2, 4, 99))
	s.skip(time.Minute)
	if res, err := s.watcher.GetReport(t.Context(), &api.DescribeEventRequest{Id: 1}); !strings.Contains(res.GetHtml(), "Watched for 50.0%") {
		t.Errorf("it does not: %v", err)
	}
}
