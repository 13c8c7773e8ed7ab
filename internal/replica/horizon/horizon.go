// Package horizon tells which entries of a log are surely recent, by the monotonic clock alone.
//
// The cluster's clock cannot: after a restart it resumes from the wall clock or from the log's last
// entry, whichever is later. If the wall clock is behind, the time spent down goes uncounted, and
// a prober that was last heard a minute ago seems to have been heard just now.
package horizon

import (
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Every is how often a server should read each of its shards and call Note, whether or not it is queried.
const Every = 500 * time.Millisecond

// Horizon remembers how far one group's log had come at recent moments. It is safe for concurrent use.
type Horizon struct {
	// Span is how long an entry counts as recent.
	Span time.Duration

	mu    sync.Mutex
	marks []mark // oldest first
}

type mark struct {
	asked time.Duration
	log   route.Time
}

// Note records that, after a linearizable read which began at asked, the latest entry was dated log.
// So any entry with a later date was committed after asked.
func (h *Horizon) Note(asked time.Duration, log route.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(asked)
	if last := len(h.marks) - 1; last < 0 || asked-h.marks[last].asked >= Every/2 {
		h.marks = append(h.marks, mark{asked, log})
	}
}

// Now returns the time against which to judge the age of an entry's date: the cluster clock's reading,
// or later if that would make an entry seem recent that is not known to be.
// The clock must have witnessed the entry.
func (h *Horizon) Now(mono time.Duration, clock route.Time) route.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.forget(mono); len(h.marks) == 0 {
		return clock.Add(h.Span)
	}
	return max(clock, h.marks[0].log.Add(h.Span))
}

func (h *Horizon) forget(now time.Duration) {
	for len(h.marks) > 0 && now-h.marks[0].asked > h.Span {
		h.marks = h.marks[1:]
	}
}
