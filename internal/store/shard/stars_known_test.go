//go:build knownissues

package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestACheckedRouteOutlastsAWholeImportAndThenOneOfStars(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.check("x", 4, "x", 5)
	whole := route.Trace{Route: reached("A B C x"), At: second(8)}
	f.apply(Entry{Now: second(9), Records: []route.Record{{VP: "vp", Dest: reached("x").Hops[0], Trace: whole}}})
	f.want(f.importOutage(), "4")
}
