package shard

import "testing"

func TestABalancersShorterWayIsHeldAgainstTheHopsThatItShifts(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A * P R x")
	f.decide(Decisions{Varying: reached("P Q").Hops})
	f.trace("A Q R x", 1)
	if got := f.question("x"); len(got) == 0 {
		t.Error("the stored route has P and R at TTLs 3 and 4, which a trace contradicts, and nothing is in doubt")
	}
}
