package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestThePathsOnTheOtherBranchAreExposedAndTheirCustomersAreTold(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		check := func(when string) {
			paths := listAll(s, &api.ListPathsRequest{ExposedBy: uint64(e.ID), Routes: true})
			want(t, "exposed paths "+when, len(paths), vps*dests/2)
			for _, p := range paths {
				want(t, "the branch of "+p.GetDestination(), p.GetRoute().GetHops()[1], east.String())
			}
			got := must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Watched: true})).GetWatched().GetExposures()
			want(t, "the event's own count "+when, got[0].GetPaths(), vps*dests/2)
			for i, exposed := range []bool{false, true} {
				var words strings.Builder
				show.Events(&words, must(s.ListEvents(t.Context(), &api.ListEventsRequest{Since: atSecond(0), Filter: &api.PathFilter{Prefix: dest(10 + i).String()}})))
				want(t, words.String(), fmt.Sprint(strings.Contains(words.String(), "Exposed to event 1"), strings.Contains(words.String(), "No events")), fmt.Sprint(exposed, false))
			}
		}
		check("while it is open")
		w.undo(e)
		for vp := range vps {
			w.update(vp, shard.EventUpdate{ID: e.ID, Round: 1, Close: event.Undone})
		}
		w.pass(time.Minute)
		check("afterwards")
		later := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Since: atSecond(30), Filter: &api.PathFilter{Prefix: dest(11).String()}}))
		want(t, "exposures in a later span", len(later.GetWatched().GetExposures()), 0)
		w.pass(time.Hour)
		for vp := range vps {
			var again []route.Record
			for i := 0; i < dests; i += 2 {
				again = append(again, route.Record{VP: vpName(vp), Dest: dest(i), Trace: route.Trace{Route: via(bypass, i), At: w.now}})
			}
			w.do(vp, shard.Entry{Records: again})
		}
		w.pass(time.Second)
		check("while its paths are away again")
	})
}

func TestAnEventThatIsNotTheBranchsOwnExposesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		lead  event.Lead
		moved uint64
	}{"a few prefixes leave a branch": {event.Lead{Hop: west}, 40}, "a hop beyond the branches": {event.Lead{Hop: edge}, dests}} {
		w := newWorld(t)
		e := *w.sight(via(west, 0), via(bypass, 0), 0)
		e.Leads = []event.Lead{c.lead}
		even := roaring.New()
		for i := uint64(0); i < c.moved; i += 2 {
			even.Add(uint32(i))
		}
		w.move(w.put(e), 0, ledger.InferredChanged, even)
		w.pass(3 * time.Second)
		want(t, name, len(listAll(query.New(w.still()), &api.ListPathsRequest{ExposedBy: uint64(e.ID)})), 0)
	}
}

// BenchmarkExposure times a customer's list of events beside an open one of 3 million paths.
func BenchmarkExposure(b *testing.B) {
	w, _ := largeEvent(b, 15_000)
	s := query.New(w.still())
	for b.Loop() {
		must(s.ListEvents(b.Context(), &api.ListEventsRequest{Since: atSecond(0), MinPaths: 1 << 30, Filter: &api.PathFilter{Prefix: dest(4).String()}}))
	}
}
