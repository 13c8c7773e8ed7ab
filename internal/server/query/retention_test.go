package query_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

func (w *world) westFailsAndReturns() *event.Event {
	e := w.westFails()
	w.undo(e)
	for vp := range vps {
		w.update(vp, shard.EventUpdate{ID: e.ID, Round: 1, Close: event.Undone})
	}
	return w.cat.Events().Get(e.ID)
}

// outlastRetention has one shard store something on so many days that it deletes the first.
func (w *world) outlastRetention() {
	for range shard.DefaultRetainDays + 1 {
		w.pass(24 * time.Hour)
		w.do(0, shard.Entry{Records: []route.Record{{VP: vpName(0), Dest: dest(1), Trace: route.Trace{Route: via(addr("198.51.100.77"), int(w.now%dests)), At: w.now}}}})
	}
	w.pass(time.Second)
}

func (w *world) pushOnce(vp int) {
	adder, e := lead.NewAdder(shards), &catalog.Entry{Now: w.now}
	adder.Take(must((&query.Counter{Shard: shard.Of(vpName(vp), shards), Term: 1}).Next(w.still(), w.now)))
	adder.Add(w.cat, e)
	w.cat.Do(e)
}

func TestARoundGoesWithTheFirstOfItsLedgers(t *testing.T) {
	for story, goesOn := range map[string]bool{"the only round": false, "an earlier round": true} {
		t.Run(story, func(t *testing.T) {
			both(t, func(t *testing.T, w *world, s *query.Service) {
				e := w.westFailsAndReturns()
				if goesOn {
					w.sight(via(west, 0), via(bypass, 0), e.ID)
				}
				w.outlastRetention()
				wantCode := func(when string, code connect.Code) {
					_, err := s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Round: 1})
					want(t, "the event "+when, connect.CodeOf(err), code)
					_, err = s.ListPaths(t.Context(), &api.ListPathsRequest{EventId: uint64(e.ID), Round: 1})
					want(t, "its paths "+when, connect.CodeOf(err), code)
				}
				wantCode("before the catalog knows", connect.CodeUnavailable)
				w.pushOnce(0)
				wantCode("afterwards", connect.CodeNotFound)
				want(t, "listed", len(must(s.ListEvents(t.Context(), &api.ListEventsRequest{})).GetEvents()) > 0, goesOn)
				must(s.ListEvents(t.Context(), &api.ListEventsRequest{MinPaths: 1}))
			})
		})
	}
}

func TestPathsThatWereCountedAndAreLostAreMissing(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.put(event.Event{ID: 1, Round: 1, Status: event.Undone, FirstSeen: w.now, Began: w.now, Opened: w.now, Closed: w.now})
		total := event.TotalOf(e, event.Sum{Counts: ledger.Counts{ledger.Changed: 150}})
		total.Final = true
		w.cat.Do(&catalog.Entry{Totals: []event.Total{total}})
		want(t, "missing", must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: 1, Top: 5})).GetEvent().GetTally().GetMissing(), 150)
	})
}

func TestATimeWhoseEventsAreGoneIsNotCalledWatched(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		since := w.now
		w.report(watched.Watching, 5)
		req := &api.ListEventsRequest{Since: wire.Stamp(since), Until: wire.Stamp(w.now)}
		want(t, "watched while it is kept", must(s.ListEvents(t.Context(), req)).GetWatched().GetShare() > 0, true)
		w.cat.Do(&catalog.Entry{Prune: w.now})
		want(t, "the share afterwards", must(s.ListEvents(t.Context(), req)).GetWatched().GetShare(), 0)
	})
}

func TestAPastRouteNamesTheEventThatHadMovedItsPath(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		w.pass(time.Second)
		during := wire.Stamp(w.now)
		w.pass(time.Second)
		w.undo(e)
		p := listAll(s, &api.ListPathsRequest{EventId: uint64(e.ID), States: []api.PathState{api.PathState_PATH_STATE_INFERRED_CHANGED}})[0]
		res := must(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination(), At: during}))
		want(t, "events", len(res.GetEventIds()), 1)
		want(t, "a prediction", res.GetPredicted().GetPredicted(), true)
	})
}
