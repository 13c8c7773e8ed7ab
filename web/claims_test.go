package web_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
)

// modest has answers that the page must not make more of than they say. Its earlier rounds never load.
type modest struct{ hedged }

func (m *modest) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	if req.GetRound() == 1 {
		<-ctx.Done()
	}
	d, err := m.incident.DescribeEvent(ctx, req)
	d.Event.Cause.Movement = api.Movement_MOVEMENT_LEFT.Enum()
	d.Event.Effect = &api.Effect{Harm: api.Harm_HARM_REROUTED, Paths: 9, Sampled: 9, AlreadyUnreachable: new(uint32(2))}
	return d, err
}

func (*modest) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	checks := &api.Checks{Sampled: 2160, During: 157, Before: 2003, Silent: 12}
	return &api.ListEventsResponse{
		AsOf: minute(290), Coverage: &api.Coverage{Paths: 2160}, Watched: &api.Watched{Since: minute(289), Until: minute(290), Paths: 2160, Share: 1, Checks: checks},
	}, nil
}

func (*modest) CountPaths(_ context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	if labels := req.GetFilter().GetLabels(); labels["a"] == "b" || labels[""] == "6042" {
		return &api.CountPathsResponse{AsOf: minute(290)}, nil
	}
	return &api.CountPathsResponse{AsOf: minute(290), Paths: 2160}, nil
}

func (*modest) ListChanges(context.Context, *api.ListChangesRequest) (*api.ListChangesResponse, error) {
	return &api.ListChangesResponse{}, nil
}

func (*modest) ListInventory(context.Context, *api.ListInventoryRequest) (*api.ListInventoryResponse, error) {
	return &api.ListInventoryResponse{AsOf: minute(290), Interfaces: []*api.Interface{{Address: "192.0.2.1", Router: "6042"}, {Address: "192.0.2.5", Router: "p1"}}}, nil
}

func (*modest) GetImpact(_ context.Context, req *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	asked := fmt.Sprintf("Asked of %q for %v.", req.GetHop(), req.GetFilter().GetLabels())
	return &api.GetImpactResponse{AsOf: minute(290), CannotTell: new(req.GetHop() == "p1"), Warnings: []string{asked}}, nil
}

func (*modest) GetSummary(_ context.Context, req *api.GetSummaryRequest) (*api.GetSummaryResponse, error) {
	rows := []*api.Toll{{Name: "at " + req.GetHop(), Events: 1}}
	return &api.GetSummaryResponse{AsOf: minute(290), Step: durationpb.New(time.Minute), All: &api.Toll{Events: 77, Estimated: true}, Rows: rows}, nil
}

func (*modest) ListUnreturned(context.Context, *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	p := &api.Path{VantagePoint: "ams", Destination: destination(0), Current: new(false), Staleness: api.Staleness_STALENESS_VANTAGE_POINT_UNHEARD}
	return &api.ListPathsResponse{AsOf: minute(290), Paths: []*api.Path{p}}, nil
}

func (*modest) ListExclusions(context.Context, *api.ListExclusionsRequest) (*api.ListExclusionsResponse, error) {
	return &api.ListExclusionsResponse{AsOf: minute(290), Prefixes: []string{"198.51.100.128/25", "2001:db8:1::/48"}}, nil
}

func (*modest) ListAlerts(context.Context, *api.ListAlertsRequest) (*api.ListAlertsResponse, error) {
	return &api.ListAlertsResponse{
		AsOf: minute(290), NotBackClosed: []*api.Window{{Name: "drain", End: minute(280)}}, Alerts: []*api.Alert{{Id: 3, OpenedAt: minute(260), Summary: "An outage"}},
	}, nil
}

func (*modest) GetQuality(context.Context, *api.GetQualityRequest) (*api.GetQualityResponse, error) {
	row := func(name string) *api.Quality {
		return &api.Quality{Minute: minute(289), Name: name, Hop: "192.0.2.1", RttMs: new(float32(5))}
	}
	return &api.GetQualityResponse{AsOf: minute(290), Since: minute(230), Until: minute(290), Rows: []*api.Quality{row("a > b"), row("b > *")}}, nil
}

func TestThePageClaimsOnlyWhatWasSeen(t *testing.T) {
	b := visitOf(t, &modest{}, "#/search?q=customer%3Dacme")
	b.see("None seen.", "Probing ran without a break", "Of 2,160 paths, 157 had their last check in that time, 2,003 before it.", "do not answer: 12. Outages of those cannot be seen.")
	b.visit("#/event/24", "Moved off: Link", "besides 2 cut off before it, elsewhere")
	b.visit("#/impact?of=p1", "cannot tell")
	b.visit("#/report", "These are estimates", "All 77")
	b.visit("#/window/drain", "in no event", "not known: its vantage point has not been heard")
	b.visit("#/search?q=198.51.100.200", "198.51.100.128/25 is excluded")
	b.visit("#/search?q=2001:db8:1:0:1::/80", "2001:db8:1::/48 is excluded")
	b.visit("#/alerts", "firing An outage Opened 2027-01-01 07:20:00 UTC")
	b.await(`document.querySelector(".alert .badge").textContent === "firing"`)
}

func TestANameIsReadAsWhatTheClusterHas(t *testing.T) {
	b := visitOf(t, &modest{}, "#/impact?of=6042&only=a%3Db")
	b.see(`Asked of "6042" for map[:a=b].`)
	b.visit("#/impact?of=AS9999999999", "AS numbers go from 1 to 4294967295")
	b.visit("#/report?only=hop:192.0.2.1", "at 192.0.2.1")
}

func TestAnotherRoundNeverStandsInForTheOneThatWasChosen(t *testing.T) {
	b := visitOf(t, &modest{}, "#/event/24")
	b.see("Save post-mortem")
	b.choose("Round 1")
	b.await(`!document.body.innerText.includes("Save post-mortem") && document.body.innerText.includes("Export CSV")`)
}

func TestLinksToAFlapKeepTheirRound(t *testing.T) {
	b := visit(t, "#/event/24?at=2027-01-01T07:12:00Z")
	b.see("This is round 2 of 5.")
	b.visit("#/event/24", "5 times")
	b.filter("ams\r")
	b.await(`location.hash.includes("round=5")`)
}

func TestEachLinkOfAHopHasPlotsOfItsOwn(t *testing.T) {
	b := visitOf(t, &modest{}, "#/quality?of=192.0.2.1&range=6h")
	b.choose("b > *")
	b.see("The plots are of b > *.")
	b.await(`location.hash.includes("range=6h") && document.querySelectorAll("main circle").length === 1`)
}

func TestAPhoneThatIsScrolledStillSaysThatItsPageIsOld(t *testing.T) {
	b := visit(t, "#/event/24")
	b.do(chromedp.EmulateViewport(390, 844))
	b.see(destination(24))
	b.eval(`(window.fetch = () => Promise.reject(new TypeError("down")), Date.now = ((now) => () => now() + 60000)(Date.now), scrollTo(0, 2000))`)
	b.see("This view is no longer current.")
	b.onScreen(`document.querySelector(".banners .banner")`)
}
