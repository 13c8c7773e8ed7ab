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
	sums []*Sum
	// paths has the traits of each path that has voted, and pathOf an index of it for each row of the sums.
	paths  []Traits
	pathOf []int32
	stale  float64
	// quiet has the weight of a silence of each hop that was asked.
	quiet   map[uint32]float64
	samples []*sample
	// marks has, for each move, what it has in common with others of its cause.
	marks [][]uint32
}

func (d *draft) each(visit func(at route.Time, path int32, r *Row)) {
	n := 0
	for _, s := range d.sums {
		for i := range s.Rows {
			visit(s.Second, d.pathOf[n], &s.Rows[i])
			n++
		}
	}
}

// firstChance is the least chance with which a switch is taken to move a path.
const firstChance = 0.1

// firstQuiet is the weight of a silence until the routers' rates of reply are known.
const firstQuiet = 0.7

// fit returns nil if no move is blamed on the link. When and who each need the other, so it starts from
// a guess that the switch moves few paths. The sums are in the order of time.
// past is what the board knows of the time before them.
func fit(past Switch, sums []*Sum, stale float64) *draft {
	d := &draft{Switch: Switch{Link: past.Link, Moves: examples(past.Moves, sums)}, begun: past.When, stale: stale}
	if len(d.Moves) == 0 {
		return nil
	}
	d.sums, d.quiet = slices.Clone(sums), map[uint32]float64{}
	numbers := map[[2]uint32]int32{}
	for _, s := range sums {
		for i := range s.Rows {
			t := &s.Rows[i].Traits
			n, known := numbers[[2]uint32{t[vantage], t[dest]}]
			if !known {
				n = int32(len(d.paths))
				numbers[[2]uint32{t[vantage], t[dest]}], d.paths = n, append(d.paths, *t)
			}
			if d.pathOf = append(d.pathOf, n); s.Rows[i].Count[Silent] > 0 {
				d.quiet[s.Rows[i].Asked] = firstQuiet
			}
		}
	}
	chances := slices.Repeat([]float64{firstChance}, len(d.paths))
	if d.When = d.when(chances, true); len(d.quiet) > 0 {
		d.weighSilence()
		d.When = d.when(chances, true)
	}
	d.samples = d.sample(d.When)
	return d
}

// weighSilence learns how often each router leaves unanswered a probe that did reach it:
// one that was sent while the switch was off, or on a path that is known to stay.
func (d *draft) weighSilence() {
	stays := make([]bool, len(d.paths))
	d.each(func(at route.Time, path int32, r *Row) {
		stays[path] = stays[path] || r.Count[Stayed] > 0 && d.When.steady(at)
	})
	var all tally
	routers := map[uint32]tally{}
	d.each(func(at route.Time, path int32, r *Row) {
		if r.Asked != 0 && (stays[path] || d.When.At(at) == Off || at < d.Moves[0].At-converge) {
			t := tally{int32(r.Count[Stayed]), int32(r.Count[Silent])}
			all, routers[r.Asked] = all.plus(t), routers[r.Asked].plus(t)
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

// when puts the votes to the flip test. A stay weighs as much as the switch is likely to move its path.
func (d *draft) when(chances []float64, first bool) When {
	var weights []weight
	s, silent := scalesFor(0, d.stale), make([]bool, len(d.paths))
	stays := make([]float64, len(chances))
	for i, chance := range chances {
		stays[i] = -math.Log(max(1-chance, fluke))
	}
	d.each(func(at route.Time, path int32, r *Row) {
		w := weightAt(&weights, at)
		s.stay = stays[path]
		c := r.Count
		if !first && chances[path] < telling {
			w.repeats[Off] += s.stay * float64(c[Stayed])
			c[Stayed] = 0
		}
		w.add(c, s)
		if r.Count[Silent] > 0 && silent[path] {
			w.repeats[On] += d.quiet[r.Asked]
		} else if r.Count[Silent] > 0 {
			w.news[On] += d.quiet[r.Asked]
		}
		silent[path] = r.Count[Stayed]+r.Count[Back] == 0
	})
	w := flips(d.begun, weights)
	for i := range w {
		w[i].Steady = w[i].From + 2*second
	}
	var seen route.Time
	lost := 0
	d.each(func(at route.Time, _ int32, r *Row) {
		if r.Count[Lagged] > 0 {
			if i := w.find(at); i >= 0 && at < w[i].From+converge {
				w[i].Steady = max(w[i].Steady, at+second)
			}
		}
		if lost += int(r.Count[Lost]); r.Count.moved() > 0 {
			seen, lost = at, 0
		}
	})
	if n := len(w) - 1; n >= 0 && w[n].Until == 0 && seen != 0 {
		w[n].Last = seen * route.Time(one(lost >= fewest))
	}
	return w
}

// sample notes what each path did while the switch was on. A stay counts only once routers had converged.
func (d *draft) sample(w When) (samples []*sample) {
	type record struct {
		first         route.Time
		moved, stayed bool
		quiet         float64
	}
	records := make([]record, len(d.paths)*one(len(w) > 0))
	d.each(func(at route.Time, path int32, r *Row) {
		if w.holds(at) {
			x := records[path]
			records[path] = record{cmp.Or(x.first, at), x.moved || r.Count.moved() > 0, x.stayed || r.Count[Stayed] > 0 && w.steady(at), x.quiet + d.quiet[r.Asked]*float64(r.Count[Silent])}
		}
	})
	for i, x := range records {
		if moved := x.moved || x.quiet > 2 && !x.stayed; moved || x.stayed {
			samples = append(samples, &sample{Traits: &d.paths[i], path: i, at: x.first, moved: moved})
		}
	}
	return samples
}

// seen returns the last second in which a path that left after some time was off the link.
func (d *draft) seen(since route.Time) (last route.Time) {
	left := make([]route.Time, len(d.paths))
	d.each(func(at route.Time, path int32, r *Row) {
		if r.Count.moved() > 0 || r.Count[Silent] > 0 && d.Past {
			if left[path] = cmp.Or(left[path], at); left[path] >= since {
				last = at
			}
		}
	})
	return last
}
