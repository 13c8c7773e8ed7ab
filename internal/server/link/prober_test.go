package link_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
)

// servers is a cluster in virtual time. Each server's handler is called directly, in place of a connection.
type servers struct {
	start time.Time
	// a leads at first, and takes this long over a call. If it is paused, b is elected after a second.
	takes  time.Duration
	paused bool
	// lag is how long the other calls take.
	lag time.Duration
	// drip is how long each KiB of a prober's reply takes.
	drip time.Duration
}

func (s *servers) leader() string {
	if s.paused && time.Since(s.start) >= time.Second {
		return "b:1"
	}
	return "a:1"
}

func (s *servers) RoundTrip(r *http.Request) (*http.Response, error) {
	self, mux := r.URL.Host, http.NewServeMux()
	link.Leader.Handle(mux, 1<<10, func(context.Context, *route.VP) (*string, error) { return new(s.leader()), nil })
	link.Sync.Handle(mux, 1<<10, func(context.Context, *probe.SyncRequest) (*probe.SyncReply, error) {
		if self != s.leader() {
			return nil, link.NotLeader(s.leader())
		}
		return &probe.SyncReply{Acked: make([]probe.BatchID, 20_000)}, nil
	})
	delay := s.lag
	if self == "a:1" && (s.paused || r.URL.Path == string(link.Sync)) {
		delay = s.takes
	}
	if delay > 0 { // timers that are already due crash the race detector in a bubble, if two run at once
		select {
		case <-time.After(delay):
		case <-r.Context().Done():
		}
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	w := httptest.NewRecorder()
	mux.ServeHTTP(w, r)
	res := w.Result()
	if s.drip > 0 && r.URL.Path == string(link.Sync) {
		res.Body = dripping{res.Body, r.Context(), s.drip}
	}
	return res, nil
}

type dripping struct {
	io.ReadCloser
	ctx  context.Context
	each time.Duration
}

// Read fills p, as the reader of a chunked body does.
func (d dripping) Read(p []byte) (int, error) {
	select {
	case <-time.After(d.each * time.Duration(len(p)) >> 10):
		return d.ReadCloser.Read(p)
	case <-d.ctx.Done():
		return 0, d.ctx.Err()
	}
}

func TestAProberWaitsForAReplyWhileItIsComing(t *testing.T) {
	for drip, arrives := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			net, began := link.New(nil, nil), time.Now()
			net.Transport = &servers{drip: drip}
			_, err := link.NewProber([]string{"a:1", "b:1"}, net).Sync(t.Context(), &probe.SyncRequest{VP: "vp"})
			if took := time.Since(began); (err == nil) != arrives || (took > 6*time.Second) != arrives {
				t.Errorf("with a KiB every %v, it ended after %v: %v", drip, took, err)
			}
		})
	}
}

func TestAProberWaitsForABusyLeaderAndLeavesAPausedOne(t *testing.T) {
	for name, c := range map[string]struct {
		servers
		calls int
		took  time.Duration
	}{
		"quick":        {servers{}, 2, 0},
		"busy":         {servers{takes: 3 * time.Second}, 2, 3 * time.Second},
		"all are busy": {servers{takes: 3 * time.Second, lag: 500 * time.Millisecond}, 2, 3500 * time.Millisecond},
		"paused":       {servers{takes: time.Hour, paused: true}, 3, 1200 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.start = time.Now()
			net := link.New(nil, nil)
			net.Transport = &c.servers
			line, calls := link.NewProber([]string{"c:1", "b:1", "a:1"}, net), 0
			for err := io.EOF; err != nil && calls < 10; calls++ {
				_, err = line.Sync(t.Context(), &probe.SyncRequest{VP: "vp"})
			}
			if took := time.Since(c.start); calls != c.calls || took != c.took {
				t.Errorf("%s: a reply took %d calls and %v, want %d and %v", name, calls, took, c.calls, c.took)
			}
		})
	}
}

// forgotten has some idle connections on which nothing arrives any more.
type forgotten struct {
	servers
	idle int
}

func (f *forgotten) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != string(link.Sync) || f.idle == 0 {
		return f.servers.RoundTrip(r)
	}
	f.idle--
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func (f *forgotten) CloseIdleConnections() { f.idle = 0 }

func TestAProberWaitsOutOnlyOneOfTheConnectionsThatAFirewallHasForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, began := link.New(nil, nil), time.Now()
		net.Transport = &forgotten{idle: 3}
		line := link.NewProber([]string{"a:1"}, net)
		for err := io.EOF; err != nil && time.Since(began) < time.Minute; {
			_, err = line.Sync(t.Context(), &probe.SyncRequest{VP: "vp"})
		}
		if took := time.Since(began); took != 6*time.Second {
			t.Errorf("a reply took %v", took)
		}
	})
}
