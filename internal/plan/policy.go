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
	word := q.word(ch.key.Dest)
	return q.slow() && (word == originMoved || word == destMoved) && ch.key.At.Sub(q.event.Began) < 2*memory && q.joinsDetour(ch) && !q.eclipsed(ch.v)
}

// survey is a search's one pass through the origins that have moved elsewhere, a path or a few of each.
// That costs a few thousand probes, where making candidates of all their paths would cost each assessment millions.
type survey struct {
	picks []pick
	// done counts the inquiry's moved origins that it has been through.
	done int
}

// A large origin gets a further probe for each surveyEach destinations, and surveyMost in all.
const surveyEach, surveyMost = 48, 6

// planSurvey queues the origins that have moved, the largest first, once routing should have settled.
func (s *search) planSurvey(now route.Time) {
	const chance = 0.015
	q, p := s.q, s.q.p
	if q.event.Origin != 0 || !q.betweenASes() || !p.uses(surveys) || now.Sub(q.event.Began) > 2*memory {
		return
	}
	s.remind(now.Add(slowest / 2))
	if now < q.event.Began.Add(slowest) {
		return
	}
	origins := slices.Clone(q.notes.moved[s.survey.done:])
	s.survey.done += len(origins)
	slices.SortStableFunc(origins, func(a, b origin) int { return len(p.origins.dests[b]) - len(p.origins.dests[a]) })
	for _, o := range origins {
		dests := p.origins.dests[o]
		for range min(1+len(dests)/surveyEach, surveyMost) {
			pos, planted := s.tree.Pos(dests[p.rng.IntN(len(dests))])
			if _, probed := s.verdictOf(pos); planted && !probed && p.owner(s.v, s.tree.Dest(pos)) == nil {
				s.survey.picks = append(s.survey.picks, pick{pos: pos, chance: chance, wrong: chance})
			}
			p.work += 10
		}
	}
}
