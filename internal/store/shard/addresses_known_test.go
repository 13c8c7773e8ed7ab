//go:build knownissues

package shard

import "testing"

func TestAddressesAreFreedWithTheirHistory(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	before := f.Table().Hops()
	f.load("vp", "C D E F y")
	f.untrackAt(second(10), "y")
	for day := range 40 {
		f.trace("A B x", (day+1)*24*60*60)
	}
	if after := f.Table().Hops(); after > before {
		t.Errorf("%d addresses are kept where %d are in use", after, before)
	}
}
