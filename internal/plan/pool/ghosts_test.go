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
