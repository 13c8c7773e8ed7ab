package server

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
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
		if r.clock.Lone() {
			if ms, _ := strconv.ParseInt(req.Header.Get(link.ClockHeader), 10, 64); ms > 0 {
				r.clock.HearCaller(route.TimeOf(time.UnixMilli(ms)))
			}
		}
		if strings.HasPrefix(req.URL.Path, "/"+api.ChangewatchName+"/") && r.clock.Waiting() {
			// The log tells how long it was off. If that cannot be read, the call itself will say why.
			if _, err := r.FreshCatalog(req.Context()); err == nil && holdWhile(req.Context(), r.clock.Outdated) != nil {
				return
			}
		}
		next.ServeHTTP(w, req)
	})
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
