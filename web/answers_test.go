package web_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp/kb"

	"changewatch.dev/changewatch/api"
)

// oddities stands in for a small cluster in which names, labels and routes are easy to misread.
type oddities struct {
	incident
	// offline is the prober's state. hung holds traces up, and behind makes counts those of an earlier moment.
	offline, hung, behind atomic.Bool
	// unread refuses to explain paths.
	unread atomic.Bool
}

const oddLabel = "O'Reilly; a=b"

var oddNames = []string{"ams", "6042", "192.0.2.9", "as3356", "site=ams"}

func visitOddities(t *testing.T, view string) (*browser, *oddities) {
	o := &oddities{}
	return visitOf(t, o, view), o
}

func (*oddities) ListVantagePoints(context.Context, *api.ListVantagePointsRequest) (*api.ListVantagePointsResponse, error) {
	res := &api.ListVantagePointsResponse{AsOf: minute(290)}
	for _, name := range oddNames {
		res.VantagePoints = append(res.VantagePoints, &api.VantagePoint{Name: name})
	}
	return res, nil
}

func (o *oddities) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	d, err := o.incident.DescribeEvent(ctx, req)
	d.Labels = []*api.Impact{{Name: "customer=small", Paths: 5, Unknown: 5}}
	d.VantagePoints = []*api.Impact{{Name: "6042", Paths: 11}}
	return d, err
}

// ListEvents has none for a label that picks no path, unless that is of the customer "gone", which was removed.
func (o *oddities) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	if f := req.GetFilter(); len(f.GetLabels()) > 0 && f.GetLabels()[""] != "gone" && picked(&api.ListPathsRequest{Filter: f}) == 0 {
		return &api.ListEventsResponse{AsOf: minute(290)}, nil
	}
	return o.incident.ListEvents(ctx, req)
}

// picked is how many paths a request picks. Each question has an answer of its own.
func picked(req *api.ListPathsRequest) int {
	switch f := req.GetFilter(); {
	case f.GetVantagePoint() != "":
		return 10 + slices.Index(oddNames, f.GetVantagePoint())
	case f.GetLabels()["customer"] == oddLabel:
		return 7
	case f.GetPrefix() == "10.0.0.4" && req.GetEventId() == 0, f.GetPrefix() == "10.0.0.6":
		return 2
	case req.GetThrough() == "10.0.0.4":
		return 4
	case req.GetThrough() == "10.0.0.6":
		return 6
	case f.GetAsn() != 0 || f.GetPrefix() != "" || len(f.GetLabels()) > 0:
		return 0
	case slices.Equal(req.GetStates(), []api.PathState{api.PathState_PATH_STATE_UNCHANGED, api.PathState_PATH_STATE_PENDING}):
		return 3
	}
	return 50
}

func (o *oddities) CountPaths(_ context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	if o.behind.Load() {
		return &api.CountPathsResponse{AsOf: minute(290), Paths: 1564}, nil
	}
	return &api.CountPathsResponse{AsOf: minute(290), Paths: uint32(picked(req))}, nil
}

// ListPaths gives a token with every full page, as a server may.
func (*oddities) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	page := &api.ListPathsResponse{AsOf: minute(290)}
	from, _ := strconv.Atoi(req.GetPageToken())
	to := from + int(req.GetPageSize())
	for n := from; n < min(to, picked(req)); n++ {
		page.Paths = append(page.Paths, &api.Path{
			VantagePoint: "ams", Destination: destination(n), State: api.PathState_PATH_STATE_CHANGED,
			OldRoute: through("1 * 3 4 6", 0), NewRoute: through("1 2 3 5 6", 1),
		})
	}
	if to <= picked(req) {
		page.NextPageToken = strconv.Itoa(to)
	}
	return page, nil
}

// through returns a route in which each digit N stands for 10.0.0.N.
func through(digits string, measured uint32) *api.Route {
	r := &api.Route{Stop: api.Stop_STOP_GAP, MeasuredAt: minute(measured)}
	for _, digit := range digits {
		if digit == '*' {
			r.Hops = append(r.Hops, "*")
		} else if digit != ' ' {
			r.Hops = append(r.Hops, "10.0.0."+string(digit))
		}
	}
	return r
}

var oddRoutes = []*api.Route{through("1 * 3 4 6", 0), through("1 * 3 5 6", 1), through("1 2 3 5 6", 2)}

