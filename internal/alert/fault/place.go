package fault

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// SampleSize paths of a round show what it did.
	SampleSize = 64
	// Converging is how long routers take to agree, and earlySign how long before a round's known start it may have cut a path off.
	Converging, earlySign = 20 * time.Second, 5 * time.Minute
)

// Verdict says whether a round's fault is what stops a path.
type Verdict uint8

const (
	// Perhaps means that probes cannot tell. Work excuses the path only if it is on the part of its way that is lost.
	Perhaps Verdict = iota
	Here
	// Beside means that the router before the place refuses the path, though it has a way round for others. Work there is no excuse.
	Beside
	Elsewhere
)

// Place is where a round's fault is, by its cause and by what some of its paths did.
type Place struct {
	t       inventory.Territory
	cause   *api.Cause
	began   route.Time
	routers routers
	// link has the addresses by which traces show the cause's link, if it is one. ends are the routers that may be at fault.
	link, ends []route.Addr
	// rivals are further hops at which it may be, or show in another direction or IP version.
	rivals []route.Addr
	ways   ways
	// cut are the breaks of those of its paths that have no way round.
	cut []Break
	// reroute says that a path was traced on a way round its cause, or that most have one, and astray that it explains too few of the others to go by.
	reroute, astray bool
}

// PlaceOf takes a round with some of its paths, listed with their routes.
func PlaceOf(t inventory.Territory, e *api.Event, paths []*api.Path) *Place {
	c := e.GetCause()
	p := &Place{t: t, cause: c, began: wire.Time(e.GetBeganAt()), routers: routers{t.Inventory.Inventory, map[route.Addr]route.Addr{}}}
	p.ways = ways{routers: p.routers, crossed: map[router]uint64{}, reached: map[router]uint64{}}
	for _, end := range c.GetEnds() {
		p.ends = append(p.ends, inventory.AddrOf(end))
	}
	if inventory.HasPort(c) {
		p.link = t.Inventory.WholeLink(p.ends[len(p.ends)-1])
	}
	cut := p.follow(paths)
	if !p.reroute || len(p.rivals) == 0 { // the hops that paths went round are better evidence
		for _, s := range e.GetSuspects() {
			p.rivals = append(p.rivals, inventory.AddrOf(s))
		}
	}
	p.rivals = slices.Compact(slices.SortedFunc(slices.Values(p.rivals), route.Addr.Compare))
	if inventory.HasPort(c) {
		far := p.ends[len(p.ends)-1]
		if !t.Knows(far) && !p.reroute {
			p.rivals = append(p.rivals, ports.FarEnds(far)...)
		}
		// A router that still passes paths is not why they have left its link.
		p.ends = slices.DeleteFunc(p.ends, func(end route.Addr) bool { return c.GetSure() || p.reroute && (end != far || p.ways.reach(end) != 0) })
	}
	missed := 0
	for _, b := range cut {
		if v, _ := p.Judge(b, p.began); v == Elsewhere {
			missed++
		}
	}
	p.cut, p.astray = cut, !p.reroute && 2*missed > len(cut)
	return p
}

// follow learns from the paths that have a way round, and returns the breaks of the others.
func (p *Place) follow(paths []*api.Path) (cut []Break) {
	round := 0
	var through []func()
	for _, path := range paths {
		if path.GetOldRoute() == nil || path.GetNewRoute() == nil {
			continue
		}
		was, is, guessed := host.HopsOf(path.GetOldRoute()), host.HopsOf(path.GetNewRoute()), path.GetNewRoute().GetPredicted()
		dest, _ := route.ParseAddr(path.GetDestination()) // the server has just spelt it
		b, short := BreakOf(p.t, dest, was, is), route.ReachOf(was, is) == route.Short
		if short && (!b.around || p.routers.among(p.ends)(is.Last())) {
			cut = append(cut, b)
			continue
		}
		zones := route.Diff(was, is)
		if is.Stop.Broken() && !slices.ContainsFunc(zones, func(z route.Zone) bool { return z.Join.Answers() }) {
			continue // it was cut off before
		}
		if round++; guessed || len(zones) == 0 {
			continue
		}
		for _, z := range zones {
			if p.routers.learn(z, dest); z.Join.Answers() || !short {
				p.rivals = append(p.rivals, slices.DeleteFunc(slices.Clone(z.Old), func(hop route.Addr) bool { return !named(p.routers, hop) || hop == dest })...)
			}
		}
		_, there := p.on(was)
		if _, still := p.on(is); there == Here && still != Here {
			p.reroute = true
		}
		if !short {
			through = append(through, func() { p.ways.add(is, zones[0].NewAt, wire.Time(path.GetNewRoute().GetMeasuredAt())) })
		}
	}
	for _, add := range through { // now that all aliases are known
		add()
	}
	p.reroute = p.reroute || round > len(cut)
	return cut
}

