package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

func TestADiscoverysTimeLeftGoesByItsPace(t *testing.T) {
	var p Discovery
	now, unrouted := route.Time(1e12), uint64(10_000)
	pass := func(seconds int, found uint64, paused bool) {
		for range seconds {
			now, unrouted = now.Add(time.Second), unrouted-found
			p.note(now, unrouted, paused)
		}
	}
	want := func(when string, left time.Duration) {
		t.Helper()
		if got := p.Left(6000, 10*time.Minute); got != left {
			t.Errorf("%s, %v is left, and not %v", when, got, left)
		}
	}
	pass(30, 2, false)
	want("before a pace is known", 10*time.Minute)
	pass(40, 2, false)
	want("at two paths a second", 50*time.Minute)
	pass(100, 0, true)
	unrouted += 5000
	now = now.Add(time.Hour)
	pass(70, 2, false)
	want("after a pause, an absence and new paths", 50*time.Minute)
	pass(130, 50, false)
	want("where the budget will not allow its pace for long", 10*time.Minute)
}

func TestStatusIsToldADiscoverysPace(t *testing.T) {
	c := newCluster(t)
	newCaller(1, "").sync(c)
	c.leader.tray.probers["vp"].Discovery.PerSecond = 2
	if left := c.leader.Probers()["vp"].Discovery.Left(6000, time.Minute); left != 50*time.Minute {
		t.Errorf("%v is left", left)
	}
}
