package query_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
)

func TestAReadOfAnEventShowsAllThatCameBeforeIt(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	w.push()
	w.pass(time.Second)
	s := query.New(w.still())
	want(t, "one event, as of", must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID)})).GetAsOf().AsTime(), w.now.Std())
	want(t, "the list, as of", must(s.ListEvents(t.Context(), &api.ListEventsRequest{})).GetAsOf().AsTime(), w.now.Std())
}
