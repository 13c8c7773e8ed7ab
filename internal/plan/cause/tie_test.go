package cause_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// thinned returns a hop that 4,000 of 10,000 paths have left, of which some were traced.
func thinned(hop byte, after time.Duration, traces int, old, next route.Route) cause.Cause {
	c := emptied(hop, after, old, next)
	c[0].Moved, c[0].First = 4000, belief.Count{Moved: 4, Stayed: 6}
	for range traces - 1 {
		c[0].Add(change(old, next), asOf)
	}
	return c
}

func hidden(r route.Route, at int) route.Route {
	r.Hops[at] = route.Silent
	return r
}

func TestLyingInOneASTiesOnlyWhatOneFaultCanExplain(t *testing.T) {
	lost := emptied(22, 0, via(11, 21, 22, 41, 91), via(11, 21, 23, 51, 91))
	loop := route.Route{Hops: via(11, 25, 27, 25, 27).Hops, Stop: route.Loop}
	lost.Explain(nil)
	for name, c := range map[string]struct {
		other cause.Cause
		one   bool
	}{
		"another border":         {thinned(26, time.Second, 8, via(11, 25, 26, 61, 81), via(11, 25, 27, 71, 81)), false},
		"the same border":        {thinned(26, time.Second, 1, via(11, 25, 26, 42, 81), via(11, 25, 27, 71, 81)), true},
		"a change inside the AS": {thinned(26, time.Second, 8, via(11, 25, 26, 28, 81), via(11, 25, 27, 28, 81)), true},
		"another way in":         {thinned(26, time.Second, 8, via(11, 12, 13, 26, 28, 81), via(11, 12, 14, 27, 28, 81)), false},
		"that, by silent hops":   {thinned(26, time.Second, 8, hidden(via(11, 12, 13, 26, 28, 81), 2), via(11, 12, 14, 15, 27, 28, 81)), false},
		"one trace of that":      {thinned(26, time.Second, 1, via(11, 25, 26, 28, 81), via(11, 25, 27, 28, 81)), false},
		"a loop":                 {thinned(26, time.Second, 1, via(11, 25, 26, 28, 81), loop), false},
		"a router's other link":  {emptied(26, time.Second, via(11, 25, 26, 61, 81), via(11, 25, 27, 71, 81)), true},
	} {
		pace := cause.Pace(time.Minute)
		if pace.Together(lost, c.other) != c.one || pace.Together(c.other, lost) != c.one {
			t.Errorf("%s: want one cause to be %t, both ways round", name, c.one)
		}
	}
}

func TestALinkThatAClosingSessionHasEmptiedIsNoPartOfAFailure(t *testing.T) {
	old, next := via(11, 25, 26, 61, 81), via(11, 25, 27, 71, 81)
	first := emptied(26, time.Second, old, next)
	session := append(thinned(29, time.Second, 8, via(12, 28, 29, 62, 82), via(12, 28, 27, 71, 82)), first...)
	if pace := cause.Pace(time.Minute); !pace.Together(failure, first) || pace.Together(failure, session) {
		t.Error("it must be tied by itself, and not once another link of its border has been seen to drain")
	}
}

func TestOneTraceAtAnImpliedSiteDoesNotCarryItsEventIntoAnother(t *testing.T) {
	old := via(81, 25, 26, 41, 42, 91)
	refused := emptied(42, 0, old, route.Route{Hops: old.Hops[:2], Stop: route.Unreachable})
	refused[0].Paths, refused[0].Moved = 100_000, 100_000
	silent, own := hole(10*time.Second, old), hole(10*time.Second, via(11, 21, 22, 61, 71))
	silent[0].Implied, silent[0].Paths, silent[0].Moved = true, 6000, 3000
	if pace := cause.Pace(time.Minute); !pace.Together(refused, silent) || pace.Together(refused, append(own, silent...)) {
		t.Error("the refusing router's silence is no part of its outage, or takes a black hole along")
	}
}

