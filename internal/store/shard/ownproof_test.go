package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func (f *fixture) stateIn1(dest string) ledger.State {
	return f.Event(1).Account(f.VP("vp")).State(f.dest(dest))
}

func TestTheProofOfAnImportedMoveIsThePathsOwnProbe(t *testing.T) {
	for name, ask := range map[string]func(*fixture){
		"a check": func(f *fixture) { f.check("z", 2, "E", 30) },
		"a trace": func(f *fixture) { f.trace("A E C D z", 30) },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := failB(t)
			f.importAt("A E C D z", 20, 21)
			f.label(ledger.Changed, "z")
			f.want(f.stateIn1("z"), "inferred_changed")
			ask(f)
			f.label(ledger.Changed, "z")
			f.want(f.stateIn1("z"), "changed")
			f.want(f.Event(1).account(f.VP("vp")).proof(f.dest("z")).seen.At.Sub(start), "30s")
		})
	}
}

func TestSilenceThatRationsCanExplainIsNoProof(t *testing.T) {
	for _, c := range []struct {
		old       route.Route
		new, want string
	}{
		{reached("A B C x"), "A", "changed"},
		{reached("A B C x"), "", "inferred_changed"},
		{routetest.Ending("A B C", route.Gap), "A", "inferred_changed"},
		{routetest.Ending("A B C", route.Gap), "A E", "changed"},
	} {
		f := newFixture(t)
		old := record("vp", "A B C x", longBefore)
		old.Trace.Route = c.old
		f.apply(Entry{Now: start, Records: []route.Record{old}})
		for _, at := range []int{10, 12} {
			f.traceOf("x", route.Trace{Route: routetest.Ending(c.new, route.Dark), At: second(at)})
		}
		f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
		f.want(f.stateIn1("x"), c.want)
	}
}

func TestAnImportThatOnlyDatesAStoredRouteIsNoProof(t *testing.T) {
	for _, imports := range [][]string{{"A E C x"}, {"A E C x", "A F C x"}, {"A F C x", "A F C x"}} {
		f, _ := failB(t)
		f.trace("A E C x", 12)
		f.undo(1, 1, 30)
		f.apply(Entry{Now: second(100)})
		f.update(EventUpdate{ID: 1, Round: 2, Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
		claim := EventUpdate{ID: 1, Round: 2, Moves: []Move{f.moves(ledger.Changed, "x")}}
		for i, way := range imports {
			f.importAt(way, 110+2*i, 111+2*i)
		}
		f.restart()
		f.update(claim)
		f.want(f.stateIn1("x"), "inferred_changed")
		if len(imports) > 1 {
			continue // a change from one detour to another is not the round's move
		}
		f.trace("A E C x", 120)
		f.update(claim)
		f.want(f.stateIn1("x"), "changed")
		f.want(f.Event(1).account(f.VP("vp")).proof(f.dest("x")).seen.At.Sub(start), "2m0s")
	}
}
