package link

import (
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
)

// sparse draws a value and clears most of its fields, so that many are plain and each field is sometimes the only one that is not.
func sparse[T any]() *rapid.Generator[T] {
	return rapid.Custom(func(t *rapid.T) T {
		v := rapid.Make[T]().Draw(t, "value")
		fields := reflect.ValueOf(&v).Elem()
		for i := range fields.NumField() {
			if rapid.IntRange(0, 3).Draw(t, "kept") < 3 {
				fields.Field(i).SetZero()
			}
		}
		return v
	})
}

// asSent returns what an ordinary call would make of a message.
func asSent[T any](t *rapid.T, v *T) *T {
	data, err := codec.Marshal(v)
	sent := new(T)
	if err != nil || codec.Unmarshal(data, sent) != nil {
		t.Skip("an ordinary call would not carry it")
	}
	return sent
}

func TestALineCarriesWhatAnOrdinaryCallDoes(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		prober, server := packer{dense: rapid.Bool().Draw(t, "dense")}, packer{}
		head := sparse[probe.SyncRequest]().Draw(t, "head")
		for range 3 {
			req := new(sparse[probe.SyncRequest]().Draw(t, "request"))
			if rapid.Bool().Draw(t, "much as before") {
				head.Call, head.Now, head.Backlog, head.Sent = req.Call, req.Now, req.Backlog, req.Sent
				*req = head
			}
			req.Batches = []probe.Batch{{Epoch: 2, Seq: 9, Results: rapid.SliceOf(sparse[probe.Result]()).Draw(t, "results")}, {Epoch: 3, Seq: 1}}
			reply := new(sparse[probe.SyncReply]().Draw(t, "reply"))
			if rapid.Bool().Draw(t, "usual") {
				reply = &probe.SyncReply{Nonce: reply.Nonce, Call: 7, Term: reply.Term, Now: reply.Now, Epoch: reply.Epoch, Acked: reply.Acked, List: reply.List, Unwatched: reply.Unwatched, Beat: reply.Beat}
			}
			reply.Orders = rapid.SliceOf(sparse[probe.Order]()).Draw(t, "orders")
			wantRequest, wantReply := asSent(t, req), asSent(t, reply)
			var w blob.Writer
			if err := prober.packRequest(&w, req); err != nil {
				t.Fatal(err)
			}
			in := blob.NewReader(w)
			got := server.unpackRequest(&in)
			if clear(w); !reflect.DeepEqual(got, wantRequest) || in.End() != nil || server.dense != prober.dense {
				t.Errorf("got %+v (%v), want %+v", got, in.End(), wantRequest)
			}
			if w = w[:0]; server.packReply(&w, reply) != nil {
				t.Fatal("it cannot be packed")
			}
			in = blob.NewReader(w)
			answer := unpackReply(&in)
			if clear(w); !reflect.DeepEqual(answer, wantReply) || in.End() != nil {
				t.Errorf("got %+v (%v), want %+v", answer, in.End(), wantReply)
			}
		}
	})
}

func FuzzUnpacking(f *testing.F) {
	for _, p := range []packer{{}, {dense: true}} {
		var request, reply blob.Writer
		if p.packRequest(&request, &probe.SyncRequest{Batches: []probe.Batch{{Results: []probe.Result{{TTL: 3}, {Trace: &route.Trace{}}}}}}) != nil ||
			p.packReply(&reply, &probe.SyncReply{Orders: []probe.Order{{ID: 3}, {Kind: probe.Trace}}}) != nil {
			f.Fatal("they cannot be packed")
		}
		f.Add([]byte(request))
		f.Add([]byte(reply))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		items := len(unpackReply(new(blob.NewReader(data))).Orders)
		for _, b := range new(packer).unpackRequest(new(blob.NewReader(data))).Batches {
			items += 1 + len(b.Results)
		}
		if items > 2*len(data) {
			t.Errorf("%d bytes made %d items", len(data), items)
		}
	})
}

