package inventory

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

func TestTheHopsOfACompactPageAreNamed(t *testing.T) {
	var a Annotator
	hop, _ := route.ParseAddr("192.0.2.1")
	a.Inventory.Ports = map[route.Addr]ports.Port{hop: {Router: "core1"}}
	r := &api.Route{HopRefs: []uint32{1, 0}, Details: []*api.Hop{{}, {}}}
	a.Annotate(&api.ListPathsResponse{HopTable: []string{"*", "192.0.2.1"}, Paths: []*api.Path{{OldRoute: r}}})
	if r.Details[0].GetName() != "core1" || r.Details[1].GetName() != "" {
		t.Error(r)
	}
}
