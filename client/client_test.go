package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server/link"
)

// fake is a server on an in-memory network, so that these tests run in virtual time.
type fake struct {
	api.UnimplementedChangewatchHandler
	name       string
	release    string        // an earlier one that it is like
	trickle    time.Duration // between the bytes of an answer
	delay      time.Duration
	refuse     bool
	unready    bool
	breakAfter int // pages
	stallAfter int
	loses      atomic.Int32  // so many backups lose a shard after their first page
	fullFor    time.Duration // refuses all calls as past a limit, from the start
	holders    string        // names other servers as those that hold every shard
	deadFor    time.Duration // answers nothing, from the start
	reads      atomic.Int32
	writes     atomic.Int32
	requests   atomic.Int32
	conns      chan net.Conn
	closed     chan struct{}
	once       sync.Once
}

func (f *fake) Accept() (net.Conn, error) {
	select {
	case c := <-f.conns:
		return c, nil
	case <-f.closed:
		return nil, net.ErrClosed
	}
}
func (f *fake) Close() error   { f.once.Do(func() { close(f.closed) }); return nil }
func (f *fake) Addr() net.Addr { return &net.TCPAddr{} }

func (f *fake) GetRoute(context.Context, *api.GetRouteRequest) (*api.GetRouteResponse, error) {
	f.reads.Add(1)
	return &api.GetRouteResponse{VantagePoint: f.name}, nil
}

func (f *fake) GetStatus(_ context.Context, req *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	if len(req.ProtoReflect().GetUnknown()) > 0 && f.release != "0.3.0" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("unknown field"))
	}
	return &api.GetStatusResponse{Server: f.name, Ready: !f.unready}, nil
}

func (f *fake) SetPaused(context.Context, *api.SetPausedRequest) (*api.Ack, error) {
	f.writes.Add(1)
	return &api.Ack{}, nil
}

const pages = 6

func (f *fake) StreamPaths(ctx context.Context, req *api.ListPathsRequest, out *connect.ServerStream[api.ListPathsResponse]) error {
	from, _ := strconv.Atoi(req.GetPageToken())
	for i := from; i < pages; i++ {
		if f.breakAfter > 0 && i >= f.breakAfter {
			f.refuse = true
			return connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))
		}
		if f.stallAfter > 0 && i >= f.stallAfter {
			f.delay = time.Hour
			<-ctx.Done()
			return ctx.Err()
		}
		page := &api.ListPathsResponse{
			AsOf: timestamppb.Now(), HopTable: []string{"x", strconv.Itoa(i)},
			Paths: []*api.Path{{Route: &api.Route{HopRefs: []uint32{1}}}},
		}
		if i+1 < pages {
			page.NextPageToken = strconv.Itoa(i + 1)
		}
		if err := out.Send(page); err != nil {
			return err
		}
	}
	return nil
}

func cluster(t *testing.T, fakes ...*fake) *client.Client {
	byAddress := map[string]*fake{}
	var addresses []string
	for _, f := range fakes {
		f.conns, f.closed = make(chan net.Conn), make(chan struct{})
		mux, began := http.NewServeMux(), time.Now()
		mux.Handle(api.NewChangewatchHandler(f))
		mux.HandleFunc(link.QuorumPath, func(http.ResponseWriter, *http.Request) {})
		mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
			if f.unready {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if f.requests.Add(1); f.release == "" {
				w.Header().Set(link.StrictHeader, "1")
			}
			// Two timers that are already due crash the race detector if they run at once in a bubble.
			if wait := max(f.delay, f.deadFor-time.Since(began)); wait > 0 {
				select {
				case <-time.After(wait):
				case <-f.closed:
				}
			}
			if f.refuse {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			if time.Since(began) < f.fullFor && r.URL.Path != link.QuorumPath {
				_, _ = io.Copy(io.Discard, r.Body)
				_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeResourceExhausted, errors.New("at its limit")))
				return
			}
			w.Header().Set(link.HoldersHeader, f.holders)
			if f.trickle > 0 {
				w = trickling{w, f.trickle}
			}
			mux.ServeHTTP(w, r)
		})}
		go func() { _ = server.Serve(f) }()
		t.Cleanup(func() { server.Close(); f.Close() })
		byAddress[f.name+":1"], addresses = f, append(addresses, f.name+":1")
	}
	c, err := client.New(addresses, client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		select {
		case byAddress[address].conns <- far:
			return near, nil
		case <-byAddress[address].closed:
			return nil, net.ErrClosed
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAPausedServerCostsOneShortWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster(t, &fake{name: "paused", delay: time.Hour}, &fake{name: "cut-off", refuse: true}, &fake{name: "well"})
		start := time.Now()
		for range 10 {
			res, err := c.GetRoute(t.Context(), &api.GetRouteRequest{})
			if err != nil || res.GetVantagePoint() != "well" {
				t.Fatalf("got %v, %v", res, err)
			}
		}
		if took := time.Since(start); took != 40*time.Millisecond {
			t.Errorf("ten reads took %v of virtual time", took)
		}
	})
}

// readSteadily makes 1,000 reads a second, and returns how many of them took over 10 ms, and the longest.
func readSteadily(t *testing.T, c *client.Client, lasts time.Duration) (slow int, longest time.Duration) {
	var mu sync.Mutex
	var reading sync.WaitGroup
	for range lasts / time.Millisecond {
		reading.Go(func() {
			began := time.Now()
			if _, err := c.GetRoute(t.Context(), &api.GetRouteRequest{}); err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			if longest = max(longest, time.Since(began)); time.Since(began) > 10*time.Millisecond {
				slow++
			}
		})
		time.Sleep(time.Millisecond)
	}
	reading.Wait()
	return slow, longest
}

