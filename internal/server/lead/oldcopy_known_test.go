//go:build knownissues

package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAnOldCopyLosesAVantagePointsOwnDestinationThatWasRemovedSince(t *testing.T) {
	goneBack(t, func(f *follower) {
		f.list(byHand, []route.VP{"a"}, 1, 2)
		f.catchUp()
	}, func(f *follower) { f.list(byHand, []route.VP{"a"}, -1) }).wantAt("a", 2)
}
