package event

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// An event is young for youth after it began or last grew, but not beyond adolescence.
	youth       = 6 * time.Second
	adolescence = 45 * time.Second
	// Grace is how long after an undo a path may still be found on the detour without that being news.
	Grace = 4 * time.Second

	// Together is how close the first signs of one event come, whatever their sizes.
	Together = 1500 * time.Millisecond
	// Hindsight is how long before its first sighting an event may turn out to have begun.
	Hindsight = 8 * time.Second

	maxChanges = 96
	manyLeads  = 32
	maxLeads   = 4096
	maxNear    = 1024
)

// Demands returns how well a change seen at a time must fit the event's causes to be part of it.
// The older the event, the likelier that a resemblance is chance, and joining two events is worse than splitting one.
func (e *Event) Demands(at route.Time) Fit {
	switch age := at.Sub(e.Began); {
	case age < youth:
		return Touches
	case age < adolescence && (at.Sub(e.Spread) < youth || len(e.Rules) == 0 || len(e.Causes) == 0 || e.Causes[0].oneOrigin()):
		return OneSide
	}
	return AllBorders
}

// Explained reports whether, by a time, the event has settled down to being the failure of known links.
func (e *Event) Explained(at route.Time) bool {
	return len(e.Rules) > 0 && at.Sub(max(e.Began, e.Spread)) > youth && at.Sub(e.Began) > 2*youth
}

// OneOrigin reports whether all that the event is known to have moved lies in one origin AS.
func (e *Event) OneOrigin() bool { return len(e.Causes) == 1 && e.Causes[0].oneOrigin() }

// SharesBorders reports whether the event's main cause lies at AS borders, and a change shows them all.
// Two ASes meet at many links, so that may be the same cause however well failed links explain the rest.
func (e *Event) SharesBorders(marks Marks) bool {
	return len(e.Causes) > 0 && slices.ContainsFunc(e.Causes[0], func(m Mark) bool { return m.Border[0] != 0 }) && marks.Fit(e.Causes[:1]) >= AllBorders
}

// Covers reports whether a route crosses a hop of one of the event's rules.
func (e *Event) Covers(r route.Route) bool {
	return slices.ContainsFunc(e.Rules, func(rule []route.Addr) bool { return slices.ContainsFunc(rule, r.Crosses) })
}

func (f *file) young(now route.Time) bool {
	return f.Event.Status.Live() && now.Sub(max(f.Event.Began, f.Grew)) < youth && now.Sub(f.Event.Began) < adolescence
}

// place finds or makes the event of a sighting.
func (b *Book) place(now route.Time, s Sighting, marks Marks) ID {
	var best *file
	var bestFit Fit
	var young []*file
	for _, f := range b.recent {
		if e := f.Event; e.Status == Undone && s.Of == 0 && now.Sub(e.Closed) < echoFor && f.echoedBy(marks) {
			return e.ID
		}
		fit, ok := f.takes(now, s, marks)
		if ok && f.young(now) {
			young = append(young, f)
		}
		if ok && (best == nil || cmp.Or(cmp.Compare(fit, bestFit), -cmp.Compare(f.Event.Status/Undone, best.Event.Status/Undone)) > 0) {
			best, bestFit = f, fit
		}
	}
	switch {
	case best == nil:
		b.lastID++
		best = &file{Event: &Event{Sighted: s.At, ID: b.lastID, Round: 1, FirstSeen: s.At, Began: s.At, Example: s}}
		b.files, b.recent = append(b.files, best), append(b.recent, best)
	case best.Event.Status == Undone && s.At.Sub(best.Event.Closed) < Grace:
		return best.Event.ID
	case best.Event.Status == Undone:
		e := b.edit(best)
		e.Status, e.Began, e.Opened, e.Closed, e.Stirred, e.Spread, e.Paths = Open, s.At, now, 0, 0, 0, 0
		e.Round++
		e.Sighted, best.Size, best.Level, best.Levelled, best.Rose = s.At, 0, 0, 0, 0
	case best.young(now):
		// The change is a bridge between events that began together.
		for _, f := range young {
			if f != best && f.Event.Status.Live() && f.mayMerge(best) {
				best = b.merge(now, f, best)
			}
		}
	}
	b.take(now, best, s, marks)
	for _, f := range b.recent {
		if f != best && f.twin(best) {
			best = b.merge(now, f, best)
		}
	}
	return best.Event.ID
}

