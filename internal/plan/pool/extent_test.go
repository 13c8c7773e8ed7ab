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

func TestAFewPathsAreNoEventJustBecauseTheRestAreUnheardOf(t *testing.T) {
	for name, c := range map[string]struct {
		other  pool.Report
		events int
	}{
		"the other shard calls late":  {pool.Report{Paths: 10_000}, 0},
		"its probers have not called": {pool.Report{Resting: 10_000}, 0},
		"there are no other paths":    {pool.Report{}, 1},
	} {
		d := newDesk()
		old, next := via(11, 21, 22, 24, 91), via(11, 21, 23, 24, 91)
		change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
		c.other.Shard = 1
		for _, r := range []pool.Report{{Paths: 100, Sightings: []pool.Sighting{{Change: change}}}, c.other} {
			r.Planner = 1
			for _, call := range d.Exchange(d.now, &r).Calls {
				a := pool.Answer{Call: call.ID, Done: true, Rolls: make([]pool.Roll, len(call.Cells))}
				if r.Shard == 0 {
					a.Rolls[slices.IndexFunc(call.Cells, cause.Cell.Wide)] = pool.Roll{Paths: 3, Count: belief.Count{Moved: 3}}
				}
				r.Answers = append(r.Answers, a)
			}
			r.Number, r.Sightings = 1, nil
			d.Exchange(d.now, &r)
			d.pass(300 * time.Millisecond)
		}
		if len(d.log) != c.events {
			t.Errorf("%s: there are %d events, want %d", name, len(d.log), c.events)
		}
	}
}