func TestNoReadIsSpentOnASilentServerUntilItAnswersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := &fake{name: "first", deadFor: 12 * time.Second}
		c := cluster(t, first, &fake{name: "second"})
		if slow, longest := readSteadily(t, c, first.deadFor); slow > 41 || longest > 40*time.Millisecond {
			t.Errorf("%d reads were slow, the worst taking %v", slow, longest)
		}
		readSteadily(t, c, 4*time.Second)
		before := first.reads.Load()
		if readSteadily(t, c, time.Second); first.reads.Load()-before != 1000 {
			t.Errorf("the first server is back, and got %d of 1000 reads", first.reads.Load()-before)
		}
	})
}

func TestReadsAboutAPathGoToAServerThatHoldsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster(t, &fake{name: "first", holders: "unlisted:1,dead:1,holder:1"}, &fake{name: "other"}, &fake{name: "dead", delay: time.Hour}, &fake{name: "holder"})
		for i, read := range [][2]string{{"ams", "first"}, {"ams", "holder"}, {"ams", "holder"}, {"fra", "first"}} {
			if res, err := c.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: read[0]}); err != nil || res.GetVantagePoint() != read[1] {
				t.Errorf("read %d was answered by %v (%v), want %s", i, res, err, read[1])
			}
		}
	})
}

func TestOneServerThatIsNotReadyDoesNotSpeakForTheCluster(t *testing.T) {
	for lastIsReady, want := range map[bool]string{true: "last", false: "restarting"} {
		synctest.Test(t, func(t *testing.T) {
			c := cluster(t, &fake{name: "restarting", unready: true}, &fake{name: "paused", delay: time.Hour}, &fake{name: "last", unready: !lastIsReady})
			if status, err := c.Status(t.Context()); err != nil || status.GetServer() != want || status.GetReady() != lastIsReady {
				t.Errorf("got %v and %v, want the status of %s", status, err, want)
			}
		})
	}
}

func TestABusyClusterIsNotMadeBusier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, delay = 2000, 200 * time.Millisecond
		fakes := []*fake{{name: "a", delay: delay}, {name: "b", delay: delay}, {name: "c", delay: delay}}
		c := cluster(t, fakes...)
		for range reads {
			if _, err := c.GetRoute(t.Context(), &api.GetRouteRequest{}); err != nil {
				t.Fatal(err)
			}
		}
		if n := fakes[0].requests.Load() + fakes[1].requests.Load() + fakes[2].requests.Load(); n > reads+reads/10+100 {
			t.Errorf("%d reads made %d requests", reads, n)
		}
	})
}

func TestAVerySlowClusterIsNotAskedEverythingEverywhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, delay = 3000, 3 * time.Second
		var fakes []*fake
		for i := range 12 {
			fakes = append(fakes, &fake{name: "s" + strconv.Itoa(i), delay: delay})
		}
		c := cluster(t, fakes...)
		var reading sync.WaitGroup
		for range reads {
			reading.Go(func() { _, _ = c.GetRoute(t.Context(), &api.GetRouteRequest{}) })
			time.Sleep(20 * time.Millisecond)
		}
		reading.Wait()
		var requests int32
		for _, f := range fakes {
			requests += f.requests.Load()
		}
		if requests > 3*reads/2 {
			t.Errorf("%d reads made %d requests", reads, requests)
		}
	})
}

func TestALateReplyIsDiscarded(t *testing.T) {
	for delay, wantErr := range map[time.Duration]bool{9 * time.Second: false, 11 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			_, err := cluster(t, &fake{name: "slow", delay: delay}).GetRoute(t.Context(), &api.GetRouteRequest{})
			if wantErr && connect.CodeOf(err) != connect.CodeUnavailable || !wantErr && err != nil {
				t.Errorf("after %v: error %v", delay, err)
			}
		})
	}
}

func TestAWriteNeverWaitsAtAPausedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused, well := &fake{name: "paused", delay: time.Minute}, &fake{name: "well"}
		if _, err := cluster(t, paused, well).SetPaused(t.Context(), &api.SetPausedRequest{}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		if paused.writes.Load() != 0 || well.writes.Load() != 1 {
			t.Errorf("the paused server took %d writes and the other %d", paused.writes.Load(), well.writes.Load())
		}
	})
}

func TestAStreamResumesElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster(t, &fake{name: "breaks", breakAfter: 2}, &fake{name: "stalls", stallAfter: 4}, &fake{name: "well"})
		var got []string
		for page, err := range c.Paths(t.Context(), &api.ListPathsRequest{}) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, page.GetPaths()[0].GetRoute().GetHops()...)
		}
		if want := []string{"0", "1", "2", "3", "4", "5"}; !slices.Equal(got, want) {
			t.Errorf("got pages %v, want %v", got, want)
		}
	})
}

func TestASlowReaderIsNeverHandedAnOldPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seen := 0
		for page, err := range cluster(t, &fake{name: "well"}).Paths(t.Context(), &api.ListPathsRequest{}) {
			if err != nil {
				t.Fatal(err)
			}
			if age := time.Since(page.GetAsOf().AsTime()); age > client.MaxAge {
				t.Errorf("page %d is %v old", seen, age)
			}
			seen++
			time.Sleep(7 * time.Second)
		}
		if seen != pages {
			t.Errorf("got %d pages, want %d", seen, pages)
		}
	})
}
