package gate

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

type hearing struct {
	Host
	Local
	now, heard route.Time
}

func (h *hearing) Now() route.Time                                         { return h.now }
func (h *hearing) LastHeard(context.Context, route.VP) (route.Time, error) { return h.heard, nil }

func TestAnOutageOfTheServersLeavesNoNameVacant(t *testing.T) {
	h := &hearing{now: 1e12, heard: 1e12}
	g := New(nil, h, h, nil)
	after := func(d time.Duration, want bool) {
		t.Helper()
		if h.now = h.now.Add(d); (g.vacant(t.Context(), "ams", 0) == nil) != want {
			t.Fatalf("after %v of silence, vacant is not %v", h.now.Sub(h.heard), want)
		}
	}
	for range 2 {
		after(time.Second, false)
		after(time.Minute, false) // the servers are back, and the prober has yet to find them
		after(9*time.Second, false)
		h.heard = h.now
	}
	after(5*time.Second, false)
	after(9*time.Second, false)
	after(time.Second, true)
}