// twin reports whether two live events that began close together have come down to the same cause.
func (f *file) twin(o *file) bool {
	a, b := f.Event, o.Event
	if !a.Status.Live() || !b.Status.Live() || f.Event.Sighted.Sub(o.Event.Sighted).Abs() > adolescence || len(a.Causes) == 0 || len(b.Causes) == 0 {
		return false
	}
	if a.Round > 1 && b.Opened != 0 && b.Opened < a.Began || b.Round > 1 && a.Opened != 0 && a.Opened < b.Began {
		return false // what was going on while the other was undone is no part of it
	}
	if !f.mayMerge(o) {
		return false
	}
	ab, ba := a.Causes[0].Fit(b.Causes[:1]), b.Causes[0].Fit(a.Causes[:1])
	if a.Causes[0].oneOrigin() && b.Causes[0].oneOrigin() && f.Event.Sighted.Sub(o.Event.Sighted).Abs() < youth {
		return min(ab, ba) >= Touches && len(f.Changes) > 1 && len(o.Changes) > 1
	}
	return max(ab, ba) == Whole || min(ab, ba) >= OneSide
}

// takes reports whether a sighting belongs to the file's event, and how well it fits.
func (f *file) takes(now route.Time, s Sighting, marks Marks) (Fit, bool) {
	e := f.Event
	if s.Of == e.ID && (e.Status.Live() || e.Status == Undone) {
		return Whole + 1, true
	}
	fit := marks.Fit(e.Causes)
	switch {
	case e.Status == Undone:
		return fit, s.Unlike != e.ID && (fit == Whole || fit >= OneSide && s.At.Sub(e.Closed) < Grace)
	case !e.Status.Live():
		return fit, false
	case slices.ContainsFunc(f.Changes, func(c Marks) bool { return slices.Equal(c, marks) }):
		return max(fit, OneSide), true // it has been told of this very change
	case f.dwarfed(s.Size, s.At), e.Explained(s.At) && !e.Covers(s.Old) && !e.SharesBorders(marks):
		return fit, false
	case f.young(now) && len(e.Causes) > 0 && e.Causes[0].oneOrigin():
		return fit, fit > NoFit || f.borders(s, marks)
	case f.young(now):
		return fit, fit > NoFit || marks.Fit(f.Changes) > NoFit || f.borders(s, marks)
	}
	return fit, fit >= e.Demands(s.At)
}

// weight is about how many paths the event has moved, even before the shards have counted them.
func (f *file) weight() int { return max(f.Event.Paths, f.Size) }

// dwarfed reports whether something of a size, seen at a time, came too late and is too large to be part of the event.
func (f *file) dwarfed(size int, at route.Time) bool {
	return at.Sub(f.Event.Sighted) >= Together && size > 200+3*f.weight()
}

// mayMerge reports whether neither event was on show before the other began, unless it is by far the larger.
func (f *file) mayMerge(o *file) bool {
	first, later := f, o
	if later.Event.Sighted < first.Event.Sighted {
		first, later = later, first
	}
	return first.Event.Opened == 0 || first.Event.Opened > later.Event.Sighted || first.weight() > surgeFloor && first.weight() > later.weight()
}

// borders reports whether the change happened at a router that the event's changes touched too.
// That is how the two directions of a link, or the links of one router, are recognised.
func (f *file) borders(s Sighting, marks Marks) bool {
	if !slices.ContainsFunc(marks, func(m Mark) bool { return m.Only == "" && m.Hop.Answers() && slices.Contains(f.Near, m.Hop) }) {
		return false
	}
	return slices.ContainsFunc(s.Near, func(h route.Addr) bool {
		return slices.ContainsFunc(f.Changes, func(c Marks) bool { return slices.ContainsFunc(c, func(m Mark) bool { return m.Hop == h }) })
	})
}

