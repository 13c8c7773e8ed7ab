//go:build knownissues

package shard

import "testing"

func TestStarsAreSetAsideThoughALaterImportCameFirst(t *testing.T) {
	wantWholeAfterImports(t, lateStars()[:1], lateStars()[1:])
}
