package oncall

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/route"
)

// situate finds where an event is, as far as a window can ask. No window names more than so many vantage points.
func (l *looking) situate(s *alert.Sight, inv inventory, vantagePoints int) (err error) {
	e, origin := s.Event, l.directory().Origin
	placeAt := func(addr route.Addr) alert.Place {
		return alert.Place{Addr: addr, AS: uint32(origin(addr)), Names: inv.Ports[addr].Names()}
	}
	before := route.Silent
	for _, end := range e.GetCause().GetEnds() {
		place := placeAt(addrOf(end))
		if end.GetRouterOnly() {
			place.Names = inv.Ports[place.Addr].RouterOnly().Names()
		} else if exit, ok := inv.Exit(before, place.Addr); ok {
			s.Places = append(s.Places, placeAt(exit))
		}
		s.Places, before = append(s.Places, place), place.Addr
	}
	// Paths leave every hop on the way to a fault. Work on one of those is no excuse for a fault that is surely on another link,
	// nor is work on the port by which they come to the router whose link it is.
	ends := e.GetCause().GetEnds()
	onLink := len(ends) > 0 && e.GetCause().GetKind() != api.CauseKind_CAUSE_KIND_ROUTER
	pinned := onLink && e.GetCause().GetSure() && !ends[len(ends)-1].GetRouterOnly()
	taken := map[route.Addr]bool{}
	bothEnds := func(hop route.Addr) []alert.Place {
		if onLink && (len(ends) == 2 || ends[0].GetRouterOnly()) && inv.OneRouter(addrOf(ends[0]), hop) {
			return nil
		}
		places := []alert.Place{placeAt(hop)}
		if exit, ok := inv.Exit(route.Silent, hop); ok && (!pinned || taken[hop]) {
			places = append(places, placeAt(exit))
		}
		for i := range places {
			places[i].Detour = taken[hop] && e.GetCause().GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED
		}
		return places
	}
	if n := int(e.GetTally().GetVantagePoints()); n > 0 && n <= vantagePoints {
		if s.VantagePoints, err = l.vantagePoints(e); err != nil {
			return err
		}
	}
	var sample digest.Sample
	if e.GetTally().GetReported() > 0 && l.state.NeedsShifts(s) {
		sample, err = remember(l, asItMatches(s, shiftsOfPaths), lifeOf(e), func() (digest.Sample, error) {
			sample, _, err := l.sampleOf(l.ctx, e, nil, shiftsRead, true)
			return sample, err
		})
	}
	shifts, behind := sample.Shifts()
	for _, shift := range shifts {
		for _, hop := range shift.Taken {
			taken[hop] = true
		}
	}
	for _, shift := range shifts {
		for _, hop := range shift.Left {
			delete(taken, hop)
		}
	}
	for _, suspect := range e.GetSuspects() {
		if hop := addrOf(suspect); !behind[hop] {
			s.Places = append(s.Places, bothEnds(hop)...)
		}
	}
	for _, shift := range shifts {
		var places []alert.Place
		for _, hop := range slices.Concat(shift.Left, shift.Taken) {
			if !pinned || taken[hop] {
				places = append(places, bothEnds(hop)...)
			}
		}
		s.Shifts = append(s.Shifts, places)
	}
	return err
}
