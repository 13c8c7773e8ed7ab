package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// ThroughAt returns the tracked paths whose route at time t crossed any of the hops. The caller owns the result.
func (s *State) ThroughAt(vp *VantagePoint, t route.Time, hops ...route.Addr) (*roaring.Bitmap, error) {
	paths, unsure := vp.Crossing(t, hops...)
	paths.AndNot(routeset.Bitmap(unsure))
	err := s.RoutesAt(vp, unsure, t, func(d routeset.Dest, then route.Trace) {
		if slices.ContainsFunc(hops, then.Route.Crosses) {
			paths.Add(uint32(d))
		}
	})
	return paths, err
}

// ZoneRule is what any shard needs to know of a change in order to account for the paths that cross its zones.
type ZoneRule struct {
	VP    route.VP
	Dest  route.Addr
	At    route.Time
	Zones []route.Zone
	Fate  FateKind
	// Event is zero, or the event that the change is now part of: the caller follows merges.
	Event event.ID
}

// ZoneRule returns the rule of a path's change at a time, and false if its history has no step then.
func (s *State) ZoneRule(vp *VantagePoint, d routeset.Dest, at route.Time) (ZoneRule, bool, error) {
	steps, err := s.History(vp, d)
	for _, step := range slices.Backward(steps) {
		if step.Trace.At == at {
			return ZoneRule{vp.Name, s.table.Addr(d), at, step.Zones, step.Fate, step.Event}, true, nil
		}
	}
	return ZoneRule{}, false, err
}

// Hops returns the hops that a vantage point's path must have crossed, at r.At-1, to intersect the zones.
func (r ZoneRule) Hops(vp *VantagePoint) (hops []route.Addr) {
	for _, z := range r.Zones {
		hops = append(hops, z.Left()...)
	}
	if vp.Name != r.VP {
		return slices.DeleteFunc(hops, route.Addr.Local)
	}
	return hops
}

// ZoneAccount accounts for the paths of one vantage point that crossed a change's zones just before it.
func (s *State) ZoneAccount(vp *VantagePoint, rule ZoneRule) (*ledger.Account, error) {
	paths, err := s.ThroughAt(vp, rule.At-1, rule.Hops(vp)...)
	if err != nil {
		return nil, err
	}
	return s.AccountFor(vp, rule, paths)
}

// AccountFor gives the paths that intersected a change's zones their states. While the change is undecided
// they are Pending. Then they have their state in its event, or else are NotSpreading.
func (s *State) AccountFor(vp *VantagePoint, rule ZoneRule, paths *roaring.Bitmap) (*ledger.Account, error) {
	l, err := s.LedgerAt(rule.Event, rule.At)
	if err != nil {
		return nil, err
	}
	acc, byRule := &ledger.Account{}, ledger.NotSpreading
	if rule.Fate == AwaitsFate {
		byRule = ledger.Pending
	}
	acc.Move(paths, byRule, 1, rule.At)
	for state, n := range l.Account(vp).Counts() {
		if n > 0 {
			acc.Move(roaring.And(paths, l.Account(vp).Paths(ledger.State(state))), ledger.State(state), 1, l.Account(vp).PendingSince)
		}
	}
	if d, ok := s.table.DestOf(rule.Dest); ok && vp.Name == rule.VP && len(rule.Zones) > 0 {
		acc.Move(roaring.BitmapOf(uint32(d)), ledger.Changed, 1, rule.At)
	}
	return acc, nil
}
