package oncall

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyTheEndsOfOneSubnetFaceEachOther(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"192.0.2.0", "192.0.2.1"}: true, {"192.0.2.5", "192.0.2.6"}: true, {"2001:db8::1", "2001:db8::2"}: true,
		{"192.0.2.4", "192.0.2.7"}: false, {"192.0.2.3", "192.0.2.4"}: false, {"2001:db8::1", "2001:db8:0:1::2"}: false, {"192.0.2.1", "::1"}: false,
	} {
		a, _ := route.ParseAddr(pair[0])
		b, _ := route.ParseAddr(pair[1])
		if facing(a, b) != want {
			t.Errorf("%v: facing is %v", pair, !want)
		}
	}
}

func TestNamesDoNotMultiplyAListOfExclusions(t *testing.T) {
	s := newScene(t)
	ports := []*api.Interface{{Address: "192.0.2.1", Router: "core"}, {Address: "192.0.2.2", Router: "core"}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	for list, want := range map[string]string{"core 10.0.0.0/8 Core core": "192.0.2.1 192.0.2.2 10.0.0.0/8", "core edge other": "edge"} {
		req := &api.UpdateExclusionsRequest{Add: strings.Fields(list)}
		if err := s.watcher.resolve(t.Context(), req); err != nil || strings.Join(req.GetAdd(), " ") != want {
			t.Errorf("%s became %v: %v", list, req.GetAdd(), err)
		}
	}
}
