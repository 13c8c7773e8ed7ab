package igp

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Account returns what a shard has yet to log of some events of the topology, oldest first. No probe can tell more, so no planner
// sees them. The shard must be held still, except in pause.
func Account(s *shard.State, events []*event.Event, pause func()) (updates []shard.EventUpdate) {
	latest := map[event.ID]*event.Event{}
	for _, e := range events {
		latest[e.ID] = e
	}
	for _, e := range events {
		for number := e.Round - len(e.Rounds); number <= e.Round && latest[e.ID] == e; number++ {
			then := *e
			if r, _ := e.RoundOf(number); number < e.Round {
				then.Round, then.Status, then.Began, then.Closed = number, event.Undone, r.Began, r.Closed
			}
			l := s.Event(e.ID)
			listed := l != nil && l.Round >= number
			if then.Status.Live() && listed || !then.Status.Live() && !s.Owes(&then) || s.Ended(&then) {
				continue
			}
			// Nothing can vouch for the topology's word, so the audit is blind.
			u := shard.EventUpdate{ID: e.ID, Round: number, Began: then.Began, Unseen: true, Close: then.Status, Audit: &ledger.Audit{Shards: 1, Blind: 1}}
			if listed {
				u.Missing = l.Missing
			} else {
				list(&u, s, crossingsOf(e.Loss, number), pause)
			}
			updates = append(updates, u)
		}
	}
	return updates
}

// list reports the paths that had no other equal-cost way. A path is one flow, so nothing can say which of the others moved.
func list(u *shard.EventUpdate, s *shard.State, crossings route.Crossings, pause func()) {
	var expected float64
	for _, vp := range s.VPs() {
		sure, perhaps, shares := vp.Routes.Taking(crossings)
		for to, paths := range [...]*roaring.Bitmap{ledger.InferredChanged: sure, ledger.Superseded: perhaps} {
			if paths != nil && !paths.IsEmpty() {
				u.Moves = append(u.Moves, shard.Move{VP: vp.Name, To: ledger.State(to), Paths: paths})
			}
		}
		expected += shares
		pause()
	}
	u.Missing = int(expected + 0.5)
}
