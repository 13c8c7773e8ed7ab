//go:build knownissues

package query_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestUnwatchedWorkThatIsFoundLateGivesNoAllClear(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: []string{west.String()}})
	w.report(watched.Paused, 90)
	w.watchWithout(45 * time.Second)
	w.westFails()
	want(t, "paths not back", notBack(), vps*dests/2-1)
}

func TestAReportDoesNotCountAPathWhileItIsExcluded(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	w.westFails()
	w.exclude(0)
	w.watchWithout(5 * time.Minute)
	all := must(w.desk(query.New(w.still())).GetSummary(t.Context(), &api.GetSummaryRequest{})).GetAll()
	want(t, "unknown path-minutes", all.GetUnknownPathMinutes(), 5*vps)
}

func TestNobodyVouchesForAPrefixThatOnlyAnAbsentSiteCrosses(t *testing.T) {
	if absentAtWork(t, netip.PrefixFrom(byway.IP(), 28).Masked().String()) == 0 {
		t.Error("every path is said to be back")
	}
}

func TestExcludedPathsAreNotSaidToBeBackFromWork(t *testing.T) {
	w := newWorld(t)
	w.watchWithout(time.Minute)
	all := make([]uint32, dests)
	for i := range all {
		all[i] = uint32(i)
	}
	w.exclude(all...)
	notBack := w.planWork(t, query.New(w.still()), &api.Window{Hops: []string{west.String()}})
	w.watchWithout(90 * time.Second)
	want(t, "paths not back", notBack(), vps*dests/2)
}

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