func TestABusyBorderOnTheWayIsNoKey(t *testing.T) {
	before, at := atlas.BorderOf(asOf(addr(11)), asOf(addr(21))), atlas.BorderOf(asOf(addr(21)), asOf(addr(41)))
	for carried, want := range map[int]bool{0: true, 8000: true, 100_000: false} {
		c := thinned(22, 0, 8, via(11, 21, 22, 41, 91), via(11, 51, 52, 91))
		c.Explain(cause.Traffic{{Border: before}: carried, {Border: at}: 8000})
		has := func(b atlas.Border) bool { return slices.Contains(c.Keys(), cause.Key{Mark: cause.Mark{Border: b}}) }
		if has(before) != want || !has(at) {
			t.Errorf("with %d paths on the earlier border, the keys are %v", carried, c.Keys())
		}
	}
}

func TestLinksIntoOneRouterAreOneFailureThoughOneIsFoundLate(t *testing.T) {
	for next, one := range map[byte]bool{24: true, 28: false} {
		late := emptied(26, 30*time.Second, via(81, 25, 26, next, 12), via(81, 25, 27, 29, 12))
		if cause.Pace(time.Minute).Together(failure, late) != one {
			t.Errorf("with %d as its next hop, want one cause to be %t", next, one)
		}
	}
}

func TestKeysFollowTheRoutesThatPathsSettleOn(t *testing.T) {
	old := via(11, 21, 22, 41, 91)
	c, lost := thinned(22, 0, 60, old, via(11, 21, 23, 42, 91)), cause.Mark{Border: atlas.BorderOf(asOf(addr(22)), asOf(addr(41)))}
	for range 90 {
		c[0].Add(change(old, via(11, 21, 24, 51, 91)), asOf)
	}
	if c.Explain(nil); !slices.Contains(c.Keys(), cause.Key{Mark: lost}) {
		t.Errorf("the keys are %v, without the border that the paths left in the end", c.Keys())
	}
}

func TestALinksOtherFamilyIsPartOfItThoughFoundLate(t *testing.T) {
	other := func(after, heard time.Duration) cause.Cause {
		hop := func(n byte) route.Addr { return route.AddrOf(netip.AddrFrom16([16]byte{0x3f, 0xff, 15: n})) }
		site := cause.NewSite(cause.Cell{Hop: hop(2)}, dawn.Add(after))
		site.Paths, site.Moved, site.Held = 5000, 5000, dawn.Add(heard)
		p, by := cause.NewPlace(site), func(n byte) route.Route { return route.Route{Hops: []route.Addr{hop(1), hop(n), hop(4), hop(9)}} }
		p.Add(change(by(2), by(3)), func(route.Addr) route.ASN { return asOf(addr(22)) })
		return cause.Cause{p}
	}
	pace := cause.Pace(time.Minute)
	if !pace.Together(failure, other(25*time.Second, -time.Minute)) || pace.Together(failure, other(25*time.Second, 5*time.Second)) {
		t.Error("it must be tied, unless it has answered since")
	}
}

func TestOneOriginsSilenceInAnotherASIsNoPartOfAHole(t *testing.T) {
	origin := thinned(52, time.Second, 4, via(13, 51, 52, 71), dark(13, 51))
	origin[0].Dark, origin[0].Cell.Origin = true, 7
	if cause.Pace(time.Minute).Together(hole(0, via(11, 21, 22, 91)), origin) {
		t.Error("they are one cause")
	}
}

func TestAHoleIsNoPartOfAnOlderOneWhosePartIsFoundAtThatMoment(t *testing.T) {
	older := append(hole(0, via(11, 21, 22, 91)), hole(15*time.Second, via(12, 25, 26, 91))...)
	if cause.Pace(time.Minute).Together(older, hole(16*time.Second, via(13, 51, 52, 71))) {
		t.Error("they are one cause")
	}
}
