package query

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/route/routetest"
)

func TestAPathThatWasRefusedBeforeItsDetourIsNotCutOffByIt(t *testing.T) {
	refused := func(hops ...byte) route.Route {
		r := route.Route{Stop: route.Unreachable}
		for _, n := range hops {
			r.Hops = append(r.Hops, routetest.Numbered(n))
		}
		return r
	}
	place := &border.Place{Hops: []route.Addr{routetest.Numbered(21)}}
	for cut, next := range map[bool]route.Route{false: refused(20, 23, 24), true: refused(20)} {
		var p recalled
		if !p.take(place, refused(20, 21, 22), next) || p.CutOff != cut {
			t.Errorf("%v is cut off: %t", next, p.CutOff)
		}
	}
}
