//go:build knownissues

package lead

import "testing"

func TestAnOldCopyLosesALargeRemovalOfWhichOnePathWasImportedAgain(t *testing.T) {
	if n := afterALargeRemoval(t, rollAddrs+2, func(f *follower) { f.imports("a", 1) }); n > 2*rollAddrs-1 {
		t.Errorf("it tracks %d paths", n)
	}
}

func TestABetterCopyAtASecondLossLosesAnImportThatWasRemoved(t *testing.T) {
	afterABetterCopy(t, func(f *follower) { f.imports("a", 2) }).wantAt("a", 1)
}
