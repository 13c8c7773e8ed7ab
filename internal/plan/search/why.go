package search

import (
	"fmt"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Candidacy says why a path is one of the event's candidates, where it ranks, and what is being done about it.
// It is empty if the path is none, or the search is over.
func (e *Search) Candidacy(now route.Time, of *report.Account, d routeset.Dest) (grounds []string) {
	a := e.canvassOf(of)
	r := a.OldRoute(d)
	k, ttl, ok := a.bestKey(d, r)
	if !ok || !e.pursued(now) {
		return nil
	}
	say := func(format string, args ...any) { grounds = append(grounds, fmt.Sprintf(format, args...)) }
	if most, ok := e.mostCrossed(r); ok && (k.zone == nil || a.Reports(d) || a.Covers(d) && !k.stray) {
		say("it is a candidate because %s", most.reason())
	}
	if a.Reports(d) || a.Covers(d) && !k.stray {
		return grounds // its site ranks it
	}
	place, ranks, own := a.placeOf(k)
	say("it is a candidate of rank %d of %d at this vantage point, because %s", place, ranks, k.reason())
	say("%d of the %d checks in that rank have differed, which gives it a chance of %.1f%%", own.hits, own.looks-own.underWay, 100*own.chance())
	waits := func(s stray) bool { return s.Dest == d }
	first := lookAt(d, 1)
	switch {
	case slices.ContainsFunc(a.strays.likely, waits) || slices.ContainsFunc(a.strays.possible, waits):
		say("its own check has differed, so it waits for a trace")
	case a.asked.IntersectsWithInterval(uint64(first), uint64(first)+route.MaxHops):
		say("it has had its check")
	case own.chance() < worthLooking:
		say("so it waits for spare probes")
	default:
		say("so it waits for one probe with TTL %d", ttl)
	}
	return grounds
}

// mostCrossed returns the key for the zone of which a route crosses the largest share.
func (e *Search) mostCrossed(r route.Route) (most rankKey, ok bool) {
	for _, z := range e.zones.list {
		if crossed, _ := z.aim(r); crossed > 0 && (!ok || crossed*len(most.zone.hops) > most.crossed*len(z.hops)) {
			most, ok = z.key(crossed, false), true
		}
	}
	return most, ok
}

// bestKey returns that of the likeliest rank which a route belongs to, and the TTL that it is checked at.
func (a *canvass) bestKey(d routeset.Dest, r route.Route) (best rankKey, ttl int, ok bool) {
	e, most := a.e, 0.0
	consider := func(k rankKey, at int) {
		if chance := a.rankOf(k).chance(); at > 0 && (!ok || chance > most) {
			best, ttl, ok, most = k, at, true, chance
		}
	}
	for _, z := range e.zones.list {
		own, known := e.p.Table.DestOf(z.dest)
		kin := z.stray && known && e.p.Atlas.Class(own).Origin == e.p.Atlas.Class(d).Origin
		if crossed, at := z.aim(r); crossed > 0 && (kin || !z.repeat) {
			consider(z.key(crossed, kin), at)
		}
	}
	if e.MovedOrigin(d) && !a.Covers(d) {
		g, at := e.originGround(d, r, new(hopsKnown))
		consider(rankKey{class: class{ground: g}}, at)
	}
	return best, ttl, ok
}

// rankOf returns a key's rank, or what that would be. It changes nothing, so a question sways no decision.
func (a *canvass) rankOf(k rankKey) *rank {
	if r := a.ranks[k]; r != nil {
		return r
	}
	return &rank{rankKey: k, yield: yield{above: a.e.yieldOf(k), share: 1}}
}

// placeOf returns where a key's rank stands among the vantage point's, and how many those are.
func (a *canvass) placeOf(k rankKey) (place, ranks int, own *rank) {
	own, place, ranks = a.rankOf(k), 1, 1
	for _, r := range a.ranks {
		if r == own {
			continue
		}
		if ranks++; r.chance() > own.chance() {
			place++
		}
	}
	return place, ranks, own
}

func (k rankKey) reason() string {
	if k.zone == nil {
		return "it leads to an origin that has moved" + [...]string{
			crossesKey: ", by the link or border that the event is known by", crossesLeft: ", by a hop that other paths have left", sharesOrigin: "",
		}[k.ground]
	}
	hops := make([]string, len(k.zone.hops))
	for i, hop := range k.zone.hops {
		hops[i] = hop.String()
	}
	what := "that a traced path has left"
	if k.ground == crossesEnds {
		what = "around a traced path's change"
	}
	text := fmt.Sprintf("it crosses %d of the %d hops %s (%s)", k.crossed, len(hops), what, strings.Join(hops, " "))
	if k.kin {
		text += ", and leads to the same origin"
	}
	return text
}
