package format1

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Mark is something that a path stopped or started crossing: a hop, or the border between two ASes.
type Mark struct {
	Joined bool       `cbor:"1,keyasint,omitempty"`
	Hop    route.Addr `cbor:"2,keyasint"`
	// Only is set for a local address.
	Only route.VP `cbor:"3,keyasint,omitempty"`
	// Border holds the lower AS number first. A zero there marks a route that breaks off inside the other AS.
	Border [2]route.ASN `cbor:"4,keyasint"`
}

// Dark reports whether the mark is that of a route which breaks off.
func (m Mark) Dark() bool { return m.Joined && m.Border[0] == 0 && m.Border[1] != 0 }

func (m Mark) compare(o Mark) int {
	if m.Joined != o.Joined {
		if m.Joined {
			return 1
		}
		return -1
	}
	return cmp.Or(m.Hop.Compare(o.Hop), cmp.Compare(m.Only, o.Only), slices.Compare(m.Border[:], o.Border[:]))
}

// Marks is a set of marks, in the order in which a path met them.
type Marks []Mark

// MarksOf returns what a path left and joined in a sighting.
func MarksOf(s Sighting, asOf func(route.Addr) route.ASN) Marks {
	vp, prev, next := s.VP, upToBreak(s.Old, s.New), s.New
	var marks Marks
	add := func(m Mark) {
		if !slices.Contains(marks, m) {
			marks = append(marks, m)
		}
	}
	for _, z := range route.Diff(prev, next) {
		for _, h := range z.Left() {
			add(hopMark(vp, h, false))
		}
		for _, h := range z.Joined() {
			if !prev.Crosses(h) {
				add(hopMark(vp, h, true))
			}
		}
		if next.Stop == route.Dark && !z.Join.Answers() && z.Branch.Answers() && len(z.New) == 0 {
			// The last hop heard is where the packets end.
			add(hopMark(vp, z.Branch, true))
		}
	}
	was, is := borders(prev, asOf), borders(next, asOf)
	for _, b := range was {
		if !slices.Contains(is, b) {
			add(Mark{Border: b})
		}
	}
	for _, b := range is {
		if !slices.Contains(was, b) {
			add(Mark{Border: b, Joined: true})
		}
	}
	return marks
}

// upToBreak cuts a route after the first hop that a loop or black hole has cost it. The rest merely lay behind.
// A refusal says less: once a route is withdrawn, the very first router may refuse, and may do so in silence.
func upToBreak(prev, next route.Route) route.Route {
	zones := route.Diff(prev, next)
	if next.Stop != route.Loop && (next.Stop != route.Dark || len(next.Hops) <= 1) || len(zones) == 0 || zones[len(zones)-1].Join.Answers() {
		return prev
	}
	z := zones[len(zones)-1]
	if first := slices.IndexFunc(z.Old, route.Addr.Answers); first >= 0 {
		prev.Hops = prev.Hops[:z.OldAt+first+1]
	}
	return prev
}

func hopMark(vp route.VP, hop route.Addr, joined bool) Mark {
	m := Mark{Hop: hop, Joined: joined}
	if hop.Local() {
		m.Only = vp
	}
	return m
}

func borders(r route.Route, asOf func(route.Addr) route.ASN) [][2]route.ASN {
	var out [][2]route.ASN
	var last route.ASN
	for _, h := range r.Hops {
		if !h.Answers() {
			continue
		}
		as := asOf(h)
		if as != 0 && last != 0 && as != last {
			out = append(out, [2]route.ASN{min(as, last), max(as, last)})
		}
		last = cmp.Or(as, last)
	}
	if last != 0 && r.Stop == route.Dark {
		out = append(out, [2]route.ASN{0, last})
	}
	return out
}

// AtBorder reports whether the marks have a border between two ASes.
func (ms Marks) AtBorder() bool {
	return slices.ContainsFunc(ms, func(m Mark) bool { return m.Border[0] != 0 })
}

// Reversed returns the marks of the opposite change.
func (ms Marks) Reversed() Marks {
	out := slices.Clone(ms)
	for i := range out {
		out[i].Joined = !out[i].Joined
	}
	return out
}

// Fit says how much of a cause a change shows.
type Fit uint8

const (
	// NoFit means that they have nothing in common.
	NoFit Fit = iota
	// Touches means that they have something in common.
	Touches
	// OneSide means that the change joined all that the cause joins, or did the same at one of its two borders.
	OneSide
	// Alike means that it left all that the cause leaves, or changed at all the same AS borders, if by other links.
	Alike
	// Whole means both sides in full.
	Whole
)

// Fit returns how well the marks fit the best of the causes.
func (ms Marks) Fit(causes []Marks) Fit {
	best := NoFit
	for _, cause := range causes {
		var shown, all [2]int
		borders, shownBorders := 0, 0
		for _, m := range cause {
			side, has := 0, slices.Contains(ms, m)
			if m.Joined {
				side = 1
			}
			if all[side]++; has {
				shown[side]++
			}
			if m.Border[1] != 0 {
				if borders++; has {
					shownBorders++
				}
			}
		}
		switch {
		case shown == [2]int{}:
		case shown == all:
			return Whole
		case borders > 0 && shownBorders == borders, shown[0] > 0 && shown[0] == all[0]:
			best = max(best, Alike)
		case borders == 2 && shownBorders == 1, shown[1] > 0 && shown[1] == all[1]:
			best = max(best, OneSide)
		default:
			best = max(best, Touches)
		}
	}
	return best
}

// causesOf explains the changes with as few common marks as it can find: it takes the commonest mark,
// keeps what nearly all the changes with that mark share, and goes on with the rest.
func causesOf(changes []Marks) []Marks {
	var causes []Marks
	for rest := slices.Clone(changes); len(rest) > 0; {
		top, ok := commonest(rest)
		if !ok {
			break
		}
		shows := func(c Marks) bool { return slices.Contains(c, top) }
		alike := slices.DeleteFunc(slices.Clone(rest), func(c Marks) bool { return !shows(c) })
		if len(causes) > 0 && len(alike) < 2+len(changes)/6 {
			break // a few changes always have something in common
		}
		// A stray or a silent hop must not cost the cause a mark that all the others have.
		counts, enough := countMarks(alike), len(alike)-len(alike)/7
		var cause Marks
		for _, c := range alike[:len(alike)-enough+1] {
			cause = addNew(cause, route.MaxHops, slices.DeleteFunc(slices.Clone(c), func(m Mark) bool { return counts[m] < enough })...)
		}
		causes, rest = append(causes, cause), slices.DeleteFunc(rest, shows)
	}
	return causes
}

func countMarks(changes []Marks) map[Mark]int {
	counts := map[Mark]int{}
	for _, c := range changes {
		for _, m := range c {
			counts[m]++
		}
	}
	return counts
}

func commonest(changes []Marks) (top Mark, ok bool) {
	most := 0
	for m, n := range countMarks(changes) {
		if n > most || n == most && m.compare(top) < 0 {
			top, most = m, n
		}
	}
	return top, most > 0
}
