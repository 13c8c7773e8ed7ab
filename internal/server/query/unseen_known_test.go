//go:build knownissues

package query_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
)

func TestNoRouteIsCurrentAfterAStandstillOfEightSeconds(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	w.advance(8500 * time.Millisecond)
	current := 0
	for _, p := range must(query.New(w.still()).ListPaths(t.Context(), &api.ListPathsRequest{Routes: true})).GetPaths() {
		if p.GetCurrent() {
			current++
		}
	}
	want(t, "current routes", current, 0)
}
