package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Dismiss has a path no longer count as unreachable. What the event did to it still speaks for the paths
// that were only predicted to be cut off: its repair does not speak for them.
func (s Sample) Dismiss(i int) { s[i].since = through }

// IsCutOff reports whether a path counts as unreachable.
func (s Sample) IsCutOff(i int) bool { return s[i].lost(1) > 0 }

// Revise takes in a route that a path has had since the event.
func (s Sample) Revise(i int, now route.Route) {
	switch m := &s[i]; {
	case m.usual.Hops != nil && route.ReachOf(m.usual, now) == route.Short && !m.asBefore(now):
		m.since = cutOff
	case !FadesAtBreak(m.old.Route, m.new.Route, now):
		m.since = through
	}
}

// FadesAtBreak reports whether a path that was cut off has a later route that falls silent at the break, or part way along its old route.
// Other tools' traces of a black hole end so, and they do not show that it has gone.
func FadesAtBreak(old, cut, later route.Route) bool {
	last := later.At(len(later.Hops))
	asBefore := old.Stop == route.Gap && old.At(len(old.Hops)) == last
	return cut.Stop.Broken() && later.Stop == route.Gap && !asBefore && (!last.Answers() || cut.Crosses(last) || old.Crosses(last))
}

// fate is what has become of a path since the event, if that is known.
type fate uint8

const (
	through fate = iota + 1
	cutOff
	// detoured paths get through, and not by their old routes.
	detoured
)

// Usual returns the route by which a path's reach is judged.
func (s Sample) Usual(i int) route.Route { return s[i].usual }

// AnyCutOff reports whether any path's new route stops short.
func (s Sample) AnyCutOff() bool { return slices.ContainsFunc(s, move.broken) }

// HasStages reports whether any path counts otherwise than its old and new routes alone say.
func (s Sample) HasStages() bool {
	return slices.ContainsFunc(s, func(m move) bool {
		return m.lost(1) > 0 != (m.known && route.ReachOf(m.old.Route, m.new.Route) == route.Short)
	})
}
