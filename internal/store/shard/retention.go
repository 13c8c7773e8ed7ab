package shard

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// DefaultRetainDays is for how many days history and closed ledgers are kept, after the day on which they were stored.
const DefaultRetainDays = 30

// lingerFor is how long a closed ledger stays in memory, where readers and a flapping event want it.
const lingerFor = 10 * time.Minute

// day counts days since 1970. Rows are filed under the day on which they were stored, so that retention
// deletes one range without reading it, and an import of last year's traces is kept as long as anything else.
type day uint32

const msPerDay = 24 * 60 * 60 * 1000

func dayOf(t route.Time) day { return day(max(t, 0) / msPerDay) }

// RetainDays returns for how many days history is kept.
func (s *State) RetainDays() int { return s.retainDays }

// Days returns the starts of the days whose rows are kept, in order.
func (s *State) Days() []route.Time {
	starts := make([]route.Time, len(s.days))
	for i, d := range s.days {
		starts[i] = route.Time(d) * msPerDay
	}
	return starts
}

// KeptFrom returns the time before which retention may have deleted rows, or zero.
func (s *State) KeptFrom() route.Time {
	if len(s.days) <= s.retainDays {
		return 0
	}
	return route.Time(s.days[0]) * msPerDay
}

// today returns the day to file a row under. It is never before the row's own time, which readers count on.
func (s *State) today(at route.Time) day { return dayOf(max(s.now, at)) }

func (s *State) openDay(at route.Time) day {
	today := s.today(at)
	if i, ok := slices.BinarySearch(s.days, today); !ok {
		s.days, s.oldest[today] = slices.Insert(s.days, i, today), routeset.MaxTime
	}
	return today
}

// dayForRow is openDay for a row of a path.
func (s *State) dayForRow(at route.Time) day {
	today := s.openDay(at)
	if at < s.oldest[today] {
		s.oldest[today] = at
	}
	return today
}

// shedEvery is for how many milliseconds, at least, the model of a round's detours outlasts its last use.
const shedEvery = 30 * 1000

// advance sets the shard's time, and frees what has not been used for a while. No answer depends on that.
func (s *State) advance(now route.Time) {
	if now/shedEvery > s.now/shedEvery {
		for _, l := range s.inMemoryLedgers() {
			if l.Detours.Shed() {
				l.revised = s.version // or a restarted replica would store other bytes
			}
		}
	}
	s.now = max(s.now, now)
}

// expire counts only the days that have rows, so a clock that leaps ahead costs one day of history, not all of it.
func (a *applier) expire() {
	for len(a.closed) > 0 && a.now.Sub(a.closed[0].ClosedAt) > lingerFor && a.closed[0].frozen() {
		l := a.closed[0]
		a.drop(l)
		if a.closed[0], a.closed = nil, a.closed[1:]; l.undoneIncident() {
			a.gatherUndone()
		}
	}
	if n := len(a.days) - a.retainDays - 1; n > 0 {
		a.write.DeleteRange(dayKey(0), dayKey(a.days[n]))
		a.days = a.days[n:]
		maps.DeleteFunc(a.oldest, func(d day, _ route.Time) bool { return d < a.days[0] })
		for _, vp := range a.vps {
			vp.past.forget(a.days[0])
			vp.forgetCuts()
			vp.forgetWatching(a.KeptFrom())
		}
	}
}

// drop takes a closed ledger out of the checkpoints.
func (s *State) drop(l *EventLedger) {
	s.unlist(l)
	for _, acc := range l.accounts {
		acc.vp.holdings.remove(l)
	}
	if s.saved.dropped[l.roundID()] = true; l.unsettled() {
		s.lastUndone = l.ClosedAt
	}
}
