package cause

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Change is a traced move of one path, and the zone of it that is in question.
type Change struct {
	event.Sighting `cbor:"1,keyasint"`
	Zone           route.Zone `cbor:"2,keyasint"`
}

// Departure returns the first hop that the path left.
func (c *Change) Departure() route.Addr { return first(c.Zone.Left()) }

// Arrival returns the first hop that it joined, if any.
func (c *Change) Arrival() route.Addr { return first(c.Zone.Joined()) }

// Forks returns the ASes in which the routes may part. A router answers from its neighbour's addresses too, so the hops just after it count.
func (c *Change) Forks(asOf func(route.Addr) route.ASN) (ases []route.ASN) {
	for _, hop := range []route.Addr{c.Zone.Branch, first(c.Zone.Old), first(c.Zone.New)} {
		if as := asOf(hop); as != 0 {
			ases = with(ases, as)
		}
	}
	return ases
}

// Left returns the lost hops that say where the change was. A route that breaks off loses every later hop too.
func (c *Change) Left() []route.Addr {
	left := c.Zone.Left()
	if c.New.Stop.Broken() && !c.Zone.Join.Answers() {
		return left[:min(len(left), 2)]
	}
	return left
}

// Lost returns every hop that may be the cause. A destination that has lost its last link is refused far from it.
func (c *Change) Lost() []route.Addr {
	if c.New.Stop == route.Loop {
		return c.Left()
	}
	return c.Zone.Left()
}

// Joined returns the new hops, unless they are a loop's, which takes in whatever is near.
func (c *Change) Joined() []route.Addr {
	if c.New.Stop == route.Loop {
		return nil
	}
	return c.Zone.Joined()
}

// Breaks reports whether it cut short a route that had got through.
func (c *Change) Breaks() bool { return c.New.Stop.Broken() && !c.Old.Stop.Broken() }

// Dark reports whether it broke off in silence, with no new hop.
func (c *Change) Dark() bool {
	return c.New.Stop == route.Dark && !c.Zone.Join.Answers() && !c.Arrival().Answers()
}

func first(hops []route.Addr) route.Addr {
	if len(hops) == 0 {
		return route.Silent
	}
	return hops[0]
}
