package impact

import (
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestOneRoutersDetourIsListedOnce(t *testing.T) {
	detour := func(paths uint32, router, via string) *api.Detour {
		return &api.Detour{Paths: paths, From: &api.Suspect{Name: router}, Via: []*api.Suspect{{Address: via}}}
	}
	got := byRouter([]*api.Detour{detour(5, "pe1", "a"), detour(4, "pe2", "a"), detour(3, "pe2", "a"), detour(2, "pe2", "b"), detour(1, "", "a"), detour(1, "", "a")})
	if len(got) != 5 || got[0].GetPaths() != 7 {
		t.Errorf("got %v", got)
	}
}
