package bgp

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
)

const (
	// An event must have taken leastTaken of a happening's traces in the shard to own it by those.
	leastTaken = 2
	// A link that has lost so great a share of its paths has lost them all, but for stale imports and lost updates.
	forsaken = 0.9
	// A ripple has under one in ripplePart of its event's words.
	ripplePart = 10
)

// happening is the words that have one root, or those of an event's that have none of its roots.
type happening struct {
	event *scene.Footprint
	// words counts them, traced those whose paths have been traced to a new route, and awaited those whose probes are under way.
	words, traced, awaited int
	takers                 []taker
	strata                 int
}

// overdue reports whether a happening is large and has been traced, and yet is no event. It may be nil.
func (h *happening) overdue() bool {
	const large, few = 200, 2
	return h != nil && h.event == nil && h.words >= large && h.traced >= few
}

// taker counts the traced paths of a happening that an event has taken.
type taker struct {
	e *scene.Footprint
	n int
}

// suitor is an event that may own happenings.
type suitor struct {
	e *scene.Footprint
	// keys are the marks that explain most of its paths, for any origin.
	keys []cause.Mark
	// rest has its words that have no root of its own.
	rest happening
}

// findOwners gives each word its happening, and each happening the event that it is, if there is one yet.
// The events' keys decide where they can, since they rest on all shards' traces, and so all shards agree.
func (p *Listener) findOwners() {
	p.calm = len(p.roots) == 0
	p.countTakers()
	var suitors []*suitor
	for _, e := range p.scene.Live() {
		if keys := mainKeys(e); len(keys) > 0 || e.Wide() && e.BetweenASes() {
			suitors = append(suitors, &suitor{e: e, keys: keys, rest: happening{event: e}})
		}
	}
	slices.SortStableFunc(suitors, func(a, b *suitor) int { return cmp.Compare(b.e.Size(), a.e.Size()) })
	earlier := p.owners
	p.owners = map[cause.Mark]*scene.Footprint{}
	for _, r := range p.roots {
		// Keys come and go as traces are added, so an owner stays until there is another.
		r.of.event = cmp.Or(r.keyOf(suitors), p.mainTaker(r))
		if r.of.overdue() {
			r.of.event = p.originKeyOf(r)
		}
		if last := earlier[r.Mark]; r.of.event == nil && last != nil && !last.Over() && p.books.ReportOf(last) != nil {
			r.of.event = last
		}
		p.owners[r.Mark] = r.of.event
	}
	for _, k := range p.kinds {
		p.place(k, suitors)
	}
	for _, w := range p.words {
		w.of = w.kind.of
	}
	p.findRipples(suitors)
	p.disownEarlier()
}

// disownEarlier takes from each event the words that were said before it, however they fit. Something else had moved those paths.
// An event may be found long after it began, so it is dated by its other words too.
func (p *Listener) disownEarlier() {
	type ages struct {
		sum, n time.Duration
	}
	all := map[*scene.Footprint]*ages{}
	for _, w := range p.words {
		if w.of == nil || w.of.event == nil {
			continue
		}
		a := all[w.of.event]
		if a == nil {
			a = &ages{}
			all[w.of.event] = a
		}
		a.sum, a.n = a.sum+p.reviewed.Sub(w.first), a.n+1
	}
	for _, w := range p.words {
		if w.of == nil || w.of.event == nil || w.at >= w.of.event.Began.Add(-cause.EarlySign) {
			continue
		}
		if a := all[w.of.event]; p.reviewed.Sub(w.at) > a.sum/a.n+term.Converging/2 {
			w.of = nil
		}
	}
}

func (p *Listener) countTakers() {
	for _, r := range p.roots {
		r.of = &happening{}
	}
	for _, w := range p.words {
		formers := p.readTraces(w)
		if w.kind.root == nil {
			continue
		}
		h := w.kind.root.of
		if h.words++; !w.credible || w.found != moved || w.checked {
			continue
		}
		h.traced++
		for _, was := range formers {
			if i := slices.IndexFunc(h.takers, func(t taker) bool { return t.e == was.By }); i >= 0 {
				h.takers[i].n++
			} else if !was.By.Over() {
				h.takers = append(h.takers, taker{was.By, 1})
			}
		}
	}
}

func mainKeys(e *scene.Footprint) (marks []cause.Mark) {
	for _, k := range e.Keys() {
		with, all := 0, 0
		for i := 0; k.Origin == 0 && i < len(e.Sites()); i++ {
			q := e.Sites()[i]
			if all += q.Moved; slices.Contains(q.Keys, k) {
				with += q.Moved
			}
		}
		if 2*with > all {
			marks = append(marks, k.Mark)
		}
	}
	return marks
}

func (k *kind) hasAny(marks []cause.Mark) bool {
	return slices.ContainsFunc(k.marks, func(m cause.Mark) bool { return slices.Contains(marks, m) })
}

// keyOf returns the largest event that is known by the root, or else by another mark that nearly all its words have.
func (r *root) keyOf(suitors []*suitor) *scene.Footprint {
	if i := slices.IndexFunc(suitors, func(s *suitor) bool { return slices.Contains(s.keys, r.Mark) }); i >= 0 {
		return suitors[i].e
	}
	for _, s := range suitors {
		with := 0
		for _, k := range r.kinds {
			if k.root == r && k.hasAny(s.keys) {
				with += k.words
			}
		}
		if 5*with > 4*r.of.words {
			return s.e
		}
	}
	return nil
}

