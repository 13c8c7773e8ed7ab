// Package detour predicts a moved path's new route from the detours that traced paths took.
//
// The traces are joined into a map of routers. A path's new route is composed on it hop by hop, and wherever a balancer
// picks among equal-cost hops, all of them are given.
package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Detour says that a traced path which crossed Old now crosses New instead.
type Detour struct {
	Old []route.Addr `cbor:"1,keyasint"`
	New []route.Addr `cbor:"2,keyasint,omitempty"`
	// Join is the hop at which the path was back on its old route, if it was.
	Join route.Addr `cbor:"3,keyasint"`
	// Stop and Code are set when the new route breaks off after New.
	Stop route.Stop `cbor:"4,keyasint,omitempty"`
	Code uint8      `cbor:"5,keyasint,omitempty"`
	// Seen is 1. In format 1 it may be more, or negative to take back an equal detour.
	Seen int `cbor:"6,keyasint"`
	// Before and After are the rest of the old route.
	Before []route.Addr `cbor:"7,keyasint,omitempty"`
	After  []route.Addr `cbor:"8,keyasint,omitempty"`
	// VP is where the trace began, and Networks holds the AS of each hop of the new route. Format 1 has neither.
	VP       route.VP    `cbor:"9,keyasint,omitempty"`
	Networks []route.ASN `cbor:"10,keyasint,omitempty"`
}

// Traced returns the detour of a path that was traced from a vantage point, and false if it has not moved.
func Traced(vp route.VP, prev, next route.Route, origins *asn.Table) (Detour, bool) {
	zones := route.Moves(prev, next)
	if len(zones) == 0 {
		return Detour{}, false
	}
	first, last := zones[0], zones[len(zones)-1]
	d := Detour{VP: vp, Seen: 1, Join: last.Join}
	to, newTo := last.OldAt+len(last.Old), last.NewAt+len(last.New)
	if next.Stop.Broken() {
		to, newTo, d.Stop, d.Code = len(prev.Hops), len(next.Hops), next.Stop, next.Code
	}
	old := slices.Clone(prev.Hops)
	d.Before, d.Old, d.After = old[:first.OldAt], old[first.OldAt:to], old[to:]
	d.New = slices.Clone(next.Hops[first.NewAt:newTo])
	for _, hop := range next.Hops {
		d.Networks = append(d.Networks, origins.Of(hop))
	}
	return d, true
}

// Routes returns the traced path's routes. They are said to have reached it, so that all their hops are compared.
func (d *Detour) Routes() (old, next route.Route) { return d.routes(old, next) }

// routes is Routes in the memory of two others.
func (d *Detour) routes(old, next route.Route) (_, _ route.Route) {
	old = route.Route{Hops: append(append(append(old.Hops[:0], d.Before...), d.Old...), d.After...), Stop: route.Reached}
	next = route.Route{Hops: append(append(next.Hops[:0], d.Before...), d.New...), Stop: d.Stop, Code: d.Code}
	if !d.Stop.Broken() {
		next.Hops, next.Stop = append(next.Hops, d.After...), route.Reached
	}
	old.Hops, next.Hops = route.Trim(old.Hops), route.Trim(next.Hops)
	return old, next
}

func (d *Detour) sameWay(o *Detour) bool {
	return d.Stop == o.Stop && slices.Equal(d.Old, o.Old) && slices.Equal(d.New, o.New) && slices.Equal(d.After, o.After)
}
