package format1

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// An event is either of one origin AS or wide, and never turns from one into the other. Background change opens one of
// the first kind every few seconds, and its paths leave hops all over the core. If such an event could grow, it would
// sooner or later swallow a real failure, under a beginning and a cause that are not the failure's.

const (
	// An event is young for youth after it began or last grew, but not beyond adolescence.
	youth       = 6 * time.Second
	adolescence = 45 * time.Second
	// Grace is how long after an undo a path may still be found on the detour without that being news.
	Grace = 4 * time.Second
	// Hindsight is how long before its first sighting an event may turn out to have begun.
	Hindsight = 8 * time.Second

	// SharpCause is the most hops, or borders, that a cause may have left and still point to one place.
	SharpCause = 3

	maxChanges = 64
	maxLeads   = 1024
	maxNear    = 1024
)

// Admits reports whether the event can concern the destinations of an origin AS.
func (e *Event) Admits(origin route.ASN) bool { return e.Origin == 0 || e.Origin == origin }

// Demands returns how well a change seen at a time must fit the event's causes to be part of it.
// The older the event, the likelier that a resemblance is chance, and joining two events is worse than splitting one.
func (e *Event) Demands(at route.Time) Fit {
	switch age := at.Sub(e.Began); {
	case age < youth || e.Origin != 0 && age < adolescence:
		return Touches
	case age < adolescence && at.Sub(e.Spread) < youth || age < 2*youth || e.Origin != 0:
		return OneSide
	}
	return Alike
}

func (f *file) young(now route.Time) bool {
	return f.Event.Status.Live() && now.Sub(max(f.Event.Began, f.Grew)) < youth && now.Sub(f.Event.Began) < adolescence
}

// place finds or makes the event of a sighting.
func (b *Book) place(now route.Time, s Sighting, marks Marks, origin route.ASN) ID {
	// A shard may name an event that it does not yet know to have been merged.
	for f := b.file(s.Of); f != nil && f.Event.Status == Merged; f = b.file(s.Of) {
		s.Of = f.Event.Into
	}
	if s.Wide || s.Of == 0 && b.spansOrigins(s, marks, origin) {
		origin = 0
	}
	var best *file
	var bestFit Fit
	var young []*file
	for _, f := range b.recent {
		e := f.Event
		if s.Of != e.ID && !e.Admits(origin) {
			continue
		}
		if e.Status == Undone && s.Of == 0 && now.Sub(e.Closed) < echoFor && f.echoedBy(marks) {
			return e.ID
		}
		fit, ok := f.takes(now, s, marks, origin)
		if ok && f.young(now) {
			young = append(young, f)
		}
		if ok && (best == nil || cmp.Or(cmp.Compare(fit, bestFit), -cmp.Compare(e.Status/Undone, best.Event.Status/Undone)) > 0) {
			best, bestFit = f, fit
		}
	}
	switch {
	case best == nil:
		b.lastID++
		best = &file{Event: &Event{Sighted: s.At, ID: b.lastID, Round: 1, FirstSeen: s.At, Began: s.At, Example: s, Origin: origin}, Upon: s.Upon}
		b.files, b.recent = append(b.files, best), append(b.recent, best)
	case best.Event.Status == Undone && s.At.Sub(best.Event.Closed) < Grace:
		return best.Event.ID
	case best.Event.Status == Undone:
		e := b.edit(best)
		e.Status, e.Began, e.Sighted, e.Opened = Open, s.At, s.At, now
		e.Closed, e.Stirred, e.Spread, e.Unsettled, e.Paths, best.Size = 0, 0, 0, 0, 0, 0
		e.Round, best.Level, best.Levelled, best.Rose = e.Round+1, 0, 0, 0
	case best.young(now):
		// The change is a bridge between events that began together.
		for _, f := range young {
			if f != best && f.Event.Status.Live() && f.Event.Origin == best.Event.Origin && f.mayMerge(best) {
				best = b.merge(now, f, best)
			}
		}
	}
	b.take(now, best, s, marks)
	return b.mergeTwins(now, best).Event.ID
}

