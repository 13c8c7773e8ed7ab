package plan

import (
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// settling follows whether routing is still changing. It may converge in a second or in minutes, and the only way
// to find out is to probe again some of the paths that had stayed.
type settling struct {
	// spread is when one of them was last found to have moved after all, and unsettled the latest such stay.
	// No stay up to then is evidence.
	spread, unsettled route.Time
	// flips holds the times of the last few such stays, and lately counts them among about the last thirty second looks.
	flips  []route.Time
	lately float32
}

const (
	// slowest is how long routers may take to switch without any sample having shown it.
	slowest = 24 * time.Second
	// Each epoch of an event's life is epochGrowth times as long as the one before. Early stays are doubted again in each.
	epochGrowth = 1.5
)

// horizon returns the time before which a stay is early.
func (q *inquiry) horizon() route.Time {
	return q.event.Began.Add(max(slowest, q.settling.unsettled.Sub(q.event.Began)*3/2))
}

// epoch returns the number of the epoch at a time, and when it began and ends. The last one has no end.
func (q *inquiry) epoch(now route.Time) (n int, began, ends route.Time) {
	began, horizon := q.event.Began, q.horizon()
	for age := 2 * time.Second; began < horizon.Add(slowest/4); age = time.Duration(float64(age) * epochGrowth) {
		if ends = q.event.Began.Add(age); ends > now {
			return n + 1, began, ends
		}
		n, began = n+1, ends
	}
	return n + 1, began, math.MaxInt64
}

// converging reports whether routers may still be switching.
func (q *inquiry) converging(now route.Time) bool {
	return now.Sub(max(q.event.Began, q.settling.spread)) < 6*time.Second && now.Sub(q.event.Began) < 2*time.Minute
}

// lookedAgain counts a second look at a path that had stayed at some time.
func (q *inquiry) lookedAgain(now, stayedAt route.Time, flipped bool) {
	st := &q.settling
	if st.lately *= 0.97; !flipped {
		return
	}
	st.flips = append(st.flips[max(len(st.flips)-2, 0):], stayedAt)
	// Among thousands of samples a few are always wrong, and the later it is, the likelier that is the reason.
	st.lately++
	switch late := stayedAt.Sub(q.event.Began) > slowest; {
	case late && stayedAt.Sub(st.unsettled) > slowest/2:
		// Routing had come to rest, so this is something else.
	case st.lately > 10 || st.lately > 2.5 && !late:
		q.unsettle(now, now, slices.Min(st.flips))
	case q.panel.paths < leadFloor && !late:
		q.unsettle(now, now, stayedAt)
	}
}

func (q *inquiry) unsettle(now, spread, unsettled route.Time) {
	st := &q.settling
	if st.spread = max(st.spread, spread); unsettled > st.unsettled && q.p.uses(recheck) {
		st.unsettled, q.surprised = unsettled, now
		q.touch(now)
	}
}
