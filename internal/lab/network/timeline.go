package network

import (
	"slices"
	"sort"
	"time"
)

// episode is an occurrence with the change that it makes.
type episode struct {
	*Occurrence
	*change
	salt uint64
}

// over returns when the last router has switched back.
func (e *episode) over() time.Duration { return e.Undo + e.Converge }

// begun reports whether the cause is there at t, whatever the routers know of it.
func (e *episode) begun(t time.Duration) bool { return e.At <= t && t < e.Undo }

// converging reports whether routers may disagree about it at t.
func (e *episode) converging(t time.Duration) bool { return t < e.Converged() || t >= e.Undo }

// known reports whether a router forwards by it at t. Each switches, and back, at a moment of its own.
func (e *episode) known(r routerID, t time.Duration) bool {
	if !e.converging(t) {
		return true
	}
	from, until := e.knownSpan(r)
	return t >= from && t < until
}

// knownSpan returns those two moments.
func (e *episode) knownSpan(r routerID) (from, until time.Duration) {
	luck, span := mix(e.salt^uint64(r)), float64(e.Converge)
	return e.At + time.Duration(unit(luck)*span), e.Undo + time.Duration(unit(mix(luck))*span)
}

// counts reports whether it is in force at a settled moment.
func (e *episode) counts(m moment) bool {
	return e.Occurrence == m.with || e.Occurrence != m.without && e.begun(m.at)
}

// timeline says which episodes are under way at any time.
type timeline struct {
	// episodes is in the order in which the events were chosen. Worlds are derived in that order too,
	// so that each set of changes has one world.
	episodes []*episode
	// underWay[i] holds from starts[i] until the next start.
	starts   []time.Duration
	underWay [][]*episode
}

func (l *timeline) add(episodes []*episode) {
	l.episodes = append(l.episodes, episodes...)
	for _, e := range episodes {
		l.starts = append(l.starts, e.At, e.over())
	}
	slices.Sort(l.starts)
	l.starts = slices.Compact(l.starts)
	l.underWay = make([][]*episode, len(l.starts))
	for _, e := range l.episodes {
		for i, _ := slices.BinarySearch(l.starts, e.At); l.starts[i] < e.over(); i++ {
			l.underWay[i] = append(l.underWay[i], e)
		}
	}
}

func (l *timeline) at(t time.Duration) []*episode {
	if i := sort.Search(len(l.starts), func(i int) bool { return l.starts[i] > t }); i > 0 {
		return l.underWay[i-1]
	}
	return nil
}

// inForce returns the changes that count at a settled moment.
func (l *timeline) inForce(m moment) (changes []*change) {
	for _, e := range l.at(m.at) {
		if e.counts(m) {
			changes = append(changes, e.change)
		}
	}
	return changes
}
