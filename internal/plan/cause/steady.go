package cause

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// EarlySign is how long before an event's first sighting one of its paths may have been traced.
const EarlySign = 12 * time.Second

// Steady is a time from which a path had the route that it has just left, or zero.
type Steady route.Time

// Predates reports whether the path had that route before an event first began. It cannot then be coming back from
// that, however like a return its change looks.
func (s Steady) Predates(firstSeen route.Time) bool {
	return s != 0 && route.Time(s) < firstSeen.Add(-EarlySign)
}
