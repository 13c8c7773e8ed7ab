package routeset

import "changewatch.dev/changewatch/internal/route"

// Ending is how a route ends: its stop, its ICMP code, and whether its last hop is the destination.
// That hop is not stored, since it would cost a node and a hop number for every path.
type Ending uint16

const (
	stopMask  Ending = 0x0f
	atDest    Ending = 0x10
	codeShift        = 8
)

// Split returns the hops of a route to dest that are stored, and its ending.
func Split(r route.Route, dest route.Addr) ([]route.Addr, Ending) {
	n := len(r.Hops)
	if r.Stop == route.Reached && n > 0 && r.Hops[n-1] == dest {
		return r.Hops[:n-1], EndingOf(r.Stop, r.Code, true)
	}
	return r.Hops, EndingOf(r.Stop, r.Code, false)
}

// EndingOf returns an ending from its parts.
func EndingOf(stop route.Stop, code uint8, lastHopIsDest bool) Ending {
	e := Ending(stop)&stopMask | Ending(code)<<codeShift
	if lastHopIsDest {
		e |= atDest
	}
	return e
}

// Stop returns why the route ends.
func (e Ending) Stop() route.Stop { return route.Stop(e & stopMask) }

// AtDest reports whether the destination follows the stored hops.
func (e Ending) AtDest() bool { return e&atDest != 0 }

// Join reverses Split. It appends to hops.
func (e Ending) Join(hops []route.Addr, dest route.Addr) route.Route {
	if e.AtDest() {
		hops = append(hops, dest)
	}
	return route.Route{Hops: hops, Stop: e.Stop(), Code: uint8(e >> codeShift)}
}
