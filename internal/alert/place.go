package alert

import (
	"net/netip"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Place is a hop, with all that an operator may call it by. It stands for its router and the link into it.
type Place struct {
	Addr  route.Addr
	AS    uint32
	Names []string
	// RouterOnly leaves the link out. Port says that the inventory has the address as one end of a link.
	RouterOnly, Port bool
	// Detour says that the paths have come to it, and that the event's cause is elsewhere.
	Detour bool
	// Bystander says that a path left it together with a hop that is likelier to be the reason.
	Bystander bool
}

// Area is what an operator has named, in a window, a rule or a question.
type Area struct {
	// Hops are addresses, prefixes and the inventory's names.
	Hops []string
	ASNs []uint32
	Scope
}

// Has reports whether a place is in the area.
func (a Area) Has(p Place) bool { return slices.Contains(a.ASNs, p.AS) || p.among(a.Hops, a.Scope) }

// Site is what is known of where a fault is.
type Site struct {
	// Places are those of its cause. Shifts has, for some of its paths, the hops that each left or took.
	Places []Place
	Shifts [][]Place
	// Guessed are the places of the best guess, and Spoken those of the suspects that routers have spoken of.
	Guessed, Spoken []Place
	// Candidates are the places that traces cannot tell from the guess.
	Candidates []Candidate
	// Disputed says that a router has spoken of a link that the paths left, and that the guess is another.
	Disputed bool
	// Stretches are what paths left, if the guess is on none of it.
	Stretches []Stretch
	// AtRouter says that the cause is surely a router. One of its links may carry most of the paths, and not be to blame.
	AtRouter bool
	// VantagePoints are those at which it shows. They are needed only while a window names some.
	VantagePoints []string
	// Scopes are by the name of the window.
	Scopes map[string]Scope
}

// Candidate is a suspect that paths left: the link into it, and the routers at both ends.
type Candidate struct {
	Hop    route.Addr
	Places []Place
}

// Stretch is links in a row, of which any may be at fault.
type Stretch [][]Place

func (s Stretch) wholly(own func(Place) bool) bool {
	return len(s) > 0 && !slices.ContainsFunc(s, func(link []Place) bool { return !slices.ContainsFunc(link, own) })
}

// Scope is what the inventory says of an area's hops.
type Scope struct {
	// Private says that one has a private address. The window's vantage points then tell only whose address that is.
	Private bool
	// Ports holds the names of its ports as the inventory spells them. One that it gives by address may have others, as in IPv6.
	Ports map[string]bool
}

// explains reports whether a fault is at the window's place.
func (w *Window) explains(site Site) bool {
	explained, _ := w.weigh(site)
	return explained
}

// weigh is explains. If a guess leaves that open, it also returns the candidates that are at the window's place.
func (w *Window) weigh(site Site) (explained bool, near []route.Addr) {
	plan := w.Plan.Is
	scope := site.Scopes[plan.GetName()]
	unnamed := func(vp string) bool { return !slices.Contains(plan.GetVantagePoints(), vp) }
	within := len(site.VantagePoints) > 0 && !slices.ContainsFunc(site.VantagePoints, unnamed)
	area := Area{plan.GetHops(), plan.GetAsns(), scope}
	own := func(p Place) bool {
		if p.Addr.Local() && !within { // it is another router at each vantage point
			p = Place{AS: p.AS, Detour: p.Detour}
		}
		// Any fault may send paths to a port that is being worked on. That is the work's own doing only if it had moved them off for good.
		return (!p.Detour || w.Settled) && area.Has(p)
	}
	spoken := slices.ContainsFunc(site.Spoken, own)
	for _, c := range site.Candidates {
		if slices.ContainsFunc(c.Places, own) {
			near = append(near, c.Hop)
		}
	}
	// On the way back from work that has settled, paths leave its detour, and every candidate is there.
	back := slices.ContainsFunc(slices.Concat(site.Shifts...), func(p Place) bool { return p.Detour && own(p) })
	switch {
	case within && !scope.Private:
		return true, nil
	case !spoken && (site.Disputed || len(near) < len(site.Candidates) && !back):
		return false, near
	case slices.ContainsFunc(site.Places, own):
		return true, nil
	}
	backed := spoken || slices.ContainsFunc(site.Guessed, own) || slices.ContainsFunc(site.Stretches, func(s Stretch) bool { return s.wholly(own) })
	shifted := 0
	for _, hops := range site.Shifts {
		if slices.ContainsFunc(hops, func(p Place) bool { return (backed || !p.Bystander) && own(p) }) {
			shifted++
		}
	}
	percent := 75
	if site.AtRouter {
		percent = 95
	}
	return shifted > 0 && 100*shifted >= percent*len(site.Shifts), near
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
