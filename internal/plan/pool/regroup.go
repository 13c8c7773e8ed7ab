package pool

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Sites are grouped on their first few traces. As more come, each goes to the event whose root explains it.

// The share of one part's paths that may have another's root, if they are to be kept apart and if they are to be split.
const keptApart, splitApart = 0.8, 0.3

// splitAfter is how long the evidence for a split must stand. A new site's size is a guess for some seconds.
const splitAfter = 6 * time.Second

// noteSamples takes in a shard's, and the origins to which it has inferred an event's paths to have moved.
func (p *Pool) noteSamples(r *Report) {
	p.origins = max(p.origins, r.Origins)
	for _, s := range r.Bulletin.Samples {
		at, ok := p.places[s.Site]
		if ok && s.Fair {
			at.place.Sampled.Add(s.Moved)
		}
		if ok && s.Moved && at.file.Status.Live() {
			origin := atlas.OriginOf(s.Dest, p.cfg.ASOf(s.Dest))
			at.place.Origins[origin], at.file.origins[origin] = true, true
		}
	}
	for _, o := range r.Bulletin.Origins {
		if at, ok := p.places[o.Site]; ok && at.file.Status.Live() {
			at.file.origins[atlas.OriginOf(o.Dest, p.cfg.ASOf(o.Dest))] = true
		}
	}
}

// divide finds an event's roots anew.
func (p *Pool) divide(now route.Time, f *file) {
	parts := f.cause.Divide(p.traffic)
	if len(parts) > 0 && (len(f.parts) == 0 || parts[0].Root != f.parts[0].Root) {
		f.rekeyed = now
	}
	f.edited = p.third && f.cause.Place(parts) || f.edited
	f.parts, f.crossings = parts, f.cause.Crossings(p.traffic)
}

// explains reports whether an event's root has moved most paths of some sites.
func (p *Pool) explains(f *file, c cause.Cause) bool {
	return len(f.parts) > 0 && 2*f.parts[0].Moved() >= c.Moved() && p.pace().Explains(f.parts[0], c)
}

// ripples reports whether one event is another's side effect, and can be no third's. A wrong merge costs two answers
// and a duplicate none, so those that are only likely must stay a trifle of the event.
func (p *Pool) ripples(f, of *file) bool {
	kin := p.kinship(f, of)
	if kin < cause.Likely {
		return false
	}
	few := of.guessed+2*f.cause.Paths() < trifle*of.cause.Paths()
	return (few || kin == cause.Plain) && !slices.ContainsFunc(p.files, func(o *file) bool {
		if o == f || o == of || !o.Status.Live() {
			return false
		}
		rival := p.kinship(f, o)
		return rival > kin || rival > cause.Unrelated && !few || p.explains(o, f.cause)
	})
}

func (p *Pool) kinship(f, of *file) cause.Kinship {
	if len(of.parts) == 0 || f.cause.Avoids(of.parts, p.cfg.ASOf) {
		return cause.Unrelated
	}
	return p.pace().Ripple(f.cause, of.parts[0], of.origins, p.origins)
}

// trifle is the part of an event that is not worth a duplicate, should it be some other change.
const trifle = 0.01

// apart reports whether each of two events has a root that rules the other out.
func (p *Pool) apart(f, o *file) bool {
	a, b := f.cause.Paths(), o.cause.Paths()
	return len(f.parts) > 0 && len(o.parts) > 0 && min(a, b) >= trifle*max(a, b) && p.pace().Apart(f.parts[0], o.parts[0], keptApart, p.origins)
}

// together reports whether two events have one cause.
func (p *Pool) together(f, o *file) bool {
	if len(f.cause) == 0 || len(o.cause) == 0 { // an event of format 1 may have nothing to place it by
		return false
	}
	if p.explains(f, o.cause) || p.explains(o, f.cause) {
		return true
	}
	if f.cause[0].From == o.ID || o.cause[0].From == f.ID {
		return false // no lesser evidence undoes a split
	}
	if f.cause.Moved() > o.cause.Moved() {
		f, o = o, f
	}
	pace := p.pace()
	return p.ripples(f, o) || p.ripples(o, f) || p.tied(f.cause, o) && !p.apart(f, o) ||
		len(f.parts)+len(o.parts) == 0 && cause.CrossAlike(f.crossings, o.crossings) && pace.InTime(f.cause, o.cause, settling)
}

// tied reports whether some sites are tied to an event by anything but its root.
func (p *Pool) tied(c cause.Cause, f *file) bool {
	return p.pace().Together(f.cause.Core(f.parts), c) && !c.Avoids(f.parts, p.cfg.ASOf)
}

// gaveAway reports whether an event has passed a site that has a cell's paths to another.
func (p *Pool) gaveAway(f *file, cell cause.Cell) bool {
	return slices.ContainsFunc(p.files, func(o *file) bool {
		return o.Status.Live() && slices.ContainsFunc(o.cause, func(at *cause.Place) bool { return at.From == f.ID && at.Cell.Covers(cell) })
	})
}