// Refine places a break anew, with the addresses that the round's paths have shown to be one router's.
func (p *Place) Refine(b Break) Break {
	if known := b.by(p.routers); known.kept >= b.kept {
		return known
	}
	return b
}

// Judge sets a break against the place, given when it was first traced. If that goes by other paths' way round,
// it also says since when they have had one: an earlier trace may only have been waiting for it.
func (p *Place) Judge(b Break, from route.Time) (Verdict, route.Time) {
	if from < p.began.Add(-earlySign) {
		return Elsewhere, 0
	} else if b.partial {
		return Perhaps, 0
	}
	b = p.Refine(b)
	switch v, since := p.judge(b); {
	case (v == Perhaps || v == Elsewhere && p.astray) && (from < p.began.Add(-Converging) || p.getsFurther(b)) && p.stopsOthersElsewhere(b):
		return Elsewhere, 0
	case v == Elsewhere && p.astray && !b.Barred() && !b.around:
		return Perhaps, 0
	case v == Perhaps && p.reroute && from < p.began.Add(-Converging): // it was cut off while the others had no reason to move
		return Elsewhere, 0
	case v == Perhaps && len(p.ends) > 0 && !b.Unrouted() && b.through > p.began.Add(Converging): // it got past the fault, and no route is slow to go
		return Elsewhere, 0
	case v == Beside && from > since.Add(Converging):
		return Elsewhere, since
	default:
		return v, since
	}
}

// getsFurther reports whether a path passes all its routers, where nearly all of the round's lose some, and are bound for others.
func (p *Place) getsFurther(b Break) bool {
	if len(b.Ahead()) > 0 || b.astray || b.through > p.began { // its usual route may by then be the round's detour
		return false
	}
	asFar := 0
	for _, other := range p.cut {
		if len(other.Ahead()) == 0 || other.usual.Crosses(b.last()) {
			asFar++
		}
	}
	return 10*asFar < len(p.cut)
}

// stopsOthersElsewhere reports whether hardly any of the round's paths stop where a break does, or short of the same router.
func (p *Place) stopsOthersElsewhere(b Break) bool {
	at, next, like := p.routers.among([]route.Addr{b.last()}), p.routers.among(b.next()), 0
	for _, other := range p.cut {
		if other.last() == b.last() || at(other.last()) || slices.ContainsFunc(other.next(), next) {
			like++
		}
	}
	return 4*like < len(p.cut)
}

// Clears reports whether traces of some times surely stop at another fault. Its own paths may be cut off while routers converge.
func (p *Place) Clears(dest route.Addr, usual, short route.Route, first, last route.Time) bool {
	v, since := p.Judge(BreakOf(p.t, dest, usual, short), first)
	return v == Elsewhere && last > since.Add(Converging)
}

func (p *Place) judge(b Break) (Verdict, route.Time) {
	ttl, found := p.on(b.usual)
	switch {
	case p.cause.GetHidden():
		return p.judgeHidden(b), 0
	case !p.reroute && !b.Barred() && p.cause.GetKind() == api.CauseKind_CAUSE_KIND_ORIGIN && slices.Contains(p.cause.GetAsns(), uint32(p.t.Origins.Of(b.dest))):
		return Here, 0
	case found != Here && p.otherNetwork(b):
		return Elsewhere, 0
	case ttl == 0:
		return p.judgeApart(b), 0
	case b.kept >= ttl:
		return p.judgePast(b, ttl, found), 0
	}
	next := !slices.ContainsFunc(b.usual.Hops[b.kept:ttl-1], route.Addr.Answers)
	switch round := p.ways.round(b.usual, ttl); {
	case b.Barred() && (!next || p.reroute):
		return Elsewhere, 0
	case b.astray && p.ways.reach(b.short.Last()) != 0: // other paths get through that router, so it is the detour that is broken
		return Elsewhere, p.ways.reach(b.short.Last())
	case b.astray && p.reroute && found == Here:
		return Elsewhere, round
	case round != 0 && p.reroute && (!next || b.astray):
		return Elsewhere, round
	case round != 0 && p.reroute && b.short.Stop == route.Unreachable:
		return Beside, round
	}
	return found, 0
}

