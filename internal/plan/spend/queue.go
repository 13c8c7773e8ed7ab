package spend

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// All of a vantage point's samples wait in one queue, whichever site or event they are for. The one that is expected to
// add most to its event goes first, so the sites get equally far down their lists.

// Samples returns a lane that joins the queue. Worth is that of its next sample for each probe.
func Samples(worth func() float64, next NextTask) Lane { return Lane{Next: next, worth: worth} }

// joinQueue puts the queue in place of its lanes.
func (v *Prober) joinQueue(now route.Time, lanes []Lane) []Lane {
	var queue []Lane
	lanes = slices.DeleteFunc(lanes, func(l Lane) bool {
		if l.worth != nil {
			queue = append(queue, l)
		}
		return l.worth != nil
	})
	if len(queue) == 0 {
		return lanes
	}
	return append(lanes, Lane{Weight: v.queueWeight(now, lanes), Next: func() (Task, bool) {
		for len(queue) > 0 {
			best, most := 0, 0.0
			for i, l := range queue {
				if worth := l.worth(); worth > most {
					best, most = i, worth
				}
			}
			if t, ok := queue[best].Next(); ok {
				return t, true
			}
			queue = slices.Delete(queue, best, best+1)
		}
		return Task{}, false
	}})
}

func (v *Prober) queueWeight(now route.Time, others []Lane) float64 {
	switch {
	case now.Sub(v.backlog.rich) < time.Second:
		// However many other lanes there are, they share what is left.
		const times = 12
		total := 1.0
		for _, l := range others {
			total += l.Weight
		}
		return times * total
	case v.IsPressed(now):
		return 2 * LearnWeight
	}
	return LearnWeight / 4
}
