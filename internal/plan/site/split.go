package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/scene"
)

// TakeSites takes over those of its sites that are still another event's, with their paths. That event must first have
// assessed them, since nothing else says which paths those are. It reports whether the set has them all.
func (e *Set) TakeSites(named []*scene.Site) bool {
	for _, s := range named {
		from := e.p.sets[s.Footprint()]
		if from == e {
			continue
		}
		sites := slices.DeleteFunc(slices.Clone(named), func(o *scene.Site) bool { return o.Footprint() != s.Footprint() })
		if slices.ContainsFunc(from.inquiries, func(q *Inquiry) bool { return q.assessed == 0 }) {
			return false
		}
		e.Footprint.TakeSites(from.Footprint, sites)
		e.TakePaths(from.Report, sites)
		e.takeInquiries(from)
	}
	return true
}

// takeInquiries takes over another set's work on the sites that have become this one's.
func (e *Set) takeInquiries(from *Set) {
	for _, q := range from.inquiries {
		if q.Footprint() == e.Footprint {
			q.e, q.stale, e.inquiries = e, true, append(e.inquiries, q)
			q.model.Listen(e.word)
		}
	}
	from.inquiries = slices.DeleteFunc(from.inquiries, func(q *Inquiry) bool { return q.e == e })
	for _, was := range from.holdings {
		a := e.HoldingAt(was.v)
		for _, t := range was.parts {
			if t.q.e == e {
				t.Holding, a.parts, a.calm = a, append(a.parts, t), false
			}
		}
		was.parts = slices.DeleteFunc(was.parts, func(t *Part) bool { return t.Holding == a })
	}
}
