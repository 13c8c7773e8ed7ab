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

// Ahead returns the usual route's routers that the trace does not get to.
func (b Break) Ahead() []route.Addr {
	lost := b.usual.Hops[b.kept:]
	if b.usual.Stop == route.Reached && len(lost) > 0 {
		lost = lost[:len(lost)-1]
	}
	return slices.DeleteFunc(slices.Clone(lost), func(hop route.Addr) bool { return !hop.Answers() })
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
		visit(link, b.t.OwnerOf(hop, ahead[i+1]).AS)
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
	origin, first := b.t.Origins.Of(b.dest), b.short.Stop == route.Unreachable && !b.astray
	if !b.Unrouted() || origin == 0 {
		return nil
	}
	b.eachAhead(func(link *api.Cause, owner route.ASN) {
		// That network's first router may answer from an address of the one that refuses.
		after, _ := route.ParseAddr(link.GetHopAfter())
		if owner == origin || first && b.t.Origins.Of(after) == origin {
			// An address that the inventory lacks may be in a window for the link into its router.
			unlisted := func(p alert.Place) bool { return p.RouterOnly && !b.t.Inventory.Listed(p.Addr) }
			places = append(places, slices.DeleteFunc(b.t.PlacesOf(link), unlisted)...)
		}
		first = false
	})
	return places
}

// Places returns those at which work explains it with no other evidence.
func (b Break) Places() []alert.Place {
	places := append(b.placesOf(b.Cause()), b.Entry()...)
	if b.Unrouted() || len(b.Ahead()) == 0 && !b.Barred() {
		places = append(places, alert.Place{Addr: b.dest, AS: uint32(b.t.Origins.Of(b.dest))})
	}
	return places
}

// Reach returns all the places that its trace does not clear. It takes an event there to show that one of them is at fault.
func (b Break) Reach() []alert.Place {
	places := b.Places()
	if !b.Barred() {
		places = append(places, b.t.RouterAt(b.usual.At(b.kept)), alert.Place{Addr: b.dest, AS: uint32(b.t.Origins.Of(b.dest))})
		b.eachAhead(func(link *api.Cause, _ route.ASN) { places = append(places, b.placesOf(link)...) })
	}
	return places
}
