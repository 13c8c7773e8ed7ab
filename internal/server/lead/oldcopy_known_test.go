//go:build knownissues

package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestAnOldCopyLosesWhatWasRemovedFromALongListOfItsOwn(t *testing.T) {
	all, at := bareRows(2*rollAddrs), []route.VP{"a"}
	goneBack(t, func(f *follower) { f.edit(catalog.Listing{VPs: at, Add: all}) },
		func(f *follower) { f.edit(catalog.Listing{VPs: at, Remove: all[:1]}) }).wantRowsFrom("a", 1, len(all))
}

func TestABetterCopyAtASecondLossLosesAnImportThatWasRemoved(t *testing.T) {
	afterABetterCopy(t, func(f *follower) { f.imports("a", 2) }).wantAt("a", 1)
}
