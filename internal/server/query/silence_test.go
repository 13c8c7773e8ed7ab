package query_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
)

func TestNoRouteIsCurrentOnceItsProberMayHaveBeenIdle(t *testing.T) {
	const unmoved = vps * dests / 2
	for silence, wanted := range map[time.Duration]int{4500 * time.Millisecond: unmoved, 5 * time.Second: 0, 8500 * time.Millisecond: 0} {
		w := newWorld(t)
		w.watchWithout(time.Minute)
		current := func() (n int) {
			for _, p := range must(query.New(w.still()).ListPaths(t.Context(), &api.ListPathsRequest{Routes: true})).GetPaths() {
				if p.GetCurrent() {
					n++
				}
			}
			return n
		}
		w.advance(silence)
		want(t, "current routes after "+silence.String(), current(), wanted)
		if silence == 5*time.Second {
			w.watchWithout(time.Second)
			want(t, "current routes once the probers say that they went on", current(), unmoved)
		}
	}
}
