package model

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Switch says that in some spells, some traffic is off a link, and goes elsewhere. It is a plain value that never changes.
type Switch struct {
	Link `cbor:"1,keyasint"`
	When When `cbor:"2,keyasint,omitempty"`
	// Kin names the switches with which it shares its Who and its detours.
	Kin Link `cbor:"3,keyasint"`
	// Moves are examples of where the traffic goes, oldest first.
	Moves []*Move `cbor:"4,keyasint,omitempty"`
	// Kept is set only in news. It is the range of the board's moves that come before these.
	Kept [2]int `cbor:"5,keyasint"`
}

// fluke is the chance that a path changes by itself, or that a reply misleads.
const fluke = 0.01

func weightAt(weights *[]weight, at route.Time) *weight {
	if n := len(*weights); n == 0 || (*weights)[n-1].at != at {
		*weights = append(*weights, weight{at: at})
	}
	return &(*weights)[len(*weights)-1]
}

// scales holds the weight of each vote.
type scales struct{ turn, differs, stay float64 }

// scalesFor weighs the votes at a switch that moves a path with some chance. stale is the imports' rate of error.
func scalesFor(chance, stale float64) scales {
	return scales{math.Log(0.5 / fluke), math.Log(max(0.5/(fluke+stale), 1)), -math.Log(max(1-chance, fluke))}
}

func (w *weight) add(c Count, s scales) {
	w.news[On] += s.turn*float64(c[Left]) + s.differs*float64(c[Differs])
	w.repeats[On] += s.turn * float64(c[Away])
	w.news[Off] += s.turn*float64(c[Back]) + s.stay*float64(c[Stayed])
}

// draft is what one link's sums say by themselves.
type draft struct {
	Switch
	begun When
	// held says that it is the board's switch, since the shards that know of it have not been heard.
	held bool
	*filed
	stale float64
	// quiet has the weight of a silence of each hop that was asked.
	quiet   map[uint32]float64
	samples []*sample
	// marks has, for each move, what it has in common with others of its cause.
	marks [][]uint32
}

// firstChance is the least chance with which a switch is taken to move a path.
const firstChance = 0.1

// firstQuiet is the weight of a silence until the routers' rates of reply are known.
const firstQuiet = 0.7

// fit returns nil if no move is blamed on the link. When and who each need the other, so it starts from
// a guess that the switch moves few paths. The sums are in the order of time.
// past is what the board knows of the time before them.
func fit(past Switch, f *filed, stale float64) *draft {
	d := &draft{Switch: Switch{Link: past.Link, Moves: examples(past.Moves, f.sums)}, filed: f, begun: past.When, stale: stale}
	if len(d.Moves) == 0 {
		return nil
	}
	d.quiet = map[uint32]float64{}
	d.each(func(_ route.Time, r *row) {
		if r.Count[Silent] > 0 {
			d.quiet[r.asked] = firstQuiet
		}
	})
	chances := slices.Repeat([]float64{firstChance}, len(d.paths))
	if d.When = d.when(chances, 0); len(d.quiet) > 0 {
		d.weighSilence()
		d.When = d.when(chances, 0)
	}
	d.samples = d.sample(d.When)
	return d
}

// weighSilence learns how often each router leaves unanswered a probe that did reach it:
// one that was sent while the switch was off, or on a path that is known to stay.
func (d *draft) weighSilence() {
	stays := make([]bool, len(d.paths))
	d.each(func(at route.Time, r *row) {
		stays[r.path] = stays[r.path] || r.Count[Stayed] > 0 && d.When.steady(at)
	})
	var all tally
	routers := map[uint32]tally{}
	d.each(func(at route.Time, r *row) {
		if r.asked != 0 && (stays[r.path] || d.When.At(at) == Off || at < d.Moves[0].At-converge) {
			t := tally{int32(r.Count[Stayed]), int32(r.Count[Silent])}
			all, routers[r.asked] = all.plus(t), routers[r.asked].plus(t)
		}
	})
	usual := (float64(all[1]) + 1) / (float64(all[0]+all[1]) + 30)
	for router := range d.quiet {
		t := routers[router]
		d.quiet[router] = math.Log(max(0.5*(float64(t[0]+t[1])+10)/(float64(t[1])+10*max(usual, 2*fluke)), 1))
	}
}

