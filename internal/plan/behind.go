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
