package cause

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
)

// Mark is one thing that a change did: it left or joined a hop, or a border between two ASes.
type Mark struct {
	Hop    route.Addr   `cbor:"1,keyasint"`
	Border atlas.Border `cbor:"2,keyasint"`
	Joined bool         `cbor:"3,keyasint,omitempty"`
}

// IsBorder reports whether it is of a border, and not of a hop.
func (m Mark) IsBorder() bool { return m.Border[0] != 0 }

// Reversed returns the mark of the way back.
func (m Mark) Reversed() Mark { return Mark{m.Hop, m.Border, !m.Joined} }

// Marks returns what a change did in its zone.
func (c *Change) Marks(asOf func(route.Addr) route.ASN) (marks []Mark) {
	lost, z := c.Lost(), c.Zone
	if left := c.Left(); c.Dark() && len(left) > 0 {
		// Whatever lay beyond the place where packets vanish is lost with it, and is shared with all kinds of events.
		lost, z.Old = left, z.Old[:slices.Index(z.Old, left[len(left)-1])]
	}
	for i, hops := range [][]route.Addr{lost, c.Joined()} {
		for _, hop := range hops {
			if !hop.Local() && !hop.Placeholder() && hop != c.Dest {
				marks = with(marks, Mark{Hop: hop, Joined: i == 1})
			}
		}
	}
	if c.New.Stop == route.Loop {
		return marks
	}
	was, is := borders(stretch(c.Old, z.OldAt, len(z.Old)), c.Dest, asOf), borders(stretch(c.New, z.NewAt, len(z.New)), c.Dest, asOf)
	for _, b := range was {
		if !slices.Contains(is, b) {
			marks = append(marks, Mark{Border: b})
		}
	}
	for _, b := range is {
		if !slices.Contains(was, b) {
			marks = append(marks, Mark{Border: b, Joined: true})
		}
	}
	return marks
}

// Borders returns all that a change's old route crossed.
func (c *Change) Borders(asOf func(route.Addr) route.ASN) []atlas.Border {
	return borders(c.Old, c.Dest, asOf)
}

// Avoids reports whether a change got through, and crossed a border neither before nor after.
func (c *Change) Avoids(b atlas.Border, asOf func(route.Addr) route.ASN) bool {
	return !c.New.Stop.Broken() && !slices.Contains(borders(c.New, c.Dest, asOf), b) && !slices.Contains(c.Borders(asOf), b)
}

// stretch returns one side of a zone, with the hops on either side.
func stretch(r route.Route, at, hops int) route.Route {
	if at+hops+1 < len(r.Hops) {
		r.Hops, r.Stop = r.Hops[:at+hops+2], route.Dark
	}
	r.Hops = r.Hops[min(max(at-2, 0), len(r.Hops)):]
	return r
}

// Crossing returns the TTL at which a route has a mark's hop, or is first past its border. It is zero if there is none.
func (m Mark) Crossing(r route.Route, asOf func(route.Addr) route.ASN) int {
	if !m.IsBorder() {
		return slices.Index(r.Hops, m.Hop) + 1
	}
	last := route.ASN(0)
	for i, hop := range r.Hops {
		if as := asOf(hop); as != 0 {
			if atlas.BorderOf(last, as) == m.Border {
				return i + 1
			}
			last = as
		}
	}
	return 0
}

func borders(r route.Route, dest route.Addr, asOf func(route.Addr) route.ASN) (all []atlas.Border) {
	hops, last := r.Hops, route.ASN(0)
	if !r.Stop.Broken() {
		hops = append(slices.Clip(hops), dest)
	}
	for _, hop := range hops {
		if as := asOf(hop); as != 0 && as != last {
			if last != 0 {
				all = with(all, atlas.BorderOf(last, as))
			}
			last = as
		}
	}
	return all
}

// bordersAt returns the borders that a hop's link may be. It is numbered from either side's space.
func bordersAt(r route.Route, hop, dest route.Addr, asOf func(route.Addr) route.ASN) []atlas.Border {
	i := slices.Index(r.Hops, hop)
	if i < 0 {
		return nil
	}
	from, to := max(i-1, 0), min(i+2, len(r.Hops))
	for from > 0 && !r.Hops[from].Answers() {
		from--
	}
	for to < len(r.Hops) && !r.Hops[to-1].Answers() {
		to++
	}
	around := route.Route{Hops: r.Hops[from:to], Stop: route.Dark}
	if i+1 >= len(r.Hops) {
		around.Stop = route.Gap
	}
	return borders(around, dest, asOf)
}
