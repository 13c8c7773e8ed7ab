//go:build knownissues

package wire

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

func TestAnImportedRouteThatEndsAtARouterHasNotReached(t *testing.T) {
	got, err := ParseRecord(&api.Record{VantagePoint: "ams", Destination: "203.0.113.1",
		Route: &api.Route{MeasuredAt: Stamp(1e12), Stop: api.Stop_STOP_REACHED, Hops: []string{"198.51.100.1"}}})
	if err == nil && got.Trace.Route.Stop == route.Reached {
		t.Error("the claim was believed")
	}
}
