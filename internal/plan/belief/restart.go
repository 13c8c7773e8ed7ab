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
	Sample
	witness Witness
	count   Count
}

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
		*Row
		routeset.Dest
	}
	stayed, refuted := map[path]route.Time{}, route.Time(0)
	for _, e := range m.log {
		if p := (path{e.Row, e.Dest}); e.Moved {
			refuted = max(refuted, stayed[p])
		} else {
			stayed[p] = e.At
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
	m.log = slices.DeleteFunc(m.log, func(e entry) bool { return e.At <= until && !e.Moved })
	for i, e := range m.log {
		if e.At > until {
			m.count(e)
			continue
		}
		// An early move speaks for its own cells. Of its leg and its source it shows only that some paths move.
		e.Row.leg.Moved, e.Row.source.Moved = max(e.Row.leg.Moved, 1), max(e.Row.source.Moved, 1)
		m.mark(e.Sample)
		m.log[i].Fair = false
	}
	m.word.forgetStays(until)
}

// Reclass counts the samples again, for a new word and by other classes.
func (m *Model) Reclass(word *Word, classOf func(routeset.Dest) atlas.Class) {
	log := m.log
	m.word, m.log = word, nil
	m.reset()
	for _, e := range log {
		e.Class = classOf(e.Dest)
		m.Add(e.Sample)
	}
}

// reset empties the counts in place, since rows point at them.
func (m *Model) reset() {
	m.version, m.epoch = m.version+1, m.epoch+1
	m.record = newRecord(m.first)
	for _, l := range m.legs {
		*l = leg{}
	}
	for _, s := range m.sources {
		*s = Count{}
	}
	clear(m.cells)
}

// forgetStays forgets those up to a time, at whichever site they were.
func (w *Word) forgetStays(until route.Time) {
	had := len(w.stays)
	w.stays = slices.DeleteFunc(w.stays, func(s stay) bool {
		if s.at <= until {
			dropStay(w.origins, s.class.Origin)
			dropStay(w.alike, s.class.Alike)
		}
		return s.at <= until
	})
	if len(w.stays) < had {
		w.cones.doubt()
		w.news.noteAll()
		w.edition++
	}
}

func dropStay[K comparable](counts map[K]Count, key K) {
	c := counts[key]
	c.Stayed--
	counts[key] = c
}
