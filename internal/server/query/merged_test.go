package query_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAMergeTakesOnlyTheRoundInWhichItHappens(t *testing.T) {
	for name, secondShown := range map[string]bool{"shown": true, "forming": false} {
		t.Run(name, func(t *testing.T) {
			w, ctx := newWorld(t), t.Context()
			first := w.westFails()
			w.undo(first)
			w.pass(time.Minute)
			other, merged := w.sight(via(east, 1), via(bypass, 1), 0), *w.sight(via(west, 0), via(bypass, 0), first.ID)
			if merged.Status, merged.Into, merged.Closed = event.Merged, other.ID, w.now; !secondShown {
				merged.Opened = 0
			}
			w.put(merged)
			s, id := query.New(w.still()), uint64(first.ID)
			for range 2 { // the other event forms, and then is shown
				round := must(s.GetEvent(ctx, &api.GetEventRequest{Id: id, Round: 1})).GetEvent()
				want(t, "the first round's event", round.GetId(), id)
				want(t, "its status", round.GetStatus(), api.EventStatus_EVENT_STATUS_UNDONE)
				want(t, "its paths", round.GetTally().GetReported() > 0, true)
				listed := must(s.ListEvents(ctx, &api.ListEventsRequest{})).GetEvents()
				want(t, "the oldest listed", listed[len(listed)-1].GetId(), id)
				changes := must(s.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: string(vpName(0)), Destination: dest(0).String()})).GetChanges()
				want(t, "the event of its change", max(changes[0].GetEventId(), changes[len(changes)-1].GetEventId()), id)
				must(s.GetMembership(ctx, &api.MembershipRequest{EventId: id}))
				w.pass(2 * time.Second)
			}
			want(t, "the merge is followed", must(s.GetEvent(ctx, &api.GetEventRequest{Id: id})).GetEvent().GetId() != id, secondShown)
		})
	}
}

func (w *world) merge(from, into *event.Event) {
	merged := *from
	merged.Status, merged.Into, merged.Closed = event.Merged, into.ID, w.now
	w.cat.Do(&catalog.Entry{Now: w.now, Events: []*event.Event{&merged, into}})
}

func TestAWatchEndsAsTheListingDoesWhenALaterRoundIsMerged(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	s, first := query.New(w.still()), w.westFails()
	w.undo(first)
	w.pass(time.Minute)
	other, again := w.sight(via(east, 1), via(bypass, 1), 0), w.sight(via(west, 0), via(bypass, 0), first.ID)
	cursor := must(s.EventNews(ctx, &api.WatchEventsRequest{})).GetCursor()
	w.merge(again, other)
	var told []string
	for _, e := range must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: cursor})).GetEvents() {
		told = append(told, fmt.Sprint(e.GetRound(), " ", api.Name(e.GetStatus()), " ", e.GetTally().GetReported()))
	}
	listed := must(s.ListEvents(ctx, &api.ListEventsRequest{})).GetEvents()[0]
	want(t, "the watch", strings.Join(told, "; "), fmt.Sprint("2 merged 0; 1 undone ", listed.GetTally().GetReported()))
}

func TestNoPathIsOutOfSightWhileAShardLagsBehindAMerge(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		from := w.westFails()
		into := w.sight(via(east, 1), via(bypass, 1), 0)
		w.pass(2 * time.Second)
		into = w.cat.Events().Get(into.ID)
		for vp := range vps {
			w.do(vp, shard.Entry{Watermark: &shard.Watermark{Events: w.cat.Events().Version()}})
			w.update(vp, shard.EventUpdate{ID: into.ID, Round: 1, Leads: 1})
		}
		var members client.Members
		holders := func() (ids []event.ID) {
			want(t, "the update applies", members.Apply(must(s.GetMembership(t.Context(), &api.MembershipRequest{Cursor: members.Cursor}))), nil)
			for _, e := range []*event.Event{from, into} {
				if told := members.Events[uint64(e.ID)]; told != nil && told.Event.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN &&
					len(maps.Collect(members.Paths(uint64(e.ID), api.PathState_PATH_STATE_CHANGED))) > 0 {
					ids = append(ids, e.ID)
				}
			}
			return ids
		}
		want(t, "before", fmt.Sprint(holders()), "[1]")
		w.merge(from, into)
		want(t, "while no shard has heard", fmt.Sprint(holders()), "[1]")
		behind := must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(from.ID)})).GetEvent().GetTally().GetShardsBehind()
		want(t, "shards are behind", behind > 0, true)
		for vp := range vps {
			w.update(vp, shard.EventUpdate{ID: from.ID, Round: 1, Close: event.Merged, Into: into.ID})
		}
		want(t, "afterwards", fmt.Sprint(holders()), "[2]")
	})
}

// The pool dates its decision before other entries, which may be logged first.
func TestAReaderGetsAllOfAnEventThatIsShownWithAnEarlierTime(t *testing.T) {
	w := newWorld(t)
	s, e := query.New(w.still()), *w.sight(via(west, 0), via(bypass, 0), 0)
	w.move(&e, 0, ledger.InferredChanged, roaring.BitmapOf(0, 2))
	e.Status, e.Opened = event.Open, w.now
	w.pass(time.Second)
	var members client.Members
	for range 2 {
		want(t, "the update applies", members.Apply(must(s.GetMembership(t.Context(), &api.MembershipRequest{Cursor: members.Cursor}))), nil)
		w.put(e)
	}
	w.compare(&members, w.cat.Events().Get(e.ID), nil)
}
