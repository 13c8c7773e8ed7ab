package query_test

import (
	"context"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
)

// helped has three helpers: one that works, one that refuses and one that hangs.
type helped struct {
	query.Still
	helps *atomic.Int64
	// during is called whenever the first helps.
	during func()
}

func (helped) Helpers(int) []string { return []string{"works", "refuses", "hangs"} }

func (h helped) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	switch call.To {
	case "refuses":
		return nil, query.ErrElsewhere
	case "hangs":
		<-ctx.Done()
		return nil, ctx.Err()
	}
	h.helps.Add(1)
	h.during()
	return query.New(h.Still).Answer(ctx, call)
}

type readOnly struct {
	*query.Service
	unimplemented
}

type unimplemented struct {
	api.UnimplementedChangewatchHandler
}

func streamAll(t *testing.T, store query.Store, req *api.ListPathsRequest) (pages []*api.ListPathsResponse) {
	_, handler := api.NewChangewatchHandler(readOnly{Service: query.New(store)})
	web := httptest.NewServer(handler)
	defer web.Close()
	c := must(client.New([]string{web.Listener.Addr().String()}, client.Options{}))
	defer c.Close()
	stream := must(c.StreamPaths(t.Context(), req))
	for stream.Receive() {
		pages = append(pages, stream.Msg())
	}
	want(t, "the stream's error", stream.Err(), nil)
	return pages
}

// checkPages checks that the pages hold the whole list, and that each one's token leads to the rest.
func checkPages(t *testing.T, s *query.Service, req *api.ListPathsRequest, pages []*api.ListPathsResponse) {
	t.Helper()
	rest, req := listAll(s, req), proto.CloneOf(req)
	for i, page := range pages {
		n := len(page.GetPaths())
		if n > int(req.GetPageSize()) || n > len(rest) || !slices.EqualFunc(page.GetPaths(), rest[:n], samePath) {
			t.Fatalf("page %d of size %d has %d wrong paths", i, req.GetPageSize(), n)
		}
		want(t, "the last page", page.GetNextPageToken() == "", i == len(pages)-1)
		if rest, req.PageToken = rest[n:], page.GetNextPageToken(); req.GetPageToken() != "" && len(rest) > 0 {
			want(t, "resumed in the right place", samePath(must(s.ListPaths(t.Context(), req)).GetPaths()[0], rest[0]), true)
		}
	}
	want(t, "paths left out", len(rest), 0)
}

func samePath(a, b *api.Path) bool { return proto.Equal(a, b) }

func TestAStreamIsTheSameWhoeverWritesItsPages(t *testing.T) {
	w := newWorld(t)
	id, h := uint64(w.westFails().ID), helped{w.still(), new(atomic.Int64), func() {}}
	for _, req := range []*api.ListPathsRequest{
		{EventId: id, Routes: true, PageSize: 7},
		{EventId: id, Details: true, PageSize: 333},
		{EventId: id, Routes: true, PageSize: 4000},
		{EventId: id, Routes: true, PageSize: 50, Filter: &api.PathFilter{VantagePoint: "vp3", Asn: 2}},
		{EventId: id, Routes: true, PageSize: 1, States: []api.PathState{api.PathState_PATH_STATE_PENDING}},
	} {
		for _, store := range []query.Store{w.still(), elsewhere{w.still(), w.still()}, h} {
			checkPages(t, query.New(w.still()), req, streamAll(t, store, req))
		}
	}
	want(t, "helped", h.helps.Load() > 0, true)
}

func TestAPageThatHasGrownOldIsReadAgain(t *testing.T) {
	w := newWorld(t)
	req, began := &api.ListPathsRequest{EventId: uint64(w.westFails().ID), Routes: true, PageSize: 50}, w.now
	pages := streamAll(t, helped{w.still(), new(atomic.Int64), func() { w.advance(time.Minute) }}, req)
	checkPages(t, query.New(w.still()), req, pages)
	want(t, "the second page is as old as its pick", wire.Time(pages[1].GetAsOf()) == began, false)
}
