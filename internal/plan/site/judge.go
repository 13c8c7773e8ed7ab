package site

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// A group is reported at reportAt. It is taken back only if its chance, with room for how little is known, is under retractAt.
	reportAt  = 0.95
	retractAt = 0.8
	// doubtAt is the chance from which a path is shown as waiting for a probe.
	doubtAt = 0.1
)

// grounds are all that a part's groups are judged by, besides their estimates. When any changes, they all are again.
type grounds struct {
	// met says that its own probes have met the event, and witnessed that it may infer. allMoved says that none has found a stay.
	met, witnessed, allMoved bool
	// divided says that some of the site's samples have stayed, and noisy that no more have moved than stale imports explain.
	divided, noisy                                         bool
	early, failed, unproven, scattered, offline, concluded bool
}

func (t *Part) grounds(now route.Time) grounds {
	q, met := t.q, t.witnessed()
	return grounds{
		met: met, witnessed: met || t.cannotTell(), allMoved: t.ownStays == 0, divided: q.model.Fresh().Stayed > 0, noisy: q.noise > 0,
		early: q.tooSoon(now), failed: q.failed(), unproven: q.unproven(), scattered: q.Scattered, offline: t.v.Offline(), concluded: q.concluded,
	}
}

// unproven reports whether a large site has had no roll call and hardly a sample. The other sites' must not speak for it.
func (q *Inquiry) unproven() bool {
	return q.Implied && q.paths > term.ManyPaths/30 && q.model.Fresh().Total() < 8
}

// witnessed reports whether a probe from the part's own vantage point has met the event. Until then nothing is inferred
// there: a router may treat the packets of one neighbour alone another way, however alike the paths look.
func (t *Part) witnessed() bool {
	return !t.Shown().IsEmpty() || slices.ContainsFunc(t.groups, func(g group) bool { return g.seen > 0 })
}

// cannotTell reports whether the vantage point's own probes have drawn no usable reply, at a site that nearly all paths have left.
func (t *Part) cannotTell() bool { return !t.Silenced.IsEmpty() && t.q.model.Rate() >= 0.9 }

// tooSoon reports whether the samples of a large site that is still in use cannot yet speak for its other paths.
// A run of moves among the first is common: a moved path answers at once, and one that stayed may first wait out a ration.
func (q *Inquiry) tooSoon(now route.Time) bool {
	const inFlight, enough, longest = 2 * time.Second, 32, 10 * time.Second
	fresh, waited := q.model.Fresh(), now.Sub(q.firstAssessed)
	if q.paths <= term.ManyPaths/30 || q.Dark || q.e.Cuts() || q.failed() && fresh.Stayed == 0 {
		return false
	}
	return waited < longest && fresh.Total() < enough || waited < inFlight && q.First.Total() == 0
}

// judge gives a group its chance and its standing.
func (t *Part) judge(g *group, by grounds) {
	m := t.q.model
	e, was, source := m.Estimate(g.row, g.class, &g.memo), g.standing, m.Source(g.row)
	if n := m.FromSource(g.row); source <= sprayed && by.failed {
		// No check can show that a path would have crossed a link that is gone. The prediction stands until some disprove it.
		e.Chance = n.Rate(0.98, 8)
	} else if source <= sprayed {
		// They are reported only once some of their own kind have been seen to move.
		e.Chance = min(e.Chance, max(n.Rate(0.5, 0.4), min(float64(n.Moved)/16, 1)))
	}
	if by.scattered {
		e.Chance = 0.5
	} else if by.unproven {
		e.Chance = min(e.Chance, 0.5)
	}
	if g.inherited || g.doubted {
		switch w, near := m.Witness(g.row, g.class); {
		case w >= belief.SameLegAndAlike && near.Stayed > 0:
		case g.inherited:
			e.Chance = max(e.Chance, reportAt)
		default:
			e.Chance = max(e.Chance, doubtAt)
		}
	}
	// The others' stays do not speak for a vantage point whose own probes have all moved, or which may alone have lost a balancer's way.
	if (by.met || source == sprayed) && by.allMoved {
		e.Chance = max(e.Chance, doubtAt)
	}
	switch g.chance, g.tried, g.unsampled = float32(e.Chance), e.OnLeg >= belief.FewSamples, e.Unsampled; {
	case e.Chance >= reportAt && by.witnessed && (!by.early || g.inherited), was == inferredMoved && e.Chance+2/float64(e.Like+2) >= retractAt:
		g.standing = inferredMoved
	case e.Chance >= doubtAt, was == inDoubt && e.Chance >= doubtAt/2:
		g.standing = inDoubt
	default:
		g.standing = inferredStayed
	}
}

// risk returns the chance that a group's standing is wrong.
func (q *Inquiry) risk(g *group) float64 {
	switch chance := float64(g.chance); {
	case chance < q.noise:
		return 0
	case g.standing == inferredMoved:
		return 1 - chance
	default:
		return chance
	}
}

// weigh works out the errors to be expected of a group, and what a sample of it is worth.
func (t *Part) weigh(g *group, by grounds) {
	m, open, wrong := t.q.model, float64(g.open), t.q.risk(g)
	if g.errs, g.worth, g.elsewhere = float32(wrong), 0, false; by.offline {
		return
	}
	// What another of the event's sites reports is not missing.
	if len(t.parts) > 1 && g.standing != inferredMoved && wrong > 0 && t.Reports(t.Dests[g.high]) && t.marks[g.high].open() {
		wrong, g.errs, g.elsewhere = wrong/16, 0, true
	}
	// Whole sources go their own way, so the others' samples are no reason to leave one out.
	if n := float64(m.FromSource(g.row).Total()); n < 6 && by.divided {
		unknown := 0.2 / ((1 + n) * (1 + n))
		wrong, g.errs = wrong+unknown, g.errs+float32(unknown)
	}
	// The first samples of a leg speak for all of it.
	if n := float64(m.OnLeg(g.row).Total()); n < belief.FewSamples && wrong > 0 {
		open += float64(m.PathsOnLeg(g.row)) / (2 * (1 + n) * (1 + n))
	}
	g.worth = float32(wrong * open)
}
