package reach

import (
	"slices"
	"time"
)

// A slow leader holds up its groups' reads at every server, and Raft's timeouts notice only one that has all but stopped.
// So each server measures its own delay: the longer of its syncs and of its round trips to its nearest majority.
// A slow minority then counts against nobody else.
const (
	// The delay is the median of the worst in each of the last few spells, so a single stall does not count.
	spell  = 400 * time.Millisecond
	spells = 5
	// A server is slow if its delay is over slowFrom, and slowFactor times what a majority have lately had at worst.
	// So nothing is handed to servers that are only between two bursts of their own load.
	slowFrom   = 80 * time.Millisecond
	slowFactor = 4
	// slowTicks is how long it stays so afterwards. Moving a leadership has a cost too.
	slowTicks = 150
)

type pace struct {
	began     time.Duration // the present spell
	worstSync time.Duration
	recent    [spells]time.Duration
	delays    peaks
	slowUntil int
}

// Synced notes how long a write to the disk took.
func (m *Map) Synced(took time.Duration) { m.worstSync = max(m.worstSync, took) }

// Slow reports whether others should lead in this server's place.
func (m *Map) Slow() bool { return m.now < m.slowUntil }

func (m *Map) judgePace(now time.Duration) {
	if now-m.began < spell {
		return
	}
	var trips []time.Duration
	for _, p := range m.peers {
		if p.worst != 0 {
			trips = append(trips, p.worst)
		}
		p.worst = 0
		p.jitter.nextSpell()
	}
	var toMajority time.Duration
	if slices.Sort(trips); len(trips) > 0 {
		toMajority = trips[min((len(m.peers)+1)/2, len(trips))-1]
	}
	copy(m.recent[1:], m.recent[:])
	m.recent[0], m.began, m.worstSync = max(toMajority, m.worstSync), now, 0
	m.late.nextSpell()
	m.delays.nextSpell()
	m.delays.note(m.recent[0])
	delay := slices.Sorted(slices.Values(m.recent[:]))[spells/2]

	quicker := 0
	for _, p := range m.peers {
		if m.heardWithin(p, downTicks) && !p.last.Slow && p.last.Delay != 0 && slowFactor*p.last.Delay < delay {
			quicker++
		}
	}
	if delay > slowFrom && quicker > (len(m.peers)+1)/2 {
		m.slowUntil = m.now + slowTicks
	}
}
