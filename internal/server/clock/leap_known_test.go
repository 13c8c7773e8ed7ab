//go:build knownissues

package clock

import (
	"testing"
	"time"
)

func TestAClusterStartsAtTheRightTimeThoughItsServersOrItsOnlyCallerAreWrong(t *testing.T) {
	t.Run("servers ahead", func(t *testing.T) {
		all := restart(new(time.Duration), time.Minute, day)
		all.run(2*loneWait, time.Second)
		all[0].calledBy("ams", 0)
		all.run(time.Minute, time.Second)
		all.wantOffBy(t, 0, false)
	})
	t.Run("caller behind", func(t *testing.T) {
		all := restart(new(time.Duration), day, 0)
		all[0].calledBy("ams", -day)
		all.run(time.Minute, time.Second)
		all.wantOffBy(t, 0, false)
	})
}
