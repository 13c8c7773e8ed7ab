package query_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"weak"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/room"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestASearchKeepsNoOldTableOfOrigins(t *testing.T) {
	w := newWorld(t)
	s, old := query.New(w.still()), weak.Make(w.cat.Origins())
	must(s.ListPaths(t.Context(), &api.ListPathsRequest{Filter: &api.PathFilter{Asn: 1}}))
	w.cat.Do(&catalog.Entry{Origins: &asn.Table{}})
	if runtime.GC(); old.Value() != nil {
		t.Error("it is still held")
	}
	runtime.KeepAlive(s)
}

func TestCallersRankingsWaitForRoomAndTheServersOwnDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.westFails()
		s := query.New(w.still())
		rank := func(ctx context.Context) [2]error {
			_, errEvent := s.GetEvent(ctx, &api.GetEventRequest{Id: 1, Top: 5})
			_, errImpact := s.Crossing(ctx, border.Place{Hops: []route.Addr{west}}, nowhere, &api.GetImpactRequest{})
			return [2]error{errEvent, errImpact}
		}
		room.New().Wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			done := must(room.Work(r.Context(), 1<<40))
			for _, err := range rank(r.Context()) {
				want(t, "with no room", connect.CodeOf(err), connect.CodeResourceExhausted)
			}
			want(t, "the server's own", rank(t.Context()), [2]error{})
			done()
			want(t, "with room", rank(r.Context()), [2]error{})
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	})
}
