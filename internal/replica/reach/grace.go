package reach

import (
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// A busy server's ticks come late, and its round trips vary. Neither is so of one that is distant, nor of one that was well
// until it died or was cut off. So the more of that there has lately been, the longer a silence must last to mean anything.
const (
	// TickEvery is how often Tick should be called.
	TickEvery = 100 * time.Millisecond
	// usualJitter is what the fixed timeouts allow for already.
	usualJitter = 50 * time.Millisecond
	graceFactor = 6
	// mostGrace keeps an election within the time for which calls wait for a quorum.
	mostGrace = 15
	// stoppedFrom is a delay that comes of a pause or a partition, and not of load.
	stoppedFrom = 2 * time.Second
)

// peaks holds the worst of something in each spell of the last ten seconds, the present one first.
type peaks [25]time.Duration

func (p *peaks) note(d time.Duration) {
	if d < stoppedFrom {
		p[0] = max(p[0], d)
	}
}

func (p *peaks) nextSpell() {
	copy(p[1:], p[:])
	p[0] = 0
}

// recurring is the second worst, so that a single stall does not count.
func (p *peaks) recurring() (second time.Duration) {
	var worst time.Duration
	for _, d := range p {
		worst, second = max(worst, d), max(second, min(worst, d))
	}
	return second
}

func graceFor(jitter time.Duration) int {
	return min(int(graceFactor*max(jitter-usualJitter, 0)/TickEvery), mostGrace)
}

func (m *Map) judgeGrace(now time.Duration) {
	if late := now - m.ticked - TickEvery; m.ticked != 0 {
		if m.late.note(late); late >= TickEvery {
			m.stalled = m.now
		}
	}
	m.ticked = now
	for _, p := range m.peers {
		jitter := max(m.late.recurring(), p.jitter.recurring())
		if m.heardWithin(p, downTicks) {
			jitter = max(jitter, p.last.Late)
		}
		p.grace = graceFor(jitter)
	}
}

// Grace returns how many ticks longer than usual to wait for a server, which may be this one.
func (m *Map) Grace(id roster.ID) int {
	if p := m.peer(id); p != nil {
		return p.grace
	}
	return graceFor(m.late.recurring())
}