// originKeyOf returns the largest event with a key for one origin that nearly all of a root's words fit.
func (p *Listener) originKeyOf(r *root) (owner *scene.Footprint) {
	for _, e := range p.scene.Live() {
		keys := slices.DeleteFunc(slices.Clone(e.Keys()), func(k cause.Key) bool { return k.Origin == 0 || k.Dest.Answers() })
		if len(keys) == 0 || e.Wide() || !slices.ContainsFunc(r.of.takers, func(t taker) bool { return t.e == e }) {
			continue
		}
		fit := 0
		for _, w := range p.words {
			if w.kind.root == r && slices.ContainsFunc(keys, func(k cause.Key) bool {
				return k.Origin == p.Atlas.Class(w.dest).Origin && slices.Contains(w.kind.marks, k.Mark)
			}) {
				fit++
			}
		}
		if 5*fit > 4*r.of.words && (owner == nil || e.Size() > owner.Size()) {
			owner = e
		}
	}
	return owner
}

// mainTaker returns the event that has taken most of a root's traces, or else one that is only a corner of it.
// One that is known by another border, or by a lost link, has merely moved the same paths elsewhere. A far larger one may have taken them by mistake.
func (p *Listener) mainTaker(r *root) *scene.Footprint {
	for _, t := range r.of.takers {
		if t.n < leastTaken || slices.ContainsFunc(mainKeys(t.e), func(m cause.Mark) bool { return m.IsBorder() || !m.Joined }) {
			continue
		}
		if 2*t.n > r.of.traced && t.e.BetweenASes() && 4*r.of.words >= t.e.Reported() || r.of.overdue() && p.isCorner(t.e, r) {
			return t.e
		}
	}
	return nil
}

// isCorner reports whether an event is small, and nearly all its paths have a root. A roll call may find only one origin of many.
func (p *Listener) isCorner(e *scene.Footprint, r *root) bool {
	if e.Wide() || e.Size() > r.of.words {
		return false
	}
	shared, report := 0, p.books.ReportOf(e)
	for _, w := range p.words {
		if w.kind.root == r && report.Account(w.tie.v).Reports(w.dest) {
			shared++
		}
	}
	return 5*shared >= 4*e.Reported()
}

// place gives a kind its happening. A link that has lost all its paths has moved those too that another root explains.
func (p *Listener) place(k *kind, suitors []*suitor) {
	if k.of, k.events = nil, k.events[:0]; k.root != nil {
		k.of = k.root.of
	} else if i := slices.IndexFunc(suitors, func(s *suitor) bool { return k.hasAny(s.keys) }); i >= 0 {
		k.of = &suitors[i].rest
	}
	for _, r := range p.roots {
		if r != k.root && r.of.event != nil && r.share >= forsaken && slices.Contains(k.marks, r.Mark) {
			k.events = append(k.events, r.of.event)
		}
	}
}

// findRipples gives an event the few other words for the origins that it has moved from many vantage points.
// Where one AS's route has grown longer or shorter, others choose again, and their paths need never have crossed its link.
func (p *Listener) findRipples(suitors []*suitor) {
	// movers has the vantage points from which each event has moved each origin, as bits.
	type mover struct {
		e    *scene.Footprint
		from uint64
	}
	var strays []*word
	movers, sizes := map[atlas.Origin][]mover{}, map[*scene.Footprint]int{}
	for _, w := range p.words {
		if w.of == nil || w.of.event == nil {
			strays, movers[p.Atlas.Class(w.dest).Origin] = append(strays, w), nil
		}
	}
	for _, r := range p.roots {
		sizes[r.of.event] += r.of.words
	}
	for i := 0; len(strays) > 0 && i < len(p.words); i++ {
		w := p.words[i]
		origin, bit := p.Atlas.Class(w.dest).Origin, uint64(1)<<(w.tie.v.Index%64)
		if w.of == nil || w.of.event == nil || i > 0 && p.words[i-1].of == w.of && p.words[i-1].to == w.to && p.Atlas.Class(p.words[i-1].dest).Origin == origin {
			continue
		}
		if all, wanted := movers[origin]; !wanted {
			continue
		} else if at := slices.IndexFunc(all, func(m mover) bool { return m.e == w.of.event }); at >= 0 {
			all[at].from |= bit
		} else {
			movers[origin] = append(all, mover{w.of.event, bit})
		}
	}
	// A happening is a ripple as a whole, or not at all.
	type claim struct {
		of *happening
		by *suitor
	}
	claims, counts := make([]claim, len(strays)), map[claim]int{}
	for i, w := range strays {
		most := (min(len(p.scene.Vantages()), 64) - 1) / 4
		for _, m := range movers[p.Atlas.Class(w.dest).Origin] {
			at := slices.IndexFunc(suitors, func(s *suitor) bool { return s.e == m.e })
			if at >= 0 && w.at >= m.e.Began.Add(-cause.EarlySign) && bits.OnesCount64(m.from) > most {
				most, claims[i] = bits.OnesCount64(m.from), claim{w.of, suitors[at]}
			}
		}
		counts[claims[i]]++
	}
	for i, c := range claims {
		if c.by != nil && (c.of == nil || 5*counts[c] >= 4*c.of.words && ripplePart*c.of.words < sizes[c.by.e]) {
			strays[i].of = &c.by.rest
		}
	}
}
