package shard

import "testing"

func TestAHopThatNoLongerVariesIsForgotten(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B v")
	f.decide(Decisions{Varying: reached("A B").Hops})
	f.want(len(f.varying), "2")
	f.apply(Entry{Now: f.Now().Add(VariesFor + sweepEvery)})
	f.want(len(f.varying), "0")
}
