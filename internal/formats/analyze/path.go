package analyze

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// steadyAfter is how many traces must show a hop, with none against it between, before its loss means anything.
const steadyAfter = 3

// path is the traces from one vantage point to one destination.
type path struct {
	pathKey
	traces []trace
}

// trace keeps only what the analysis needs of a route.Trace, since all of them are held at once.
type trace struct {
	at    route.Time
	route route.Route
	// others answered beside the route's own hops.
	others []route.Addr
}

func (t trace) shows(hop route.Addr) bool {
	return t.route.Crosses(hop) || slices.Contains(t.others, hop)
}

func (t trace) compare(u trace) int {
	if t.at != u.at {
		return cmp.Compare(t.at, u.at)
	}
	return cmp.Or(
		slices.CompareFunc(t.route.Hops, u.route.Hops, route.Addr.Compare),
		slices.CompareFunc(t.others, u.others, route.Addr.Compare),
		cmp.Compare(t.route.Stop, u.route.Stop),
	)
}

func (p *path) add(t route.Trace) {
	kept := trace{at: t.At, route: t.Route}
	if n := len(p.traces); n > 0 && p.traces[n-1].route.Equal(t.Route) {
		kept.route = p.traces[n-1].route
	}
	for _, d := range t.Details {
		kept.others = append(kept.others, d.Others...)
	}
	p.traces = append(p.traces, kept)
}

// spell is a stretch of time in which one path crossed one hop.
type spell struct {
	path *path
	hop  route.Addr
	// first and last are the first and last traces that showed the hop, and seen counts them all.
	first, last route.Time
	seen        int
	// lost is the trace that went another way, through the hops in joined. It is zero if none did.
	lost   route.Time
	joined []route.Addr
	// novel counts those of joined that the path had never crossed. muffled says that a silent hop took this one's place, and cut that the route broke.
	novel        int
	muffled, cut bool
	// back is the first trace after that to show the hop again, or zero. It began the spell next.
	back route.Time
	next *spell
}

// absences returns s, and the spells after it that were lost again before they were steady. Those make no event of their own.
func (s *spell) absences() []*spell {
	all := []*spell{s}
	for s = s.next; s != nil && s.lost != 0 && !s.steady(); s = s.next {
		all = append(all, s)
	}
	return all
}

func (s *spell) steady() bool { return s.seen >= steadyAfter }

// replay goes through the traces in order of time, and returns the path's spells and how often it changed.
func (p *path) replay() (spells []*spell, changes int) {
	slices.SortFunc(p.traces, trace.compare)
	p.traces = slices.CompactFunc(p.traces, func(a, b trace) bool { return a.compare(b) == 0 })
	var known route.Route
	open, left := map[route.Addr]*spell{}, map[route.Addr]*spell{}
	crossed := map[route.Addr]bool{}
	for _, t := range p.traces {
		zones := route.Diff(known, t.route)
		if len(zones) > 0 {
			changes++
		}
		for _, z := range zones {
			for i, hop := range z.Old {
				if s := open[hop]; s != nil && !t.shows(hop) {
					if ruledOut(z, i, t.route) {
						s.lost, s.joined = t.at, slices.DeleteFunc(z.Joined(), known.Crosses)
						s.novel = len(slices.DeleteFunc(slices.Clone(s.joined), func(h route.Addr) bool { return crossed[h] }))
						s.muffled, s.cut = slices.Contains(z.New, route.Silent), t.route.Stop.Broken()
						left[hop] = s
					}
					delete(open, hop)
				}
			}
		}
		for _, hop := range t.route.Hops {
			if hop.Answers() && open[hop] == nil {
				open[hop] = &spell{path: p, hop: hop, first: t.at}
				spells, crossed[hop] = append(spells, open[hop]), true
				if s := left[hop]; s != nil {
					s.back, s.next = t.at, open[hop]
					delete(left, hop)
				}
			}
			if s := open[hop]; s != nil && s.last != t.at {
				s.last, s.seen = t.at, s.seen+1
			}
		}
		known = route.Fill(known, route.Trace{Route: t.route}, zones).Route
	}
	return spells, changes
}

// ruledOut reports whether next proves that it avoids z.Old[i]. It does not if the hop may have kept silent,
// or if the trace gave up before it.
func ruledOut(z route.Zone, i int, next route.Route) bool {
	if i < len(z.New) {
		return z.New[i].Answers()
	}
	return z.Join.Answers() || next.Stop == route.Reached || next.Stop.Broken()
}
