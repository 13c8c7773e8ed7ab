package undo

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// The pool waits for each site that a look has found away while paths returned, since it may be stuck. Mostly its
// routers were only slower to converge. A random look seldom comes to a small site twice, so those are asked again.

// laggard is such a site, with the path that was away, and when that was last asked.
type laggard struct {
	part        *site.Part
	dest        routeset.Dest
	away, asked route.Time
}

func (e *Panel) noteLaggard(now route.Time, t *site.Part, d routeset.Dest) {
	if e.Stirring(now) && t.Site.Regained() < now.Add(-term.VouchLife) && !slices.ContainsFunc(e.laggards, func(l laggard) bool { return l.part.Site == t.Site }) {
		e.laggards = append(e.laggards, laggard{t, d, now, now})
	}
}

// askLaggards looks at each once a second while most paths are back. The looks are no random draw, so they have no vote.
func (e *Panel) askLaggards(now route.Time) {
	e.laggards = slices.DeleteFunc(e.laggards, func(l laggard) bool {
		return l.part.Site.Regained() >= l.away || l.part.Site.Footprint() != e.Footprint || now.Sub(e.Stirred()) > term.VouchLife
	})
	if !e.Ebbing(now) {
		return
	}
	for i := range e.laggards {
		l := &e.laggards[i]
		t, a := l.part, e.lookerOf(l.part.Holding)
		if now.Sub(l.asked) < time.Second || !a.v.MayProbe(l.dest) || !a.affordsLook(now) {
			continue
		}
		d := l.dest
		l.asked = now
		t.Look(now, d, func(now route.Time, seen site.Sight, _ route.Addr) {
			if seen == site.BackByTrace || seen == site.BackAtHop && (now.Sub(e.vouched) < term.VouchLife || e.OnlyCuts()) {
				t.Site.SawBack(now)
			}
		})
		// That path may be away for a reason of its own.
		if !t.OffHop().IsEmpty() {
			l.dest = term.Some(e.p.rng, t.OffHop())
		}
	}
}
