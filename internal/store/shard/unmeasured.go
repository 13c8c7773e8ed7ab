package shard

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// This file takes in the results that name no other hop, and yet leave a route in question.

// heedUnsent questions the route of a path whose probes its prober cannot send, until it has been traced again.
func (v *VantagePoint) heedUnsent(d routeset.Dest, at route.Time) {
	if r, ok := v.Routes.Route(d, nil); ok && !v.suspicions.has(d) {
		v.suspect(d, r, suspicion{ttls: ttlSet(len(r.Hops)), since: at})
	}
}

// heedManner doubts a route if a check finds that one of its hops has begun or ceased to refuse packets, and reports whether so.
func (v *VantagePoint) heedManner(d routeset.Dest, check probe.Result) bool {
	// Nearly every check is admitted on a route that no hop refuses, which shows without reading the hops.
	if check.Manner == probe.Unsaid || check.Manner != probe.Refused && v.Routes.Ending(d).Stop() != route.Unreachable {
		return false
	}
	r, _ := v.Routes.Route(d, make([]route.Addr, 0, route.MaxHops+1))
	if !check.Belies(r) {
		return false
	}
	v.contradict(d, r, Doubt{At: check.At, TTL: min(int(check.TTL), len(r.Hops))})
	return true
}

// turnedAt returns the TTL at which a trace heard the hop that r has, refusing where r does not or the other way round, or zero.
func turnedAt(r route.Route, t route.Trace) int {
	ttl := min(len(r.Hops), len(t.Route.Hops))
	if ttl > 0 && r.At(ttl) == t.Route.At(ttl) && measured(t, ttl) && r.Refuses(ttl) != t.Route.Refuses(ttl) {
		return ttl
	}
	return 0
}
