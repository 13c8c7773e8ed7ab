package cause

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Barrier is where a change found packets stopped. A router that rations its refusals shows as two:
// as itself in the traces that draw one, and in the others as silence just before or after it.
type Barrier struct {
	// after is the last hop that the path has kept, and before the next router that it had, unless it was refused.
	after, before route.Addr
	refused       bool
	// only is set where those are local addresses.
	only route.VP
}

// Barrier returns the change's, if it was refused or fell silent without leaving its way.
func (c *Change) Barrier() (b Barrier, ok bool) {
	b = Barrier{after: c.Zone.Branch, refused: c.New.Stop == route.Unreachable}
	if !b.refused && c.Departure() != c.Dest {
		b.before = c.Departure()
	}
	if b.after.Local() && (b.before.Local() || !b.before.Answers()) {
		b.only = c.VP
	}
	return b, b.after.Answers() && c.Breaks() && (c.Dark() || c.Refused())
}

// Refused reports whether the change ends in a refusal on its old way. That may come a TTL later, and from another address.
func (c *Change) Refused() bool {
	return c.New.Stop == route.Unreachable && !c.Zone.Join.Answers() && len(c.Zone.Joined()) <= 1
}

// Matches reports whether one router's refusals can explain both barriers.
func (b Barrier) Matches(o Barrier) bool {
	if !b.refused {
		b, o = o, b
	}
	return b.refused && (b.only == o.only || b.only == "" || o.only == "") && (b.after == o.after || b.after == o.before)
}

// barredAlike reports whether one router's refusals explain two places.
func (p *Place) barredAlike(o *Place) bool {
	return p.Cut() && o.Cut() && slices.ContainsFunc(p.barriers, func(b Barrier) bool { return slices.ContainsFunc(o.barriers, b.Matches) })
}
