package oncall

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// reranked counts how often an event is ranked.
type reranked struct {
	movedOn
	catalog *catalog.State
	ranked  int
}

func (h *reranked) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(h.catalog)
	return 1, nil
}

func (h *reranked) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	h.ranked++
	return &api.GetEventResponse{Event: undoneEvent()}, nil
}

func TestWhoWasHitIsWorkedOutAgainOnceTheirNamesChange(t *testing.T) {
	host := &reranked{catalog: catalog.New()}
	d := New(host, nil, nil)
	list := func(want int) {
		t.Helper()
		if _, err := d.addEffects(t.Context(), []*api.Event{undoneEvent()}, nil); err != nil || host.ranked != want {
			t.Fatalf("the event has been ranked %d times, want %d: %v", host.ranked, want, err)
		}
	}
	list(1)
	list(1)
	host.catalog.Do(&catalog.Entry{Origins: &asn.Table{}})
	list(2)
}

// busyHost has a path through any place.
type busyHost struct{ *loneHost }

func (busyHost) Crossing(context.Context, border.Place, func(*api.Cause) bool, *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	return &api.GetImpactResponse{Paths: 1}, nil
}

func TestARoutersPrivateAddressesAreNotLeftOut(t *testing.T) {
	d := New(busyHost{&loneHost{catalog: catalog.New()}}, nil, nil)
	ports := []*api.Interface{{Address: "10.0.0.1", Router: "core1"}, {Address: "192.0.2.1", Router: "core1"}}
	if _, err := d.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	req := &api.ListPathsRequest{Through: "core1"}
	if err := d.resolve(t.Context(), req); err != nil || req.GetThrough() != "10.0.0.1,192.0.2.1" {
		t.Errorf("the router is %q, and the error %v", req.GetThrough(), err)
	}
}

func TestAnEffectIsWorkedOutAgainOnceAVantagePointsLabelMoves(t *testing.T) {
	host := &reranked{catalog: catalog.New()}
	d, filter := New(host, nil, nil), &api.PathFilter{VantagePointLabels: map[string]string{"role": "main"}}
	before, _ := d.keyOf(t.Context(), undoneEvent(), filter)
	host.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{VPs: []route.VP{"ams"}, Labels: filter.VantagePointLabels}})
	if after, err := d.keyOf(t.Context(), undoneEvent(), filter); err != nil || after == before {
		t.Errorf("the old effect is still found: %v", err)
	}
}
