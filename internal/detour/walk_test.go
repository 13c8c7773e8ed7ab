package detour_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/detour"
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

func copyOf(b *detour.Book) *detour.Book {
	var c detour.Book
	for _, d := range b.All() {
		c.Add(d)
	}
	return &c
}

// A replica that loads a checkpoint must serve what the others do.
func TestACopyPredictsTheSameAndHeedsTheProbe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var b detour.Book
		dest := Dests[0]
		for range rapid.IntRange(1, 12).Draw(t, "traces") {
			if d, ok := detour.Of(Draw(t, dest), Draw(t, dest)); ok {
				d.Seen = rapid.SampledFrom([]int{1, 1, 1, -1}).Draw(t, "seen")
				b.Add(d)
			}
		}
		old, others := Draw(t, dest), slices.Values([]route.Route{Draw(t, dest), Draw(t, dest)})
		ttl, hop := rapid.IntRange(0, 3).Draw(t, "ttl"), Hop('A')
		got, ok := b.Predict(old, ttl, hop, others)
		if again, _ := copyOf(&b).Predict(old, ttl, hop, others); !again.Equal(got) {
			t.Fatalf("predicted %s, but a copy %s", got, again)
		}
		if ok && ttl > 0 && got.Expect(ttl) != hop {
			t.Fatalf("predicted %s, which lacks %s at TTL %d", got, hop, ttl)
		}
	})
}

func TestALongEventKeepsCountsButNotEveryTrace(t *testing.T) {
	const traces = 20_000
	var b detour.Book
	d, _ := detour.Of(Route("abcZ."), Route("axcZ."))
	for range traces {
		b.Add(d)
	}
	all, seen := copyOf(&b).All(), 0
	for _, d := range all {
		seen += d.Seen
	}
	if seen != traces || len(all) > traces/2 {
		t.Errorf("%d detours count %d traces", len(all), seen)
	}
}