// on returns the TTL at which a route has the place, or zero, and whether that is the cause itself or may only be.
func (p *Place) on(r route.Route) (ttl int, found Verdict) {
	last := func(is func(route.Addr) bool) int {
		for i, hop := range slices.Backward(r.Hops) {
			if hop.Answers() && is(hop) {
				return i + 1
			}
		}
		return 0
	}
	atEnd := last(p.routers.among(p.ends))
	if ttl = last(func(hop route.Addr) bool { return slices.Contains(p.link, hop) }); ttl > 0 {
		return ttl, Here
	} else if atEnd > 0 && p.link == nil {
		return atEnd, Here
	}
	return cmp.Or(atEnd, last(func(hop route.Addr) bool { return slices.Contains(p.rivals, hop) })), Perhaps
}

// judgePast is for a trace that gets to the place's far end, or beyond.
func (p *Place) judgePast(b Break, ttl int, found Verdict) Verdict {
	atRouter, beyond := p.link == nil && found == Here, b.kept > ttl
	switch {
	case atRouter && !beyond && (!p.reroute || p.ways.reach(b.usual.At(ttl)) == 0):
		return Here
	case p.reroute, beyond, b.around && found == Here:
		return Elsewhere
	}
	return Perhaps // a guess may be a hop early
}

// judgeApart is for a path whose usual route does not cross the place.
func (p *Place) judgeApart(b Break) Verdict {
	_, led := p.on(b.short)
	switch {
	case led == Here && b.astray && !p.reroute:
		return Here
	case !p.Shows(b.dest) && (!p.reroute || !b.around):
		return Perhaps
	case p.reroute, len(p.link) > 0 && b.through > p.began, p.cause.GetSure() && len(p.link) > 0 && p.t.Knows(p.link[0]):
		return Elsewhere
	}
	return Perhaps
}

// Shows reports whether any address of the place is known in a destination's IP version.
func (p *Place) Shows(dest route.Addr) bool {
	return slices.ContainsFunc(slices.Concat(p.link, p.ends, p.rivals), func(hop route.Addr) bool {
		return hop.Answers() && hop.IP().Is4() == dest.IP().Is4()
	})
}

// otherNetwork reports whether an outage is at the way into some networks, and a lost route leads through none of them.
// One router refuses the packets of every customer whose routes are withdrawn.
func (p *Place) otherNetwork(b Break) bool {
	if p.reroute || !b.Unrouted() || slices.ContainsFunc(b.Ahead(), p.routers.among(p.ends)) {
		return false
	}
	near := p.t.OwnerOf(b.usual.At(max(b.kept, 1)), route.Silent).AS
	theirs := slices.DeleteFunc(p.t.NetworksOf(p.cause), func(n alert.Place) bool { return n.AS == 0 || route.ASN(n.AS) == near || p.t.Ours(route.ASN(n.AS)) })
	crossed := []route.ASN{p.t.Origins.Of(b.dest)}
	b.eachAhead(func(_ *api.Cause, owner route.ASN) { crossed = append(crossed, owner) })
	return len(theirs) > 0 && crossed[0] != 0 && !slices.ContainsFunc(theirs, func(n alert.Place) bool { return slices.Contains(crossed, route.ASN(n.AS)) })
}

// judgeHidden is for a place inside a tunnel. Packets that it stops vanish before they leave its network.
func (p *Place) judgeHidden(b Break) Verdict {
	before, _ := route.ParseAddr(p.cause.GetHopBefore()) // which is silent if there is none
	as := p.t.OwnerOf(cmp.Or(append(slices.Clone(p.link), append(p.ends, before)...)...), route.Silent).AS
	inside := as == 0 && len(b.Ahead()) > 0
	b.eachAhead(func(_ *api.Cause, owner route.ASN) { inside = inside || owner == as || owner == 0 })
	if b.Barred() || !inside || p.reroute && b.short.Stop == route.Unreachable {
		return Elsewhere
	}
	return Here
}
