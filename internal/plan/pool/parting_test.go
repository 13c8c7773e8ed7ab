package pool_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// By their sizes, the stuck site is a quarter of the event.
func TestAStuckSiteIsPartedOnlyIfMostLooksAreAtTheRest(t *testing.T) {
	for back, want := range map[int]event.Status{1: event.Open, 3: event.Undone} {
		d := newDesk()
		stuck, other := cause.NewSite(cause.Cell{Hop: addr(22)}, d.now), cause.NewSite(cause.Cell{Hop: addr(24)}, d.now)
		stuck.Paths, stuck.Moved, stuck.First = 100, 100, belief.Count{Moved: 20}
		other.Paths, other.Moved, other.First = 1000, 300, belief.Count{Moved: 3, Stayed: 7}
		evidence, err := codec.Marshal([]cause.Site{stuck, other})
		if err != nil {
			t.Fatal(err)
		}
		d.log[1] = &event.Event{
			ID: 1, Round: 1, Status: event.Open, FirstSeen: d.now, Began: d.now, Opened: d.now, Evidence: evidence,
			Example: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: via(11, 21, 22, 24, 91), New: via(11, 21, 23, 24, 91)},
		}
		d.Pool = pool.New(config, []*event.Event{d.log[1]}, 1, d.now)
		for range 120 {
			sites := []pool.SiteTally{{Site: stuck.ID, Paths: 100, Moved: 100, Away: 4 - back}}
			d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 130, Back: back, Away: 4 - back, Sites: sites}}})
			d.pass(time.Second / 2)
		}
		if got := d.log[1].Status; got != want {
			t.Errorf("with %d paths of 4 back it is %s, want %s", back, got, want)
		}
	}
}

func TestARepairIsSeenIfOnlyTheLesserShardGetsThroughIt(t *testing.T) {
	for _, mended := range []bool{false, true} {
		d := newDesk()
		d.sight(false, emptied, pool.Votes{})
		d.look(0, 4, 0, 1)
		for range 20 {
			for shard, h := range []pool.Hosting{{Mended: mended}, {}} {
				d.send(shard, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 10_000 + 20_000*shard, Back: 4, Hosting: h}}})
			}
			d.pass(time.Second / 2)
		}
		if d.want(t, 1, event.Undone); d.log[1].RepairUnseen == mended {
			t.Errorf("a quarter got through: %t, and repair_unseen is the same", mended)
		}
	}
}

func TestAnUndoWaitsOnlyForASiteThatCanProveStuck(t *testing.T) {
	for paths, want := range map[int]event.Status{20: event.Undone, 2000: event.Open} {
		d := newDesk()
		mended, late := cause.NewSite(cause.Cell{Hop: addr(22)}, d.now), cause.NewSite(cause.Cell{Hop: addr(72)}, d.now)
		mended.Paths, mended.Moved, late.Paths, late.Moved = 10_000, 10_000, paths, paths
		mended.First.Moved, late.First.Moved = 20, 20
		evidence, err := codec.Marshal([]cause.Site{mended, late})
		if err != nil {
			t.Fatal(err)
		}
		d.log[1] = &event.Event{ID: 1, Round: 1, Status: event.Open, FirstSeen: d.now, Began: d.now, Opened: d.now, Evidence: evidence}
		d.Pool = pool.New(config, []*event.Event{d.log[1]}, 1, d.now)
		for i := range 12 {
			tally := pool.Tally{Event: 1, Round: 1, Paths: 10_000 + paths, Back: 20, Hosting: pool.Hosting{Mended: true}}
			if i == 0 {
				tally.Away, tally.Sites = 1, []pool.SiteTally{{Site: late.ID, Paths: paths, Moved: paths, Away: 1}}
			}
			d.send(0, pool.Report{Tallies: []pool.Tally{tally}})
			d.pass(time.Second / 2)
		}
		if got := d.log[1].Status; got != want {
			t.Errorf("one look found a site of %d paths away: it is %s, want %s", paths, got, want)
		}
	}
}
