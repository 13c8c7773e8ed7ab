package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

// x goes from B to E, is checked at F when E fails too, and is then home again.
func TestAnImportedReturnIsNotTheNewRouteOfADetoursFailure(t *testing.T) {
	served := func(back func(*fixture)) string {
		f, _ := failB(t)
		f.check("x", 2, "F", 31)
		second := f.open(2, 30, "E", f.moves(ledger.Changed, "x"))
		back(f)
		return f.served(second)
	}
	traced := served(func(f *fixture) { f.trace("A B C x", 60) })
	if imported := served(func(f *fixture) { f.importAt("A B C x", 60, 61) }); imported != traced {
		t.Errorf("after a trace of the return, the path is %q, but after an import of it %q", traced, imported)
	}
}
