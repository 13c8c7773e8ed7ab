package pace

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Throttle paces probes whose routers cannot be booked, since nobody knows yet where they will expire.
// It starts at a rate that one router can bear, and speeds up for as long as the replies come from many.
// The zero value is ready to use.
type Throttle struct {
	// boost is its rate as a multiple of a router's, less one, and spent the time until which that is taken.
	boost       float64
	spent, from route.Time
	// owed is the part of a millisecond that spent lacks.
	owed float64
	// replies counts this beat's by router, and held says that it has refused a probe.
	replies map[routeset.HopID]int
	held    bool
}

// beat is about the time from an order to its result.
const beat = 400 * time.Millisecond

// Open reports whether a probe may go, where a router can bear rate of them in a second.
func (t *Throttle) Open(now route.Time, rate float64) bool {
	if now.Sub(t.from) >= beat {
		most := 0
		for _, n := range t.replies {
			most = max(most, n)
		}
		switch load := float64(most) / (rate * beat.Seconds()); {
		case load > 1:
			t.boost = max((t.boost+1)/load-1, 0)
		case now.Sub(t.from) > 10*beat:
			t.boost = 0
		case t.held && load < 0.7:
			t.boost = 2*t.boost + 1
		}
		t.from, t.replies, t.held = now, nil, false
	}
	t.held = t.held || t.spent > now
	return t.spent <= now
}

// Admit is like Open, and counts the probe if it may go.
func (t *Throttle) Admit(now route.Time, rate float64) bool {
	if !t.Open(now, rate) {
		return false
	}
	t.spent = max(t.spent, now.Add(-beat/2))
	t.owed += float64(time.Second) / (rate * (t.boost + 1))
	whole := time.Duration(t.owed).Truncate(time.Millisecond)
	t.spent, t.owed = t.spent.Add(whole), t.owed-float64(whole)
	return true
}

// Surprised notes a reply from a router that had not been booked. Zero stands for silence.
func (t *Throttle) Surprised(id routeset.HopID) {
	if t.replies == nil {
		t.replies = map[routeset.HopID]int{}
	}
	t.replies[id]++
}
