package alert

import (
	"math"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// A failure stays open for far longer than it is news, so that its repair is known for one. Time ends only its paging.

// leastNews is how long a round is news if an outage kept it from being shown in time.
const leastNews = 3 * time.Minute

// newsUntil returns when a round closed or had lasted its time, whichever is sooner. That may be yet to come.
func newsUntil(e *api.Event) route.Time {
	until := route.Time(math.MaxInt64)
	if began := e.GetBeganAt(); began != nil {
		until = max(wire.Time(began).Add(event.SettleAfter), wire.Time(e.GetOpenedAt()).Add(leastNews))
	}
	if closed := e.GetClosedAt(); closed != nil {
		return min(until, wire.Time(closed))
	}
	return until
}

// Lasted reports whether a round has ceased to be news without being undone.
func Lasted(e *api.Event, now route.Time) bool {
	return e.GetStatus() == api.EventStatus_EVENT_STATUS_SETTLED || e.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN && now >= newsUntil(e)
}

// stale reports whether a round had lasted before the time that a look makes up for.
func (s *State) stale(sight *Sight, now route.Time) bool {
	until := newsUntil(sight.Event)
	return until < s.SinceWhole(now) && until != wire.Time(sight.Event.GetClosedAt()) && len(sight.OnDetour) == 0
}
