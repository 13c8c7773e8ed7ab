package oncall

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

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
