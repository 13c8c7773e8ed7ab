package pool_test

import (
	"reflect"
	"testing"

	"changewatch.dev/changewatch/internal/plan/pool"
)

func TestAReportOfTheFirstVersionLacksOnlyTheLaterFields(t *testing.T) {
	got := pool.Report{Paths: 1, Resting: 2, Tallies: []pool.Tally{{Paths: 3, Removed: true, Sites: []pool.SiteTally{{Paths: 4, Regained: 5}}}}}
	want := pool.Report{Paths: 1, Tallies: []pool.Tally{{Paths: 3, Sites: []pool.SiteTally{{Paths: 4}}}}}
	if got.KeepToFirstVersion(); !reflect.DeepEqual(got, want) {
		t.Errorf("it is %+v", got)
	}
}