func (*oddities) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{AsOf: minute(290), Changes: []*api.Change{
		{Route: oddRoutes[0]},
		{Route: oddRoutes[1], Previous: oddRoutes[0], Zones: []*api.Zone{{OldHops: []string{"10.0.0.4"}, NewHops: []string{"10.0.0.5"}}}},
		{Route: oddRoutes[2], Previous: oddRoutes[1]},
	}}, nil
}

func (*oddities) DiffRoutes(_ context.Context, req *api.DiffRoutesRequest) (*api.DiffRoutesResponse, error) {
	from, to := req.GetFrom().AsTime().Sub(night)/time.Minute, req.GetTo().AsTime().Sub(night)/time.Minute
	return &api.DiffRoutesResponse{AsOf: minute(290), OldRoute: oddRoutes[from], NewRoute: oddRoutes[to]}, nil
}

func (o *oddities) ExplainPath(ctx context.Context, req *api.ExplainPathRequest) (*api.ExplainPathResponse, error) {
	if o.unread.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the shard has no leader"))
	}
	res, err := o.incident.ExplainPath(ctx, req)
	res.Route.Current = !o.offline.Load()
	return res, err
}

func (o *oddities) Trace(ctx context.Context, _ *api.TraceRequest) (*api.GetRouteResponse, error) {
	if o.hung.Load() {
		<-ctx.Done()
	}
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("the prober is offline"))
}

func (*oddities) ListInventory(_ context.Context, req *api.ListInventoryRequest) (*api.ListInventoryResponse, error) {
	if req.GetSearch() == "lost" {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the inventory cannot be read"))
	}
	res := &api.ListInventoryResponse{AsOf: minute(290)}
	for n := range min(map[string]uint32{"wide": 150, "vast": 5000}[req.GetSearch()], req.GetLimit()) {
		res.Interfaces = append(res.Interfaces, &api.Interface{Address: destination(int(n)), Router: req.GetSearch()})
	}
	return res, nil
}

// counts waits until the table of paths has one page, of so many.
func (b *browser) counts(paths int) {
	b.t.Helper()
	b.await(fmt.Sprintf(`document.querySelector("#paths .pager span")?.textContent === "%d paths" && document.querySelectorAll("#paths tbody tr").length === %[1]d`, paths))
}

func (b *browser) open(view string) { b.eval(fmt.Sprintf(`location.hash = %q`, view)) }

func TestAFilterThatIsClearedNoLongerApplies(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1?only=ams")
	b.counts(10)
	b.filter(kb.Backspace)
	b.see("1 to 25 of 50 paths")
}

func TestAFilterThatWasNotEnteredAppliesWithAState(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.filter("ams")
	b.eval(`[document.querySelector("[aria-label=State]")].map((e) => (e.value = "changed", e.dispatchEvent(new Event("change"))))`)
	b.counts(10)
}

func TestTypingGoesOnAfterAFilterIsEntered(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.filter("ams")
	// In one step, so that the text has grown before the page has heard of its new address.
	b.eval(`[document.activeElement].map((e) => (e.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter" })), e.value += "t"))`)
	b.counts(10)
	b.press("eac")
	b.await(`document.activeElement.value === "amsteac" && location.hash.startsWith("#/event/1")`)
}

func TestAVantagePointLeadsToItsPathsWhateverItsName(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1?who=vantage-points")
	b.choose("6042")
	b.counts(11)
	for i, name := range oddNames {
		b.open("#/cluster")
		b.see("Packets sent")
		b.choose(name)
		b.counts(10 + i)
	}
	for _, view := range []string{"#/event/1?only=6042", "#/search?q=6042"} {
		b.open("#/cluster")
		b.see("Packets sent")
		b.open(view)
		b.choose("Show its paths")
		b.counts(11)
	}
}

func TestAHopThatIsADestinationTooPicksThePathsThroughIt(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1?only=10.0.0.4")
	b.counts(4)
	b.open("#/event/1?only=10.0.0.6")
	b.counts(2)
	b.open("#/event/1?only=hop:10.0.0.6")
	b.counts(6)
}

func TestPathsWhoseFateIsUnknownAreNotShownAsReachable(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.see("customer=small 5 5 unknown")
}

