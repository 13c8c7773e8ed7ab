package clock

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
)

// restarted are three servers that start at dawn, after the cluster has been off for a while.
type restarted []*machine

func restart(now *time.Duration, offFor, wrongBy time.Duration) (all restarted) {
	for range 3 {
		m := start(now, wrongBy)
		m.AwaitLog(false)
		all = append(all, m)
	}
	exchange(all) // they hear each other before they have read their logs
	for _, m := range all {
		m.Witness(route.TimeOf(dawn.Add(-offFor)))
	}
	return all
}

func (all restarted) run(lasts, step time.Duration) {
	for end := *all[0].now + lasts; *all[0].now < end; *all[0].now += step {
		for i, from := range all {
			for _, to := range all {
				if to != from {
					to.Witness(from.Reached())
					to.HearCallers(roster.ID(i), from.Callers())
				}
			}
		}
		exchange(all)
	}
}

func (m *machine) calledBy(host string, wrongBy time.Duration) {
	m.NoteCaller(host, route.TimeOf(dawn.Add(*m.now+wrongBy)))
}

func (all restarted) wantOffBy(t *testing.T, want time.Duration, doubted bool) {
	t.Helper()
	for i, m := range all {
		if (m.error()-want).Abs() > time.Second || m.Doubted() != doubted {
			t.Errorf("server %d is off by %v, and in doubt: %v", i, m.error(), m.Doubted())
		}
	}
}

func TestWallClocksThatStartFarAheadNeverMoveIt(t *testing.T) {
	for _, wrongBy := range []time.Duration{5 * time.Hour, 365 * day} {
		t.Run(fmt.Sprint(wrongBy), func(t *testing.T) {
			all := restart(new(time.Duration), time.Minute, wrongBy)
			all.run(time.Second, time.Second)
			all.wantOffBy(t, -time.Minute, true)
			all[0].calledBy("ams", 0)
			all.run(time.Minute, time.Second)
			all[2].calledBy("its own machine", wrongBy)
			all.run(day, time.Minute)
			all.wantOffBy(t, 0, false)
			for _, m := range all {
				m.off = 0
			}
			all.run(30*day, time.Hour)
			all.wantOffBy(t, 0, false)
		})
	}
}

func TestAClusterThatWasOffForDaysWaitsForACaller(t *testing.T) {
	all := restart(new(time.Duration), 3*day, 0)
	all.run(time.Hour, time.Second)
	all.wantOffBy(t, -3*day, true)
	all[1].calledBy("a prober with no clock", -50*365*day)
	all.run(2*time.Second, time.Second)
	all.wantOffBy(t, -3*day, false)
	all[1].calledBy("ams", 0)
	all.run(2*time.Second, time.Second)
	all.wantOffBy(t, 0, false)
}

func TestAClusterThatWasOffForLessNeedsNoCaller(t *testing.T) {
	for offFor, wait := range map[time.Duration]time.Duration{time.Hour: 0, day: loneWait + time.Second} {
		all := restart(new(time.Duration), offFor, 0)
		all.run(wait, time.Second)
		all.wantOffBy(t, 0, false)
	}
}
