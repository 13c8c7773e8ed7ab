package model

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// converge is the longest that routers take to agree. It only bounds which facts are read together: it flips nothing.
const converge = 40 * second

// witness turns one path's facts into votes.
type witness struct {
	*Board
	Path
	// stances has one item for each trace.
	stances []stance
	known   []standing
	ballots []ballot
	// ranked lists the links whose ranks decided what a check meant.
	ranked []Link
}

// stance is how a trace stands to the routes that the path had before.
type stance struct {
	// ladder numbers the traces whose routes the path would rather take, best first, and ends with this one.
	ladder []int
	off    []absence
}

// absence says that a trace is off a link of an earlier one.
type absence struct {
	Link
	from   int
	blamed bool
	// alone says that no link of its zone was blamed. No later switch takes over a change that came before it.
	alone bool
}

// standing is where the facts so far have left a path, as to one link.
type standing struct {
	Link
	traits Traits
	// gone says that it is off the link, away that the link is blamed for that, and dated that our own probe has found it there.
	gone, away, dated, returned bool
	// silences counts its unanswered checks since it was last found there.
	silences int
}

func (w *witness) testify() []ballot {
	w.stances, w.known, w.ballots, w.ranked = w.stances[:0], w.known[:0], w.ballots[:0], w.ranked[:0]
	for i := range w.Traces {
		w.stances = append(w.stances, w.stanceOf(i))
	}
	w.hearTurns()
	checks := w.Checks
	for i := range w.Traces {
		w.hearTrace(i)
		for ; len(checks) > 0 && (i+1 == len(w.Traces) || checks[0].At <= w.Traces[i+1].At); checks = checks[1:] {
			if checks[0].At >= w.Traces[0].At {
				w.hearCheck(checks[0], w.stances[i].ladder)
			}
		}
	}
	return slices.DeleteFunc(w.ballots, func(b ballot) bool { return b.Second < w.horizon })
}

// hearTurns finds the hops that answered one TTL by turns, faster than a link flaps.
func (w *witness) hearTurns() {
	const turnsIn = 2 * second
	var before [route.MaxHops + 1][2]uint16 // one more than the index of the last reply at each TTL, and of the last that differed
	for i, c := range w.Checks {
		b := &before[min(c.TTL, route.MaxHops)]
		if !c.Hop.Answers() {
			continue
		}
		if b[0] > 0 && w.Checks[b[0]-1].Hop != c.Hop {
			if b[1] > 0 && w.Checks[b[1]-1].Hop == c.Hop && c.At-w.Checks[b[1]-1].At <= turnsIn {
				w.count(Link{Hop: c.Hop}, c.At, Varies)
				w.count(Link{Hop: w.Checks[b[0]-1].Hop}, c.At, Varies)
			}
			b[1] = b[0]
		}
		b[0] = uint16(i + 1)
	}
}

var bottom = []int{0}

// stanceOf compares a trace with the path's first route. It goes on to the detour that followed that one only while
// the trace is still off the stretch that the detour avoids, so a return blames no link of a detour.
func (w *witness) stanceOf(i int) (s stance) {
	if i == 0 {
		return stance{ladder: bottom}
	}
	t, ladder := &w.Traces[i], w.stances[i-1].ladder
	for j := i - 1; j > 0; j-- {
		if len(route.Diff(w.Traces[j].Route, t.Route)) == 0 {
			ladder = w.stances[j].ladder
			break
		}
	}
	for rung, from := range ladder {
		zones := route.Diff(w.Traces[from].Route, t.Route)
		if len(zones) == 0 {
			break
		}
		s.ladder = append(s.ladder, from)
		for _, z := range zones {
			links := linksLeft(w.VP, z, t.Route)
			culprit := w.blame(links, t.At)
			if w.balanced(z) || w.returns(z, w.Traces[from].At, t.At) || slices.Contains(w.stances[i-1].off, absence{Link: culprit, from: from, alone: true}) {
				culprit = Link{}
			}
			for _, l := range links {
				a := absence{l, from, l == culprit, culprit == Link{}}
				if at := slices.IndexFunc(s.off, func(o absence) bool { return o.Link == l }); at < 0 {
					s.off = append(s.off, a)
				} else if a.blamed {
					s.off[at] = a
				}
			}
		}
		if rung+1 < len(ladder) && undoes(w.VP, t.Route, w.Traces[from].Route, w.Traces[ladder[rung+1]].Route) {
			break
		}
	}
	s.ladder = append(s.ladder, i)
	return s
}

