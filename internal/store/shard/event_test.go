package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func detourOf(old, next string) []detour.Detour {
	d, _ := detour.Traced("", reached(old), reached(next), nil)
	return []detour.Detour{d}
}

// failB sets up event 1: B is replaced by E at second 10. x is traced, y checked, z inferred and w pending.
func failB(t *testing.T) (*fixture, *event.Event) {
	f := newFixture(t)
	f.loadAt(longBefore, "vp", "A B C x", "A B C y", "A B C D z", "A B C w", "A v")
	c := f.trace("A E C x", 10).Change
	f.check("y", 2, "E", 11)
	f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 1}}, Events: []EventUpdate{{
		ID: 1, Round: 1, Began: second(10), Left: reached("B").Hops, Detours: detourOf("A B C x", "A E C x"),
		Moves: []Move{f.moves(ledger.Pending, "x y z w"), f.moves(ledger.Changed, "x y"), f.moves(ledger.InferredChanged, "z")},
	}}})
	return f, &event.Event{ID: 1, Round: 1, FirstSeen: second(10), Began: second(10)}
}

func lookup(events ...*event.Event) func(event.ID) *event.Event {
	return func(id event.ID) *event.Event {
		return events[slices.IndexFunc(events, func(e *event.Event) bool { return e.ID == id })]
	}
}

// served lists the first event's paths. A question mark follows a predicted route.
func (f *fixture) served(events ...*event.Event) string {
	l, err := f.Ledger(events[0].ID, events[0].Round)
	f.ok(err)
	show := func(s Served) string { return spell(s.Route) + [...]string{"-", "", "?"}[s.Evidence] }
	var lines []string
	dests := slices.Collect(routeset.Dests(l.Account(f.VP("vp")).In()))
	f.ok(f.EventPaths(EventView{Event: events[0], Ledger: l, Lookup: lookup(events...)}, f.VP("vp"), dests, func(p EventPath) {
		lines = append(lines, fmt.Sprint(p.State, ": ", show(p.Old), " > ", show(p.New)))
	}))
	return strings.Join(lines, "; ")
}

func (f *fixture) stalenesses(dests string) (all []Staleness) {
	for _, d := range strings.Fields(dests) {
		all = append(all, f.VP("vp").Staleness(f.dest(d), f.VP("vp").Heard))
	}
	return all
}

const servedB = "changed: A B C x > A E C x; changed: A B C y > A E C y?; inferred_changed: A B C D z > A E C D z?; "

func TestEventServesMeasuredAndPredictedRoutes(t *testing.T) {
	f, e := failB(t)
	f.want(f.served(e), servedB+"pending: A B C w > -")
	f.trace("A E C x", 12)
	f.want(f.stalenesses("x y z w v"), "[fresh doubted suspected suspected fresh]")
	guess := f.Prediction(f.VP("vp"), f.dest("y"))
	f.want([]any{spell(guess.Route), guess.CheckedTTL, f.current("y")}, "[A E C y 2 A B C y]")

	e.FirstSeen, e.Began = second(11), second(11) // another shard's later sighting opened it
	f.want(f.served(e), servedB+"pending: A B C w > -")

	f.check("y", 2, "F", 12)
	f.want(f.Prediction(f.VP("vp"), f.dest("y")).Evidence == NotKnown, "true")
}

func TestSecondEventStartsFromTheFirstOnesPrediction(t *testing.T) {
	f, first := failB(t)
	next := &event.Event{ID: 2, Round: 1, FirstSeen: second(60), Began: second(60)}
	c := f.trace("A F C x", 60).Change
	f.check("y", 2, "F", 61)
	f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 2}}, Events: []EventUpdate{{
		ID: 2, Round: 1, Began: next.Began, Detours: detourOf("A E C x", "A F C x"), Moves: []Move{f.moves(ledger.Changed, "x y")},
	}}})
	f.want(f.served(next, first), "changed: A E C x? > A F C x; changed: A E C y? > A F C y?")
	f.want(f.served(first, next), servedB+"pending: A B C w > -")
	f.want(spell(f.Prediction(f.VP("vp"), f.dest("y")).Route), "A F C y")
}

func TestUndoneEventMovesToRowsAndKeepsItsRecord(t *testing.T) {
	f, e := failB(t)
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.want(f.stalenesses("x z w"), "[suspected suspected suspected]")
	f.trace("A B C x", 100)
	f.check("z", 2, "B", 100)
	f.check("w", 2, "B", 100)
	f.want(f.stalenesses("x z w"), "[fresh fresh fresh]")

	f.apply(Entry{Now: second(1000)})
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.restart()
	e.Closed = second(90)
	f.want([]any{len(f.Events()), f.served(e)}, "[0 "+servedB+"undone: A B C w > -]")
	summary, err := f.Summary(1, 0)
	f.ok(err)
	f.want([]int{summary.Counts.Total(), summary.Counts.Reported(), summary.Reporting}, "[4 3 1]")
}

func TestADetourThatTheNextRoundOnlyConfirmsIsInDoubtAfterThatToo(t *testing.T) {
	f, _ := failB(t)
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.trace("A E C x", 110)
	f.update(EventUpdate{ID: 1, Round: 2, Moves: []Move{f.moves(ledger.Changed, "x y")}})
	f.trace("A E C x", 111)
	f.want(f.stalenesses("x"), "[fresh]")
	f.update(EventUpdate{ID: 1, Round: 2, Close: event.Undone})
	f.check("z", 2, "B", 112)
	f.want(f.stalenesses("x z"), "[suspected fresh]")
}

