package model

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// proof is the log of the likelihood ratio that flips a switch, either way. Three paths give that much.
const proof = 9

// State is how a switch stands.
type State uint8

// A switch that is Unknown is taken to stand as it last did.
const (
	Off State = iota
	On
	Unknown
)

func (s State) String() string { return [...]string{"off", "on", "unknown"}[s] }

// Spell is one interval in which a switch is on. Each time is the start of a second.
type Spell struct {
	// It was last seen off at After, if ever, and first seen on at From.
	After route.Time `cbor:"1,keyasint,omitempty"`
	From  route.Time `cbor:"2,keyasint"`
	// Steady is when the last of its paths that lagged had left.
	Steady route.Time `cbor:"3,keyasint,omitempty"`
	// It was last seen on at Last, and first seen off at Until. Last alone is set if no path could show it any more.
	Last  route.Time `cbor:"4,keyasint,omitempty"`
	Until route.Time `cbor:"5,keyasint,omitempty"`
}

// When is a switch's spells, in order.
type When []Spell

// find returns the index of the spell that has begun and not been seen to end at a time, or -1.
func (w When) find(at route.Time) int {
	return slices.IndexFunc(w, func(s Spell) bool { return s.From <= at && (s.Until == 0 || at < s.Until) })
}

func (w When) holds(at route.Time) bool { return w.find(at) >= 0 }

func (w When) flipsNear(at route.Time) bool {
	near := func(flip route.Time) bool { return max(at-flip, flip-at) <= echo }
	return slices.ContainsFunc(w, func(s Spell) bool { return near(s.From) || near(s.Until) })
}

// across returns the spell that began before a time and lasted beyond it, if there is one.
func (w When) across(at route.Time) When {
	if i := w.find(at); i >= 0 && w[i].From < at {
		return w[i : i+1]
	}
	return nil
}

// steady reports whether the switch was on at a time, and routers were not converging.
func (w When) steady(at route.Time) bool {
	i := w.find(at)
	return i >= 0 && at >= w[i].Steady && (w[i].Last == 0 || at < w[i].Last)
}

// At returns the state at a time.
func (w When) At(at route.Time) State {
	if i := w.find(at); i >= 0 {
		if w[i].Last != 0 && at >= w[i].Last+second {
			return Unknown
		}
		return On
	}
	if slices.ContainsFunc(w, func(s Spell) bool { return s.After+second <= at && at < s.From }) {
		return Unknown
	}
	return Off
}

// weight is one second's evidence that a switch is Off and On, as logs of likelihood ratios.
type weight struct {
	at route.Time
	// A path that repeats itself is no new witness. So it holds a switch as it is, but only news flips one.
	news, repeats [2]float64
}

// flips is the one test that turns switches on and off. It is Page's cumulative sum: evidence against the present
// state adds up, never below zero, and at proof the state has changed, as of when the sum began to rise.
// It goes on from the spell that had begun before the oldest facts, if there is one.
func flips(begun When, weights []weight) When {
	w, state, sum := slices.Clone(begun), Off, 0.0
	var rose, seen route.Time
	if n := len(w) - 1; n >= 0 {
		state, seen = State(one(w[n].Until == 0)), max(w[n].From, w[n].Until)
	}
	for _, x := range weights {
		if x.at <= seen {
			continue
		}
		against := x.news[1-state] - x.news[state] - x.repeats[state]
		if sum == 0 {
			rose = x.at
		}
		if sum = max(sum+against, 0); sum == 0 && against < 0 {
			seen = x.at
		}
		if sum < proof {
			continue
		}
		if state == Off {
			w = append(w, Spell{After: seen, From: rose})
		} else {
			w[len(w)-1].Last, w[len(w)-1].Until = seen, rose
		}
		state, sum, seen = 1-state, 0, x.at
	}
	return w
}