// The stay of a path with less than this chance to move keeps a switch off, but cannot turn it off.
const telling = 0.3

// Within this time a path that is still away says nothing new, and nor does a second stay of one origin.
const echo = 10 * second

// when puts the votes to the flip test. A stay weighs as much as the switch is likely to move its path,
// and can turn the switch off if that chance is at least some.
func (d *draft) when(chances []float64, least float64) When {
	var weights []weight
	s, silent := scalesFor(0, d.stale), make([]bool, len(d.paths))
	awayAt, stayedAt := make([]route.Time, len(d.paths)), make([]route.Time, len(d.origins))
	d.each(func(at route.Time, r *row) {
		w, c, chance := weightAt(&weights, at), r.Count, chances[r.path]
		if o := d.paths[r.path].origin; c[Stayed] > 0 {
			if s.stay = stayWeights[int(100*chance)]; at-stayedAt[o] < echo || chance < least {
				w.repeats[Off], c[Stayed] = w.repeats[Off]+s.stay*float64(c[Stayed]), 0
			}
			if at-stayedAt[o] >= echo {
				stayedAt[o] = at
			}
		}
		if c[Away] > 0 && at-awayAt[r.path] >= echo {
			w.news[On], c[Away], awayAt[r.path] = w.news[On]+0.4*s.turn, c[Away]-1, at
		} else if c[Left]+c[Differs] > 0 {
			awayAt[r.path] = at
		}
		if w.add(c, s); c[Silent] > 0 && silent[r.path] {
			w.repeats[On] += d.quiet[r.asked]
		} else if c[Silent] > 0 {
			w.news[On] += d.quiet[r.asked]
		}
		silent[r.path] = r.Count[Stayed]+c[Back] == 0
	})
	return d.detail(flips(d.begun, weights))
}

var stayWeights = func() (weights [101]float64) {
	for percent := range weights {
		weights[percent] = scalesFor(float64(percent)/100, 0).stay
	}
	return weights
}()

// detail adds when each spell became steady, and whether the last has been lost from sight.
func (d *draft) detail(w When) When {
	if len(w) == 0 {
		return nil
	}
	for i := range w {
		w[i].Steady = max(w[i].Steady, w[i].From+2*second)
	}
	var seen route.Time
	lost := 0
	d.each(func(at route.Time, r *row) {
		if r.Count[Lagged] > 0 {
			if i := w.find(at); i >= 0 && at < w[i].From+converge {
				w[i].Steady = max(w[i].Steady, at+second)
			}
		}
		if lost += int(r.Count[Lost]); r.moved() > 0 || r.Count[Stayed] > 0 {
			seen, lost = at, 0
		}
	})
	if last := &w[len(w)-1]; last.Until == 0 && seen != 0 {
		last.Last = seen * route.Time(one(lost >= fewest))
	}
	return w
}

// sample notes what each path did while the switch was on. A stay counts only once routers had converged.
func (d *draft) sample(w When) (samples []*sample) {
	type conduct struct {
		first         route.Time
		moved, stayed bool
		quiet         float64
	}
	if len(w) == 0 {
		return nil
	}
	records := make([]conduct, len(d.paths))
	d.each(func(at route.Time, r *row) {
		if w.holds(at) {
			x := &records[r.path]
			if x.first == 0 || !x.moved && r.moved() > 0 {
				x.first = at
			}
			x.moved, x.stayed = x.moved || r.moved() > 0, x.stayed || r.Count[Stayed] > 0 && w.steady(at)
			if r.Count[Silent] > 0 {
				x.quiet += d.quiet[r.asked] * float64(r.Count[Silent])
			}
		}
	})
	for i, x := range records {
		if moved := x.moved || x.quiet > 2 && !x.stayed; moved || x.stayed {
			samples = append(samples, &sample{Traits: d.paths[i].Traits, path: i, at: x.first, moved: moved})
		}
	}
	return samples
}

// seen returns the last second in which a path that left after some time was off the link.
func (d *draft) seen(since route.Time) (last route.Time) {
	left := make([]route.Time, len(d.paths))
	d.each(func(at route.Time, r *row) {
		if r.moved() > 0 || r.Count[Silent] > 0 && d.Way == Past {
			if left[r.path] = cmp.Or(left[r.path], at); left[r.path] >= since {
				last = at
			}
		}
	})
	return last
}
