package plan

import (
	"math"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// shapeAfter is how long after an event is first shown it can be taken to be what clients see it as.
const shapeAfter = time.Second

// shaped returns the time from which a probe verifies a path. While an event forms it may swallow another that began
// later, as a core link's failure does a false alarm on that link. Earlier probes then say nothing of the failure.
func (q *inquiry) shaped() route.Time {
	if q.event.Opened == 0 {
		return math.MaxInt64
	}
	return q.event.Opened.Add(shapeAfter)
}

// date notes whether a path's latest verdict is early.
func (s *search) date(now route.Time, x uint32, at route.Time) {
	if at < s.q.shaped() && s.early.CheckedAdd(x) || at >= s.q.shaped() && s.early.CheckedRemove(x) {
		s.dirty, s.q.wake = true, min(s.q.wake, now)
	}
}

// redoEarly has the early moves probed again, once that will count. Early stays remain as evidence for inference.
func (s *search) redoEarly(now route.Time) {
	switch {
	case s.early.IsEmpty():
	case now < s.q.shaped():
		s.remind(now)
	default:
		// No check proves a black hole, and only a trace that lost the destination has marked those paths moved.
		if moves := roaring.And(&s.early, &s.seen[moved]); !s.q.dark() {
			s.hushed.Or(moves)
		}
		if s.early.And(&s.seen[stayed]); !s.q.p.uses(infer) && !s.early.IsEmpty() {
			s.forget(&s.early)
			s.early.Clear()
			s.dirty = true
		}
	}
}
