package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
)

// A change between ASes spreads from one to the next over many seconds, and so does its undo. On the way, paths take
// routes that look like neither end. And other ASes choose again, which moves paths that never came near the cause.

// slowAfter is how long after its beginning routers must have been seen to switch for an event to be slow.
const slowAfter = 4 * time.Second

// betweenASes reports whether the event's main cause is a change of AS borders.
func (q *inquiry) betweenASes() bool {
	return len(q.event.Causes) > 0 && !q.dark() && q.event.Causes[0].AtBorder()
}

// lostBorder reports whether the event's main cause is that paths leave a border, for all sorts of other ways.
func (q *inquiry) lostBorder() bool {
	joined := func(m event.Mark) bool { return m.Joined }
	return q.betweenASes() && !slices.ContainsFunc(q.event.Causes[0], joined)
}

// slow reports whether the event is such a change, and was seen to spread slowly.
func (q *inquiry) slow() bool {
	return q.settling.unsettled.Sub(q.event.Began) > slowAfter && q.betweenASes()
}

// wanders reports whether a further change of one of its paths is best put down to a slow event.
// A second event is then found by its other paths, and is given these once its cause is known.
func (q *inquiry) wanders(ch *change) bool {
	if !q.slow() {
		return false
	}
	other, fit := q.p.inquiries.match(ch, nil)
	return other == nil || other == q || fit < event.Alike
}

// keep holds on to a path that wanders. That may be the first sign of the undo, and its route may not last.
func (q *inquiry) keep(now route.Time, ch *change, before route.Route) {
	s, d := q.search(ch.v), ch.key.Dest
	if at, early := s.tracedAt[d]; q.traced(ch.v, d) && (!early || at > q.horizon()) {
		q.panel.stirred = now
	}
	ch.placed = true
	q.enrol(now, q.p.newChange(ch.v, ch.key, before, ch.new))
	if ch.new.Stop.Broken() {
		ch.v.chores = append(ch.v.chores, q.p.traceTask(d, 0, probe.Routes))
	}
}

// sideEffect reports whether a change is of an origin that a slow event has moved elsewhere, onto hops of its detours.
func (q *inquiry) sideEffect(ch *change) bool {
	return q.slow() && q.movedElsewhere(ch) && ch.key.At.Sub(q.event.Began) < 2*memory && q.joinsDetour(ch) && !q.eclipsed(ch.v)
}

func (q *inquiry) movedElsewhere(ch *change) bool {
	word := q.word(ch.key.Dest)
	return word == originMoved || word == destMoved || word == originSplit
}

// knockOn reports whether a change that nothing else explains alters another border of an AS at a slow event's cause,
// for an origin that the event has moved. That AS now offers another route, and its neighbours choose again.
func (q *inquiry) knockOn(ch *change) bool {
	atCause := func(as route.ASN) bool {
		return slices.ContainsFunc(q.event.Causes[0], func(m event.Mark) bool { return m.Border[0] != 0 && slices.Contains(m.Border[:], as) })
	}
	return q.event.Origin == 0 && q.size() > leadFloor && q.slow() && q.movedElsewhere(ch) && !q.eclipsed(ch.v) &&
		slices.ContainsFunc(ch.marks, func(m event.Mark) bool { return m.Border[0] != 0 && slices.ContainsFunc(m.Border[:], atCause) })
}
