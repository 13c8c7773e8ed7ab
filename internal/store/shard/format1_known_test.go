//go:build knownissues

package shard

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// The path has gone home unseen when B fails again.
func TestADetourThatFormat1SawUndoneIsNoOldRoute(t *testing.T) {
	f := movedByFormat1(t, ledger.Changed, event.Undone)
	f.apply(Entry{})
	f.update(EventUpdate{ID: 7, Round: 2, Began: second(100), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	if got := f.served(&event.Event{ID: 7, Round: 2}); !strings.HasPrefix(got, "inferred_changed: A B x") {
		t.Errorf("got %q, want A B x as the old route", got)
	}
}
