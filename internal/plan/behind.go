package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// stillFailed reports whether a zone leaves a link that another event, which is not ending, has emptied.
// A path whose detour had hidden that failure from it meets it on the way back, and is that event's from then on.
func (p *Planner) stillFailed(now route.Time, z route.Zone, ending *dossier) bool {
	return slices.ContainsFunc(z.Left(), func(hop route.Addr) bool {
		return slices.ContainsFunc(p.sitesAt[hop], func(q *inquiry) bool {
			return q.e != ending && q.e.Opened != 0 && !q.e.ebbing(now) && q.Cell.Wide() && !q.Cell.Past && q.Empty()
		})
	})
}

// barredOnly reports whether a route has left the event's detour for a part of the old way, and keeps off its sites only because a later failure has taken those.
func (e *dossier) barredOnly(r route.Route) bool {
	mostLeft := func(o *dossier, h route.Addr) bool { return 2*o.left[h] > o.lessons }
	if r.Stop.Broken() || e.onDetour(r) || !slices.ContainsFunc(r.Hops, func(h route.Addr) bool { return mostLeft(e, h) }) {
		return false
	}
	return slices.ContainsFunc(e.p.dossiers, func(o *dossier) bool {
		return o.Began > e.Began && o.Opened != 0 && o.wide && slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return mostLeft(o, q.Cell.Hop) })
	})
}
