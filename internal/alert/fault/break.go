// Package fault says where a path breaks, and whether that is the place of an event or a window.
// Pages, excuses and reports all ask it. journal/judged-by-its-break.md has the reasons.
package fault

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
)

// Break is a trace that stops short, set against the path's usual route.
type Break struct {
	t            inventory.Territory
	dest         route.Addr
	usual, short route.Route
	// kept counts the usual hops up to the last whose router the trace gets to.
	kept int
	// astray says that it ends off the usual route, and around that it has left that route and come back.
	astray, around bool
	// partial says that the usual route is not known.
	partial bool
	// through is when the path last got through, if that is known.
	through route.Time
	// passed is a route by which another path gets to the same destination.
	passed route.Route
}

// BreakOf places a path's trace.
func BreakOf(t inventory.Territory, dest route.Addr, usual, short route.Route) Break {
	return Break{t: t, dest: dest, usual: usual, short: short}.by(routers{Inventory: t.Inventory.Inventory})
}

// OfSpell places a path that is cut off. A server of the last release tells only the hops on either side of the break.
func OfSpell(t inventory.Territory, p cutoff.Path) Break {
	if len(p.Way.Hops) > 0 {
		b := BreakOf(t, p.Dest, p.Way, p.Short)
		b.through = p.Through
		return b
	}
	short := route.Route{Hops: route.Trim([]route.Addr{p.After}), Stop: route.Dark}
	usual := route.Route{Hops: []route.Addr{p.After, p.Beside, p.Dest}, Stop: route.Reached}
	if p.Refused {
		short.Stop, usual.Hops[1] = route.Unreachable, route.Silent
	}
	b := BreakOf(t, p.Dest, usual, short)
	b.partial = true
	return b
}

func (b Break) by(r routers) Break {
	b.kept = 0
	traced := r.among(b.short.Hops)
	for i, hop := range b.usual.Hops {
		if traced(hop) {
			b.kept = i + 1
		}
	}
	b.astray = len(b.short.Hops) > 0 && !r.among(b.usual.Hops)(b.short.Last())
	b.around = slices.ContainsFunc(b.usual.Hops[:b.kept], func(hop route.Addr) bool { return hop.Answers() && !b.short.Crosses(hop) }) &&
		slices.ContainsFunc(b.short.Hops, func(hop route.Addr) bool { return hop.Answers() && !b.usual.Crosses(hop) }) && !b.astray
	return b
}

// Despite returns the break as it is if another path to its destination takes some route. The links that this crosses are not at fault.
func (b Break) Despite(other route.Route) Break {
	if route.ReachOf(b.usual, other) != route.Short && !other.Stop.Broken() {
		b.passed = other
	}
	return b
}

// Ahead returns the usual route's routers that the trace does not get to.
func (b Break) Ahead() []route.Addr {
	lost := b.usual.Hops[b.kept:]
	if b.usual.Stop == route.Reached && len(lost) > 0 {
		lost = lost[:len(lost)-1]
	}
	return slices.DeleteFunc(slices.Clone(lost), func(hop route.Addr) bool { return !hop.Answers() })
}

// next returns the first two of those. One router has many ports, but what comes after it has one for it.
func (b Break) next() []route.Addr {
	ahead := b.Ahead()
	return ahead[:min(len(ahead), 2)]
}

// Toward names the router that silently takes its packets, by whichever link they come. It is "" if that is not known.
func (b Break) Toward() string {
	next := b.next()
	if len(next) == 0 || b.astray || b.short.Stop != route.Dark || b.Unrouted() {
		return ""
	} else if its := (routers{Inventory: b.t.Inventory.Inventory}).of(next[0]); its.name != "" {
		return its.name
	} else if len(next) == 2 && !next[1].Local() {
		return "before " + next[1].String()
	}
	return ""
}

// NextRouter is the cause if paths stop on several links into one router.
func (b Break) NextRouter() *api.Cause {
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Ends: []*api.Suspect{b.end(b.next()[0], true)}}
}

// Astray reports whether it ends off the usual route, so that it is not known which link comes next.
func (b Break) Astray() bool { return b.astray }

// Barred reports whether the last router has said that it stops the packets itself.
func (b Break) Barred() bool { return b.short.Barred() }

// Unrouted reports whether the break may be anywhere ahead. A route that is lost there is missed by the first router
// that looks for it, which refuses the packets, sends them back or, at the start of the way, drops them without a word.
func (b Break) Unrouted() bool {
	return !b.Barred() && len(b.Ahead()) > 0 && (b.short.Stop == route.Unreachable || b.short.Stop == route.Loop || len(b.short.Hops) <= 1)
}

// last is the last hop that answers, or the lowest of a loop, since a trace may end anywhere in that.
func (b Break) last() route.Addr {
	last := b.short.Last()
	if b.short.Stop == route.Loop && last.Answers() {
		for _, hop := range b.short.Hops[slices.Index(b.short.Hops, last):] {
			if hop.Answers() && hop.Compare(last) < 0 {
				last = hop
			}
		}
	}
	return last
}

