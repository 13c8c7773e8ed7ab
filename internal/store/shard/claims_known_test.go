//go:build knownissues

package shard

import "testing"

func TestAZonesUnprobedPathsAreNotCalledUnchanged(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	f.decide(Decisions{Fates: []Fate{{f.trace("A E C x", 10).Change.Key, Correction, 0}}})
	f.want(f.zoneAccount("vp", "x", 10)["inferred_unchanged"], "0")
}