// mergeTwins returns the event that is left when one has been joined with its twins.
func (b *Book) mergeTwins(now route.Time, f *file) *file {
	for _, o := range b.recent {
		if o != f && o.twin(f) {
			f = b.merge(now, o, f)
		}
	}
	return f
}

// spansOrigins reports whether a change shows the whole cause of a recent event of another origin, or its new link.
func (b *Book) spansOrigins(s Sighting, marks Marks, origin route.ASN) bool {
	return slices.ContainsFunc(b.recent, func(f *file) bool {
		e := f.Event
		return e.Status.Live() && !e.Admits(origin) && s.At.Sub(e.Sighted) < adolescence &&
			(marks.Fit(e.Causes[:min(len(e.Causes), 1)]) == Whole || f.drawsOnto(s.Novel))
	})
}

// twin reports whether two live events that began close together have come down to the same cause.
func (f *file) twin(o *file) bool {
	a, b := f.Event, o.Event
	if !a.Admits(b.Origin) && !b.Admits(a.Origin) || !a.Status.Live() || !b.Status.Live() ||
		a.Sighted.Sub(b.Sighted).Abs() > adolescence || len(a.Causes) == 0 || len(b.Causes) == 0 {
		return false
	}
	if a.Round > 1 && b.Opened != 0 && b.Opened < a.Began || b.Round > 1 && a.Opened != 0 && a.Opened < b.Began {
		return false // what was going on while the other was undone is no part of it
	}
	if a.Origin != b.Origin {
		return f.partOf(o) || o.partOf(f)
	}
	ab, ba := a.Causes[0].Fit(b.Causes[:1]), b.Causes[0].Fit(a.Causes[:1])
	return f.mayMerge(o) && (max(ab, ba) == Whole || min(ab, ba) >= OneSide || a.Began.Sub(b.Began).Abs() < 2*youth && (f.endsAt(o) || o.endsAt(f)))
}

// endsAt reports whether another event's cause lies at one of the routers of this one's, as the way back over a link does.
func (f *file) endsAt(o *file) bool {
	left := slices.DeleteFunc(slices.Clone(o.Event.Causes[0]), func(m Mark) bool { return m.Joined != o.Event.Dark || !m.Hop.Answers() })
	return len(left) <= SharpCause && slices.ContainsFunc(left, func(m Mark) bool { return slices.Contains(f.Ends, m.Hop) })
}

// partOf reports whether an event of one origin shows, in most of its changes, the cause of a wide one.
func (f *file) partOf(wide *file) bool {
	showing := 0
	for _, c := range f.Changes {
		if c.Fit(wide.Event.Causes) >= Alike {
			showing++
		}
	}
	newLink := func(hop route.Addr) bool { return f.drawsOnto([]route.Addr{hop}) && wide.drawsOnto([]route.Addr{hop}) }
	return wide.Event.Origin == 0 && (3*showing > 2*len(f.Changes) || slices.ContainsFunc(f.Novel, newLink))
}

// drawsOnto reports whether the event's main cause joins one of some hops, which no stored route crossed.
func (f *file) drawsOnto(hops []route.Addr) bool {
	return len(f.Event.Causes) > 0 && slices.ContainsFunc(f.Event.Causes[0], func(m Mark) bool {
		return m.Joined && slices.Contains(hops, m.Hop) && slices.Contains(f.Novel, m.Hop)
	})
}

// takes reports whether a sighting belongs to the file's event, and how well it fits.
func (f *file) takes(now route.Time, s Sighting, marks Marks, origin route.ASN) (Fit, bool) {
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
	case e.Origin == 0 && s.At.Sub(e.Began) < 2*adolescence && f.weight() >= fewPaths && slices.ContainsFunc(s.Novel, f.joinedOften):
		return max(fit, OneSide), true
	case e.Origin != origin:
		return fit, fit >= max(OneSide, e.Demands(s.At))
	case e.Origin != 0 && now.Sub(e.Began) < adolescence:
		return fit, f.young(now) && marks.AtBorder() == f.atBorder() || marks.Fit(f.Changes) > NoFit
	case f.dwarfed(s):
		return fit, false
	case f.young(now):
		return fit, fit > NoFit || f.borders(s, marks)
	}
	return fit, fit >= e.Demands(s.At) || s.At.Sub(e.Began) < 3*youth && f.borders(s, marks)
}

