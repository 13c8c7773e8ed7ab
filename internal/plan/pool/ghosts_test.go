package pool_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// failedOnce has the link into 22 fail for half a minute.
func failedOnce(t *testing.T) *desk {
	d := newDesk()
	d.sight(false, emptied, pool.Votes{})
	for range 3 {
		d.look(0, 4, 0, 1)
	}
	d.look(4, 0, 0, 1)
	d.want(t, 1, event.Undone)
	d.pass(time.Minute)
	return d
}

func TestASiteThatJoinedALinksFailureLateDoesNotBringItBack(t *testing.T) {
	d := failedOnce(t)
	e := *d.log[1]
	late := cause.NewSite(cause.Cell{Hop: addr(72)}, e.Began.Add(25*time.Second))
	late.Paths, late.Moved, late.First = 2000, 600, belief.Count{Moved: 4, Stayed: 8}
	e.Evidence, _ = codec.Marshal(append(cause.SitesOf(&e), late))
	d.Pool = pool.New(config, []*event.Event{&e}, 1, d.now)
	d.sightAt(d.now, via(11, 71, 72, 74, 91), via(11, 71, 73, 74, 91), pool.Roll{Paths: 1000, Count: emptied.Count})
	if d.log[1].Round != 1 || d.log[2] == nil {
		t.Errorf("it is no event of its own, and the first is %+v", d.log[1])
	}
}

// A route that breaks off loses every later hop, and so also one that had failed before.
func TestACutOnAnotherEventsDetourIsNoFurtherRoundOfALinkBeyondIt(t *testing.T) {
	d := failedOnce(t)
	old, next := via(11, 25, 21, 22, 24, 91), route.Route{Hops: via(11, 26).Hops, Stop: route.Unreachable}
	change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	d.answer(pool.Sighting{Change: change, After: 7}, pool.Roll{Paths: 30, Count: emptied.Count})
	if d.log[1].Round != 1 || d.log[2] == nil {
		t.Errorf("it is no event of its own, and the first is %+v", d.log[1])
	}
}

func TestAnEventWhoseFewTracesAllFindItsHostsPathsHomeIsNeverShown(t *testing.T) {
	d := newDesk()
	d.sight(false, pool.Roll{Paths: 100, Count: emptied.Count}, pool.Votes{})
	for second := range 34 {
		hosting := pool.Hosting{Hosted: true}
		if second%8 == 7 && second < 30 {
			hosting.Home = 1
		}
		d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 200, Away: 1, Hosting: hosting}}})
		d.pass(time.Second)
	}
	if d.want(t, 1, event.Undone); d.log[1].Opened != 0 {
		t.Error("it was shown")
	}
}

// Routers that converge back empty small hops for a moment, and a further round would be shown at once.
func TestASmallSiteIsNoFurtherRoundWhileAnotherEventIsRepaired(t *testing.T) {
	for name, c := range map[string]struct {
		repaired     time.Duration
		paths, round int
	}{
		"a small site":           {5 * time.Second, 100, 1},
		"a large one":            {5 * time.Second, 10_000, 2},
		"the repair is long ago": {40 * time.Second, 100, 2},
	} {
		d := failedOnce(t)
		began := d.now.Add(-2 * time.Minute)
		other := &event.Event{ID: 2, Round: 1, Status: event.Undone, FirstSeen: began, Began: began, Opened: began, Closed: d.now.Add(-c.repaired)}
		d.Pool = pool.New(config, []*event.Event{d.log[1], other}, 2, d.now)
		d.sight(false, pool.Roll{Paths: c.paths, Count: emptied.Count}, pool.Votes{})
		if forms := d.log[3] != nil && d.log[3].Status == event.Forming; d.log[1].Round != c.round || forms != (c.round == 1) {
			t.Errorf("%s: the first event is in round %d, want %d, and the new one is %+v", name, d.log[1].Round, c.round, d.log[3])
		}
	}
}

func TestASmallLoopIsShownOnlyIfItOutlastsAnotherEventsRepair(t *testing.T) {
	d := newDesk()
	began := d.now.Add(-2 * time.Minute)
	other := &event.Event{ID: 1, Round: 1, Status: event.Undone, FirstSeen: began, Began: began, Opened: began, Closed: d.now}
	d.Pool = pool.New(config, []*event.Event{other}, 1, d.now)
	d.sightAt(d.now, via(11, 21, 22, 24, 91), route.Route{Hops: via(11, 21, 23, 21, 23).Hops, Stop: route.Loop}, pool.Roll{Paths: 20, Count: emptied.Count})
	for _, want := range []event.Status{event.Forming, event.Open} {
		for range 8 {
			d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 2, Round: 1, Paths: 40, Away: 4}}})
			d.pass(time.Second)
		}
		if got := d.log[2].Status; got != want {
			t.Fatalf("%v after the repair it is %s, want %s", d.now.Sub(other.Closed), got, want)
		}
	}
}
