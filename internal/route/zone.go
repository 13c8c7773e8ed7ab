package route

import "slices"

// Zone is one stretch in which a new route departs from an old one.
type Zone struct {
	// Branch is the last answering hop that both share before the stretch; Silent stands for the vantage point.
	Branch Addr `cbor:"1,keyasint"`
	// Join is the first that they share after it; Silent if they do not meet again.
	Join Addr `cbor:"2,keyasint"`
	// Old and New are the hops between the two. Either may be empty or hold silent hops.
	Old []Addr `cbor:"3,keyasint,omitempty"`
	New []Addr `cbor:"4,keyasint,omitempty"`
	// OldAt and NewAt count the hops before the stretch on each route.
	OldAt int `cbor:"5,keyasint,omitempty"`
	NewAt int `cbor:"6,keyasint,omitempty"`
}

// Left returns the hops that a path must cross to intersect the zone: its answering old hops.
// A zone with none, such as a pure insertion, is known by its join, or failing that its branch.
func (z Zone) Left() []Addr {
	for _, hops := range [][]Addr{z.Old, {z.Join}, {z.Branch}} {
		if left := answering(hops); len(left) > 0 {
			return left
		}
	}
	return nil
}

// Joined returns the answering hops of the new side.
func (z Zone) Joined() []Addr { return answering(z.New) }

// Share returns the share of the zone that r crosses, from 0 to 1.
func (z Zone) Share(r Route) float64 {
	left, crossed := z.Left(), 0
	for _, h := range left {
		if r.Crosses(h) {
			crossed++
		}
	}
	return float64(crossed) / float64(max(len(left), 1))
}

func answering(hops []Addr) []Addr {
	return slices.DeleteFunc(slices.Clone(hops), func(h Addr) bool { return !h.Answers() })
}

// Diff returns the zones in which next departs from prev, nearest first. They share memory with the routes.
// Silence matches anything, and a trace that merely gave up early is no change.
func Diff(prev, next Route) []Zone {
	var zones []Zone
	a, b := prev.Hops, next.Hops
	for i, j := 0, 0; ; {
		run, shared := matching(a[i:], b[j:])
		var z Zone
		if shared > 0 {
			z = Zone{Branch: a[i+shared-1], OldAt: i + shared, NewAt: j + shared}
		}
		if i, j = i+run, j+run; (i == len(a) || j == len(b)) && !endsDiffer(prev, next, len(a)-i, len(b)-j) {
			return append(zones, turnabout(prev, next, len(a)-i == len(b)-j)...)
		}
		i, j = meet(a, b, z.OldAt, z.NewAt)
		z.Old, z.New = a[z.OldAt:i], b[z.NewAt:j]
		if i == len(a) {
			return append(zones, z)
		}
		z.Join = a[i]
		zones = append(zones, z)
	}
}

// Alike reports whether Diff would find no zone, and makes no garbage.
func Alike(prev, next Route) bool {
	run, _ := matching(prev.Hops, next.Hops)
	prevRest, nextRest := len(prev.Hops)-run, len(next.Hops)-run
	return min(prevRest, nextRest) == 0 && !endsDiffer(prev, next, prevRest, nextRest) && turnabout(prev, next, prevRest == nextRest) == nil
}

// matching counts the hops that match from the start, and those up to the last of them that answers in both.
func matching(a, b []Addr) (run, shared int) {
	for ; run < len(a) && run < len(b); run++ {
		if both := a[run].Answers() && b[run].Answers(); both && a[run] != b[run] {
			break
		} else if both {
			shared = run + 1
		}
	}
	return run, shared
}

// endsDiffer reports whether one route is known to end while the other has hops to go.
func endsDiffer(prev, next Route, prevRest, nextRest int) bool {
	// Two traces of one loop may go round it a different number of times.
	final := func(s Stop) bool {
		return s == Reached || s == Unreachable || s == Dark || s == Loop && prev.Stop != next.Stop
	}
	return prevRest > 0 && final(next.Stop) || nextRest > 0 && final(prev.Stop)
}

// turnabout returns a zone of the last hop alone, if that has begun or ceased to refuse packets.
func turnabout(prev, next Route, level bool) []Zone {
	i, j := len(prev.Hops), len(next.Hops)
	refuses := prev.Stop == Unreachable || next.Stop == Unreachable
	if !level || min(i, j) == 0 || !refuses || prev.Stop.Broken() == next.Stop.Broken() {
		return nil
	}
	z := Zone{Old: prev.Hops[i-1:], New: next.Hops[j-1:], OldAt: i - 1, NewAt: j - 1}
	if prev.At(i-1) == next.At(j-1) {
		z.Branch = prev.At(i - 1)
	}
	return []Zone{z}
}

// meet finds the first answering hop of b[j:] that is also in a[i:]. If there is none it returns both lengths.
func meet(a, b []Addr, i, j int) (int, int) {
	for ; j < len(b); j++ {
		if k := slices.Index(a[i:], b[j]); k >= 0 && b[j].Answers() {
			return i + k, j
		}
	}
	return len(a), len(b)
}

// Fill returns next with the hops it missed carried over from prev, wherever the two line up.
// The zones must be Diff(prev, next.Route).
func Fill(prev Route, next Trace, zones []Zone) Trace {
	out := next
	out.Route = next.Route.Clone()
	out.Details = make([]Detail, len(next.Route.Hops))
	copy(out.Details, next.Details)
	carry := func(i, j, end int) {
		for ; j < end && i < len(prev.Hops); i, j = i+1, j+1 {
			if !out.Route.Hops[j].Answers() && prev.Hops[i].Answers() {
				out.Route.Hops[j], out.Details[j] = prev.Hops[i], Detail{Carried: true}
			}
		}
	}
	i, j := 0, 0
	for _, z := range zones {
		carry(i, j, z.NewAt)
		i, j = z.OldAt+len(z.Old), z.NewAt+len(z.New)
	}
	n := len(next.Route.Hops)
	carry(i, j, n)
	if rest := i + n - j; next.Route.Stop == Gap && rest < len(prev.Hops) && n+len(prev.Hops)-rest <= MaxHops {
		for _, h := range prev.Hops[rest:] {
			out.Route.Hops, out.Details = append(out.Route.Hops, h), append(out.Details, Detail{Carried: true})
		}
		out.Route.Stop, out.Route.Code = prev.Stop, prev.Code
	}
	return out
}
