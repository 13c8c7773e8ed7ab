package lead

import (
	"net/netip"
	"testing"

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
