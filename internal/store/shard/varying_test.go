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

func TestAWayThatOneVantagePointHasLostIsDoubtedAndVariesNoMoreThere(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A P x", "A Q y", "B P z")
	way := Way{VP: "vp", Hop: addr("P"), After: addr("A"), Lost: true}
	f.decide(Decisions{Ways: []Way{way}})
	f.decide(Decisions{Varying: reached("P Q").Hops})
	f.restart()
	f.want(f.stalenesses("x y z"), "[suspected fresh fresh]")
	f.want(f.trace("A Q x", 5).Change != nil, "true")
	way.Lost = false
	f.decide(Decisions{Ways: []Way{way}})
	f.want(f.trace("A P y", 6).Change != nil, "false")
}
