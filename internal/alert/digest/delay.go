package digest

import (
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// What is said anywhere of an event's round trips is worked out here. journal/round-trips.md has the reasons for the limits.

const (
	// Two traces are compared as they stand if they are within justBefore, and never if they are over longBefore apart.
	justBefore, longBefore = 30 * time.Second, 6 * time.Hour
	// leastTimed paths may speak for any number. Fewer must be half of those that they speak for.
	leastTimed = 30
	// A queue or a busy router slows some replies at any time, so fewer than one path in leastSlower shows nothing.
	leastSlower = 10
)

// timing is one round trip, in milliseconds, before an event and after.
type timing struct{ before, after float64 }

func (t timing) change() float64 { return t.after - t.before }

// margin is the least change that matters. Less is what any reroute does.
func (t timing) margin() float64 { return max(t.before/5, 5) }

func (t timing) slower() bool { return t.change() >= t.margin() }

// at returns the times of a hop of the old route and one of the new, by their indexes.
func (m move) at(i, j int) (timing, bool) {
	old, next := m.old.Details, m.new.Details
	if i < 0 || i >= len(old) || j < 0 || j >= len(next) || old[i].RTT <= 0 || next[j].RTT <= 0 {
		return timing{}, false
	}
	const ms = float64(time.Millisecond)
	return timing{float64(old[i].RTT) / ms, float64(next[j].RTT) / ms}, true
}

// farthest returns the times of the last of the new route's hops in [from, to) that both traces timed.
func (m move) farthest(from, to int) (timing, bool) {
	for j := to - 1; j >= from; j-- {
		if t, ok := m.at(slices.Index(m.old.Route.Hops, m.new.Route.Hops[j]), j); ok {
			return t, true
		}
	}
	return timing{}, false
}

// timing goes by the farthest hop past the change that two recent traces timed.
// That is seldom the destination, since a new trace mostly stops where it meets the old route again.
func (m move) timing() (timing, bool) {
	if len(m.zones) == 0 || m.new.At.Sub(m.old.At) > longBefore {
		return timing{}, false
	}
	last := m.zones[len(m.zones)-1]
	return m.farthest(last.NewAt+len(last.New), len(m.new.Route.Hops))
}

// caused reports whether the move accounts for a change of the round trip. Any link that the two routes share may have
// changed between the traces too, so the change must be absent where they part, and whole before they meet.
func (m move) caused(t timing) bool {
	if m.new.At.Sub(m.old.At) <= justBefore {
		return true
	}
	first, last := m.zones[0], m.zones[len(m.zones)-1]
	parting, _ := m.farthest(0, first.NewAt)
	// A router answers from the port that a probe came in by. So the last hops that differ are mostly two ports of one router.
	meeting, _ := m.at(last.OldAt+len(last.Old)-1, last.NewAt+len(last.New)-1)
	slack := max(t.margin(), math.Abs(t.change())/5)
	return math.Abs(parting.change()) < slack && math.Abs(t.change()-meeting.change()) < slack
}

// LeftBySlower returns some of the hops that paths have left for a way that seems slower.
func (s Sample) LeftBySlower() (hops []route.Addr) {
	const most = 64
	for _, m := range s {
		if t, ok := m.timing(); !ok || !t.slower() {
			continue
		}
		for _, z := range m.zones {
			for _, hop := range z.Left() {
				if len(hops) < most && !slices.Contains(hops, hop) {
					hops = append(hops, hop)
				}
			}
		}
	}
	return hops
}

// Outdate drops the old times of the paths that were traced across a hop before its link was found slow, at some time.
func (s Sample) Outdate(hop route.Addr, at route.Time) {
	for i := range s {
		if old := &s[i].old; old.At < at && old.Route.Crosses(hop) {
			old.Details = nil
		}
	}
}

// addDelays fills in the round trips of the paths that still arrive, for which the sample stands, if enough of it tells.
func (s Sample) addDelays(to *api.Impact) {
	var timed, slower []timing
	var apart, slowerApart []float64
	compared := 0
	for _, m := range s {
		t, ok := m.timing()
		if !ok {
			continue
		}
		if compared++; !m.caused(t) {
			continue
		}
		minutes := max(m.new.At.Sub(m.old.At).Minutes(), 0)
		if timed, apart = append(timed, t), append(apart, minutes); t.slower() {
			slower, slowerApart = append(slower, t), append(slowerApart, minutes)
		}
	}
	arriving := int(to.Paths - to.Unreachable - to.Unknown)
	if len(timed) == 0 || 2*len(timed) < max(compared, min(2*leastTimed, arriving)) {
		return
	}
	all := typical(timed)
	to.Timed, to.RttBeforeMs, to.RttAfterMs = uint32(len(timed)), all.before, all.after
	if minutes := whole(median(apart)); minutes > 0 {
		to.MinutesApart = &minutes
	}
	if leastSlower*len(slower) >= len(timed) && len(slower) >= min(3, len(timed)) {
		those := typical(slower)
		to.Slower = &api.Slowdown{Paths: uint32(len(slower) * arriving / len(timed)), RttBeforeMs: those.before, RttAfterMs: those.after}
		to.Slower.MinutesApart = whole(median(slowerApart))
	}
}

// typical gives the median time before, and the median change. Among near and far paths, two medians of times
// may be those of different paths, and differ by much more than any path has changed.
func typical(all []timing) timing {
	before, changes := make([]float64, len(all)), make([]float64, len(all))
	for i, t := range all {
		before[i], changes[i] = t.before, t.change()
	}
	was := median(before)
	return timing{was, was + median(changes)}
}

func median(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}
