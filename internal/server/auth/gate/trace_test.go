package gate_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/auth/gate"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// tracer is a server of one catalog, whose Trace does something before it answers.
type tracer struct {
	api.UnimplementedChangewatchHandler
	mu        sync.Mutex
	catalog   *catalog.State
	meanwhile func()
}

func (s *tracer) Now() route.Time         { return 1_800_000_000_000 }
func (s *tracer) Lineage() (uint64, bool) { return 0, true }

func (s *tracer) LastHeard(context.Context, route.VP) (route.Time, error) { return 0, nil }

func (s *tracer) Catalog(read func(*catalog.State)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	read(s.catalog)
}

func (s *tracer) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	s.Catalog(read)
	return s.Now(), nil
}

func (s *tracer) Commit(_ context.Context, e *catalog.Entry) (out *catalog.Outcome, _ error) {
	s.Catalog(func(c *catalog.State) { out = new(c.Do(e)) })
	return out, nil
}

func (s *tracer) Fence(context.Context) error { return nil }

func (s *tracer) Trace(context.Context, *api.TraceRequest) (*api.GetRouteResponse, error) {
	s.meanwhile()
	return &api.GetRouteResponse{}, nil
}

func TestATraceIsNotAnsweredOnceItsTokenIsRevoked(t *testing.T) {
	s, key := &tracer{catalog: catalog.New(), meanwhile: func() {}}, auth.NewKey()
	g, mux := gate.New(key, s, s, slog.New(slog.DiscardHandler)), http.NewServeMux()
	g.Mount(mux)
	mux.Handle(api.NewChangewatchHandler(s, connect.WithInterceptors(g.Interceptor())))
	token := must(g.CreateToken(t.Context(), &api.CreateTokenRequest{Name: "alice", Role: api.Role_ROLE_ADMIN})).GetSecret()
	trace := func() int {
		req, res := httptest.NewRequest(http.MethodPost, api.ChangewatchTraceProcedure, strings.NewReader("{}")), httptest.NewRecorder()
		req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
		g.Wrap(mux).ServeHTTP(res, req)
		return res.Code
	}
	before := trace()
	s.meanwhile = func() { must(g.RevokeToken(t.Context(), &api.RevokeRequest{Name: "alice"})) }
	if after := trace(); before != http.StatusOK || after == http.StatusOK {
		t.Errorf("it answered %d before the revocation, and %d across it", before, after)
	}
}
