//go:build knownissues

package catalog

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/codec"
)

func TestAListLeavesARowThatWasAlsoAddedByHandBeforeTheUpgrade(t *testing.T) {
	s := New()
	record, _ := codec.Marshal(map[int][]string{4: {"10.0.0.1"}})
	s.Do(&Entry{Swap: &Swap{Key: ListKey, New: record}})
	s.Do(listing("10.0.0.1"))
	if got, _ := play(t, s, "list -10.0.0.1"); got == "" {
		t.Error("it was removed")
	}
}
