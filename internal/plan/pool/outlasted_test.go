package pool_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// sightAfter reports that a path on the detour of event 1 has left a hop far from it, as have all others there.
func (d *desk) sightAfter() {
	old, next := via(11, 21, 23, 24, 71, 72, 74, 91), via(11, 21, 23, 24, 71, 73, 74, 91)
	change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	d.send(0, pool.Report{Sightings: []pool.Sighting{{Change: change, After: 1}}})
	for shard := range config.Shards {
		for _, call := range d.send(shard, pool.Report{}).Calls {
			a := pool.Answer{Call: call.ID, Done: true, Rolls: make([]pool.Roll, len(call.Cells))}
			a.Rolls[slices.IndexFunc(call.Cells, cause.Cell.Wide)] = emptied
			d.send(shard, pool.Report{Answers: []pool.Answer{a}})
		}
	}
	d.pass(100 * time.Millisecond)
}

// ebb has some of every ten looks at event 1 find their path back, while those of event 2 are all away.
func (d *desk) ebb(back, seconds int) {
	for range 2 * seconds {
		for shard := range config.Shards {
			d.send(shard, pool.Report{Tallies: []pool.Tally{
				{Event: 1, Round: 1, Paths: 10_000, Back: back, Away: 10 - back}, {Event: 2, Round: 1, Paths: 10_000, Away: 4},
			}})
		}
		d.pass(time.Second / 2)
	}
}

func TestTheEchoOfAnUndoThatStoppedHalfWayIsNotShownWhenTheLinkFailsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		// back of ten paths are back, for some seconds before the second event's first sign and some after.
		back, before, after int
		want                event.Status
	}{
		"an echo":                           {5, 3, 15, event.Settled},
		"a late echo":                       {5, 12, 5, event.Settled},
		"the failure that ends the undo":    {5, 15, 0, event.Open},
		"a detour onto the first one's hop": {5, 1, 4, event.Open},
		"a few paths that waver":            {2, 3, 15, event.Open},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk()
			d.sight(false, emptied, pool.Votes{})
			d.ebb(0, 50)
			d.ebb(c.back, c.before)
			d.sightAfter()
			d.ebb(c.back, c.after)
			d.ebb(0, 10)
			if e := d.log[2]; e == nil || e.Status != c.want || (e.Opened != 0) != (c.want == event.Open) || d.log[1].Status != event.Open {
				t.Fatalf("the first event is %s, and the second %+v; want it %s", d.log[1].Status, e, c.want)
			}
		})
	}
}
