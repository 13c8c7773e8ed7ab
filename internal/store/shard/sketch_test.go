package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watched"
)

// newSketched has the route A B C x, of which only B was probed, and none to y.
func newSketched(t *testing.T) *fixture {
	f, vps := newFixture(t), []route.VP{"vp"}
	f.apply(Entry{Now: start, AddVPs: vps, Tracking: &Tracking{VPs: vps, Add: []route.Addr{addr("x"), addr("y")}}})
	f.sketch("x", "A B C x", 1)
	return f
}

func (f *fixture) sketch(dest, hops string, at int) {
	f.decide(Decisions{Sketches: []Sketch{{VP: "vp", Dest: f.dest(dest), Route: reached(hops), At: second(at), Probed: ttlSet(2)}}})
}

func TestASketchSaysWhichHopsWereProbedThroughRestartsAndChanges(t *testing.T) {
	f := newSketched(t)
	labelled := func() {
		t.Helper()
		f.restart()
		got, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(2))
		f.ok(err)
		f.want([]bool{got.Sketch, got.Details[0].Carried, got.Details[1].Carried, got.Details[2].Carried}, "[true true false true]")
	}
	labelled()
	f.want(f.VP("vp").Routes.Source(f.dest("x")) == routeset.Sketched, "true")
	f.want(f.trace("A B D x", 5).Change.OldSketch, "true")
	labelled()
	f.want(f.VP("vp").Routes.Source(f.dest("x")) == routeset.Probed, "true")
}

func TestASketchNeverReplacesARoute(t *testing.T) {
	f := newSketched(t)
	f.trace("A B y", 2)
	f.sketch("y", "A C y", 3)
	f.sketch("x", "A C x", 3)
	f.want([]any{f.current("x"), f.current("y")}, "[A B C x A B y]")
}

func TestAReplyOnAPathWithNoRouteIsSavedAsItsLastCheck(t *testing.T) {
	f := newSketched(t)
	f.apply(Entry{Heard: []Heard{{VP: "vp", At: second(6), Doing: watched.Watching}}})
	f.check("y", 2, "B", 7)
	f.restart()
	measured, checked := f.VP("vp").Routes.Times(f.dest("y"))
	f.want([]any{measured == 0, checked == second(7), f.VP("vp").Routes.Unrouted().GetCardinality()}, "[true true 1]")
}

func TestAnEventSaysThatAnOldRouteWasASketch(t *testing.T) {
	f := newSketched(t)
	labelled := func() {
		t.Helper()
		f.restart()
		var old Served
		f.ok(f.EventPaths(EventView{Ledger: f.Event(1)}, f.VP("vp"), []routeset.Dest{f.dest("x")}, func(p EventPath) { old = p.Old }))
		f.want([]any{spell(old.Route), old.Sketch}, "[A B C x true]")
	}
	f.decide(Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Began: second(60), Moves: []Move{{VP: "vp", To: ledger.InferredChanged, Paths: f.paths("x")}}}}})
	labelled()
	f.trace("A E x", 65)
	labelled()
	f.decide(Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Close: event.Undone}}})
	labelled()
}

func TestASketchThatWasBegunBeforeAnUndoIsNotCurrent(t *testing.T) {
	for began, want := range map[int]string{50: "[suspected]", 110: "[fresh]"} {
		f, _ := failB(t)
		f.apply(Entry{Tracking: &Tracking{Add: []route.Addr{addr("u")}}})
		f.undo(1, 1, 60)
		f.decide(Decisions{Sketches: []Sketch{{VP: "vp", Dest: f.dest("u"), Route: reached("A E C u"), Began: second(began), At: second(120), Probed: ttlSet(3)}}})
		f.want(f.stalenesses("u"), want)
	}
}
