package oncall

import (
	"context"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestNamesDoNotMultiplyAListOfExclusions(t *testing.T) {
	sideBySide(t)
	s := newScene(t)
	ports := []*api.Interface{{Address: "192.0.2.1", Router: "core"}, {Address: "192.0.2.2", Router: "core"}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	for list, want := range map[string]string{"core 10.0.0.0/8 Core core": "192.0.2.1 192.0.2.2 10.0.0.0/8", "core edge other": "edge"} {
		req := &api.UpdateExclusionsRequest{Add: strings.Fields(list)}
		if err := s.watcher.Resolve(t.Context(), req); err != nil || strings.Join(req.GetAdd(), " ") != want {
			t.Errorf("%s became %v: %v", list, req.GetAdd(), err)
		}
	}
}

// busyHost has a path through any place.
type busyHost struct{ *hosttest.Lone }

func (busyHost) Crossing(context.Context, border.Place, func(*api.Cause) bool, *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	return &api.GetImpactResponse{Paths: 1}, nil
}

func TestARoutersPrivateAddressesAreNotLeftOut(t *testing.T) {
	sideBySide(t)
	d := New(busyHost{&hosttest.Lone{Catalog: catalog.New()}}, nil, nil)
	ports := []*api.Interface{{Address: "10.0.0.1", Router: "core1"}, {Address: "192.0.2.1", Router: "core1"}}
	if _, err := d.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	req := &api.ListPathsRequest{Through: "core1"}
	if err := d.Resolve(t.Context(), req); err != nil || req.GetThrough() != "10.0.0.1,192.0.2.1" {
		t.Errorf("the router is %q, and the error %v", req.GetThrough(), err)
	}
}
