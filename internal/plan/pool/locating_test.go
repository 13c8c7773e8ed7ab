package pool_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/locate"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// fail has a path leave both 22 and 23 because the link into one of them has failed, while the other keeps some paths.
func (d *desk) fail(hop byte, lasting time.Duration) {
	d.reroute(via(11, 20, 21, 25, 26, 27, 24, 91), lasting, hop)
}

// reroute moves the path, and takes all others off some hops. That lasts for a time, and is then undone.
func (d *desk) reroute(next route.Route, lasting time.Duration, empty ...byte) {
	d.rerouteSome(emptied, next, lasting, empty...)
}

// rerouteSome takes each shard's roll of those hops.
func (d *desk) rerouteSome(roll pool.Roll, next route.Route, lasting time.Duration, empty ...byte) {
	old, idle := via(11, 20, 21, 22, 23, 24, 91), via(empty...).Crosses
	change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	d.send(0, pool.Report{Sightings: []pool.Sighting{{Change: change}}})
	for undo := d.now.Add(lasting); d.now < undo.Add(time.Minute); d.pass(time.Second / 2) {
		for shard := range config.Shards {
			news, r := d.send(shard, pool.Report{}), pool.Report{}
			for _, call := range news.Calls {
				a := pool.Answer{Call: call.ID, Done: true, Rolls: make([]pool.Roll, len(call.Cells)), Known: change.Marks(config.ASOf)}
				for i, cell := range call.Cells {
					if cell.Wide() && idle(cell.Hop) {
						a.Rolls[i] = roll
					} else if cell.Wide() {
						a.Rolls[i] = pool.Roll{Paths: 20_000, Count: belief.Count{Moved: 10, Stayed: 10}, Heard: d.now}
					}
				}
				r.Answers = append(r.Answers, a)
			}
			for _, q := range news.Questions {
				reply := pool.Reply{Event: q.Event, Asked: q.Asked}
				for _, asked := range q.Hops {
					h := locate.Hop{Paths: 20_000, Heard: d.now}
					if idle(asked) && d.now < undo {
						h = locate.Hop{Paths: 10_000}
					}
					reply.Hops = append(reply.Hops, h)
				}
				r.Replies = append(r.Replies, reply)
			}
			for id, e := range d.log {
				t := pool.Tally{Event: id, Round: e.Round, Paths: 10_000, Away: 4}
				if d.now >= undo {
					t.Back, t.Away = 4, 0
				}
				r.Tallies = append(r.Tallies, t)
			}
			d.send(shard, r)
		}
	}
}

func TestAnotherCauseOnTheSamePathsIsAnotherEvent(t *testing.T) {
	for _, hops := range [][2]byte{{22, 23}, {23, 22}} {
		d := newDesk()
		d.fail(hops[0], 20*time.Second)
		d.fail(hops[1], 20*time.Second)
		if len(d.log) != 2 || d.log[1].Round != 1 || d.log[1].Suspects[0] != addr(hops[0]) || d.log[2].Suspects[0] != addr(hops[1]) {
			t.Errorf("%v: there are %d events, and the first has %d rounds and is at %v", hops, len(d.log), d.log[1].Round, d.log[1].Cause)
		}
	}
}

func TestAHandfulOfPathsIsNoFurtherRoundOfALargeEvent(t *testing.T) {
	d, detour := newDesk(), via(11, 20, 21, 25, 26, 27, 24, 91)
	d.reroute(detour, 20*time.Second, 22, 23)
	d.rerouteSome(pool.Roll{Paths: 1, Count: belief.Count{Moved: 1}}, detour, 20*time.Second, 22, 23)
	d.want(t, 1, event.Undone)
}

func TestARoundKeepsItsCauseThroughItsUndoAndTheNextRound(t *testing.T) {
	d := newDesk()
	d.fail(23, 90*time.Second)
	d.fail(23, 2*time.Second)
	d.want(t, 2, event.Undone)
	want := event.Cause{Kind: event.LinkCause, Ends: []route.Addr{addr(22), addr(23)}, Sure: true}
	if first, _ := d.log[1].RoundOf(1); !first.Cause.Equal(want) {
		t.Errorf("round 1 is at %+v", first.Cause)
	}
}