// take adds a sighting to an event.
func (b *Book) take(now route.Time, f *file, s Sighting, marks Marks) {
	e := b.edit(f)
	if marks.Fit(e.Causes) < OneSide && e.Status == Open || len(f.Changes) == 0 {
		f.Grew = now
	}
	hindsight := Hindsight
	if e.Round > 1 {
		hindsight = Grace // any earlier, and the round before may not have ended
	}
	if s.At < e.Began && e.Sighted.Sub(s.At) <= hindsight && now.Sub(e.Sighted) < adolescence {
		e.Began, e.FirstSeen = s.At, min(e.FirstSeen, s.At)
	}
	if len(e.Leads) >= manyLeads && slices.ContainsFunc(e.Leads, func(l Lead) bool { return l.Only == "" && s.Old.Crosses(l.Hop) }) {
		// Its like are being searched already, and each further lead would thin out the evidence.
		s.Leads = slices.DeleteFunc(slices.Clone(s.Leads), func(h route.Addr) bool { return (Marks{{Hop: h}}).Fit(e.Causes) == NoFit })
	}
	for _, h := range s.Leads {
		e.addLead(Lead{Hop: h, Only: hopMark(s.VP, h, false).Only, Among: len(s.Leads)})
	}
	for _, end := range s.Ends {
		e.addLead(Lead{Hop: end.Hop, Only: hopMark(s.VP, end.Hop, false).Only, Kept: true, Join: end.Join})
	}
	f.Near, f.Novel = addNew(f.Near, maxNear, s.Near...), addNew(f.Novel, maxNear, s.Novel...)
	f.Size = max(f.Size, s.Size)
	f.sample(marks)
	f.explain()
}

// sample keeps a change if there is room, and always one that the causes do not explain.
func (f *file) sample(marks Marks) {
	if slices.ContainsFunc(f.Changes, func(c Marks) bool { return slices.Equal(c, marks) }) {
		return
	}
	if len(f.Changes) < maxChanges || len(f.Changes) < 2*maxChanges && marks.Fit(f.Event.Causes) < Whole {
		f.Changes = append(f.Changes, marks)
	}
}

// explain works out the causes and suspects again. The event must have been edited.
func (f *file) explain() {
	f.Event.Causes = causesOf(f.Changes)
	f.Event.Suspects = f.suspects()
	dark := 0
	for _, c := range f.Changes {
		if slices.ContainsFunc(c, Mark.Dark) {
			dark++
		}
	}
	f.Event.Dark = 2*dark > len(f.Changes)
}

// merge joins two events, and returns the one that is left: the larger, since the other's work is lost.
func (b *Book) merge(now route.Time, from, into *file) *file {
	if cmp.Or(cmp.Compare(from.weight(), into.weight()), cmp.Compare(into.Event.ID, from.Event.ID)) > 0 {
		from, into = into, from
	}
	e := b.edit(into)
	if began := from.Event.Began; began < e.Began && e.Sighted.Sub(began) <= Hindsight && e.Round == 1 {
		e.Began, e.FirstSeen = began, began
	}
	for _, l := range from.Event.Leads {
		e.addLead(l)
	}
	into.Near, into.Novel = addNew(into.Near, maxNear, from.Near...), addNew(into.Novel, maxNear, from.Novel...)
	for _, c := range from.Changes {
		into.sample(c)
	}
	b.close(now, from, Merged)
	from.Event.Into = e.ID
	into.explain()
	return into
}

func (e *Event) addLead(l Lead) {
	if len(e.Leads) < maxLeads && !slices.ContainsFunc(e.Leads, func(o Lead) bool { return o.Hop == l.Hop && o.Only == l.Only }) {
		e.Leads = append(e.Leads, l)
	}
}

// addNew appends the items that list lacks, while it is under limit.
func addNew[T comparable](list []T, limit int, items ...T) []T {
	for _, item := range items {
		if len(list) < limit && !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}
