//go:build knownissues

package clock

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

func TestAClockThatWentFarAheadComesBack(t *testing.T) {
	now := new(time.Duration)
	all := []*machine{start(now, 0), start(now, 0), start(now, 0)}
	for _, m := range all {
		m.Witness(route.TimeOf(dawn.Add(365 * day)))
	}
	for ; *now < 30*day; *now += time.Minute {
		exchange(all)
	}
	if ahead := all[0].error(); ahead > time.Second {
		t.Errorf("after a month of right wall clocks it is %v ahead", ahead)
	}
}
