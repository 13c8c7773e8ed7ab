package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// ageEnds divides an event's life into ages, in seconds from its beginning.
var ageEnds = []time.Duration{1, 2, 3, 4, 6, 8, 10, 12, 14, 17, 20, 24, 28, 34, 42, 52, 66, 90, 120, 180, 300, 600}

// ages measures how often samples of each age turn out otherwise when they are probed again.
// Routing may converge in a second or in minutes, and this is how the planner finds out which.
type ages struct {
	flips [][mute]struct{ flipped, tried float32 }
	// lately counts the stays that turned to moves, among about the last fifty that were probed again.
	lately float32
	// spread is the latest sign that routing was still changing.
	spread route.Time
	// voidUntil is the end of the last age whose stays proved unreliable.
	voidUntil route.Time
}

func (q *inquiry) ageOf(at route.Time) int {
	age, _ := slices.BinarySearch(ageEnds, at.Sub(q.event.Began)/time.Second+1)
	return age
}

// ageEnd returns when an age is over; the last one never is.
func (q *inquiry) ageEnd(age int) route.Time {
	if age >= len(ageEnds) {
		return q.event.Began.Add(24 * time.Hour)
	}
	return q.event.Began.Add(ageEnds[age] * time.Second)
}

// unsettle notes that a path moved late. After a lull, rechecks that found nothing no longer reassure.
func (a *ages) unsettle(at route.Time) {
	if at.Sub(a.spread) > 3*time.Second {
		a.flips = nil
	}
	a.spread = max(a.spread, at)
}

// settled counts a pool's stays that were seen after the last sign of routing still changing.
func (q *inquiry) settled(pl *pool) int {
	if pl.since != q.ages.spread {
		return 0
	}
	return min(pl.settled, pl.stayed)
}

// rechecked counts a second look at a sample.
func (q *inquiry) rechecked(now route.Time, age int, was, is verdict, picked bool) {
	if was == stayed {
		q.ages.lately *= 0.98
	}
	switch {
	case was == stayed && is == moved:
		// In a large event a few samples are always wrong, so one flip means little.
		if q.ages.lately++; q.ages.lately > 2.5 || q.panel.paths < 1000 {
			q.spread, q.surprised = now, now
			q.ages.unsettle(now)
		}
	case was == moved && is == stayed:
		q.panel.stirred, q.surprised = now, now
	}
	if !picked {
		return
	}
	a := &q.ages
	if grow := age + 1 - len(a.flips); grow > 0 {
		a.flips = append(a.flips, make([][mute]struct{ flipped, tried float32 }, grow)...)
	}
	if a.flips[age][was].tried++; was != is {
		a.flips[age][was].flipped++
	}
	if q.unsettled(age, stayed) {
		a.voidUntil = max(a.voidUntil, q.ageEnd(age))
	}
}

// doubt estimates the share of an age's samples with a verdict that no longer hold.
func (q *inquiry) doubt(age int, v verdict) float64 {
	prior := 0.0
	switch end := q.ageEnd(age); {
	case end <= max(q.event.Began.Add(3*time.Second), q.ages.spread.Add(3*time.Second)):
		prior = 0.3
	case v == stayed && end.Sub(q.event.Began) <= time.Minute:
		prior = 0.03
	}
	if v == moved {
		prior /= 4
	}
	if age >= len(q.ages.flips) {
		return prior
	}
	f := q.ages.flips[age][v]
	return (float64(f.flipped) + 2*prior) / (float64(f.tried) + 2)
}

// unsettled reports whether so many of an age's samples have flipped that the rest mislead.
func (q *inquiry) unsettled(age int, v verdict) bool {
	return age < len(q.ages.flips) && q.ages.flips[age][v].flipped >= 3 && q.doubt(age, v) > [mute]float64{0.3, 0.1}[v]
}

// ripe returns when an age's samples are worth probing again.
func (q *inquiry) ripe(age int) route.Time {
	end := q.ageEnd(age)
	return end.Add(max(time.Second, end.Sub(q.event.Began)/5))
}

func (s *search) dropUnsettled() {
	for age, b := range s.byAge {
		for v := range mute {
			if b == nil || !s.q.unsettled(age, v) {
				continue
			}
			drop := roaring.And(b, &s.seen[v])
			for d := range s.before {
				// A traced path stays changed until it is measured again.
				if pos, ok := s.tree.Pos(d); ok && v == moved {
					drop.Remove(uint32(pos))
				}
			}
			s.forget(drop)
		}
	}
}
