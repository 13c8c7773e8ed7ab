package pool_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// sightAt reports a change that was traced at a time, and answers its roll call.
func (d *desk) sightAt(at route.Time, old, next route.Route, roll pool.Roll) {
	change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: at, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	d.answer(pool.Sighting{Change: change}, roll)
}

// answer sends a sighting, and has each shard give a roll for its first wide cell.
func (d *desk) answer(s pool.Sighting, roll pool.Roll) {
	d.send(0, pool.Report{Sightings: []pool.Sighting{s}})
	for shard := range config.Shards {
		for _, call := range d.send(shard, pool.Report{}).Calls {
			a := pool.Answer{Call: call.ID, Done: true, Rolls: make([]pool.Roll, len(call.Cells))}
			a.Rolls[slices.IndexFunc(call.Cells, cause.Cell.Wide)] = roll
			d.send(shard, pool.Report{Answers: []pool.Answer{a}})
		}
	}
	d.pass(100 * time.Millisecond)
}

// A shown event takes its proofs with it when it is merged.
func TestAShownEventJoinsNoRoundWhoseLinkStillAnsweredAfterItBegan(t *testing.T) {
	for heard, want := range map[time.Duration]event.Status{-time.Second: event.Merged, time.Second: event.Open} {
		d := newDesk()
		d.sight(false, emptied, pool.Votes{})
		d.look(0, 4, 0, 1)
		d.look(4, 0, 0, 1)
		d.want(t, 1, event.Undone)
		d.pass(time.Minute)

		began := d.now
		d.sightAt(began, via(11, 25, 26, 28, 91), via(11, 25, 27, 28, 91), pool.Roll{Paths: 100, Count: belief.Count{Moved: 20}})
		for range 6 {
			d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 2, Round: 1, Paths: 200, Away: 4}}})
			d.pass(time.Second / 2)
		}
		second := d.log[2]
		if second == nil || second.Status != event.Open {
			t.Fatalf("the second event is %+v", second)
		}
		roll := emptied
		roll.Heard = began.Add(heard)
		d.sightAt(second.Opened.Add(-100*time.Millisecond), via(11, 21, 22, 24, 91), via(11, 21, 23, 24, 91), roll)
		d.pass(time.Second)
		if d.log[1].Round != 2 || d.log[2].Status != want {
			t.Errorf("the link answered %s after the second event began: that is %s, and the first in round %d; want %s and 2", heard, d.log[2].Status, d.log[1].Round, want)
		}
		if late := d.log[1].Began.Sub(began); (late == 0) != (want == event.Merged) {
			t.Errorf("the round began %s after an event that is %s", late, want)
		}
	}
}
