package cause

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// During reports whether an event began during a round of another that has since been undone.
func During(host, e *event.Event) bool {
	spans := func(r event.Round) bool { return r.Began < e.Began && e.Began < r.Closed }
	last, _ := host.RoundOf(host.Round)
	return host.ID != e.ID && (host.Status == event.Undone && spans(last) || slices.ContainsFunc(host.Rounds, spans))
}

// FailsAgain reports whether a change leaves a wide cell of an earlier event, and a later event has not taken paths there.
// Such a change is no return from that event, though it may lead onto its sites.
func (c Cell) FailsAgain(old, next route.Route, later *event.Event, joined func(route.Addr) bool) bool {
	hop, example := c.Hop, later.Example
	onDetour := joined(hop) || example.New.Crosses(hop) && !example.Old.Crosses(hop)
	// The end of a cut just past the hop is known by that hop, but takes no path off it.
	mended := c.endsAt(old) && !next.Stop.Broken() && next.Crosses(hop)
	return c.Wide() && !onDetour && !mended && c.Left(old, next)
}
