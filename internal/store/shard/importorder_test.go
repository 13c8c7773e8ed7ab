package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func (f *fixture) importAt(hops string, traced, saved int) {
	f.apply(Entry{Now: second(saved), Records: []route.Record{record("vp", hops, traced)}})
}

func TestAnImportedDetourIsInDoubtWhetherItIsSavedBeforeTheUndoOrAfter(t *testing.T) {
	// The paths are changed, inferred, pending, in no ledger, and new.
	for _, hops := range []string{"A E C y", "A E C D z", "A E C w", "A E v", "A E C u"} {
		for _, saved := range []int{59, 72} {
			f, _ := failB(t)
			dest := hops[len(hops)-1:]
			if saved > 60 {
				f.undo(1, 1, 60)
			}
			if f.importAt(hops, 58, saved); saved < 60 {
				f.undo(1, 1, 60)
			}
			f.restart()
			if q := f.VP("vp").Question(f.dest(dest)); !q.TTLs.Has(2) || !q.Untraced {
				t.Errorf("%s, saved at %d: the question is %+v", hops, saved, q)
			}
		}
	}
}

func TestAnImportedDetourIsInDoubtLongAfterItsRoundHasLeftMemory(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 60)
	for at := 1000; at < 5000; at += 1000 {
		f.check("x", 1, "A", at)
	}
	f.importAt("A E v", 58, 4001)
	f.want(f.stalenesses("v"), "[suspected]")
}

func TestAPackOfFirstRoutesFromAnUndoneRoundIsInDoubt(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 60)
	f.apply(Entry{Now: second(72), Pack: packOf(record("vp", "A E C u", 58))})
	f.want(f.stalenesses("u"), "[suspected]")
}

func TestAnImportFromBeforeAReportLiftsNoneOfItsDoubt(t *testing.T) {
	f, _ := failB(t)
	f.importAt("A F C D z", 5, 20)
	f.want(f.question("z"), "[1 2 3 4 5]")
}

func TestAnImportedDetourIsARoundsNewRouteAndNeverItsOld(t *testing.T) {
	for name, back := range map[string]func(*fixture){
		"a check finds it back": func(f *fixture) { f.check("z", 2, "B", 50) },
		"a trace finds it back": func(f *fixture) { f.trace("A B C D z", 50) },
	} {
		t.Run(name, func(t *testing.T) {
			f, e := failB(t)
			f.importAt("A E C D z", 20, 21)
			back(f)
			f.label(ledger.Changed, "z")
			f.undo(1, 1, 60)
			f.want(f.served(e), "changed: A B C x > A E C x; changed: A B C y > A E C y?; inferred_changed: A B C D z > A E C D z; undone: A B C w > -")
		})
	}
}

func TestAReturnFromAnImportProvesNoMove(t *testing.T) {
	for _, traced := range []bool{false, true} {
		f := newFixture(t)
		f.load("vp", "A B C x")
		f.importAt("A B G x", 20, 21)
		if f.check("x", 3, "C", 50); traced {
			f.trace("A B C x", 51)
		}
		f.want(f.served(f.open(1, 10, "B", f.moves(ledger.Changed, "x"))), "inferred_changed: A B C x > -")
	}
}

func TestAnImportedDetourOfAnUndoneRoundIsNotTheNextOnesOldRoute(t *testing.T) {
	for _, saved := range []int{59, 72} {
		f, _ := failB(t)
		if saved > 60 {
			f.undo(1, 1, 60)
		}
		if f.importAt("A E C D z", 58, saved); saved < 60 {
			f.undo(1, 1, 60)
		}
		f.want(f.served(f.open(2, 100, "D", f.moves(ledger.InferredChanged, "z"))), "inferred_changed: A B C D z > -")
	}
}