// atBorder reports whether most of the event's changes are between ASes. A large origin often has such an event and one
// inside it at the same time.
func (f *file) atBorder() bool {
	return 2*len(slices.DeleteFunc(slices.Clone(f.Changes), Marks.AtBorder)) < len(f.Changes)
}

// joinedOften reports whether a third of the event's changes joined a hop.
func (f *file) joinedOften(hop route.Addr) bool {
	return 3*countMarks(f.Changes)[Mark{Hop: hop, Joined: true}] >= len(f.Changes)
}

// weight is about how many paths the event has moved. Triage's estimate only orders those that no shard has counted yet.
func (f *file) weight() int { return cmp.Or(f.Event.Paths, min(f.Size, fewPaths)) }

// dwarfed reports whether a sighting is of something far larger than an event that is on show already.
func (f *file) dwarfed(s Sighting) bool {
	return f.Event.Opened != 0 && f.Event.Opened < s.At && s.Size > 200+3*f.weight()
}

// mayMerge reports whether neither event was on show before the other began, unless it is the larger.
func (f *file) mayMerge(o *file) bool {
	first, later := f, o
	if later.Event.Sighted < first.Event.Sighted {
		first, later = later, first
	}
	if first.Event.Opened == 0 || first.Event.Opened > later.Event.Sighted {
		return true
	}
	if later.Event.Sighted.Sub(first.Event.Opened) > 2*youth {
		// By now only stragglers are left to find. Anything sizeable is a second event, such as a failure of the detour.
		return first.weight() > sliver*max(later.weight(), later.Size)
	}
	return first.weight() > later.weight()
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
	for _, h := range s.Leads {
		e.addLead(Lead{Hop: h, Only: hopMark(s.VP, h, false).Only, Among: len(s.Leads)})
	}
	if s.Hole.Answers() {
		e.addLead(Lead{Hop: s.Hole, Only: hopMark(s.VP, s.Hole, false).Only, Hole: true})
	}
	f.Near, f.Novel = addNew(f.Near, maxNear, s.Near...), addNew(f.Novel, maxNear, s.Novel...)
	if f.Size, f.Votes = max(f.Size, s.Size), f.Votes-1; s.Upon == f.Upon {
		f.Votes += 2
	}
	if (s.Typical || s.Of != e.ID) && f.sample(marks) {
		f.explain()
	}
}

// sample keeps a change if it is new. The oldest make room, since the first may be routers still converging.
func (f *file) sample(marks Marks) bool {
	if slices.ContainsFunc(f.Changes, func(c Marks) bool { return slices.Equal(c, marks) }) {
		return false
	}
	f.Changes = append(f.Changes[max(len(f.Changes)+1-maxChanges, 0):], marks)
	return true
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

// sliver is how many times smaller than another an event must be to have no say when they merge.
const sliver = 100

// merge joins two events, and returns the one that is left: the wide one or else the larger, since the other's work is lost.
func (b *Book) merge(now route.Time, from, into *file) *file {
	if cmp.Or(cmp.Compare(into.Event.Origin, from.Event.Origin), cmp.Compare(from.weight(), into.weight()), cmp.Compare(into.Event.ID, from.Event.ID)) > 0 {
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
	into.Ends = addNew(into.Ends, maxNear, from.Ends...)
	for _, c := range from.Changes {
		// A sliver of an event must not outvote it on its cause.
		if from.Event.Origin == e.Origin && into.weight() < sliver*max(from.weight(), fewPaths) || c.Fit(e.Causes) >= Alike {
			into.sample(c)
		}
	}
	if from.Event.Opened != 0 && e.Status == Forming {
		e.Status, e.Opened = Open, now // whoever was told of the one must find the other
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
func addNew[S ~[]T, T comparable](list S, limit int, items ...T) S {
	for _, item := range items {
		if len(list) < limit && !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}