// undoes reports whether a route is back on most of some zone in which a detour left an old route.
// It must not ask who was blamed: the suspects rest on its answer, and would then rest on themselves.
func undoes(vp route.VP, r, old, detour route.Route) bool {
	return slices.ContainsFunc(route.Diff(old, detour), func(z route.Zone) bool {
		links, back := linksLeft(vp, z, detour), 0
		for _, l := range links {
			back += one(l.on(vp, r) > 0)
		}
		return 3*back > 2*len(links)
	})
}

func (w *witness) standingAt(l Link) *standing {
	at := slices.IndexFunc(w.known, func(s standing) bool { return s.Link == l })
	if at < 0 {
		at, w.known = len(w.known), append(w.known, standing{Link: l})
	}
	return &w.known[at]
}

func (w *witness) count(l Link, at route.Time, v Vote) {
	w.ballots = append(w.ballots, ballot{Slot: slotOf(l, at), vote: v})
}

func (w *witness) hearTrace(i int) {
	t, off := &w.Traces[i], w.stances[i].off
	if i == 0 {
		return // it says where the path began, and nothing of the time since
	}
	for _, hop := range t.Varying {
		w.count(Link{Hop: hop}, t.At, Varies)
	}
	if i == 1 && w.Traces[0].Imported && len(off) > 0 && !slices.ContainsFunc(off, func(a absence) bool { return a.blamed }) {
		w.count(Link{}, t.At, Differs)
	}
	for _, a := range off {
		old, s := &w.Traces[a.from], w.standingAt(a.Link)
		w.count(a.Link, t.At, leaving(s.gone, !old.Imported))
		if s.gone = true; a.blamed {
			w.leave(a.Link, old, t.At, &Move{VP: w.VP, At: t.At, Old: without(w.VP, a.Link, old.Route, t.Route), New: t.Route})
		}
	}
	for ttl, hop := range t.Hops {
		if ttl++; t.Carried.Has(ttl) {
			continue
		}
		for _, suspect := range w.Board.hop(hop).suspects {
			if suspect.liesAt(w.VP, t.Route, ttl) {
				w.count(suspect.Link, t.At, Stayed)
			}
		}
	}
	for ttl, sw := range w.along(w.VP, t.Route) {
		if !t.Carried.Has(ttl) {
			w.stay(sw.Link, t, t.At)
		}
	}
	for k := range w.known {
		s := &w.known[k]
		if !s.gone || slices.ContainsFunc(off, func(a absence) bool { return a.Link == s.Link }) {
			continue
		}
		if s.on(w.VP, t.Route) > 0 {
			w.count(s.Link, t.At, Back)
		} else if s.away && s.Way == Past && t.At-w.Traces[i-1].At < converge && len(off) > 0 && t.Stop != route.Dark {
			w.cast(s, t, t.At, Back, nil) // routers have found a way round
		} else if s.away {
			w.cast(s, t, t.At, Lost, nil)
		}
		s.gone, s.away = false, false
	}
}

// without returns the route next with one zone as it was in old: that in which it left a link.
func without(vp route.VP, l Link, old, next route.Route) route.Route {
	zones := route.Diff(old, next)
	if len(zones) == 1 {
		return old
	}
	z := zones[slices.IndexFunc(zones, func(z route.Zone) bool { return slices.Contains(linksLeft(vp, z, next), l) })]
	hops := slices.Concat(next.Hops[:z.NewAt], z.Old, next.Hops[z.NewAt+len(z.New):])
	if z.Join.Answers() {
		old = next
	}
	return route.Route{Hops: route.Trim(hops[:min(len(hops), route.MaxHops)]), Stop: old.Stop, Code: old.Code}
}

