package evidence

import (
	"cmp"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// hearings holds when each hop first and last answered a probe, in quarter seconds from the planner's start.
type hearings []struct{ first, last uint32 }

const hearingStep = 250 * time.Millisecond

// hear notes a reply from a hop to a probe that was sent at a time.
func (p *Reader) hear(hop route.Addr, at route.Time) {
	id := p.Atlas.ID(hop)
	if id == 0 {
		return
	}
	if grow := int(id) + 1 - len(p.hearings); grow > 0 {
		p.hearings = append(p.hearings, make(hearings, grow)...)
	}
	h, step := &p.hearings[id], 1+uint32(max(at.Sub(p.Start), 0)/hearingStep)
	h.first, h.last = cmp.Or(h.first, step), max(h.last, step)
	p.spend.Pacer.Answered(at, p.Atlas.Router(id))
}

// Heard returns when a hop last answered in this term, or zero.
func (p *Reader) Heard(hop route.Addr) route.Time {
	if id := p.Atlas.ID(hop); int(id) < len(p.hearings) && p.hearings[id].last > 0 {
		return p.Start.Add(time.Duration(p.hearings[id].last-1) * hearingStep)
	}
	return 0
}

// HeardBefore reports whether a hop had answered in this term well before a time. A trace's replies are dated a second early.
func (p *Reader) HeardBefore(hop route.Addr, t route.Time) bool {
	id := p.Atlas.ID(hop)
	return int(id) < len(p.hearings) && p.hearings[id].first > 0 && p.Start.Add(time.Duration(p.hearings[id].first)*hearingStep+time.Second) <= t
}