// Cause is the best guess at it, or nil if no hop answers.
func (b Break) Cause() *api.Cause {
	last, ahead := b.last(), b.Ahead()
	switch {
	case !last.Answers():
		return nil
	case b.short.Stop == route.Unreachable || b.short.Stop == route.Loop || len(ahead) == 0 || b.astray:
		return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Ends: []*api.Suspect{b.end(last, true)}, Sure: b.Barred()}
	}
	return b.link(last, ahead[0])
}

func (b Break) end(hop route.Addr, routerOnly bool) *api.Suspect {
	return &api.Suspect{Address: hop.String(), Asn: uint32(b.t.Origins.Of(hop)), RouterOnly: routerOnly}
}

func (b Break) link(from, to route.Addr) *api.Cause {
	if !from.Answers() {
		return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Ends: []*api.Suspect{b.end(to, false)}}
	}
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Ends: []*api.Suspect{b.end(from, true), b.end(to, false)}}
}

// eachAhead visits the links that the trace does not cross, with the owner of the router that each leads to.
func (b Break) eachAhead(visit func(link *api.Cause, owner route.ASN)) {
	from, ahead := b.usual.At(b.kept), append(b.Ahead(), b.dest)
	for i, hop := range ahead[:len(ahead)-1] {
		link := b.link(from, hop)
		link.HopAfter, from = ahead[i+1].String(), hop
		if !b.passed.Crosses(hop) || !b.passed.Crosses(ahead[i+1]) && hop.Local() {
			visit(link, b.t.OwnerOf(hop, ahead[i+1]).AS)
		}
	}
}

// Concerns reports whether it may be where a rule looks.
func (b Break) Concerns(r alert.Rule) bool {
	there := b.t.Concerns(r, b.Cause())
	if !there && b.Unrouted() {
		b.eachAhead(func(link *api.Cause, _ route.ASN) { there = there || b.t.Concerns(r, link) })
	}
	return there
}

func (b Break) placesOf(c *api.Cause) []alert.Place {
	return append(b.t.PlacesOf(c), b.t.NetworksOf(c)...)
}

// Entry returns the way into the destination's own network, if its route is lost. Routers find a way round work anywhere else.
func (b Break) Entry() (places []alert.Place) {
	origin, near := b.t.Origins.Of(b.dest), 0
	switch {
	case !b.Unrouted() || origin == 0:
		return nil
	case b.short.Stop == route.Unreachable && b.astray: // the router that refuses may be the next usual one, by another port
		near = 2
	case b.short.Stop == route.Unreachable:
		near = 1
	}
	b.eachAhead(func(link *api.Cause, owner route.ASN) {
		// That network's first router may answer from an address of the one that refuses.
		after, _ := route.ParseAddr(link.GetHopAfter())
		if owner == origin || near > 0 && b.t.Origins.Of(after) == origin {
			// An address that the inventory lacks may be in a window for the link into its router.
			unlisted := func(p alert.Place) bool { return p.RouterOnly && !b.t.Inventory.Listed(p.Addr) }
			places = append(places, slices.DeleteFunc(b.t.PlacesOf(link), unlisted)...)
		}
		near--
	})
	return places
}

// Spot returns the places at which the packets stop.
func (b Break) Spot() []alert.Place { return b.placesOf(b.Cause()) }

// LastLink returns the link on which they vanish, if that is the very next and leads into the destination's own network.
func (b Break) LastLink() (places []alert.Place) {
	ahead := append(b.Ahead(), b.dest)
	if origin := b.t.Origins.Of(b.dest); b.short.Stop != route.Dark || b.astray || len(ahead) == 1 || b.usual.At(b.kept+1) != ahead[0] || origin == 0 || b.t.Origins.Of(ahead[1]) != origin {
		return nil
	}
	return slices.DeleteFunc(b.t.PlacesOf(b.Cause()), func(p alert.Place) bool { return p.RouterOnly })
}

// destination returns that place, unless another path shows that it is there.
func (b Break) destination() []alert.Place {
	if ahead := b.Ahead(); b.passed.Stop == route.Reached || len(ahead) > 0 && b.passed.Crosses(ahead[len(ahead)-1]) {
		return nil
	}
	return []alert.Place{{Addr: b.dest, AS: uint32(b.t.Origins.Of(b.dest))}}
}

// Places returns those at which work explains it with no other evidence.
func (b Break) Places() []alert.Place {
	places := append(b.Spot(), b.Entry()...)
	if b.Unrouted() || len(b.Ahead()) == 0 && !b.Barred() {
		places = append(places, b.destination()...)
	}
	return places
}

// Reach returns all the places that its trace does not clear. It takes an event there to show that one of them is at fault.
func (b Break) Reach() []alert.Place {
	places := b.Places()
	if !b.Barred() {
		places = append(append(places, b.t.RouterAt(b.usual.At(b.kept))), b.destination()...)
		b.eachAhead(func(link *api.Cause, _ route.ASN) { places = append(places, b.placesOf(link)...) })
	}
	return places
}