// hearCheck lets a reply speak for what all the traces that have it agree on.
func (w *witness) hearCheck(c Check, ladder []int) {
	var buf [mostTraces]int
	fits := buf[:0]
	for i := range w.Traces {
		if c.Hop.Answers() && w.Traces[i].Expect(int(c.TTL)) == c.Hop {
			fits = append(fits, i)
		}
	}
	if len(fits) == 0 {
		w.hearStray(c, ladder)
		return
	}
	for _, a := range w.stances[fits[0]].off {
		excused := func(i int) bool {
			return !slices.ContainsFunc(w.stances[i].off, func(o absence) bool { return o.blamed && o.Link == a.Link })
		}
		if a.blamed && c.At > w.Traces[a.from].At && !slices.ContainsFunc(fits, excused) {
			w.leave(a.Link, &w.Traces[a.from], c.At, nil)
		}
	}
	t := &w.Traces[fits[0]]
	for ttl, sw := range w.along(w.VP, t.Route) {
		avoids := func(i int) bool { return sw.on(w.VP, w.Traces[i].Route) == 0 }
		away := len(w.Traces) > len(fits) && w.standingAt(sw.Link).gone
		if (away || sw.sign(t.Route, ttl, c)&displaced != 0) && !slices.ContainsFunc(fits, avoids) {
			if w.stay(sw.Link, t, c.At); sw.sign(t.Route, ttl, c)&muted != 0 {
				w.ballots[len(w.ballots)-1].asked = mixHops(0, c.Hop)
			}
		}
	}
}

// claim is a switch that could explain a reply. Its strength is odd if it foresaw that, and so needs no rank.
type claim struct {
	*wired
	old      *Trace
	strength int
}

// hearStray gives a reply that no trace of the path has to the switch that explains it best, if any does.
func (w *witness) hearStray(c Check, ladder []int) {
	if t := &w.Traces[0]; len(w.Traces) == 1 && c.Hop.Answers() && t.Route.At(int(c.TTL)).Answers() && !slices.Contains(t.Hops[:c.TTL], c.Hop) {
		s := w.standingAt(scoped(w.VP, Link{Hop: t.Route.At(int(c.TTL))}))
		w.count(s.Link, c.At, leaving(s.gone, !t.Imported))
		s.gone = true
	}
	if w.varies(c.Hop) && w.wavers(w.Traces[ladder[len(ladder)-1]].Route, c) {
		return
	}
	var buf [8]claim
	claims := buf[:0]
	for _, i := range ladder {
		t := &w.Traces[i]
		for ttl, sw := range w.along(w.VP, t.Route) {
			if fit := sw.explains(t.Route, ttl, c); fit != unexplained {
				claims = append(claims, claim{sw, t, 2*w.rank(sw.Link, c.At) + one(fit == foreseen)})
			}
		}
	}
	var culprit claim
	for _, x := range claims {
		if x.strength > culprit.strength {
			culprit = x
		}
		if (len(claims) > 1 || x.strength%2 == 0) && !slices.Contains(w.ranked, x.Link) {
			w.ranked = append(w.ranked, x.Link)
		}
	}
	switch old := culprit.old; {
	case old == nil:
	case c.Hop.Answers():
		w.leave(culprit.Link, old, c.At, nil)
	default:
		s := w.standingAt(culprit.Link)
		s.silences++
		w.cast(s, old, c.At, Silent, nil)
		w.ballots[len(w.ballots)-1].asked = mixHops(0, old.Expect(int(c.TTL)))
	}
}

func leaving(again, dated bool) Vote {
	switch {
	case again:
		return Away
	case dated:
		return Left
	}
	return Differs
}

func (w *witness) leave(l Link, old *Trace, at route.Time, m *Move) {
	s := w.standingAt(l)
	for i := len(w.ballots) - 1; !s.away && !s.returned && i >= 0 && w.ballots[i].Second > at-converge; i-- {
		if b := &w.ballots[i]; b.Link == l && b.traits != (Traits{}) && b.vote == Stayed {
			b.vote = Lagged
		}
	}
	w.cast(s, old, at, leaving(s.away, s.dated || !old.Imported), m)
	s.away = true
}

func (w *witness) stay(l Link, on *Trace, at route.Time) {
	s, v := w.standingAt(l), Stayed
	if s.away || s.silences > 1 {
		v, s.returned = Back, true
	}
	w.cast(s, on, at, v, nil)
	s.away, s.dated, s.silences = false, true, 0
}

func (w *witness) cast(s *standing, on *Trace, at route.Time, v Vote, m *Move) {
	if s.traits == (Traits{}) {
		s.traits = w.traitsOf(&w.Path, s.Link, on.Route, s.on(w.VP, on.Route))
	}
	w.ballots = append(w.ballots, ballot{Slot: slotOf(s.Link, at), vote: v, traits: s.traits, move: m})
}