// mayJoin reports whether a larger event between ASes, whose routers are still converging, may yet prove to explain one.
func (p *Pool) mayJoin(now route.Time, f *file) bool {
	return !f.cuts() && slices.ContainsFunc(p.files, func(o *file) bool {
		if o == f || !o.Status.Live() || now.Sub(o.Began) > settling || o.cause.Moved() < f.cause.Moved() || !o.cause.BetweenASes() {
			return false
		}
		if len(f.parts) == 0 {
			return f.cause.Moved() < plenty && (!f.cause.Failed() || 3*f.cause.Moved() < o.cause.Moved())
		}
		return p.kinship(f, o) != cause.Unrelated
	})
}

// regroup gives away those of an event's sites that another's root explains, and those that have a root of their own.
func (p *Pool) regroup(now route.Time, f *file) {
	if !p.third || now.Sub(f.grew) > grouping || f.returns.stirring(now) {
		return
	}
	pace := p.pace()
	for _, o := range p.files {
		if o == f || !o.Status.Live() || len(o.parts) == 0 || !o.parts[0].Root.IsBorder() || o.returns.stirring(now) || now.Sub(o.grew) > grouping {
			continue
		}
		theirs, rest := f.cause.Sort(func(at *cause.Place) bool {
			early := at.Seen < o.Began.Add(-cause.EarlySign/2) // its proofs would be older than the round
			return !early && pace.Claims(o.parts[0], at, f.parts)
		})
		if len(theirs) > 0 && len(rest) > 0 && o.sites()+len(theirs) <= mostSites && (o.Status == event.Open || f.Status == event.Forming) {
			p.pass(now, f, o, theirs)
		}
	}
	p.part(now, f)
}

// part splits an event that has long enough had sites of another cause.
func (p *Pool) part(now route.Time, f *file) {
	switch other := p.otherCause(f); {
	case other == nil:
		f.divided = 0
	case f.divided == 0:
		f.divided, f.learnt = now, true
	case now.Sub(f.divided) < splitAfter:
		f.learnt = true
	default:
		f.divided = 0
		p.split(now, f, other)
	}
}

// otherCause returns the sites, if any, whose root rules out an event's first, or else a site that the first does not explain.
func (p *Pool) otherCause(f *file) cause.Cause {
	if len(f.parts) == 0 || 3*f.parts[0].Paths() < f.cause.Paths() {
		return nil
	}
	first, pace, least := f.parts[0], p.pace(), max(4*slight, f.least)
	for _, other := range f.parts[1:] {
		if other.Moved() < least || other.Paths() < trifle*f.cause.Paths() || !pace.Apart(first, other, splitApart, p.origins) {
			continue
		}
		// The id stays with what clients heard of first. But the sites that have no root stay too, and are no part of a hole.
		if first.IsHole() || !other.IsHole() && 10*other.Moved() >= first.Moved() && other.Seen() < first.Seen() {
			return first.Cause
		}
		return other.Cause
	}
	if strangers := f.cause.Strangers(f.parts, p.cfg.ASOf); strangers.Moved() >= least && strangers.Paths() >= trifle/4*f.cause.Paths() {
		return strangers
	}
	for _, at := range pace.Strays(first, f.cause, p.origins) {
		if at.Moved >= least && at.From == 0 {
			return cause.Cause{at}
		}
	}
	return nil
}

// split makes an event of some of another's sites. It is shown if that one is, or paths that clients were told of would vanish.
func (p *Pool) split(now route.Time, f *file, places cause.Cause) *file {
	p.lastID++
	began := max(places.Seen(), f.Began)
	part := p.newFile(event.Event{ID: p.lastID, Round: 1, Status: f.Status, FirstSeen: began, Began: began, Example: example(places, f.Example)})
	if f.Status == event.Open {
		part.Opened = now
	}
	part.least, part.founded, part.resumed = f.least, now, f.resumed
	p.pass(now, f, part, places)
	for _, half := range []*file{f, part} { // what was named may have been the other's cause
		half.Cause, half.Suspects, half.locating = event.Cause{}, nil, locating{}
		p.locate(now, half)
	}
	return part
}

// pass moves sites from one live event to another. The shards then pass their paths, with their proofs.
func (p *Pool) pass(now route.Time, from, to *file, places cause.Cause) {
	_, from.cause = from.cause.Sort(func(at *cause.Place) bool { return slices.Contains(places, at) })
	from.Leads = slices.Clone(from.Leads)
	for _, at := range places {
		at.From = from.ID
		p.file(to, at)
		if i := slices.Index(from.Leads, leadOf(at)); i >= 0 && at.Cell.Wide() {
			from.Leads[i].Parted = true
			to.lead(to.Began, at)
		}
	}
	if !slices.ContainsFunc(from.cause, func(at *cause.Place) bool { return at.Cell.Left(from.Example.Old, from.Example.New) }) {
		from.Example = example(from.cause, from.Example)
	}
	for _, f := range []*file{from, to} {
		p.explain(now, f)
		p.divide(now, f)
		p.describe(f)
		f.grew, f.rekeyed, f.learnt, f.edited = max(f.grew, from.grew), now, true, true
	}
}

// example returns the first trace of the largest of some places, if it has any.
func example(places cause.Cause, or event.Sighting) event.Sighting {
	if at := slices.MaxFunc(places, func(a, b *cause.Place) int { return cmp.Compare(a.Moved, b.Moved) }); len(at.Traces) > 0 {
		return at.Traces[0].Sighting
	}
	return or
}
