package cause

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Barrier is where a change found packets stopped. A router that rations its refusals shows as two:
// as itself in the traces that draw one, and in the others as silence just before or after it.
type Barrier struct {
	// after is the last hop that the path has kept, and ahead the next routers that it had.
	after   route.Addr
	ahead   [2]route.Addr
	refused bool
	// only is set where those are local addresses.
	only route.VP
}

// Barrier returns the change's, if it was refused or fell silent without leaving its way.
func (c *Change) Barrier() (b Barrier, ok bool) {
	b = Barrier{after: c.Zone.Branch, refused: c.New.Stop == route.Unreachable}
	copy(b.ahead[:], slices.DeleteFunc(c.Zone.Left(), func(h route.Addr) bool { return h == c.Dest }))
	if b.after.Local() && (b.refused || b.ahead[0].Local() || !b.ahead[0].Answers()) {
		b.only = c.VP
	}
	return b, b.after.Answers() && c.Breaks() && (c.Dark() || c.Refused())
}

// Refused reports whether the change ends in a refusal on its old way. That may come a TTL later, and from another address.
func (c *Change) Refused() bool {
	return c.New.Stop == route.Unreachable && !c.Zone.Join.Answers() && len(c.Zone.Joined()) <= 1
}

// Matches reports whether one router's refusals can explain both barriers, and whether they are also on one of its links.
func (b Barrier) Matches(o Barrier) (router, link bool) {
	if !b.refused {
		b, o = o, b
	}
	switch {
	case !b.refused || b.only != o.only && b.only != "" && o.only != "":
	case b.after == o.after:
		return true, b.ahead[0] == o.ahead[0]
	case b.after == o.ahead[0] && !o.refused:
		return true, b.ahead[0] == o.ahead[1]
	}
	return false, false
}

// stoppedAfterOneHop reports whether some traces of two places end at the same hop.
func (p *Place) stoppedAfterOneHop(o *Place) bool {
	return slices.ContainsFunc(p.barriers, func(b Barrier) bool {
		return slices.ContainsFunc(o.barriers, func(other Barrier) bool { return b.after == other.after && b.only == other.only })
	})
}

// barredAlike reports whether one router's refusals explain two places. Those on different links must have come together:
// a router's customers fail one by one, and each must page.
func (p *Place) barredAlike(o *Place) bool {
	together := p.Seen.Sub(o.Seen).Abs() <= searching
	overlap := p.Cell.Wide() || o.Cell.Wide() || p.Cell.Origin == o.Cell.Origin
	return p.Cut() && o.Cut() && slices.ContainsFunc(p.barriers, func(b Barrier) bool {
		return slices.ContainsFunc(o.barriers, func(other Barrier) bool {
			router, link := b.Matches(other)
			return router && together || link && overlap
		})
	})
}
