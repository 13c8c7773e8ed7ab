package term

import (
	"cmp"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// A planner is behind if two decisions in a row have each taken slowGap to come. One alone may be a stall that shedding would not shorten.
	slowGap = 2 * time.Second
	// shedFor outlasts the results of the orders that it had already made.
	shedFor = 10 * time.Second
)

// pace is how often a planner has lately come to decide.
type pace struct {
	decided, behindUntil route.Time
	gaps                 [2]time.Duration
}

// NoteDecision takes in that a round of decisions begins.
func (t *Term) NoteDecision(now route.Time) {
	p := &t.pace
	p.gaps, p.decided = [2]time.Duration{now.Sub(cmp.Or(p.decided, t.Start)), p.gaps[0]}, now
	if t.Gap() >= slowGap {
		p.behindUntil = now.Add(p.gaps[0] + shedFor)
	}
}

// Gap returns how long rounds take to come, by the last two. One stall says nothing of the next.
func (t *Term) Gap() time.Duration { return min(t.pace.gaps[0], t.pace.gaps[1]) }

// Behind reports whether the planner is short of time. It then leaves out searching, verifying and learning new routes,
// so that changes are still ruled on, and events found, sampled and closed.
func (t *Term) Behind(now route.Time) bool { return now < t.pace.behindUntil }
