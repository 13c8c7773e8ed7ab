package show

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

func flap() *api.Event {
	return &api.Event{
		Id: 7, Round: 2, Status: api.EventStatus_EVENT_STATUS_UNDONE, BeganAt: wire.Stamp(60_000), ClosedAt: wire.Stamp(90_000),
		Rounds: []*api.Round{
			{Number: 1, BeganAt: wire.Stamp(1000), ClosedAt: wire.Stamp(21_000), Paths: new(uint32(3))},
			{Number: 2, BeganAt: wire.Stamp(60_000), ClosedAt: wire.Stamp(90_000)},
		},
		Cause:  &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: true, Ends: []*api.Suspect{{Address: "192.0.2.1", Name: "core1"}, {Address: "192.0.2.2"}}},
		Effect: &api.Effect{Round: 2, Harm: api.Harm_HARM_UNREACHABLE, Paths: 500, Unreachable: 498, Sampled: 500, Hit: []*api.Share{{Name: "customer=acme"}}},
	}
}

func TestAnEventLeadsWithItsImpact(t *testing.T) {
	var one, list strings.Builder
	Event(&one, &api.GetEventResponse{Event: flap(), MergedFrom: 9, Recovery: &api.Recovery{Back: 499, Away: 1, Sampled: 500}})
	Events(&list, &api.ListEventsResponse{Events: []*api.Event{flap()}, NextPageToken: "x"})
	if want := "Event 9 was merged into event 7.\n\nEvent 7: 498 of 500 paths unreachable, on the link between 192.0.2.1 (core1) and 192.0.2.2; " +
		"worst hit: customer=acme; round 2 over after 30s, at 1970-01-01T00:01:30.000Z.\n"; !strings.HasPrefix(one.String(), want) {
		t.Errorf("wrote:\n%s", &one)
	}
	for _, text := range []string{one.String(), list.String()} {
		for _, want := range []string{"498 of 500 paths unreachable", "customer=acme", "round 1: 1970-01-01T00:00:01.000Z to 1970-01-01T00:00:21.000Z (20s), 3 paths"} {
			if !strings.Contains(text, want) {
				t.Errorf("%q is not in:\n%s", want, text)
			}
		}
	}
	if !strings.Contains(one.String(), "499 came back, 1 on other routes") || !strings.Contains(list.String(), "The list is cut") {
		t.Errorf("wrote:\n%s\n%s", &one, &list)
	}
}

func TestEveryCauseHasWords(t *testing.T) {
	e := flap()
	e.Cause.Asns = []uint32{64500, 64501}
	for kind, want := range map[api.CauseKind]string{
		api.CauseKind_CAUSE_KIND_ROUTER:   "at router 192.0.2.1 (core1)",
		api.CauseKind_CAUSE_KIND_BORDER:   "at the border of AS64500 and AS64501, on the link between 192.0.2.1 (core1) and 192.0.2.2",
		api.CauseKind_CAUSE_KIND_ORIGIN:   "in the routes to AS64500",
		api.CauseKind_CAUSE_KIND_BALANCER: "as an equal-cost set changed near 192.0.2.1 (core1)",
	} {
		if e.Cause.Kind = kind; Where(e) != want {
			t.Errorf("got %q, want %q", Where(e), want)
		}
	}
}

func TestASampleDoesNotSayThatAllAreBack(t *testing.T) {
	for sampled, want := range map[uint32]string{739: "probably:", 1200: "yes:"} {
		if got := Back(&api.Recovery{Back: 1200, Sampled: sampled}, &api.Tally{Reported: 1200}); !strings.HasPrefix(got, want) {
			t.Errorf("with %d read: %s", sampled, got)
		}
	}
}

func TestOnlyEvidenceOfAFaultPutsOneAtAPlace(t *testing.T) {
	const link = "the link between 192.0.2.1 (core1) and 192.0.2.2"
	for want, edit := range map[string]func(*api.Event){
		"away from " + link:                  func(e *api.Event) { e.Cause.Movement = api.Movement_MOVEMENT_LEFT.Enum() },
		"onto " + link:                       func(e *api.Event) { e.Cause.Movement = api.Movement_MOVEMENT_TOOK.Enum() },
		"on " + link + ", or at that router": func(e *api.Event) { e.Effect.Unreachable = 500 },
		"to or from " + link:                 func(*api.Event) {},
		"on " + link:                         func(e *api.Event) { e.RouterMessages = []*api.RouterMessage{{}} },
	} {
		e := flap()
		e.Cause.Movement, e.Effect = api.Movement_MOVEMENT_EITHER.Enum(), &api.Effect{Harm: api.Harm_HARM_REROUTED, Paths: 500}
		if edit(e); Where(e) != want {
			t.Errorf("got %q, want %q", Where(e), want)
		}
	}
}

func TestAPathSaysWhenItsOldRouteHeldAndWhyItIsNotKnownToBeBack(t *testing.T) {
	var text strings.Builder
	Unreturned(&text, &api.Path{
		Current: new(false), Staleness: api.Staleness_STALENESS_VANTAGE_POINT_UNHEARD, OldRoute: &api.Route{Hops: []string{"192.0.2.1"}, MeasuredAt: wire.Stamp(1000)},
	})
	for _, want := range []string{"not known: its vantage point has not been heard", "last traced at 1970-01-01T00:00:01.000Z"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
}
