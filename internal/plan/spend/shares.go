package spend

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// shares are those of the kinds of work that several events or parts may have at once.
type shares struct {
	sweeps, audits, urgent, tests, suspects, surveys, lessons, rest Share
	// rechecks and looks are the times until which the shares of those names are spent.
	rechecks, looks route.Time
	// pressed is when a site last needed all the samples that it could get.
	pressed route.Time
}

// The most of the budget that each kind of work may take. The watch makes better use of the rest.
const (
	// Beyond RequestShare and urgentShare, requests and urgent tasks take turns with the other work.
	RequestShare = 0.4
	urgentShare  = 0.4
	wayShare     = 0.1
	suspectShare = 0.3
	LessonShare  = 0.3
	HintShare    = 0.2
	surveyShare  = 0.4
	auditShare   = 0.05
	// recheckShare is for asking paths again.
	recheckShare = 0.25
	// RestShare is for verifying, audits, new routes and chores together.
	RestShare = 0.5
)

// urgentSavings lets a roll call have a whole second of the budget at once.
const urgentSavings = 2500 * time.Millisecond

// Share holds some work to a part of the budget. It is the time until which that part is spent.
type Share route.Time

// Limit holds some work to a part of a budget.
func (s *Share) Limit(now route.Time, part float64, budget int, next NextTask) NextTask {
	return s.save(now, part, budget, time.Second/2, next)
}

// save is Limit for work that comes in bursts. It may spend at once what it has left unspent for some time.
func (s *Share) save(now route.Time, part float64, budget int, upTo time.Duration, next NextTask) NextTask {
	return func() (Task, bool) {
		if route.Time(*s) > now {
			return Task{}, false
		}
		t, ok := next()
		if ok {
			lasts := time.Duration(float64(t.cost()) / (part * float64(max(budget, 1))) * float64(time.Second))
			*s = Share(max(route.Time(*s), now.Add(-upTo)).Add(lasts))
		}
		return t, ok
	}
}

func (v *Prober) suspectShare(now route.Time) float64 {
	if v.IsPressed(now) {
		return suspectShare / 2
	}
	return suspectShare
}

func (v *Prober) wayShare(now route.Time) float64 {
	if v.IsPressed(now) {
		return wayShare / 5
	}
	return wayShare
}

// Rest holds some routine work to its share, which is small while samples are pressing.
func (v *Prober) Rest(now route.Time, next NextTask) NextTask {
	return v.shares.rest.Limit(now, v.RestShare(now), v.budget, next)
}

// RestShare returns that share.
func (v *Prober) RestShare(now route.Time) float64 {
	switch {
	case v.Roomy():
		return 1 - probe.WatchShare
	case v.IsPressed(now):
		return v.trickle(now, RestShare/8)
	}
	return RestShare
}

// Roomy reports whether there are so few paths that the watch's own share gets round them all in a minute.
func (v *Prober) Roomy() bool {
	return float64(v.Routes.Tracked().GetCardinality()) <= 60*probe.WatchShare*float64(v.budget)
}

// IsPressed reports whether some site has just needed all the samples that the vantage point can take.
func (v *Prober) IsPressed(now route.Time) bool { return now.Sub(v.shares.pressed) < time.Second }

// Allow reports whether something that may happen so many times a second may happen now, and counts it if so.
func Allow(until *route.Time, now route.Time, perSecond float64) bool {
	if *until > now {
		return false
	}
	*until = max(*until, now.Add(-300*time.Millisecond)).Add(time.Duration(float64(time.Second)/perSecond) + time.Millisecond/2)
	return true
}

// ForLessons holds traces that teach a site to their share.
func (v *Prober) ForLessons(now route.Time, next NextTask) NextTask {
	return v.shares.lessons.Limit(now, LessonShare, v.budget, next)
}

// ForSurveys holds surveys to their share. A backlog slows all but those of a young event.
func (v *Prober) ForSurveys(now route.Time, young bool, next NextTask) NextTask {
	share := surveyShare
	if !young {
		share = v.trickle(now, share)
	}
	return v.shares.surveys.Limit(now, share, v.budget, next)
}

// ForAudits holds audits to their share.
func (v *Prober) ForAudits(now route.Time, next NextTask) NextTask {
	return v.shares.audits.Limit(now, auditShare, v.budget, next)
}

// ForSuspects holds the traces of mismatches, a search's and triage's, to their share.
func (v *Prober) ForSuspects(now route.Time, next NextTask) NextTask {
	return v.shares.suspects.Limit(now, v.suspectShare(now), v.budget, next)
}

// ForSweeps holds sweeps to a part of the budget.
func (v *Prober) ForSweeps(now route.Time, part float64, next NextTask) NextTask {
	return v.shares.sweeps.Limit(now, part, v.budget, next)
}

// AffordsRecheck reports whether one more path can be asked again, and counts it if so. Pressing samples slow all but
// timely ones. A backlog leaves a trickle to those that come in a flood, so that they do not crowd out the others.
func (v *Prober) AffordsRecheck(now route.Time, timely, flood bool) bool {
	share := recheckShare
	if v.IsPressed(now) && !timely {
		if share /= 3; flood && v.HasBacklog(now) && !Allow(&v.backlog.rechecks, now, trickleShare*float64(v.budget)+1) {
			return false
		}
	}
	// The traces that checks lead to are charged without asking, and one event's must not silence the next one's panel.
	const mostDebt = 3 * time.Second
	v.shares.rechecks = min(v.shares.rechecks, now.Add(mostDebt))
	return !v.absent && Allow(&v.shares.rechecks, now, share*float64(v.budget)+1)
}

// ChargeTrace counts a trace against that share.
func (v *Prober) ChargeTrace() {
	v.shares.rechecks = v.shares.rechecks.Add(time.Duration(float64(time.Second) / PerTrace / (recheckShare*float64(v.budget) + 1)))
}

// AffordsLook is like AffordsRecheck, for a share that only looks for returning paths have.
func (v *Prober) AffordsLook(now route.Time) bool {
	return Allow(&v.shares.looks, now, recheckShare*float64(v.budget)/2+1)
}
