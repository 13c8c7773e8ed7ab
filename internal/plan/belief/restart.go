package belief

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A path that stayed may only have been asked before its router had heard. In a backlog that comes out many seconds
// later, and most samples are by then from after routers had converged. So the model keeps its samples, to count those again.

// entry is a sample with the witness that it had.
type entry struct {
	origin      atlas.Origin
	at          route.Time
	row         Row
	alike, dest routeset.Dest
	witness     witness
	flags       flags
}

type flags uint8

const (
	hasMoved flags = 1 << iota
	fair
	// witnessed says that its witness had some samples, witnessMoved that most of them had moved, and witnessSlight that they were two at most.
	witnessed
	witnessMoved
	witnessSlight
)

func (f flags) when(holds bool) flags {
	if holds {
		return f
	}
	return 0
}

func flagsOf(witness Count) flags {
	return witnessed.when(witness.Total() > 0) | witnessMoved.when(witness.Moved > witness.Stayed) | witnessSlight.when(witness.Total() <= 2)
}

func entryOf(s Sample) entry {
	return entry{origin: s.Class.Origin, at: s.At, row: s.Row, alike: s.Class.Alike, dest: s.Dest, flags: hasMoved.when(s.Moved) | fair.when(s.Fair)}
}

func (e *entry) is(f flags) bool    { return e.flags&f != 0 }
func (e *entry) class() atlas.Class { return atlas.Class{Origin: e.origin, Alike: e.alike} }

// stay is one that the word has had.
type stay struct {
	class atlas.Class
	at    route.Time
}

// Converged returns the time from which on stays may be right, if routers have been found converging at another.
// That is a little after the latest stay whose path has moved since. If there is none, nothing speaks for any.
func (m *Model) Converged(found route.Time) route.Time {
	const margin = 3 * time.Second
	type path struct {
		Row
		routeset.Dest
	}
	stayed, refuted := map[path]route.Time{}, route.Time(0)
	for _, e := range m.log {
		if p := (path{e.row, e.dest}); e.is(hasMoved) {
			refuted = max(refuted, stayed[p])
		} else {
			stayed[p] = e.at
		}
	}
	if refuted == 0 {
		return found
	}
	return min(refuted.Add(margin), found)
}

// Restart forgets the stays up to a time, and the rates of that time.
func (m *Model) Restart(until route.Time) {
	m.first = Count{}
	m.reset()
	m.log = slices.DeleteFunc(m.log, func(e entry) bool { return e.at <= until && !e.is(hasMoved) })
	for i, e := range m.log {
		if e.at > until {
			m.count(e)
			continue
		}
		// An early move speaks for its own cells. Of its leg and its source it shows only that some paths move.
		for _, l := range [...]*leaning{&m.legs[e.row.leg].leaning, &m.sources[e.row.source].leaning} {
			l.set(Count{max(l.Moved, 1), l.Stayed})
		}
		m.cells.add(e.row, e.class(), true)
		m.log[i].flags &^= fair
	}
	m.word.forgetStays(until)
}

// Reclass counts the samples again, for a new word and by other classes.
func (m *Model) Reclass(word *Word, classOf func(routeset.Dest) atlas.Class) {
	log := m.log
	m.word, m.log = word, nil
	m.reset()
	for _, e := range log {
		m.Add(Sample{Row: e.row, Class: classOf(e.dest), Dest: e.dest, At: e.at, Moved: e.is(hasMoved), Fair: e.is(fair)})
	}
}

func (m *Model) reset() {
	m.Listen(m.word)
	m.history, m.cells = history{fresh: m.first}, cells{}
	m.forgetCounts()
	clear(m.judged)
}

// forgetStays forgets those up to a time, at whichever site they were.
func (w *Word) forgetStays(until route.Time) {
	had := len(w.stays)
	w.stays = slices.DeleteFunc(w.stays, func(s stay) bool {
		if s.at <= until {
			w.origins[s.class.Origin] = w.origins[s.class.Origin].Plus(Count{Stayed: -1})
			w.classes[w.number(s.class)].Stayed--
		}
		return s.at <= until
	})
	if len(w.stays) < had {
		w.cones.doubt()
		w.news = append(w.news, 0) // so that no model has heard it all
		w.voided, w.edition, w.version = len(w.news), w.edition+1, w.version+1
	}
}
