package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// survey is a search's one pass through the origins that have moved elsewhere, for the paths that moved far from the cause.
// That costs a few thousand probes, where making candidates of all their paths would cost each assessment millions.
type survey struct {
	picks []pick
	// done counts the inquiry's moved origins that it has been through.
	done int
}

const (
	// Each origin of a wide event gets a probe, and one more for each surveyEach destinations, up to surveyMost.
	surveyEach, surveyMost = 48, 6
	broadPaths             = 8
	// surveyChance is too low for a single reply to count as a move, so each find is traced.
	surveyChance = 0.015
)

// planSurvey queues the origins that have moved, the largest first, once routing should have settled.
func (s *search) planSurvey(now route.Time) {
	q, p := s.q, s.q.p
	wide := q.event.Origin == 0
	if !p.uses(surveys) || now.Sub(q.event.Began) > 2*memory || wide && !q.betweenASes() || !wide && (!q.broad() || s.survey.done > 0) {
		return
	}
	if s.remind(now.Add(slowest / 2)); now < q.event.Began.Add(slowest) {
		return
	}
	if !wide {
		// Its paths are few, and the model cannot tell which of them came in by another border.
		s.survey.done = 1
		for _, d := range p.origins.dests[p.origins.byAS[q.event.Origin]] {
			s.addToSurvey(d)
		}
		return
	}
	origins := slices.Clone(q.notes.moved[s.survey.done:])
	s.survey.done += len(origins)
	slices.SortStableFunc(origins, func(a, b origin) int { return len(p.origins.dests[b]) - len(p.origins.dests[a]) })
	for _, o := range origins {
		dests := p.origins.dests[o]
		for range min(1+len(dests)/surveyEach, surveyMost) {
			s.addToSurvey(dests[p.rng.IntN(len(dests))])
		}
	}
}

// broad reports whether an event of one origin has moved many destinations, each at many vantage points.
// Background change moves a few, and the stale imports that it gathers add one path each.
func (q *inquiry) broad() bool {
	return q.notes.movedDests >= patterned && q.event.Paths >= broadPaths*q.notes.movedDests
}

func (s *search) addToSurvey(d routeset.Dest) {
	pos, planted := s.tree.Pos(d)
	if _, probed := s.verdictOf(pos); planted && !probed && s.q.p.owner(s.v, d) == nil {
		s.survey.picks = append(s.survey.picks, pick{pos: pos, chance: surveyChance, wrong: surveyChance})
	}
	s.q.p.work += 10
}
