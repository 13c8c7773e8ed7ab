package server

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
)

func (r *replicas) tendClock() {
	r.clock.Tend(len(r.node.Status().Servers) == 1)
}

// onceTimed holds back work that logs entries unasked, until more than a new lone server's wall clock tells the time.
func (r *replicas) onceTimed(ctx context.Context, work func(context.Context)) func() {
	return func() {
		for !r.clock.Set() && r.clock.Lone() && ctx.Err() == nil {
			time.Sleep(leaderPoll)
		}
		work(ctx)
	}
}

func (r *replicas) keepTime(ctx context.Context) {
	for ticks := time.Tick(time.Second); ; r.tendClock() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// hearCallers comes before the gate, which needs the time. A caller can only confirm this server's wall clock, or fail to.
func (r *replicas) hearCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if ms, _ := strconv.ParseInt(req.Header.Get(link.ClockHeader), 10, 64); ms > 0 && !fromServer(req) {
			host, _, _ := net.SplitHostPort(req.RemoteAddr)
			wall := route.TimeOf(time.UnixMilli(ms))
			if r.clock.NoteCaller(host, wall); r.clock.Lone() {
				r.clock.HearCaller(wall)
			}
		}
		if strings.HasPrefix(req.URL.Path, "/"+api.ChangewatchName+"/") && r.clock.Waiting() {
			// The log tells how long it was off. If that cannot be read, the call itself will say why.
			if _, err := r.FreshCatalog(req.Context()); (err == nil || r.clock.Doubted()) && holdWhile(req.Context(), r.clock.Outdated) != nil {
				return
			}
		}
		next.ServeHTTP(w, req)
	})
}

func fromServer(req *http.Request) bool {
	return strings.HasPrefix(req.URL.Path, PeerPath) || strings.HasPrefix(req.URL.Path, replica.Path)
}

var errTimeInDoubt = unavailable("the servers' wall clocks are hours past the last time that the cluster stored, and wait for a prober or a command to confirm that: " +
	"run `changewatch status` on a machine whose clock is right")

// witness shows the clock the machine's time. The machine must be still.
func (m *member) witness() {
	if !m.all.clock.Doubted() { // or new entries could pass for old
		m.noteResumed()
	}
	if m.all.witness(m.logged()); m.group.ID() == replica.Catalog {
		m.all.clock.LogRead() // it may be empty
	}
}

func (m *member) noteResumed() {
	t, resumed := int64(m.logged()), &m.all.resumed
	for last := resumed.Load(); m.term.Load() == nil && t < int64(m.all.began) && t > last && !resumed.CompareAndSwap(last, t); {
		last = resumed.Load()
	}
}

func holdWhile(ctx context.Context, holds func() bool) error {
	for holds() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(leaderPoll):
		}
	}
	return nil
}