func TestATraceFromBeforeTheUndoDoesNotMakeTheDetourCurrent(t *testing.T) {
	f, _ := failB(t)
	f.apply(Entry{Now: second(60)})
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.trace("A E C x", 50)
	f.want(f.stalenesses("x"), "[suspected]")
	f.trace("A B C x", 110)
	f.want(f.stalenesses("x"), "[fresh]")
}

func TestSettledEventLeavesInferredRoutesSuspect(t *testing.T) {
	f, _ := failB(t)
	f.trace("A E C x", 12)
	f.apply(Entry{Now: second(1810), Heard: []Heard{{VP: "vp", At: second(1810)}}})
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Offline, "w"), f.moves(ledger.Budget, "v")}, Close: event.Settled})
	f.want([]any{f.stalenesses("x z w v"), f.Event(1).Counts[ledger.Superseded]}, "[[fresh suspected suspected suspected] 2]")
}

func TestAnUndoneEventsDetourIsNotTheNextOnesOldRoute(t *testing.T) {
	f, first := failB(t)
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	first.Status, first.Closed = event.Undone, second(90)
	next := &event.Event{ID: 2, Round: 1, FirstSeen: second(200), Began: second(200)}
	f.check("x", 2, "E", 200)
	f.update(EventUpdate{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}})
	f.want(f.served(next, first), "changed: A B C x > A E C x?")
}

func TestEachRoundHasItsOwnLedger(t *testing.T) {
	f, e := failB(t)
	f.update(EventUpdate{ID: 1, Round: 2, Moves: []Move{f.moves(ledger.Changed, "x")}})
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Changed, "v")}})
	e.Round, e.Began = 2, second(200)
	f.want(f.served(e), "inferred_changed: A B C x > A E C x?")
	then, err := f.SummaryAt(1, second(10))
	f.ok(err)
	f.want([]int{then.Round, then.Counts.Total()}, "[1 4]")

	f.update(EventUpdate{ID: 1, Round: 2, Close: event.Merged})
	f.want([]int{len(f.Events()), len(f.VP("vp").Ledgers())}, "[0 0]")
}

func (f *fixture) zoneAccount(vp route.VP, dest string, at int) map[string]int {
	rule, _, err := f.ZoneRule(f.VP("vp"), f.dest(dest), second(at))
	f.ok(err)
	acc, err := f.ZoneAccount(f.VP(vp), rule)
	f.ok(err)
	counts := map[string]int{}
	for state, n := range acc.Counts() {
		if n > 0 {
			counts[ledger.State(state).String()] = n
		}
	}
	return counts
}

func TestZoneAccountCoversThePathsOfItsTime(t *testing.T) {
	f, _ := failB(t)
	f.want(f.zoneAccount("vp", "x", 10), "map[changed:2 inferred_changed:1 pending:1]")

	c := f.trace("A B F w", 20).Change
	f.trace("A B G y", 21)
	f.want(f.zoneAccount("vp", "w", 20), "map[changed:1 pending:3]")
	f.decide(Decisions{Fates: []Fate{{c.Key, NotSpreading, 0}}})
	f.want(f.zoneAccount("vp", "w", 20), "map[changed:1 not_spreading:3]")
}

func TestPrivateHopPullsInNoOtherVantagePoint(t *testing.T) {
	f := newFixture(t)
	for _, vp := range []route.VP{"vp", "other"} {
		f.load(vp, "192.168.1.1 10.0.0.1 A x", "192.168.1.1 10.0.0.1 A y")
	}
	f.trace("192.168.1.1 10.0.0.2 A x", 1)
	f.want([]any{f.zoneAccount("vp", "x", 1), f.zoneAccount("other", "x", 1)}, "[map[changed:1 pending:1] map[]]")
	f.trace("192.168.1.1 10.0.0.2 B x", 2)
	f.want(f.zoneAccount("other", "x", 2), "map[pending:2]")
}

func TestAReplyFromBeforeTheOldRouteProvesNoMoveFromIt(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.check("x", 2, "B", 10)
	c := f.trace("A E C x", 14).Change
	f.decide(Decisions{Fates: []Fate{{c.Key, Undo, 0}}})
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(12), Moves: []Move{f.moves(ledger.Changed, "x")}})
	f.want(f.Event(1).Counts[ledger.Changed], "0")
}

func TestAPredictionRestsOnNoProbeThatATraceHasOverruled(t *testing.T) {
	f, _ := failB(t)
	f.trace("A B C y", 20)
	f.want(f.Prediction(f.VP("vp"), f.dest("y")).CheckedTTL, "0")
}

func TestAnEarlierEventsProofProvesNoSecondMove(t *testing.T) {
	f, _ := failB(t)
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(15), Moves: []Move{f.moves(ledger.Changed, "y")}})
	f.want(f.Event(2).Counts[ledger.Changed], "0")
}

func TestAPathThatCameBackIsNotCurrentWhileItsEventIsOpen(t *testing.T) {
	f, _ := failB(t)
	back := f.trace("A B C x", 20).Change
	f.decide(Decisions{Fates: []Fate{{back.Key, Undo, 1}}})
	f.want(f.stalenesses("x"), "[suspected]")
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.want(f.stalenesses("x"), "[fresh]")
}
