//go:build knownissues

package knownissues

import (
	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func hostLostToAPrefix(a attempt) error {
	c := servertest.Start(a, 1, server.Config{Shards: 1})
	a.must(c.Client.SetVantagePoints(a.Context(), &api.SetVantagePointsRequest{Names: []string{"ams"}}))
	for _, listed := range []string{"198.18.0.0/16", "198.18.0.1", "198.18.0.0/24"} {
		a.must(c.Client.UpdateDestinations(a.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: listed}}}))
	}
	for range 2 {
		_, _ = c.Client.UpdateDestinations(a.Context(), &api.UpdateDestinationsRequest{Remove: []string{"198.18.0.0/24", "198.18.0.0/16"}}) // it may refuse the second
	}
	_, err := c.Client.GetRoute(a.Context(), &api.GetRouteRequest{VantagePoint: "ams", Destination: "198.18.0.1"})
	return bugIf(err != nil, "the host that was listed by itself is gone: %v", err)
}
