package cause_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

func border(near, far byte) cause.Mark {
	return cause.Mark{Border: atlas.BorderOf(asOf(addr(near)), asOf(addr(far)))}
}

// dead returns a link that has answered, and that all its paths have left at once.
func dead(hop byte, old, next route.Route) cause.Cause {
	c := emptied(hop, 0, old, next)
	c[0].Held = dawn.Add(-time.Second)
	for range 7 {
		c[0].Add(change(old, next), asOf)
	}
	return c
}

var traffic = cause.Traffic{border(11, 21): 1_000_000, border(21, 41): 8000, border(21, 61): 8000, border(11, 51): 1_000_000}

func TestTheRootIsTheBorderThatLostAFairShareOfItsPaths(t *testing.T) {
	old, next := via(11, 21, 22, 41, 91), via(11, 51, 52, 91)
	if parts := thinned(22, 0, 7, old, next).Divide(traffic); len(parts) > 0 {
		t.Errorf("seven traces give the root %v", parts[0].Root)
	}
	// The same paths have left two hops in a row.
	parts := append(thinned(22, 0, 8, old, next), thinned(41, 0, 8, old, next)...).Divide(traffic)
	if len(parts) != 1 || parts[0].Root != border(21, 41) || parts[0].Share > 0.6 {
		t.Errorf("the parts are %+v", parts)
	}
}

func TestTwoRootsAreApartUnlessOneFaultCanExplainBoth(t *testing.T) {
	link := dead(24, via(11, 23, 24, 28, 81), via(11, 23, 25, 28, 81))
	for name, c := range map[string]struct {
		other cause.Cause
		apart bool
	}{
		"a link of its AS":     {dead(27, via(11, 26, 27, 29, 71), via(11, 26, 25, 29, 71)), false},
		"a link of another AS": {dead(53, via(11, 52, 53, 55, 71), via(11, 52, 54, 55, 71)), true},
		"a session of its AS":  {thinned(22, 0, 8, via(11, 21, 22, 41, 91), via(11, 51, 52, 91)), true},
		"a hole in another AS": {slices.Repeat(hole(time.Second, via(11, 61, 62, 91)), 8), true},
	} {
		parts := slices.Concat(link, c.other).Divide(traffic)
		if len(parts) != 2 || cause.Pace(time.Minute).Apart(parts[0], parts[1], 0.3, 1000) != c.apart {
			t.Errorf("%s: want two parts, and apart to be %t", name, c.apart)
		}
	}
}

func TestARippleIsAtAnEndOfALostBorderAndHasItsOrigins(t *testing.T) {
	origins := func(from, to int) cause.Origins {
		set := cause.Origins{}
		for o := from; o < to; o++ {
			set[atlas.Origin(o)] = true
		}
		return set
	}
	lost := dead(22, via(11, 21, 22, 41, 91), via(11, 51, 52, 91)).Divide(traffic)[0]
	atEnd, elsewhere := [2]route.Route{via(11, 25, 26, 61, 91), via(11, 25, 27, 71, 91)}, [2]route.Route{via(81, 26, 61, 91), via(81, 26, 62, 91)}
	for name, c := range map[string]struct {
		way     [2]route.Route
		origins cause.Origins
		after   time.Duration
		want    cause.Kinship
	}{
		"many of its origins": {atEnd, origins(1, 20), 0, cause.Plain},
		"one of them":         {atEnd, origins(1, 2), 0, cause.Likely},
		"other origins":       {atEnd, origins(200, 220), 0, cause.Unrelated},
		"another place":       {elsewhere, origins(1, 20), 0, cause.Unrelated},
		"two minutes later":   {atEnd, origins(1, 20), 2 * time.Minute, cause.Unrelated},
	} {
		side := thinned(26, c.after, 8, c.way[0], c.way[1])
		side[0].Moved, side[0].Origins = 2000, c.origins
		if got := cause.Pace(time.Minute).Ripple(side, lost, origins(1, 100), 10_000); got != c.want {
			t.Errorf("%s: the kinship is %d, want %d", name, got, c.want)
		}
	}
}

func TestPacketsThatVanishBehindATunnelAreOneHole(t *testing.T) {
	first := thinned(22, 0, 8, via(11, 21, 22, 41, 91), dark(11, 21, 28))
	for last, one := range map[byte]bool{29: true, 58: false} {
		other := thinned(26, 20*time.Second, 8, via(12, 25, 26, 61, 81), dark(12, 25, last))
		if cause.Pace(time.Minute).Together(first, other) != one {
			t.Errorf("with %d as its last hop, want one cause to be %t", last, one)
		}
	}
}

func TestANewBorderExplainsOnlyPathsThatComeToIt(t *testing.T) {
	old, next := via(11, 21, 22, 41, 91), via(11, 21, 61, 91)
	drawn := cause.NewPlace(thinned(22, 0, 1, old, next)[0].Site, border(21, 61).Reversed())
	for range 4 {
		drawn.Add(change(old, next), asOf)
		drawn.Add(change(via(11, 21, 22, 51, 81), via(11, 21, 61, 81)), asOf)
	}
	chance := thinned(26, 0, 8, via(12, 25, 26, 41, 91), via(12, 25, 71, 91))
	again := thinned(62, 0, 8, via(11, 21, 61, 62, 91), via(11, 21, 61, 63, 91))
	chance[0].Moved = 20
	peering := append(cause.Cause{drawn}, chance...)
	parts := peering.Divide(cause.Traffic{})
	if !chance.Avoids(parts, asOf) || again.Avoids(parts, asOf) {
		t.Error("only the paths that never cross it avoid it")
	}
	for origin, strangers := range map[atlas.Origin]int{atlas.OriginOf(addr(91), asOf(addr(91))): 0, 7: 1} {
		if chance[0].Cell.Origin = origin; len(peering.Strangers(parts, asOf)) != strangers {
			t.Errorf("with origin %d, want %d strangers", origin, strangers)
		}
	}
	if core := peering.Core(parts); len(core) != 1 || core[0] != drawn {
		t.Error("a site that is there by chance can draw others in")
	}
}

// The sessions of a border can each be dead at the first look, as a failed link is.
func TestALateLinkGoesToTheEventOfItsBorderRatherThanOfItsAS(t *testing.T) {
	link := dead(24, via(11, 23, 24, 28, 81), via(11, 23, 25, 28, 81))
	sessions := dead(22, via(11, 21, 22, 41, 91), via(11, 51, 52, 91)).Divide(traffic)[0]
	for after, want := range map[time.Duration]bool{time.Second: false, 8 * time.Second: true} {
		other := dead(27, via(11, 26, 27, 42, 91), via(11, 51, 52, 91))[0]
		other.Paths, other.Moved, other.Seen = 500, 500, dawn.Add(after)
		parts := slices.Concat(link, cause.Cause{other}).Divide(traffic)
		if pace := cause.Pace(time.Minute); pace.Claims(sessions, other, parts) != want || pace.Claims(sessions, link[0], parts) {
			t.Errorf("%v after the link, want the border to claim it: %t", after, want)
		}
	}
}
