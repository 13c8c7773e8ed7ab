package query_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestASearchForAnASFindsTheEventsAtItsBorder(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := *w.westFails()
		e.Cause = event.Cause{Kind: event.BorderCause, ASes: []route.ASN{64500, 64510}, Sure: true}
		w.put(e)
		paths := func(as uint32, orAt bool) (n uint32) {
			for _, e := range must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Asn: as}, OrAtAsn: orAt})).GetEvents() {
				n += e.GetTally().GetReported()
			}
			return n
		}
		want(t, "paths at the peer", paths(64510, true), paths(0, false))
		want(t, "paths to the peer", paths(64510, false), 0)
		want(t, "paths at another AS", paths(64999, true), 0)
		want(t, "paths to an origin", paths(2, true), paths(2, false))
	})
}
