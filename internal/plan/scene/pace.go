package scene

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// LastPace is how often an old event is looked at.
const LastPace = 3 * time.Second

// WriteEvery batches the proofs, which come by the thousand.
const WriteEvery = 300 * time.Millisecond

// The first signs of an undo look like paths that never moved. So a report is taken back only once the panel has had
// time to tell which it is, and not while paths are returning, unless that goes on and on.
const RecantAfter, RecantBy = time.Second, 15 * time.Second

// Stir takes in that some path is back.
func (e *Footprint) Stir(now route.Time) {
	if e.over {
		return
	}
	if now.Sub(e.stirred) >= calmAfter {
		e.restless = now
	}
	e.stirred = now
}

// An undo is closed well within lingerAfter. It has ceased if no path has come back for calmAfter.
const lingerAfter, calmAfter = 30 * time.Second, 10 * time.Second

// Lingers reports whether paths have been coming back for longer than an undo takes. Work must not wait for the end of that.
func (e *Footprint) Lingers(now route.Time) bool {
	return now.Sub(e.stirred) < calmAfter && e.stirred.Sub(e.restless) >= lingerAfter
}

// Stirring reports whether one has just been.
func (e *Footprint) Stirring(now route.Time) bool { return now.Sub(e.stirred) < 2*time.Second }

// Ebbing reports whether the event is being undone, so that a path in place says nothing of whether it had moved.
func (e *Footprint) Ebbing(now route.Time) bool { return e.ebb > 0.45 && e.Stirring(now) }

// PartlyMended reports whether the paths of an emptied site keep being found back, though other sites' may be away.
func (e *Footprint) PartlyMended(now route.Time) bool {
	return slices.ContainsFunc(e.sites, func(q *Site) bool {
		return q.First.Stayed == 0 && now.Sub(q.regained) < term.VouchLife && q.regained.Sub(q.seenAway) > RecantAfter
	})
}

// CountLook takes in whether a look found its path back.
func (e *Footprint) CountLook(now route.Time, back bool) {
	if e.untold, e.ebb = true, 0.8*e.ebb; back {
		e.ebb += 0.2
		e.Stir(now)
	}
}

// Hurry says that a report has been put in doubt, so that its paths are asked sooner whether they are back.
func (e *Footprint) Hurry(now route.Time) { e.hurried = now }

// TakeStep reports whether it is time to work on the event, and sets the next such time if so.
func (e *Footprint) TakeStep(now route.Time) bool {
	if now < e.nextStep && !e.Stirring(now) {
		return false
	}
	// A thousand background events are open at any time, and have nothing left to do.
	if age := now.Sub(e.Began); age > term.Converging && e.Background {
		e.nextStep = now.Add(min(age/100, LastPace))
	} else if age > term.Pursuit {
		e.nextStep = now.Add(WriteEvery)
	}
	return true
}

// StepAtOnce makes that time now.
func (e *Footprint) StepAtOnce() { e.nextStep = 0 }

// Young reports whether it is an incident whose sites are still being found, and whose routers may be converging.
func (e *Footprint) Young(now route.Time) bool {
	return !e.Background && now.Sub(e.Began) < term.Converging/2
}
