package undo

import (
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// When a detour fails, its paths belong to two events. Once the first is undone they go home, and never come back to
// the second's sites, whatever becomes of those.

// deserted reports whether nine in ten of the event's paths have a home to go to. Otherwise the rest decide when it is over.
func (e *Panel) deserted(now route.Time) bool {
	const least, most = 64, 4096
	if now.Sub(e.polled) >= 2*time.Second {
		staying, sample := 0, 0
		for ; sample < least || sample < most && nearATenth(staying, sample); sample++ {
			a, d := e.somePath()
			// The way home may lead into the same cut.
			measured, _ := a.v.Routes.Times(d)
			if _, ok := a.Home(d); !ok || now.Sub(measured) < term.MendedBy && a.v.Stored(d).Stop.Broken() {
				staying++
			}
		}
		e.polled, e.isDeserted = now, 10*staying <= sample
	}
	return e.isDeserted
}

// nearATenth reports whether a sample is too small to say on which side of a tenth its share lies.
func nearATenth(hits, sample int) bool {
	const deviations = 2.5
	n := float64(sample)
	return math.Abs(float64(hits)-0.1*n) < deviations*math.Sqrt(0.1*0.9*n)
}

// lookHome asks a path whether it has gone home. It reports whether the path has one, and whether it could be asked.
// That takes a trace, since the same cause may keep it off its home at a hop that is no site.
func (a *looker) lookHome(now route.Time, d routeset.Dest) (has, asked bool) {
	e := a.e
	home, has := a.Home(d)
	if !has || !e.deserted(now) || !a.v.MayProbe(d) || !a.affords(now) {
		return has, false
	}
	a.lookByTrace(now, d, func(now route.Time, r route.Route) {
		// The earlier event may have come again, and found its detour mended.
		atSite := !r.Stop.Broken() && slices.ContainsFunc(e.Sites(), func(q *scene.Site) bool { return q.Empty() && q.Cell.Holds(r) })
		e.drought = 0
		e.vote(now, atSite || len(home.Hops) == 0 && !r.Stop.Broken() && !e.OnDetour(r) || a.backOn(now, home, r))
	})
	return true, true
}

// backOn reports whether a route is a home, but for the zones in which it goes round the sites of other open events.
func (a *looker) backOn(now route.Time, home, r route.Route) bool {
	p := a.e.p
	return len(home.Hops) > 0 && !slices.ContainsFunc(a.v.Zones(now, home, r), func(z route.Zone) bool {
		return r.Stop.Broken() || slices.ContainsFunc(z.Joined(), a.e.HasJoined) || !slices.ContainsFunc(append(z.Left(), z.Branch), func(hop route.Addr) bool {
			return slices.ContainsFunc(p.scene.SitesAt(hop), func(q *scene.Site) bool {
				return q.Footprint() != a.e.Footprint && q.Footprint().Opened != 0 && q.Cell.Has(z)
			})
		})
	})
}

// backAsBefore reports whether a path that was proved to have moved is on its old route again.
func (a *looker) backAsBefore(now route.Time, d routeset.Dest, r route.Route) bool {
	if r.Stop.Broken() || !a.IsShown(d) {
		return false
	}
	before := a.OldRoute(d)
	return len(before.Hops) > 0 && !a.e.OnDetour(r) && len(a.v.Zones(now, before, r)) == 0
}

// lookInDrought has a path traced, if no look has given a vote for long. Events that share their paths may each be waiting
// for the other's end to show where home is. A path is then back if it has any route from before them.
func (a *looker) lookInDrought(now route.Time, d routeset.Dest) bool {
	const looks, long = 16, 8 * time.Second
	e, l := a.e, a.e.Ledger()
	if e.drought < looks || now.Sub(e.dry) < long || e.drought%2 == 0 || l == nil || !a.v.MayProbe(d) || !a.affords(now) {
		return false
	}
	homes := append(a.routesBefore(d), e.p.State.Before(l, a.v.VantagePoint, d))
	a.lookByTrace(now, d, func(now route.Time, r route.Route) {
		if r.Stop.Broken() || e.OnDetour(r) {
			e.vote(now, false)
		} else if slices.ContainsFunc(homes, func(home route.Route) bool { return len(home.Hops) > 0 && len(a.v.Zones(now, home, r)) == 0 }) {
			e.vote(now, true)
		}
	})
	return true
}
