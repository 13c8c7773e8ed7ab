package lead

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestRoutesOfAnIPVersionWithoutASourceAreNotWatched(t *testing.T) {
	v4, v6 := host(0, 9), route.AddrOf(netip.MustParseAddr("2001:db8::1"))
	for about, blind := range map[probe.About]bool{{}: false, {V4: v4}: false, {V4: v4, V6: v6}: false, {V6: v6}: true} {
		c, p := newCluster(t), newCaller(1, "a")
		c.state.Do(&shard.Entry{Now: start, Version: roster.SecondVersion}, c.rows)
		for range 3 {
			req := p.request(c)
			req.About = about
			p.accept(c, c.round(req)[0])
		}
		stops, problem := c.state.VP("vp").Stops, c.leader.Probers()["vp"].Problem
		if (stops.Side(v4).Doing == watched.Blind) != blind || (stops.Sides != nil) != blind || (problem != "") != blind {
			t.Errorf("with %+v the stops are %+v, and the problem is %q", about, stops, problem)
		}
	}
}

// watchedForLong returns a prober whose routes are all current.
func watchedForLong(t *testing.T) (*cluster, *caller, *shard.VantagePoint) {
	c, p := newCluster(t), newCaller(1, "a")
	for c.mono < 2*watched.UnheardAfter {
		p.sync(c)
	}
	return c, p, c.state.VP("vp")
}

func TestACallThatWaitedOutAStandstillDoesNotHideIt(t *testing.T) {
	c, p, vp := watchedForLong(t)
	stopped := vp.Stops.Reported
	c.mono += 6 * time.Second
	waiting := p.request(c)
	c.mono += 5 * time.Second
	if p.accept(c, c.round(waiting)[0]); vp.Staleness(0, c.now().Time) != shard.Unheard {
		t.Error("a call from 5 s ago made the routes current again")
	}
	p.sync(c)
	if gap := vp.Stops.Gaps[len(vp.Stops.Gaps)-1]; gap.From != stopped || gap.To.Sub(stopped) < 11*time.Second || !vp.JustResumed(0) {
		t.Errorf("the stops are %+v", vp.Stops)
	}
}

func TestAnIdleSpellBetweenTwoCallsIsAGap(t *testing.T) {
	c, p, vp := watchedForLong(t)
	lastProbe := c.now().Time.Add(time.Second)
	c.mono += 8 * time.Second
	resumed := c.now().Time
	for range 5 {
		req := p.request(c)
		req.Idled = lastProbe.Add(probe.NoticeWithin)
		p.accept(c, c.round(req)[0])
	}
	if gap := vp.Stops.Gaps[len(vp.Stops.Gaps)-1]; gap.Reason != watched.Idle || gap.From > lastProbe || gap.To != resumed || !vp.JustResumed(0) {
		t.Errorf("the stops are %+v", vp.Stops)
	}
}

func TestAGapBeginsAtTheLastProbeAndNotTheLastCall(t *testing.T) {
	// The prober runs out of orders, and its calls cease just before it would have said that it is idle.
	for name, back := range map[string]func(*cluster, *probe.SyncRequest){
		"it is unheard for long": func(c *cluster, _ *probe.SyncRequest) { c.mono += 2 * watched.UnheardAfter },
		"it is restarted":        func(c *cluster, req *probe.SyncRequest) { c.mono, req.Idle = c.mono+4*time.Second, true },
	} {
		c, p, vp := watchedForLong(t)
		lastProbe := c.now().Time
		for quiet := time.Duration(0); quiet < probe.NoticeWithin-time.Second/2; quiet = c.now().Time.Sub(lastProbe) {
			req := p.request(c)
			req.Quiet = req.Now.Sub(lastProbe)
			p.accept(c, c.round(req)[0])
		}
		var says probe.SyncRequest
		back(c, &says)
		for range 2 {
			req := p.request(c)
			req.Idle = says.Idle
			p.accept(c, c.round(req)[0])
		}
		if gap := vp.Stops.Gaps[len(vp.Stops.Gaps)-1]; len(vp.Stops.Gaps) < 2 || gap.From != lastProbe {
			t.Errorf("%s: the last probe was at %d, and the stops are %+v", name, lastProbe, vp.Stops)
		}
	}
}
