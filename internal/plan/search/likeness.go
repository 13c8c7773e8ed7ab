package search

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// Resembles reports whether a lasting change, which none of the event's sites has, is like those that they do have.
func (e *Search) Resembles(c *scene.Change) bool {
	return e.zones.known != nil && !e.Background && !e.Cuts() && !c.New.Stop.Broken() &&
		slices.ContainsFunc(c.Zones, func(z route.Zone) bool { return (e.followsOrigin(c, z) || e.shiftsInside(c, z)) && !wavers(c, z) })
}

// wavers reports whether a zone may be a per-packet balancer's, though one burst of checks found it steady: it has a hop of
// a known one, or the path has only gone back to the way that it had before.
func wavers(c *scene.Change, z route.Zone) bool {
	return c.MayBeFork(z) && (slices.ContainsFunc(z.Old, c.V.Forks().Has) || slices.ContainsFunc(z.New, c.V.Forks().Has) || c.V.Retraces(c.Stored, term.Remembered))
}

// followsOrigin reports whether a path to a moved origin has gone the way of the others. An AS whose neighbour's route has
// become longer or shorter chooses again, and then shares only one side of their zones.
func (e *Search) followsOrigin(c *scene.Change, z route.Zone) bool {
	if !e.MovedOrigin(c.Dest) {
		return false
	}
	left, joined := slices.ContainsFunc(z.Left(), e.hasLeft), slices.ContainsFunc(z.Joined(), e.hasJoined)
	return left && joined || (left || joined) && slices.ContainsFunc(c.MarksIn([]route.Zone{z}), cause.Mark.IsBorder)
}

// shiftsInside reports whether a path has taken another way through the AS that the event lies in. One link's cost changes
// the equal-cost sets of routers all over it. A stale import looks the same, but few like routes ever went its old way.
func (e *Search) shiftsInside(c *scene.Change, z route.Zone) bool {
	if e.BetweenASes() || !e.Near(z.Join) && !e.Near(z.Branch) || !e.p.evidence.Diamond(z) {
		return false
	}
	if !c.Imported || (e.onRouter(z.Branch) || slices.ContainsFunc(z.Old, e.onRouter)) && !c.Uncorroborated(z) {
		return true
	}
	votes := e.p.evidence.ZoneVotes(c.Dest, z)
	return votes.Old >= 2 && 5*votes.Old >= votes.Came
}

func (e *Search) hasLeft(hop route.Addr) bool { return e.zones.left[hop] || e.TimesLeft(hop) > 0 }

func (e *Search) hasJoined(hop route.Addr) bool { return e.zones.joined[hop] || e.TimesJoined(hop) > 0 }

func (e *Search) onRouter(hop route.Addr) bool {
	return hop.Answers() && e.zones.routers[e.p.Router(hop)]
}
