package summons

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestEachAskerHasATraceBeforeAnyHasTwo(t *testing.T) {
	var s Lists
	for asker := range TracesAtOnce {
		var paths []*api.Path
		for i := range 4 {
			paths = append(paths, &api.Path{VantagePoint: "ams", Destination: fmt.Sprintf("%c%d", 'a'+asker, i)})
		}
		s.Call(fmt.Sprint(asker), paths, Most)
	}
	dests, _ := s.Next("ams", TracesAtOnce)
	served := map[byte]bool{}
	for _, dest := range dests {
		served[dest[0]] = true
	}
	if len(served) != TracesAtOnce {
		t.Errorf("it takes %v", dests)
	}
}
