package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// Release 0.5.0 panicked at the last entry, which a log of the third version may therefore end in.
func TestAnImportAtTheTimeOfAProofIsNoMove(t *testing.T) {
	for version, firstRound := range map[int]string{roster.ThirdVersion: "changed: A B C x > A * C x", roster.FourthVersion: "changed: A B C x > -"} {
		f := newFixture(t)
		f.rules = version
		f.loadAt(longBefore, "vp", "A B C x")
		f.check("x", 2, "E", 11)
		first := f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
		f.importAt("A * C x", 11, 12)
		f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
		f.trace("A B C x", 30)
		f.apply(Entry{Now: second(60)})
		f.update(EventUpdate{ID: 1, Round: 2, Began: second(60), Left: []route.Addr{addr("B")}, Moves: []Move{f.moves(ledger.Changed, "x")}})
		f.want([]any{f.served(first), f.Event(1).Account(f.VP("vp")).State(0)}, "["+firstRound+" inferred_changed]")
	}
}
