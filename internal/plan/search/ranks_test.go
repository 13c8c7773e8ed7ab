package search

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

// hops spells a hop for each letter, and silence for a star.
func hops(letters string) (all []route.Addr) {
	for _, c := range []byte(letters) {
		if all = append(all, route.Silent); c != '*' {
			all[len(all)-1] = route.AddrOf(netip.AddrFrom4([4]byte{240, 0, 0, c}))
		}
	}
	return all
}

func searchBy(letters string) (*Search, *zone) {
	e, z := &Search{}, &zone{hops: hops(letters)}
	e.begin(z)
	return e, z
}

func TestACandidateIsCheckedWhereItsMoveWouldShow(t *testing.T) {
	left := &zone{hops: hops("cde"), ground: crossesZone}
	ways := &zone{hops: hops("be"), ground: crossesEnds, level: true}
	silent := &zone{hops: hops("be"), ground: crossesEnds}
	for _, c := range []struct {
		zone         *zone
		route        string
		crossed, ttl int
	}{
		{left, "abcdef", 3, 5}, {left, "abcxyf", 1, 3}, {left, "xydef", 2, 4}, {left, "abxyf", 0, 0},
		{ways, "abxyef", 2, 4}, {ways, "abx*ef", 2, 3}, {ways, "abxyz", 1, 3},
		{silent, "ab**ef", 2, 5}, {silent, "xyef", 1, 3},
	} {
		if crossed, ttl := c.zone.aim(route.Route{Hops: hops(c.route)}); crossed != c.crossed || ttl != c.ttl {
			t.Errorf("%s crosses %d hops and is checked at %d, want %d and %d", c.route, crossed, ttl, c.crossed, c.ttl)
		}
	}
}

func TestRanksStartFromTheShareCrossedAndFollowTheirChecks(t *testing.T) {
	e, z := searchBy("cde")
	one, two, all := e.yieldOf(z.key(1, false)), e.yieldOf(z.key(2, false)), e.yieldOf(z.key(3, false))
	if one.chance() >= two.chance() || two.chance() >= all.chance() {
		t.Fatalf("one, two and three hops begin at %v, %v and %v", one.chance(), two.chance(), all.chance())
	}
	for range 4 {
		one.look()(1)
		all.look()
	}
	if one.chance() <= all.chance() {
		t.Errorf("four hits give %v, and four misses %v", one.chance(), all.chance())
	}
}

// A rank in which one path in four has moved must not be given up after a short run of misses.
func TestARanksMissesCountOnce(t *testing.T) {
	e, z := searchBy("cd")
	own := &yield{above: e.yieldOf(z.key(2, false)), share: 1}
	for range 20 {
		own.look()
	}
	if own.chance() < worthLooking {
		t.Errorf("twenty misses leave %v", own.chance())
	}
}

// One check in fifty meets a stale import, in any rank.
func TestARankWhoseHitsAreTakenBackIsGivenUp(t *testing.T) {
	e, z := searchBy("cd")
	own := &yield{above: e.yieldOf(z.key(2, false)), share: 1}
	var hits []func(int)
	for i := range 200 {
		if hit := own.look(); i%50 == 0 {
			hit(1)
			hits = append(hits, hit)
		}
	}
	before := own.chance()
	for _, hit := range hits {
		hit(-1)
	}
	if before < worthLooking || own.chance() >= worthLooking || own.above.hits != 0 {
		t.Errorf("its chance went from %v to %v, and its zone keeps %d hits", before, own.chance(), own.above.hits)
	}
}
