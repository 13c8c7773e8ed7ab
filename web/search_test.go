package web_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func (b *browser) visit(view string, texts ...string) {
	b.t.Helper()
	b.eval(fmt.Sprintf("location.hash = %q", view))
	b.see(texts...)
}

func TestThePageReadsAQuestionAsItWasMeant(t *testing.T) {
	needChromium(t)
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	network := c.Probe("ams", "fra")
	list := &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "203.0.113.199/24", Labels: map[string]string{"customer": "4711", "tier": "gold"}}}}
	for i := 1; i < 120; i += 2 {
		list.Add = append(list.Add, &api.Destination{Address: fmt.Sprint("203.0.113.", i), Labels: map[string]string{"customer": fmt.Sprint("c", i), "tier": "gold"}})
	}
	list.Add[1].Labels["weight"], list.Add[2].Labels["customer"] = "64520", "64500"
	_, errList := c.Client.UpdateDestinations(ctx, list)
	_, errOrigins := c.Client.SetOrigins(ctx, &api.SetOriginsRequest{Origins: []*api.Origin{{Prefix: "198.51.100.0/24", Asn: 64500}, {Prefix: "192.0.2.3", Asn: 64520}}})
	if err := errors.Join(errList, errOrigins); err != nil {
		t.Fatal(err)
	}
	b := newBrowser(t, "http://"+c.Addresses[0]+"/#/impact?of="+servertest.West)
	b.see("Rows left out: 12.")
	b.choose("Show more")
	b.see("customer=c9 ")

	network.WestDown.Store(true)
	b.visit("#/search?q=203.0.113.222", "203.0.113.0/24 is probed at 203.0.113.199", "Yes, now. Event 1 moved 2 paths to 203.0.113.222")
	b.visit("#/path/ams/203.0.113.222", "203.0.113.199 is probed for the prefix that holds 203.0.113.222", "It moved this path")
	b.visit("#/search?q=4711", "Yes, now. Event 1 moved 2 paths to 4711", "Search for AS4711")
	b.visit("#/search?q=64520", "Event 1 moved paths that cross 64520")
	b.visit("#/search?q=64500", " at 64500, since", "64500 is read as an AS, and is also a label's value")
	b.visit("#/report?only=4711", "Events of 4711", "Search for AS4711")
	b.visit("#/search?q=AS64520", "Event 1 moved paths that cross AS64520")
	for _, length := range []string{"/32", "/24"} {
		b.visit("#/search?q="+servertest.West+length, "Search "+servertest.West+length, "Perhaps, now. "+servertest.West+length+" is a suspect in event 1")
	}
	b.visit("#/event/1", "Rows left out: 47. For all: changewatch event 1 --round 1 --top 62")
	b.visit("#/report?only=customer%3DAcmee", "No tracked path matches")
	b.visit("#/report?only=customer%3Dc7+tier%3Dgold", "Events of customer=c7 tier=gold", "Event 1")

	trace, err := c.Client.Trace(ctx, &api.TraceRequest{VantagePoint: "ams", Destination: "203.0.113.222"})
	if err != nil || trace.GetDestination() != "203.0.113.222" {
		t.Errorf("a trace went to %s: %v", trace.GetDestination(), err)
	}
}

// hedged has answers that are easy to word too firmly, or too weakly.
type hedged struct{ moving }

func (h *hedged) ListEvents(_ context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	res := &api.ListEventsResponse{AsOf: minute(290), Coverage: &api.Coverage{Paths: 5000}, Watched: &api.Watched{
		Since: minute(0), Until: minute(290), Paths: 5000, Gaps: []*api.Gap{{Since: minute(0), Until: minute(1), Reason: api.GapReason_GAP_REASON_UNDISCOVERED}},
		Checks: &api.Checks{Sampled: 5000, During: 5000},
	}}
	if e := h.event(3, 0); req.GetOrAtAsn() || req.GetHop() != "" {
		e.AtAsn, e.Rounds[0].Presence, res.Events = req.GetOrAtAsn(), api.Presence_PRESENCE_PERHAPS.Enum(), []*api.Event{e}
	}
	return res, nil
}

func (h *hedged) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	page, err := h.moving.ListPaths(ctx, req)
	for _, p := range page.GetPaths() {
		p.OldRoute, p.NewRoute = through("1 2 4", 0), through("1 3 4", 31)
	}
	return page, err
}

func (*hedged) ListUnreturned(context.Context, *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{AsOf: minute(290)}, nil
}

func (*hedged) ListAlerts(context.Context, *api.ListAlertsRequest) (*api.ListAlertsResponse, error) {
	left := &api.Aftermath{Paths: 9}
	return &api.ListAlertsResponse{
		AsOf: minute(290), NotBack: []*api.Window{{Name: "drain", Aftermath: left}}, NotBackClosed: []*api.Window{{Name: "reboot", Aftermath: left}},
		Alerts: []*api.Alert{{Id: 3, ClosedAt: minute(260), Description: &api.Description{AsOf: minute(259)}}},
	}, nil
}

func TestThePageIsAsSureAsTheAPI(t *testing.T) {
	h := &hedged{}
	b := visitOf(t, h, "#/search?q=AS64500")
	b.see("Perhaps, earlier. Event 3 moved 2,000,000 paths, and may be at AS64500")
	b.visit("#/search?q=198.51.100.0/24", "Perhaps, earlier. 198.51.100.0/24 is a suspect in event 3")
	b.visit("#/search?q=customer%3Dacme", "No. No event has moved a path to customer=acme since 2027-01-01 03:01:00 UTC.")
	b.visit("#/path/ams/192.0.2.1?event=3", "a trace showed another route at 2027-01-01 03:31:00 UTC")
	b.visit("#/alerts", "firing 9 paths not known to be back after maintenance drain", "closed 9 paths not known to be back after maintenance reboot",
		"Figures as of 2027-01-01 07:19:00 UTC")
	h.relapsed.Store(true)
	b.visit("#/event/24?round=1", "Event 24 undone round 1 of 2")
}

// lone has a change that made no event.
type lone struct{ doubtful }

func (lone) ListChanges(context.Context, *api.ListChangesRequest) (*api.ListChangesResponse, error) {
	return &api.ListChangesResponse{AsOf: minute(290), Changes: []*api.Change{
		{VantagePoint: "ams", Destination: "192.0.2.1", Route: through("1 3", 280), Zones: []*api.Zone{{}}, Fate: api.Fate_FATE_NOT_SPREADING},
	}}, nil
}

func TestASearchFindsAChangeThatMadeNoEvent(t *testing.T) {
	visitOf(t, lone{}, "#/search?q=customer%3Dacme").see("Yes, but in no event.", "ams to 192.0.2.1 10 min ago")
}
