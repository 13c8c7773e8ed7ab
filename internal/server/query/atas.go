package query

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/event"
)

// hitsOrAtAS is hits, except that an event in the filter's AS or at its border counts with the paths to any origin.
func (a *answer) hitsOrAtAS(events []*event.Event, q search) ([]*api.Event, error) {
	var there, elsewhere []*event.Event
	origins := a.origins()
	for _, e := range events {
		if q.atAS(e, origins) {
			there = append(there, e)
		} else {
			elsewhere = append(elsewhere, e)
		}
	}
	out, err := a.hits(elsewhere, q)
	if err != nil || len(there) == 0 {
		return out, err
	}
	q.filter.AS = 0
	more, err := a.hits(there, q)
	for _, e := range more {
		e.AtAsn, out = true, append(out, e)
	}
	slices.SortFunc(out, func(a, b *api.Event) int { return cmp.Compare(b.GetId(), a.GetId()) })
	return out, err
}

// atAS reports whether some round in the span of time was, or may have been, in the filter's AS or at its border.
func (q search) atAS(e *event.Event, origins *asn.Table) bool {
	within := func(hop route.Addr) bool { return origins.Of(hop) == q.filter.AS }
	for number := e.Round - len(e.Rounds); number <= e.Round; number++ {
		r, _ := e.RoundOf(number)
		c := r.Cause
		there := slices.Contains(c.ASes, q.filter.AS) || slices.ContainsFunc(c.Ends, within) || !c.Sure && slices.ContainsFunc(r.Suspects, within)
		if there && r.Opened != 0 && q.spans(r.Began, r.Closed) {
			return true
		}
	}
	return false
}
