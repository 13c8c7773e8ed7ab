package shard

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestARouteWithNoHopsIsStoredOnlyIfItWentDark(t *testing.T) {
	for stop := route.Gap; stop <= route.TooLong; stop++ {
		r := record("vp", "x", 1)
		r.Trace.Route = route.Route{Stop: stop}
		for _, e := range []Entry{{Now: second(1), Records: []route.Record{r}}, {Now: second(1), Pack: packOf(r)}} {
			f := newFixture(t)
			out := f.apply(e)
			want := "[0 map[no_hop_answered:1] {0} {0}]"
			if stop == route.Dark {
				want = "[1 map[] {0} {}]"
			}
			f.want(fmt.Sprint([]any{out.Stored, out.Skipped, f.VP("vp").Routes.Tracked(), f.VP("vp").Routes.Unrouted()}), want)
		}
	}
}