// lineServer counts its HTTP requests, and refuses on demand.
type lineServer struct {
	*httptest.Server
	requests, served atomic.Int64
	barred, deposed  atomic.Bool
	extent           atomic.Pointer[string]
}

func newLineServer(t *testing.T) *lineServer {
	s, mux := &lineServer{}, http.NewServeMux()
	s.extent.Store(new(Extent{Cluster: 1, Index: 1, Servers: 1}.String()))
	guards := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set(ExtentHeader, *s.extent.Load()); s.barred.Load() || r.Header.Get(ClockHeader) == "" {
				_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnauthenticated, nil))
			} else {
				next.ServeHTTP(w, r)
			}
		})
	}
	HandleSync(mux, 1<<10, guards, func(_ context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
		if s.served.Add(1); s.deposed.Load() {
			return nil, NotLeader("heir:1")
		}
		return &probe.SyncReply{Call: req.Call}, nil
	})
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.requests.Add(1)
		guards(mux).ServeHTTP(w, r)
	}))
	t.Cleanup(s.Close)
	return s
}

// onLine returns a prober whose line is open.
func onLine(t *testing.T, s *lineServer) *Prober {
	p := NewProber([]string{s.Listener.Addr().String()}, New(nil, nil))
	if _, err := p.Sync(t.Context(), &probe.SyncRequest{}); err != nil {
		t.Fatal(err)
	}
	for !p.line.open.Load() {
		if time.Sleep(time.Millisecond); p.line.life.Err() != nil {
			t.Fatal("the line did not open")
		}
	}
	s.requests.Store(0)
	s.served.Store(0)
	return p
}

func TestCallsOnALineMakeNoRequests(t *testing.T) {
	s := newLineServer(t)
	p := onLine(t, s)
	for call := range uint64(20) {
		if reply, err := p.call(t.Context(), &probe.SyncRequest{Call: call}, func() {}); err != nil || reply.Call != call {
			t.Fatalf("call %d got %+v, %v", call, reply, err)
		}
	}
	if s.requests.Load() != 0 || s.served.Load() != 20 {
		t.Errorf("20 calls made %d requests, and %d were served", s.requests.Load(), s.served.Load())
	}
}

func TestALineIsHeldToTheRulesForEachCall(t *testing.T) {
	grown := Extent{Cluster: 1, Index: 2, Servers: 3}.String()
	for name, c := range map[string]struct {
		befall func(*lineServer, *probe.SyncRequest)
		served int64
		holds  func(*Prober, error) bool
	}{
		"revoked": {
			func(s *lineServer, _ *probe.SyncRequest) { s.barred.Store(true) }, 0,
			func(_ *Prober, err error) bool { return connect.CodeOf(err) == connect.CodeUnauthenticated },
		},
		"too large": {
			func(_ *lineServer, req *probe.SyncRequest) { req.Problem = string(make([]byte, 2<<10)) }, 0,
			func(_ *Prober, err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted },
		},
		"deposed": {
			func(s *lineServer, _ *probe.SyncRequest) { s.deposed.Store(true) }, 1,
			func(_ *Prober, err error) bool { return connect.IsWireError(err) && leaderIn(err) == "heir:1" },
		},
		"grown": {
			func(s *lineServer, _ *probe.SyncRequest) { s.extent.Store(&grown) }, 1,
			func(p *Prober, err error) bool { return err == nil && *p.net.seen.Load() == grown },
		},
		"cut": {
			func(s *lineServer, _ *probe.SyncRequest) { s.CloseClientConnections() }, 1,
			func(_ *Prober, err error) bool { return err == nil },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, req := newLineServer(t), &probe.SyncRequest{}
			p := onLine(t, s)
			p.net.CloseIdleConnections()
			c.befall(s, req)
			if _, err := p.call(t.Context(), req, func() {}); !c.holds(p, err) || s.served.Load() != c.served {
				t.Errorf("it was served %d times, and got %v", s.served.Load(), err)
			}
		})
	}
}
