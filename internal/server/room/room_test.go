package room

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// answers makes pages that are as large as was asked for.
type answers struct {
	api.UnimplementedChangewatchHandler
	ahead atomic.Int32
}

func (a *answers) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{NextPageToken: strings.Repeat("x", int(pageBytes(req, usualPage)/10))}, nil
}

func (a *answers) StreamPaths(ctx context.Context, _ *api.ListPathsRequest, out *connect.ServerStream[api.ListPathsResponse]) error {
	a.ahead.Add(int32(Ahead(ctx, 24)))
	return out.Send(&api.ListPathsResponse{})
}

// GetHistory is far larger than expected.
func (a *answers) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: []*api.Change{{VantagePoint: strings.Repeat("x", 3<<20)}}}, nil
}

// reader takes a successful answer only once it is let.
type reader struct {
	*httptest.ResponseRecorder
	let <-chan struct{}
}

func (r reader) Write(p []byte) (int, error) {
	if r.Code == http.StatusOK && !strings.Contains(string(p[:min(len(p), 100)]), "error") {
		<-r.let
	}
	return r.ResponseRecorder.Write(p[:min(len(p), 200)])
}

type rig struct {
	*answers
	room    *Room
	handler http.Handler
}

func newRig() rig {
	r := rig{answers: &answers{}, room: New()}
	_, h := api.NewChangewatchHandler(r.answers, connect.WithInterceptors(Interceptor{}))
	r.handler = r.room.Wrap(h)
	return r
}

// call reports whether it was refused for want of room.
func (r rig) call(procedure, body string, let <-chan struct{}) (refused bool) {
	kind := "application/json"
	if procedure == api.ChangewatchStreamPathsProcedure {
		kind, body = "application/connect+json", string([]byte{0, 0, 0, 0, byte(len(body))})+body
	}
	req, w := httptest.NewRequest(http.MethodPost, procedure, strings.NewReader(body)), reader{httptest.NewRecorder(), let}
	req.Header.Set("Content-Type", kind)
	r.handler.ServeHTTP(w, req)
	return strings.Contains(w.Body.String(), "resource_exhausted")
}

func TestReadersThatDoNotReadHoldOnlySoMuch(t *testing.T) {
	const large = `{"details": true, "page_size": 10000}`
	page := pageBytes(&api.ListPathsRequest{Details: true, PageSize: 10_000}, 0)
	for _, c := range []struct {
		procedure, body string
		kind            kind
		each            int64
	}{
		{api.ChangewatchListPathsProcedure, large, long, page},
		{api.ChangewatchStreamPathsProcedure, large, long, pagesInHand * page},
		{api.ChangewatchGetHistoryProcedure, "{}", short, 10 * 3 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			const callers = 20
			r, let, prompt := newRig(), make(chan struct{}), make(chan struct{})
			close(prompt)
			var refused atomic.Int64
			var calling sync.WaitGroup
			for range callers {
				calling.Go(func() {
					if r.call(c.procedure, c.body, let) {
						refused.Add(1)
					}
				})
				synctest.Wait()
			}
			time.Sleep(queueFor)
			if synctest.Wait(); c.kind == long && r.call(api.ChangewatchListPathsProcedure, `{"page_size": 100}`, prompt) {
				t.Errorf("%s crowded out a short answer", c.procedure)
			}
			close(let)
			calling.Wait()
			size := r.room.spaces[c.kind].size
			if held := (callers-refused.Load())*c.each + int64(r.ahead.Load())*page; held > size || held < size-c.each {
				t.Errorf("%s: %d were refused, and the rest held %d of %d bytes", c.procedure, refused.Load(), held, size)
			}
			if !r.room.spaces[c.kind].free.TryAcquire(size) || len(r.room.turns) > 0 {
				t.Errorf("%s: room was not given back", c.procedure)
			}
		})
	}
}
