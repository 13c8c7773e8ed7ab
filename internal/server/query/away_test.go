package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAFollowerThatWasAwayGetsTheLastStatesOfClosedEvents(t *testing.T) {
	for _, bytes := range []int{1500, 3 << 20} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			w := newWorld(t)
			s := query.New(w.still())
			s.LimitUpdates(bytes)
			var members client.Members
			poll := func() {
				for more, parts := true, 0; more; parts++ {
					u := must(s.GetMembership(t.Context(), &api.MembershipRequest{Cursor: members.Cursor}))
					want(t, "applying", members.Apply(u), nil)
					want(t, "the update ends", parts < 1000, true)
					more = u.GetMore()
				}
			}
			events := []*event.Event{w.westFails()}
			poll()
			for range 5 {
				events = append(events, w.sight(via(east, 1), via(bypass, 1), 0))
			}
			w.pass(2 * time.Second)
			for _, e := range events {
				w.move(e, 4, ledger.InferredUnchanged, roaring.BitmapOf(2, 4))
				w.end(e)
				w.pass(7 * time.Hour)
			}
			poll()
			for _, e := range events {
				account := members.Events[uint64(e.ID)].Accounts[string(vpName(4))]
				want(t, "it has an account", account != nil, true)
				want(t, "paths that stayed", fmt.Sprint(account.Sets[api.PathState_PATH_STATE_INFERRED_UNCHANGED]), "{2,4}")
			}
		})
	}
}

// The shards are asked for counts while the catalog's are old, and still have the ledgers of closed events.
func TestANewWatchStartsWithOpenEventsAlone(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.end(w.westFails())
		open := w.sight(via(east, 1), via(bypass, 1), 0)
		w.pass(3 * time.Second)
		events := must(s.EventNews(t.Context(), &api.WatchEventsRequest{})).GetEvents()
		want(t, "events", len(events), 1)
		want(t, "the event", events[0].GetId(), uint64(open.ID))
	})
}

func TestAReaderThatWasAwayGetsItsEventsInParts(t *testing.T) {
	w := newWorld(t)
	s := query.New(w.still())
	s.LimitUpdates(10_000)
	w.westFails()
	watch, follow := must(s.EventNews(t.Context(), &api.WatchEventsRequest{})), must(s.GetMembership(t.Context(), &api.MembershipRequest{}))
	for range 7 {
		e := w.sight(via(east, 1), via(bypass, 1), 0)
		w.pass(2 * time.Second)
		w.end(e)
		w.pass(7 * time.Hour)
	}
	var watched, followed roaring.Bitmap
	for range 4 {
		watch = must(s.EventNews(t.Context(), &api.WatchEventsRequest{Cursor: watch.GetCursor()}))
		follow = must(s.GetMembership(t.Context(), &api.MembershipRequest{Cursor: follow.GetCursor()}))
		for heard, events := range map[*roaring.Bitmap][]*api.Event{&watched: watch.GetEvents(), &followed: follow.GetEvents()} {
			want(t, "a part is small", len(events) <= 3, true)
			for _, e := range events {
				if e.GetStatus() != api.EventStatus_EVENT_STATUS_OPEN {
					heard.Add(uint32(e.GetId()))
				}
			}
		}
	}
	want(t, "closed events", fmt.Sprint(watched.GetCardinality(), followed.GetCardinality()), "7 7")
}
