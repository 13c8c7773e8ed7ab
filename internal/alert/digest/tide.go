package digest

import (
	"cmp"
	"crypto/subtle"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Most paths are traced seldom or never. Between its own traces a path follows those that cross the same break.

const (
	// traceLag is how long after a change a trace that was under way may still show what was before.
	traceLag = 5 * time.Second
	// leastFellows is how many paths must agree before they speak for others.
	leastFellows = 3
	never        = route.Time(math.MaxInt64)
)

// wave is a time at which some paths went from one lot to another.
type wave struct {
	at       route.Time
	from, to lot
	// held of its paths went dark in a later round.
	paths, held int
	// whole says that most traced paths went with it, and none was seen to stay.
	whole bool
}

// sweeps reports whether a path went with the wave, though no trace of its own says so. A later round's outage has only that round's paths.
func (w wave) sweeps(m *move) bool { return w.whole && (2*w.held <= w.paths || m.heldAround(w.at)) }

// tide is what the traced paths that cross one break have done.
type tide struct {
	fellows   []*move
	beganDark bool
	// allDark says that many were probed, and nearly all first found cut off.
	allDark bool
	waves   []wave
	// opening is the first whole wave, or nil. mixed says that some paths had its new lot before it,
	// and early has, by destination, the sample's own paths that were seen by then.
	opening *wave
	mixed   bool
	early   []*move
	// sound remembers soundUntil.
	sound map[route.Time]bool
}

// tides are by the first hop that paths lost.
type tides map[route.Addr]*tide

func tidesOf(all []*move) tides {
	ts := tides{}
	for _, m := range all {
		if m.lostHop.Answers() && ts[m.lostHop] == nil {
			ts[m.lostHop] = &tide{sound: map[route.Time]bool{}}
		}
	}
	for _, m := range all {
		if t := ts.of(m); len(m.seen) > 0 {
			t.fellows = append(t.fellows, m)
		}
	}
	for _, t := range ts {
		t.findWaves()
		t.findBeginning()
		t.findAllDark()
		t.findOpening()
	}
	return ts
}

// of returns the tide of the path's own break, or else of the last on its usual route.
func (ts tides) of(m *move) *tide {
	if t := ts[m.lostHop]; t != nil {
		return t
	} else if m.spares(m.new.Route) {
		return &tide{}
	}
	for _, hop := range slices.Backward(m.usual.Hops) {
		if t := ts[hop]; t != nil {
			return t
		}
	}
	return &tide{}
}

// findWaves explains the fellows' changes, each of which lies between two of its traces, by as few times as will do.
func (t *tide) findWaves() {
	type step struct {
		a, b turn
		held bool
	}
	var steps []step
	for _, m := range t.fellows {
		for i := 1; i < len(m.seen); i++ {
			if a, b := m.seen[i-1], m.seen[i]; a.lot != b.lot && a.lot != unknown {
				steps = append(steps, step{a, b, b.lot == dark && m.heldAround(b.at)})
			}
		}
	}
	slices.SortStableFunc(steps, func(x, y step) int { return cmp.Compare(x.b.at, y.b.at) })
	var latest [lots][lots]int
	for _, step := range steps {
		a, b := step.a, step.b
		n := &latest[a.lot][b.lot]
		if *n == 0 || a.at.Sub(t.waves[*n-1].at) > traceLag {
			t.waves = append(t.waves, wave{at: b.at, from: a.lot, to: b.lot})
			*n = len(t.waves)
		}
		if t.waves[*n-1].paths++; step.held {
			t.waves[*n-1].held++
		}
	}
	for i := range t.waves {
		if w := &t.waves[i]; w.paths >= leastFellows {
			before, stayed := t.count(w.from, w.at)
			w.whole = 2*w.paths > before && stayed == 0
		}
	}
}

// count returns how many fellows were last seen with a lot at a time, and how many were seen with it afterwards, before any came to it anew.
func (t *tide) count(l lot, at route.Time) (before, stayed int) {
	until := never
	if i := slices.IndexFunc(t.waves, func(w wave) bool { return w.at > at && w.to == l }); i >= 0 {
		until = t.waves[i].at.Add(-traceLag)
	}
	for _, m := range t.fellows {
		i, _ := slices.BinarySearchFunc(m.seen, at, func(s turn, at route.Time) int { return cmp.Compare(s.at, at) })
		if i > 0 && m.seen[i-1].lot == l {
			before++
		}
		if slices.ContainsFunc(m.seen[i:], func(s turn) bool { return s.lot == l && s.at.Sub(at) > traceLag && s.at < until }) {
			stayed++
		}
	}
	return before, stayed
}

// findBeginning finds whether the paths were cut off until the first was seen on a detour. In a large event few are traced twice,
// so that shows only in what the early traces and the late ones found. A check does not date the detour: it is forgotten at the path's
// next probe, so the time would move on, and overtake the traces that had answered it.
func (t *tide) findBeginning() {
	first := never
	for _, m := range t.fellows {
		if i := slices.IndexFunc(m.seen, func(s turn) bool { return s.lot == rerouted }); i >= 0 && m.wasTraced() {
			first = min(first, m.seen[i].at)
		}
	}
	before, stayed := t.count(dark, first)
	if t.beganDark = first != never && before >= leastFellows && before > 2*stayed; !t.beganDark {
		return
	}
	healing := wave{at: first, from: dark, to: rerouted, paths: before}
	if i := slices.IndexFunc(t.waves, func(w wave) bool { return w.from == dark && w.to == rerouted }); i >= 0 && stayed == 0 {
		healing.whole = t.waves[i].paths >= leastFellows
		t.waves = slices.Delete(t.waves, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(t.waves, first, func(w wave, at route.Time) int { return cmp.Compare(w.at, at) })
	t.waves = slices.Insert(t.waves, i, healing)
}

func (t *tide) findAllDark() {
	const least, odds = 16, 20
	var first [lots]int
	for _, m := range t.fellows {
		first[m.seen[0].lot]++
	}
	t.allDark = first[dark] >= least && first[dark] > odds*first[rerouted]
}

// carry returns a path's course: what it was seen to do, and between those times what the tide did.
func (t *tide) carry(m *move, began route.Time) []turn {
	seen, first := m.seen, turn{never, m.lot()}
	if t.allDark && !m.known && m.basis == guessed { // the round has no route to predict for it
		first.lot = dark
	}
	if len(seen) > 0 && seen[0].lot == unknown {
		seen = seen[1:]
	}
	if len(seen) > 0 && seen[0].lot == home && len(seen) < len(m.seen) {
		first.at = seen[0].at
	} else if len(seen) > 0 {
		first = seen[0]
	}
	course := []turn{{began, t.start(m, first)}}
	since := began
	pass := func(next turn, certain bool) {
		now := func() lot { return course[len(course)-1].lot }
		for _, w := range t.waves {
			if w.from != now() || since.Sub(w.at) > traceLag || w.at > next.at {
				continue
			}
			if w.to == next.lot || w.sweeps(m) && w.at.Add(traceLag) < next.at {
				course = append(course, turn{max(w.at, since), w.to})
			}
		}
		if certain && now() != next.lot {
			course = append(course, next)
		}
	}
	if len(seen) == 0 || seen[0] != first {
		pass(first, false) // it is only predicted
		since = course[len(course)-1].at
	}
	for _, next := range seen {
		pass(next, true)
		since = next.at
	}
	if len(seen) > 0 {
		pass(turn{never, lots}, false)
	}
	return course
}

// overtakes reports whether an outage has begun or ended for a path's fellows since anything was known of the path itself.
func (t *tide) overtakes(m *move) bool {
	last := m.lastSeen()
	return slices.ContainsFunc(t.waves, func(w wave) bool {
		return w.paths >= leastFellows && (w.to == dark || w.from == dark && (m.outage || last.lot == dark)) &&
			(last.lot == w.from || last.lot == unknown) && max(last.at, m.traced) <= w.at.Add(traceLag)
	})
}

// start returns the lot with which a path began, given the first that it is known to have had.
func (t *tide) start(m *move, first turn) lot {
	if t.beganDark && first.lot != home {
		return dark
	}
	// The round may have been given a later one's trace as the path's new route.
	if (first.lot == dark || first.lot == rerouted) && slices.ContainsFunc(m.holds, func(h Hold) bool { return t.soundUntil(h.From.Add(-traceLag)) }) {
		return rerouted
	}
	if w := t.opening; w != nil && w.to == first.lot && w.at.Add(-traceLag) <= first.at && (!t.mixed || t.beganNear(m.dest) == w.from) {
		return w.from
	}
	return first.lot
}

// soundUntil reports whether the traces up to a time left some fellows on detours, and none cut off.
func (t *tide) soundUntil(at route.Time) bool {
	sound, known := t.sound[at]
	if known || len(t.fellows) == 0 {
		return sound
	}
	traced := tide{fellows: slices.DeleteFunc(slices.Clone(t.fellows), func(m *move) bool { return !m.wasTraced() })}
	through, _ := traced.count(rerouted, at)
	cut, _ := traced.count(dark, at)
	t.sound[at] = through >= leastFellows && cut == 0
	return t.sound[at]
}

func (m *move) wasTraced() bool { return m.traced != 0 || m.basis == traced }

func (t *tide) findOpening() {
	i := slices.IndexFunc(t.waves, func(w wave) bool { return w.whole })
	if i < 0 {
		return
	}
	t.opening = &t.waves[i]
	already := 0
	for _, m := range t.fellows {
		first := m.seen[0]
		if first.lot == unknown || first.at >= t.opening.at.Add(-traceLag) {
			continue
		}
		if first.lot == t.opening.to {
			already++
		}
		if !m.other {
			t.early = append(t.early, m)
		}
	}
	t.mixed = already >= leastFellows
	slices.SortStableFunc(t.early, func(a, b *move) int { return a.dest.Compare(b.dest) })
}

// beganNear returns the first lot of the early path whose destination shares the longest prefix with one.
func (t *tide) beganNear(dest route.Addr) lot {
	if len(t.early) == 0 {
		return unknown
	}
	apart := func(m *move) (bits route.Addr) {
		subtle.XORBytes(bits[:], m.dest[:], dest[:])
		return bits
	}
	i, _ := slices.BinarySearchFunc(t.early, dest, func(m *move, dest route.Addr) int { return m.dest.Compare(dest) })
	return slices.MinFunc(t.early[max(i-1, 0):min(i+1, len(t.early))], func(a, b *move) int { return apart(a).Compare(apart(b)) }).seen[0].lot
}
