package alert

import (
	"net/netip"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Place is a hop, with all that a window may call it by. It stands for its router and the link into it.
type Place struct {
	Addr  route.Addr
	AS    uint32
	Names []string
	// RouterOnly leaves the link out. Port says that the inventory has the address as one end of a link.
	RouterOnly, Port bool
	// Detour says that the paths have come to it, and that the event's cause is elsewhere.
	Detour bool
	// Downstream says that a path left it together with an earlier hop.
	Downstream bool
}

// Site is what is known of where a fault is.
type Site struct {
	// Places are those of its cause. Shifts has, for some of its paths, the hops that each left or took.
	Places []Place
	Shifts [][]Place
	// Suspects are all the places that probes have not cleared. There are none if those are too many to list.
	Suspects []Place
	// AtRouter says that the cause is surely a router. One of its links may carry most of the paths, and not be to blame.
	AtRouter bool
	// VantagePoints are those at which it shows. They are needed only while a window names some.
	VantagePoints []string
	// Scopes are by the name of the window.
	Scopes map[string]Scope
}

// Scope is what the inventory says of a window's hops.
type Scope struct {
	// Private says that one has a private address. The window's vantage points then tell only whose address that is.
	Private bool
	// Ports holds the names of those that it gives by address, since a port may have others, as in IPv6.
	Ports map[string]bool
}

// explains reports whether a fault is at the window's place.
func (w *Window) explains(site Site) bool {
	plan := w.Plan.Is
	scope := site.Scopes[plan.GetName()]
	unnamed := func(vp string) bool { return !slices.Contains(plan.GetVantagePoints(), vp) }
	within := len(site.VantagePoints) > 0 && !slices.ContainsFunc(site.VantagePoints, unnamed)
	own := func(p Place) bool {
		// Any fault may send paths to a port that is being worked on. That is the work's own doing only if it had moved them off for good.
		// A private address is another router at each vantage point.
		return (!p.Detour || w.Settled) && (slices.Contains(plan.GetAsns(), p.AS) || (within || !p.Addr.Local()) && p.among(plan.GetHops(), scope))
	}
	if within && !scope.Private || slices.ContainsFunc(site.Places, own) {
		return true
	}
	suspected, shifted := len(site.Suspects) == 0 || slices.ContainsFunc(site.Suspects, own), 0
	for _, hops := range site.Shifts {
		if slices.ContainsFunc(hops, func(p Place) bool { return (suspected || !p.Downstream) && own(p) }) {
			shifted++
		}
	}
	percent := 75
	if site.AtRouter {
		percent = 95
	}
	return shifted > 0 && 100*shifted >= percent*len(site.Shifts)
}

func (p Place) among(hops []string, scope Scope) bool {
	return slices.ContainsFunc(p.Names, func(name string) bool { return scope.Ports[name] }) || slices.ContainsFunc(hops, func(hop string) bool {
		if prefix, err := wire.ParsePrefix(hop); err == nil && prefix.Contains(p.Addr.IP()) && (!p.RouterOnly || !p.onlyLink(prefix)) {
			return true
		}
		return slices.ContainsFunc(p.Names, func(name string) bool { return strings.EqualFold(name, hop) })
	})
}

// onlyLink reports whether a prefix that holds the address names one link, and not the routers at its ends.
func (p Place) onlyLink(prefix netip.Prefix) bool {
	switch {
	case prefix.IsSingleIP():
		return p.Port
	case prefix.Addr().Is4():
		return prefix.Bits() >= 29
	}
	return prefix.Bits() >= 64
}
