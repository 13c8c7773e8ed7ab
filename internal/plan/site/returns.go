package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A path that is cut short has left every hop beyond the cut, so an event's site may lie far behind the fault.
// A detour round the fault brings the path back there, though at another TTL. The cut is then over, and the detour is news.

// Sight is what a look at a moved member has shown.
type Sight uint8

const (
	// NeedsTrace says that no check can tell whether it is back.
	NeedsTrace Sight = iota
	// StillAway and StillCutOff say that it is not, and the latter that it leads nowhere.
	StillAway
	StillCutOff
	// BackByTrace says that the check agrees with a trace of its return.
	BackByTrace
	// BackAtHop says that the site's hop has answered it again.
	BackAtHop
)

// Look asks a member whether it is back, and reports whether it could. Done is called only if that shows something, with the hop that answered.
func (t *Part) Look(now route.Time, d routeset.Dest, done func(route.Time, Sight, route.Addr)) bool {
	i, _ := t.find(d)
	if _, _, refused := t.v.GapBefore(d); refused || scene.Telling(t.q.Cell, t.before(i)) == 0 && (t.e.OnlyCuts() && t.offHop.Contains(uint32(d)) || t.wasCutOff(d)) {
		done(now, NeedsTrace, route.Silent) // no hop would answer a check once it is back
		return true
	}
	x, ok := t.ask(now, i, toReturn, pace.Urgent)
	if !ok {
		return false
	}
	t.v.Urge(spend.CheckTask(d, x.ttls, probe.Reach, func(now route.Time, f *shard.Finding) {
		if f == nil || t.lapsed() {
			return
		}
		switch found := x.read(now, f); {
		case found != inPlace && (x.mayHaveHealed(&f.Result) || x.mayBeBack(f) || x.shifted()):
			t.offHop.Add(uint32(d))
			done(now, NeedsTrace, f.Result.Hop)
		case found == gone && x.elsewhere(&f.Result):
		case found == gone, x.stillCut(&f.Result):
			t.offHop.Add(uint32(d))
			done(now, x.away(&f.Result), f.Result.Hop)
		case found != inPlace:
		case t.offHop.Contains(uint32(d)) || t.offHop.IsEmpty() && t.IsShown(d) || t.e.Status == event.Forming:
			done(now, BackAtHop, f.Result.Hop)
		default:
			// It may never have moved. Taking that for an undo would stop the samples that could put it right.
			if t.e.Stir(now); !t.e.Ebbing(now) && t.marks[i].open() {
				t.record(now, i, f.Result.At, stayed, false)
			}
		}
	}))
	return true
}

// elsewhere reports whether a look agrees with a stored route that no open event has a part in. The path may have gone home from another's detour.
func (x *question) elsewhere(r *probe.Result) bool {
	d := x.Dests[x.member]
	stored := x.v.Stored(d)
	moved := func(was scene.Former) bool { return !was.By.Over() && len(route.Diff(was.From, stored)) > 0 }
	return r.Hop.Answers() && stored.Expect(int(r.TTL)) == r.Hop && !stored.Stop.Broken() && x.e.Status != event.Forming &&
		!x.e.OnDetour(stored) && !x.q.Cell.Holds(stored) && !slices.ContainsFunc(x.v.Formers(d), moved)
}

// away reads a look that has not found its path at the site.
func (x *question) away(r *probe.Result) Sight {
	switch {
	case x.q.Cell.Past && x.tracedBack(x.Dests[x.member], r):
		return BackByTrace
	case r.Manner == probe.Refused && x.was.Stop == route.Reached || x.stillCut(r):
		return StillCutOff
	}
	return StillAway
}

// RouteBefore returns the route that a member had when the site was found.
func (t *Part) RouteBefore(d routeset.Dest) route.Route {
	i, _ := t.find(d)
	return t.before(i)
}

// IsGuest reports whether only another event's detour brought a member here, unless nearly all are such.
func (t *Part) IsGuest(d routeset.Dest) bool {
	return t.guests.Contains(uint32(d)) && 10*t.guests.GetCardinality() < 9*uint64(len(t.Dests))
}

// wasCutOff reports whether the event is an outage, and a trace has shown the path in it, which is now stored with its usual gap again.
func (a *Holding) wasCutOff(d routeset.Dest) bool {
	return a.e.Cuts() && a.IsShown(d) && a.v.EverCut().Contains(uint32(d)) && a.v.Stored(d).Stop == route.Gap
}

