package shard

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// ThroughAt returns the paths that were tracked at time t, on a route that crossed any of the hops. The caller owns the result.
func (s *State) ThroughAt(vp *VantagePoint, t route.Time, hops ...route.Addr) (*roaring.Bitmap, error) {
	paths, unsure := s.Crossing(vp, t, hops...)
	paths.AndNot(unsure)
	err := s.RoutesAt(vp, slices.Collect(routeset.Dests(unsure)), t, func(d routeset.Dest, then route.Trace) {
		if slices.ContainsFunc(hops, then.Route.Crosses) && !vp.WasRemoved(d, then.At, t) {
			paths.Add(uint32(d))
		}
	})
	return paths, err
}

// CrossedSince returns the paths that have crossed any of some hops at some time since a round began, or may have gone back to it unseen. It reads no row.
// The caller owns the result.
func (v *VantagePoint) CrossedSince(began route.Time, hops ...route.Addr) *roaring.Bitmap {
	paths := v.Routes.Through(hops...)
	for _, hop := range hops {
		for d, c := range v.leaving(hop, func(d routeset.Dest) bool { return paths.Contains(uint32(d)) }) {
			if slices.ContainsFunc(c[v.firstPossible(d, c, began):], func(g leg) bool { return g.route.Crosses(hop) }) {
				paths.Add(uint32(d))
			}
		}
	}
	return paths
}

// firstPossible returns the index of the earliest leg that a path may have been on as a round began, which is before its first sign.
// One that was stored on an undone detour had gone back, whether or not triage gave its change to that event.
func (v *VantagePoint) firstPossible(d routeset.Dest, c course, began route.Time) int {
	byUndo := func(s suspicion) bool { return s.report == roundID{} }
	if slices.ContainsFunc(v.suspicions.of(d, c[len(c)-1].route), byUndo) || len(v.dueSuspicions(d)) > 0 {
		return 0
	}
	i := c.inForce(began.Add(-EarlySighting))
	for i > 0 && (c[i].undone || c[i].overlaid) {
		i--
	}
	return i
}

// Retraces reports whether a change takes its path back to the route that it left at most some time before.
// A change that was itself a return does not count, nor does the falling silent that ends a refusal beyond a gap.
func (v *VantagePoint) Retraces(change ChangeKey, within time.Duration) bool {
	c := v.course(change.Dest)
	i := c.find(change.At)
	for j := i - 1; j > 0 && change.At.Sub(c[j].began) <= within; j-- {
		if c[j].how == changed {
			return c[j].fate != Undo && len(route.Diff(c[j-1].route, c[i].route)) == 0 && !route.BreaksBeyondGap(c[i-1].route, c[i].route)
		}
	}
	return false
}

// LeftHops returns when a path was found to have left some hops of its first route, which a change has taken it back to.
// It is zero if that route lacks any.
func (v *VantagePoint) LeftHops(change ChangeKey, hops []route.Addr) route.Time {
	c := v.course(change.Dest)
	has := func(g leg) bool {
		return !slices.ContainsFunc(hops, func(h route.Addr) bool { return !g.route.Crosses(h) })
	}
	for j := c.find(change.At) - 2; j >= 0 && len(hops) > 0 && has(c[0]); j-- {
		if has(c[j]) {
			return c[j+1].began
		}
	}
	return 0
}

// LeftHome returns when a path was found to have left the route that a change takes it back to. It is zero if the path
// never had that route, or had it only as a detour.
func (v *VantagePoint) LeftHome(change ChangeKey) route.Time {
	c := v.course(change.Dest)
	i := c.find(change.At)
	if i < 2 || !alike(c[0].route, c[i].route) {
		return 0
	}
	for j := i - 2; ; j-- {
		if !alike(c[j].route, c[i].route) {
			continue
		}
		if c[j+1].fate == Undo {
			return 0
		}
		return c[j+1].began
	}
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
// Several steps may share a millisecond, and so a name. The rule then has the zones of all, and the fate of the one that has any.
func (s *State) ZoneRule(vp *VantagePoint, d routeset.Dest, at route.Time) (rule ZoneRule, ok bool, err error) {
	steps, err := s.History(vp, d)
	rule = ZoneRule{VP: vp.Name, Dest: s.table.Addr(d), At: at}
	for _, step := range steps {
		if step.Trace.At != at {
			continue
		}
		if rule.Zones, ok = append(rule.Zones, step.Zones...), true; step.Fate != NoFate {
			rule.Fate, rule.Event = step.Fate, step.Event
		}
	}
	return rule, ok, err
}

// byRule returns the state of a path that crossed the zones, and that no event's ledger lists.
func (r ZoneRule) byRule() ledger.State {
	switch r.Fate {
	case AwaitsFate:
		return ledger.Pending
	case NotSpreading:
		return ledger.NotSpreading
	}
	return ledger.Superseded // no probe of its own was sent, and no sample speaks for it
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

// AccountFor gives the paths that intersected a change's zones their states: those that they have in its event, or else one by its fate.
func (s *State) AccountFor(vp *VantagePoint, rule ZoneRule, paths *roaring.Bitmap) (*ledger.Account, error) {
	l, err := s.SummaryAt(rule.Event, rule.At)
	if err != nil {
		return nil, err
	}
	listed, err := s.Account(l, vp)
	if err != nil {
		return nil, err
	}
	acc := &ledger.Account{}
	acc.Move(paths, rule.byRule(), 1, rule.At)
	for state, n := range listed.Counts() {
		if n > 0 {
			acc.Move(roaring.And(paths, listed.Paths(ledger.State(state))), ledger.State(state), 1, listed.PendingSince)
		}
	}
	if d, ok := s.table.DestOf(rule.Dest); ok && vp.Name == rule.VP && len(rule.Zones) > 0 {
		acc.Move(roaring.BitmapOf(uint32(d)), ledger.Changed, 1, rule.At)
	}
	return acc, nil
}