func TestTwoFiltersAtOnceAreRefused(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.filter("customer=" + oddLabel + "\r")
	b.counts(7)
	b.filter("ams tier=gold\r")
	b.see(`the label "ams tier"`, "one thing at a time")
	b.open("#/search?q=customer=acme+customer=gold")
	b.see(`the value "acme customer=gold"`, "one thing at a time")
	b.await(`!document.body.innerText.includes("0 paths")`)
}

func TestARemovedCustomerIsStillFoundByName(t *testing.T) {
	b, _ := visitOddities(t, "#/search?q=gone")
	b.see("Yes, earlier.")
	b.visit("#/search?q=never", "no label such a value")
}

func TestAHopThatWasFilledInIsNoChange(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.await(`document.querySelector("#paths .swap")?.textContent === "10.0.0.4 → 10.0.0.5"`)
	b.open("#/path/ams/" + destination(0))
	b.marks("10.0.0.4", "10.0.0.5")
	b.see("03:02:00 trace same route")
}

func TestASearchByNameSaysWhatItCouldNotFindOut(t *testing.T) {
	b, _ := visitOddities(t, "#/search?q=lost")
	b.see("The inventory cannot be read.")
	b.await(`!document.body.innerText.includes("No vantage point or router")`)
	b.open("#/search?q=wide")
	b.see(destination(149) + " wide")
	b.open("#/search?q=vast")
	b.see("Only the first 1,000 interfaces")
}

func TestASuspectIsFoundHoweverItsAddressIsWritten(t *testing.T) {
	b, _ := visitOddities(t, "#/search?q=2001:0DB8:aaaa:bbbb:0:0:0:0001")
	b.see("Events in which it is a suspect")
}

func TestTheLastPageOfPathsLeadsToNoEmptyOne(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.see("1 to 25 of 50 paths")
	b.choose("Next")
	b.see("26 to 50 of 50 paths")
	b.await(`document.querySelector("#paths .pager button:last-child").ariaDisabled === "true"`)
}

func TestACountFitsItsRows(t *testing.T) {
	b, o := visitOddities(t, "#/cluster")
	o.behind.Store(true)
	b.open("#/event/1?only=ams")
	b.counts(10)
}

func TestALinkGivesItsStatesOrIsRefused(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1?state=unchanged,pending")
	b.counts(3)
	b.await(`document.querySelector("[aria-label=State]").selectedOptions[0].text === "unchanged, pending"`)
	b.open("#/event/1?state=chnaged")
	b.see(`There is no state "chnaged".`)
}

func TestATraceThatIsNotAnsweredEnds(t *testing.T) {
	b, o := visitOddities(t, "#/path/ams/"+destination(0))
	o.hung.Store(true)
	b.see("Trace now")
	b.eval(`[setTimeout].map((real) => (window.setTimeout = (f, ms) => real(f, ms > 20000 ? 1 : ms)))`) // long waits pass at once
	b.choose("Trace now")
	b.see("The server did not answer in time.")
}

func TestATracesFailureOutlastsThePathsFirstAnswer(t *testing.T) {
	o := &oddities{}
	o.unread.Store(true)
	b := visitOf(t, o, "#/path/ams/"+destination(0))
	b.choose("Trace now")
	b.see("The prober is offline.")
	o.unread.Store(false)
	b.see("It is in no open event.")
	o.offline.Store(true)
	b.see("not current", "The prober is offline.") // a later answer, so the first has had all its effects
}

func TestATracesFailureGoesOnceThePathIsCurrentAgain(t *testing.T) {
	b, o := visitOddities(t, "#/path/ams/"+destination(0))
	o.offline.Store(true)
	b.see("not current")
	b.choose("Trace now")
	b.see("The prober is offline.")
	o.offline.Store(false)
	b.await(`!document.body.innerText.includes("The prober is offline.")`)
}

func TestNextAppliesAFilterThatWasNotEntered(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1")
	b.see("1 to 25 of 50 paths")
	b.filter("ams")
	b.choose("Next")
	b.counts(10)
}

func TestACountLeadsToItsOwnPathsWhateverFilterWasOn(t *testing.T) {
	b, _ := visitOddities(t, "#/event/1?who=vantage-points&state=unreturned")
	b.choose("6042")
	b.counts(11)
	b.choose("inferred changed")
	b.see("1 to 25 of 50 paths")
	b.await(`document.querySelector("#paths input").value === ""`)
}
