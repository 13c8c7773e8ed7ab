package cause_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

const dawn = route.Time(1_000_000)

var addr, asOf, via = routetest.Numbered, routetest.ASOf, routetest.Via

func dark(hops ...byte) route.Route { return route.Route{Hops: via(hops...).Hops, Stop: route.Dark} }

func change(old, next route.Route) *cause.Change {
	return &cause.Change{Sighting: event.Sighting{Dest: old.Hops[len(old.Hops)-1], Old: old, New: next}, Zone: route.Diff(old, next)[0]}
}

// emptied returns a hop that 10,000 paths have all left in one way.
func emptied(hop byte, after time.Duration, old, next route.Route) cause.Cause {
	site := cause.NewSite(cause.Cell{Hop: addr(hop)}, dawn.Add(after))
	site.Paths, site.Moved = 10_000, 10_000
	p := cause.NewPlace(site)
	p.Add(change(old, next), asOf)
	return cause.Cause{p}
}

var failure = emptied(22, 0, via(11, 21, 22, 24, 91), via(11, 21, 23, 24, 91))

func TestPlacesAreOneCauseIfTheyAreTiedAndBeganTogether(t *testing.T) {
	narrow := emptied(26, time.Second, via(81, 25, 26, 28, 12), via(81, 25, 27, 28, 12))
	narrow[0].Cell.Origin = 1
	late := func(heard time.Duration) cause.Cause {
		c := emptied(26, 15*time.Second, via(81, 25, 26, 28, 12), via(81, 25, 27, 28, 12))
		c[0].Held = dawn.Add(heard)
		return c
	}
	for name, c := range map[string]struct {
		other cause.Cause
		one   bool
	}{
		"the link's other direction": {emptied(26, time.Second, via(81, 25, 26, 28, 12), via(81, 25, 27, 28, 12)), true},
		"that, with one origin":      {narrow, true},
		"that, a minute later":       {emptied(26, time.Minute, via(81, 25, 26, 28, 12), via(81, 25, 27, 28, 12)), false},
		"that, found late":           {late(-time.Second), true},
		"one that is seldom asked":   {late(-time.Minute), false},
		"a link that answered since": {late(10 * time.Second), false},
		"another AS at that moment":  {emptied(52, 0, via(11, 51, 52, 54, 71), via(11, 51, 53, 54, 71)), false},
		"the detour, 20 s later":     {emptied(23, 20*time.Second, via(11, 21, 23, 24, 91), via(11, 21, 29, 24, 91)), false},
	} {
		pace := cause.Pace(time.Minute)
		if pace.Together(failure, c.other) != c.one || pace.Together(c.other, failure) != c.one {
			t.Errorf("%s: want one cause to be %t, both ways round", name, c.one)
		}
	}
}

// hole returns a second hop at which 1,000 paths now end.
func hole(after time.Duration, old route.Route) cause.Cause {
	const last = 1
	site := cause.NewSite(cause.Cell{Hop: old.Hops[last], Past: true}, dawn.Add(after))
	site.Paths, site.Moved, site.Dark = 1000, 1000, true
	p := cause.NewPlace(site)
	p.Add(change(old, route.Route{Hops: old.Hops[:last+1], Stop: route.Dark}), asOf)
	return cause.Cause{p}
}

func TestBlackHolesAreOneCauseAtOneMomentOrInOneAS(t *testing.T) {
	first := hole(0, via(11, 21, 22, 41, 91))
	partial := emptied(26, time.Second, via(81, 25, 26, 28, 12), via(81, 25, 27, 28, 12))
	partial[0].Moved = 3000
	small := hole(time.Minute, via(81, 25, 26, 12))
	small[0].Paths, small[0].Moved = 20, 20
	for name, c := range map[string]struct {
		other cause.Cause
		one   bool
	}{
		"its AS, a minute later":       {small, true},
		"that, too large to be missed": {hole(time.Minute, via(81, 25, 26, 12)), false},
		"a far AS at that moment":      {hole(time.Second, via(81, 65, 66, 72)), true},
		"its neighbour, 20 s later":    {hole(20*time.Second, via(81, 12, 22, 91)), false},
		"a change of route in its AS":  {partial, false},
	} {
		pace := cause.Pace(time.Minute)
		if pace.Together(first, c.other) != c.one || pace.Together(c.other, first) != c.one {
			t.Errorf("%s: want one cause to be %t, both ways round", name, c.one)
		}
	}
}

func TestARouteThatGoesDarkIsNotMarkedByWhatLayFarBeyond(t *testing.T) {
	marks := change(via(11, 21, 22, 23, 41, 42, 91), dark(11, 21)).Marks(asOf)
	if want := []cause.Mark{{Hop: addr(22)}, {Hop: addr(23)}}; !slices.Equal(marks[:min(len(marks), 2)], want) || slices.Contains(marks, cause.Mark{Hop: addr(42)}) {
		t.Errorf("the marks are %v", marks)
	}
}

func TestOnlyTheWayBackUndoesACauseAndOnlyItsHopRepeatsIt(t *testing.T) {
	back, onward := change(via(11, 21, 23, 24, 91), via(11, 21, 22, 24, 91)), change(via(11, 21, 23, 24, 91), via(11, 21, 29, 24, 91))
	if !failure.UndoneBy(back, false) || failure.UndoneBy(onward, true) {
		t.Error("the way back is no undo, or a second detour is one")
	}
	again, elsewhere := emptied(22, time.Hour, via(12, 21, 22, 92), via(12, 21, 23, 92)), emptied(52, time.Hour, via(11, 52, 71), via(11, 53, 71))
	if !failure.Repeats(again[0]) || failure.Repeats(elsewhere[0]) {
		t.Error("the same hop is no repeat, or another AS is one")
	}
}

func TestACellHasThePathsOfItsHopAndScope(t *testing.T) {
	old := via(11, 21, 22, 91)
	at, past := cause.Cell{Hop: addr(21)}, cause.Cell{Hop: addr(21), Past: true}
	if at.Left(old, dark(11, 21)) || !past.Left(old, dark(11, 21)) || !at.Left(old, via(11, 23, 22, 91)) || past.Holds(dark(11, 21)) {
		t.Error("leaving a hop is confused with breaking off after it")
	}
	narrow := cause.Cell{Hop: addr(21), Only: "ams", Origin: 9, Dest: addr(91)}
	if !narrow.Admits("ams", addr(91), 9) || narrow.Admits("bos", addr(91), 9) || narrow.Admits("ams", addr(92), 9) || !at.Admits("bos", addr(81), 8) {
		t.Error("a cell admits the wrong paths")
	}
}

func TestSitesComeFromTheEvidenceOrElseTheLeads(t *testing.T) {
	e := &event.Event{Began: dawn, Leads: []event.Lead{{Hop: addr(21), Hole: true}}}
	if got := cause.SitesOf(e); len(got) != 1 || got[0].Cell != (cause.Cell{Hop: addr(21), Past: true}) || got[0].ID != cause.SitesOf(e)[0].ID {
		t.Errorf("an event of format 1 has the sites %v", got)
	}
	want := []cause.Site{failure[0].Site}
	e.Evidence, _ = codec.Marshal(want)
	if got := cause.SitesOf(e); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