// mayHaveHealed reports whether a look that missed the site's hop got through a cut, by a way that may lead to it.
func (x *question) mayHaveHealed(r *probe.Result) bool {
	if !r.Hop.Answers() || r.Manner == probe.Refused || !x.e.OnlyCuts() {
		return false
	}
	stored := x.v.Stored(x.Dests[x.member])
	return stored.Stop.Broken() || x.Passes(x.Dests[x.member], stored)
}

// stillCut reports whether a look that drew no reply shows the path still away. Refusals are rationed, and a destination's replies are not.
func (x *question) stillCut(r *probe.Result) bool {
	return !r.Hop.Answers() && r.Unanswered >= 2 && x.was.Stop == route.Reached && !x.Foreign(x.Dests[x.member])
}

// mayBeBack reports whether a look that missed the site's hop leaves it open that the path passes there.
// The hop may have ceased to answer, or another event's undo may have brought it to another TTL.
func (x *question) mayBeBack(f *shard.Finding) bool {
	d := x.Dests[x.member]
	stored := x.v.Stored(d)
	if x.IsTraced(d) {
		return f.Verdict == shard.Mismatch || x.Passes(x.Dests[x.member], stored) || x.e.BarredOnly(stored)
	}
	return stored.At(x.hop) != x.q.Cell.Hop && x.q.Cell.Holds(stored)
}

// shifted reports whether a path has been traced to the hop before the site's at another TTL, so that the check asked the wrong one.
func (x *question) shifted() bool {
	if x.hop < 2 || !x.was.At(x.hop-1).Answers() {
		return false
	}
	stored, before := x.v.Stored(x.Dests[x.member]), x.was.At(x.hop-1)
	return stored.Crosses(before) && stored.At(x.hop-1) != before
}

// Passes reports whether a route takes a member through the site as before, at whatever TTL, and whether or not the hop answers.
func (t *Part) Passes(d routeset.Dest, r route.Route) bool {
	i, _ := t.find(d)
	cell, g := t.q.Cell, t.group(i)
	was := t.before(i)
	left := cell.Left(was, r)
	if !cell.Holds(r) {
		return !left && (r.Stop == route.Reached || r.Stop == route.Gap && len(r.Hops) > int(g.ttl))
	}
	// A detour that only adds hops crosses the site's too. An old route that is known only by that hop cannot show them.
	detoured := slices.ContainsFunc(r.Hops, func(hop route.Addr) bool { return t.q.familiarity(hop) == typical })
	return !left || !cell.Past && (t.e.OnlyCuts() || len(was.Hops) == int(g.ttl) && !detoured)
}

// CutAsBefore reports whether a route breaks off where the event has been seen to cut paths, and not where only a later one does.
func (a *Holding) CutAsBefore(d routeset.Dest, r route.Route) bool {
	return r.Stop.Broken() && slices.ContainsFunc(a.parts, func(t *Part) bool {
		i, member := t.find(d)
		if !member {
			return false
		}
		was := t.before(i)
		lost := slices.IndexFunc(was.Hops, func(hop route.Addr) bool { return hop.Answers() && !r.Crosses(hop) })
		return lost >= 0 && (a.e.TimesLeft(was.Hops[lost]) > 0 || lost+1 == scene.Telling(t.q.Cell, was))
	})
}

// tracedBack reports whether a moved path's last change was its return, and a check agrees.
// A site that was found later may know the path only by the event's own detour.
func (a *Holding) tracedBack(d routeset.Dest, r *probe.Result) bool {
	stored := a.v.Stored(d)
	return a.IsTraced(d) && len(a.v.Formers(d)) == 0 && a.e.Spared(stored) && r.Hop.Answers() && stored.Expect(int(r.TTL)) == r.Hop
}

// Forsaken reports whether a member will not come back to the site when the event ends. It was there by a detour:
// an earlier event's that has been undone, or this one's own.
func (t *Part) Forsaken(d routeset.Dest) bool {
	state, l, cell := t.e.p.State, t.e.Ledger(), t.q.Cell
	if homes := state.Homes(l, t.v.VantagePoint, d); len(homes) > 0 || l == nil || len(t.parts) == 1 {
		return len(homes) > 0 && !cell.Holds(homes[0])
	}
	before := state.Before(l, t.v.VantagePoint, d)
	return !cell.Holds(before) && t.Holds(d, before)
}
