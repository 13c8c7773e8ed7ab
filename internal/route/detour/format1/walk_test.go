package format1_test

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	. "changewatch.dev/changewatch/internal/route/routetest"
)

func TestPredictJoinsPiecesOfSeveralRoutes(t *testing.T) {
	// b has failed, and paths fan out beyond x.
	fan := []string{"abcZ.", "axpZ.", "abdX.", "axqX.", "abeW.", "axrsW.", "abfV.", "axtV."}
	for _, c := range []struct {
		name           string
		traced, others []string
		old, want      string
	}{
		{"another route to the destination", fan, []string{"mnY.", "mrkY."}, "abghY.", "axrkY."},
		{"back to its own route from another", fan, []string{"mrhjY."}, "abghiY.", "axrhiY."},
		{"not through the failure", fan, []string{"mqbgY.", "mrkY."}, "abghY.", "axrkY."},
		{"not along a route that gave up", fan, []string{"mq", "mrkY."}, "abghY.", "axrkY."},
		{"the start of one trace and the end of another", []string{"abcZ.", "axpcZ.", "mnbdeX.", "myxqeX."}, nil, "abdeY.", "axqeY."},
		{"a balancer that it met before", []string{"abcfZ.", "axcfZ.", "abcfX.", "axcfX.", "abdfW.", "axdfW."}, nil, "abdfY.", "axdfY."},
		{"a hop that its siblings' traces missed", []string{"abcdZ.", "ax*dZ.", "abcdX.", "ax*dX.", "abcdW.", "axcdW."}, nil, "abcdY.", "axcdY."},
		{"a hop that was only heard on the way elsewhere", []string{"abcdZ.", "ax*dZ.", "abcdX.", "ax*dX.", "abceW.", "axceW."}, nil, "abcdY.", "axcdY."},
	} {
		var others []route.Route
		for _, r := range c.others {
			others = append(others, Route(r))
		}
		if got, _ := learn(t, c.traced...).Predict(Route(c.old), 0, route.Silent, slices.Values(others)); !got.Equal(Route(c.want)) {
			t.Errorf("%s: got %s (%v), want %s", c.name, Letters(got.Hops...), got.Stop, c.want)
		}
	}
}
