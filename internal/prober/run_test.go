package prober

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/route"
)

// site is the network and the cluster of a whole prober process. Its clock is synctest's.
type site struct {
	t          *testing.T
	dir        string
	spoolLimit int64
	audit      bytes.Buffer
	born       time.Time
	// hang is how much longer than a second a call hangs.
	hang time.Duration

	mu      sync.Mutex
	inbox   [][]byte
	sent    []sentProbe
	down    bool
	holder  probe.Process
	epoch   probe.Epoch
	lastID  probe.OrderID
	problem string
	stored  map[probe.OrderID]probe.Result
}

func newSite(t *testing.T) *site {
	return &site{t: t, dir: t.TempDir(), spoolLimit: spool.DefaultLimit, born: time.Now(), stored: map[probe.OrderID]probe.Result{}}
}

func (s *site) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *site) Send(data []byte) error {
	p, ok := packet.ParseProbe(data)
	if !ok {
		s.t.Errorf("sent %x", data)
	}
	s.locked(func() {
		s.sent, s.inbox = append(s.sent, sentProbe{p.Probe, time.Since(s.born)}), append(s.inbox, packet.AppendReply(nil, data, plain(p.Probe)))
	})
	return nil
}

func (s *site) Receive() (data []byte, age time.Duration) {
	if len(s.inbox) > 0 {
		data, s.inbox = s.inbox[0], s.inbox[1:]
	}
	return data, 0
}

func (s *site) Held() int { return 0 }

func (s *site) Stalled(route.Addr) bool { return false }

func (s *site) Holds(route.Addr) error { return nil }

func (s *site) Follow(source packet.Source) packet.Source { return source }

func (s *site) Close() error { return nil }

// sync hangs for a second while the cluster is down, as a call to a paused leader does.
func (s *site) sync(_ context.Context, req *probe.SyncRequest) (reply *probe.SyncReply, err error) {
	s.locked(func() {
		if s.down {
			return
		}
		if s.problem = req.Problem; req.Process != s.holder {
			s.holder, s.epoch = req.Process, s.epoch+1
		}
		reply = &probe.SyncReply{Nonce: req.Process.Nonce, Call: req.Call, Term: 1, Epoch: s.epoch, Now: route.TimeOf(time.Now()), Policy: &probe.Policy{Version: 1}}
		for _, b := range req.Batches {
			for _, r := range b.Results {
				s.stored[r.Order] = r
			}
			reply.Acked = append(reply.Acked, b.ID())
		}
		for n := req.Backlog.Watch; n < 1200; n++ {
			s.lastID++
			reply.Orders = append(reply.Orders, probe.Order{ID: s.lastID, Purpose: probe.Watch, Dest: numbered(n), TTLs: [3]uint8{3}})
		}
	})
	if reply == nil {
		time.Sleep(time.Second + s.hang)
		return nil, errors.New("no answer")
	}
	return reply, nil
}

// start runs a prober until stop is called.
func (s *site) start() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	done := make(chan error)
	go func() {
		done <- Run(ctx, Options{
			VP: "vp", Dir: s.dir, SpoolLimit: s.spoolLimit, Conn: s, Sync: s.sync, Audit: &s.audit,
			Source: packet.Source{V4: addr("me"), Flow: packet.DefaultFlow(packet.UDP)}, Log: slog.New(slog.NewTextHandler(s.t.Output(), nil)),
		})
	}()
	return func() {
		cancel()
		if err := <-done; err != nil {
			s.t.Error(err)
		}
	}
}

// mustHaveStored checks that each of the first n probes has its result in the cluster, and in the audit log.
func (s *site) mustHaveStored(n int) {
	var started []probe.OrderID
	acked := map[probe.OrderID]bool{}
	for record, err := range ReadAudit(&s.audit) {
		if err != nil {
			s.t.Fatal(err)
		}
		for _, o := range record.Started {
			started = append(started, o.Order.ID)
		}
		for _, b := range record.Acked {
			for _, r := range b.Results {
				acked[r.Order] = true
			}
		}
	}
	if n == 0 || len(started) != len(s.sent) {
		s.t.Fatalf("%d orders were logged for %d probes, of which %d are to be checked", len(started), len(s.sent), n)
	}
	for _, id := range started[:n] {
		if s.stored[id].Hop != addr("C") || !acked[id] {
			s.t.Fatalf("order %d: stored %+v, logged as acknowledged: %t", id, s.stored[id], acked[id])
		}
	}
	if most := busiestSecond(s.sent); most > probe.DefaultBudget {
		s.t.Errorf("%d probes in one second", most)
	}
}

func TestResultsOutlastAnOutageAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		stop := s.start()
		time.Sleep(3 * time.Second)
		s.locked(func() { s.down = true })
		time.Sleep(20 * time.Second)
		stop()
		measured := len(s.sent)
		if waiting := measured - len(s.stored); waiting < 1000 {
			t.Fatalf("only %d probes were sent during the outage", waiting)
		}
		s.down = false
		stop = s.start()
		time.Sleep(3 * time.Second)
		stop()
		s.mustHaveStored(measured)
	})
}

func TestFullSpoolStopsProbingAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.spoolLimit = 12 << 10
		stop := s.start()
		time.Sleep(3 * time.Second)
		var before, measured int
		s.locked(func() { s.down, before = true, len(s.sent) })
		time.Sleep(20 * time.Second)
		s.locked(func() { s.down, measured = false, len(s.sent) })
		if measured-before >= 1100 {
			t.Errorf("%d probes were sent during the outage, which is every order in hand", measured-before)
		}
		told := false
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			s.locked(func() { told = told || strings.Contains(s.problem, "spool is full") })
		}
		stop()
		if !told || s.problem != "" || len(s.sent) < measured+300 {
			t.Errorf("the cluster was told: %t; then the problem was %q, and %d more probes went", told, s.problem, len(s.sent)-measured)
		}
		s.mustHaveStored(measured)
	})
}

func TestResultsAreSpooledWhileACallHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, afterKill := newSite(t), t.TempDir()
		s.hang = 5 * time.Second
		defer s.start()()
		time.Sleep(2 * time.Second)
		s.locked(func() { s.down = true })
		time.Sleep(3500 * time.Millisecond)
		synctest.Wait()
		if err := os.CopyFS(afterKill, os.DirFS(s.dir)); err != nil {
			t.Fatal(err)
		}
		disk, found, err := spool.Open(afterKill, "vp", s.spoolLimit)
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		var lost int
		s.locked(func() { lost = len(s.sent) - len(s.stored) })
		for _, b := range found.Batches {
			lost -= len(b.Results)
		}
		if lost > probe.DefaultBudget {
			t.Errorf("a kill would lose %d results", lost)
		}
	})
}
