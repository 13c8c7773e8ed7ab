package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAfterAnOutageAPathIsCurrentOnlyOnceItsEndAnswers(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.apply(Entry{Now: second(300)})
	f.update(EventUpdate{ID: 1, Round: 1, Holes: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	f.undo(1, 1, 360)
	f.restart()
	f.check("x", 1, "A", 361)
	f.want(f.question("x"), "[4]")
	f.check("x", 4, "x", 362)
	f.want(f.question("x"), "[]")
}

// importOutage imports a traceroute of x that ends in stars, and returns how many hops its route then has.
func (f *fixture) importOutage() int {
	stars := route.Trace{Route: routetest.Ending("A B", route.Gap), At: second(10)}
	f.apply(Entry{Now: second(11), Records: []route.Record{{VP: "vp", Dest: reached("x").Hops[0], Trace: stars}}})
	r, _ := f.VP("vp").Routes.Route(f.dest("x"), nil)
	return len(r.Hops)
}

func TestAnImportThatEndsInStarsDoesNotCutAProbedRouteShort(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A B C x", 5)
	rows := f.historyRows()
	f.want([]int{f.importOutage(), f.historyRows() - rows}, "[4 1]")
}

func TestAnImportThatEndsInStarsDoesNotCutAnImportedRouteShort(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.check("x", 4, "x", 5)
	f.want(f.importOutage(), "4")
}

func TestRepeatingAnImportThatFellShortChangesNoPastRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A B C x", 5)
	f.importOutage()
	f.trace("A D x", 20)
	f.importOutage()
	then, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(15))
	f.want([]any{len(then.Route.Hops), err}, "[4 <nil>]")
}

func TestAnUnprobedRouteOutlastsAnImportOfStarsOnlyWhileAnEventHoldsIt(t *testing.T) {
	for held, hops := range map[bool]string{false: "2", true: "4"} {
		f := newFixture(t)
		f.load("vp", "A B C x", "A B C y")
		if f.check("y", 4, "y", 5); held {
			f.update(EventUpdate{ID: 1, Round: 1, Holes: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
		}
		f.want(f.importOutage(), hops)
	}
}

func TestACheckedRouteOutlastsAWholeImportAndThenOneOfStars(t *testing.T) {
	for _, way := range []string{"A B C x", "A B D x"} {
		f := newFixture(t)
		f.load("vp", "A B C x")
		f.check("x", 4, "x", 5)
		whole := route.Trace{Route: reached(way), At: second(8)}
		f.apply(Entry{Now: second(9), Records: []route.Record{{VP: "vp", Dest: reached("x").Hops[0], Trace: whole}}})
		f.restart()
		f.want(f.importOutage(), "4")
	}
}

// lateStars are a whole traceroute of x, and then an earlier one that ends in stars.
func lateStars() []route.Record {
	return []route.Record{
		{VP: "vp", Dest: addr("x"), Trace: route.Trace{Route: reached("A B C x"), At: second(12)}},
		{VP: "vp", Dest: addr("x"), Trace: route.Trace{Route: routetest.Ending("A B", route.Gap), At: second(10)}},
	}
}

func wantWholeAfterImports(t *testing.T, batches ...[]route.Record) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A B C x", 5)
	for _, records := range batches {
		f.apply(Entry{Now: second(13), Records: records})
	}
	then, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(11))
	f.want([]any{len(then.Route.Hops), err}, "[4 <nil>]")
}

func TestStarsAreSetAsideWhereverTheyStandInABatch(t *testing.T) {
	wantWholeAfterImports(t, lateStars())
}

func TestStarsAreSetAsideThoughALaterImportCameFirst(t *testing.T) {
	wantWholeAfterImports(t, lateStars()[:1], lateStars()[1:])
}

func TestAProbedPathsHistoryIsTheSameInAnyOrderOfBatches(t *testing.T) {
	stars := func(hops string, at int) route.Trace {
		return route.Trace{Route: routetest.Ending(hops, route.Gap), At: second(at)}
	}
	traces := []route.Trace{stars("A B", 6), stars("A", 7), stars("E", 8), {Route: reached("A D x"), At: second(12)}}
	history := func(order []int) (story []string) {
		f := newFixture(t)
		f.load("vp", "A B C x")
		f.check("x", 4, "x", 5)
		for _, i := range order {
			f.apply(Entry{Now: second(13), Records: []route.Record{{VP: "vp", Dest: addr("x"), Trace: traces[i]}}})
		}
		steps, err := f.History(f.VP("vp"), f.dest("x"))
		f.want(err, "<nil>")
		for _, step := range steps {
			story = append(story, fmt.Sprint(step.Trace.At, step.Trace.Route, step.Trace.Mixed, step.Aside, step.Zones))
		}
		return story
	}
	want := history([]int{0, 1, 2, 3})
	for seed := range uint64(60) {
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(traces))
		if got := history(append(order, order[0])); !slices.Equal(got, want) {
			t.Fatalf("in the order %v it is\n%v, and oldest first\n%v", order, got, want)
		}
	}
}

func TestRepeatingAnImportFromBeforeProbingChangesNoPastRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.apply(Entry{Now: second(13), Records: lateStars()})
	f.trace("A B C x", 20)
	f.apply(Entry{Now: second(21), Records: lateStars()})
	then, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(11))
	f.want([]any{len(then.Route.Hops), err}, "[2 <nil>]")
}

func TestALateImportIsStoredAsItWasBeforeTheThirdVersion(t *testing.T) {
	f := newFixture(t)
	probed := route.Record{VP: "vp", Dest: addr("x"), Trace: route.Trace{Route: reached("A B C x"), At: second(5)}}
	f.apply(Entry{Now: second(13), Version: roster.SecondVersion, Records: []route.Record{probed}})
	f.VP("vp").overImported.add(f.dest("x"))
	for _, record := range lateStars() {
		f.apply(Entry{Now: second(13), Version: roster.SecondVersion, Records: []route.Record{record}})
	}
	then, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(11))
	f.want([]any{len(then.Route.Hops), err}, "[2 <nil>]")
}
