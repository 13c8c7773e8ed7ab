package site

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// candidate is a group with what a sample of it is worth: the errors that it is likely to put right.
type candidate struct {
	part  *Part
	group *group
	worth float32
}

func byWorth(a, b candidate) int { return cmp.Compare(b.worth, a.worth) }

// shortlist keeps the best of a part's candidates.
type shortlist struct {
	room int
	best []candidate
	bar  float32
	// origin is the best group of the unsampled origin in hand, and rest what its others are worth.
	origin candidate
	rest   float32
}

// offer takes the groups in their order, in which an origin's mostly lie together. Its first sample speaks for them all.
func (s *shortlist) offer(c candidate, unsampled bool) {
	switch {
	case !unsampled:
		s.add(c)
	case s.origin.group == nil || s.origin.group.class.Origin != c.group.class.Origin:
		s.endOrigin()
		s.origin = c
	case c.worth > s.origin.worth:
		s.origin, s.rest = c, s.rest+s.origin.worth
	default:
		s.rest += c.worth
	}
}

func (s *shortlist) endOrigin() {
	if s.origin.worth += s.rest; s.origin.group != nil {
		s.add(s.origin)
	}
	s.origin, s.rest = candidate{}, 0
}

func (s *shortlist) add(c candidate) {
	// Each shard has its own favourites, or all would ask the same origins at once.
	c.worth *= 0.25 + float32(term.Mix(term.Mix(uint32(c.group.class.Origin), uint32(c.part.e.p.Shard)), 1)>>24)/340
	if c.worth <= s.bar {
		return
	}
	if s.best = append(s.best, c); len(s.best) > 8*s.room {
		slices.SortFunc(s.best, byWorth)
		s.best, s.bar = s.best[:2*s.room], s.best[2*s.room].worth
	}
}

func (s *shortlist) take() []candidate {
	s.endOrigin()
	slices.SortFunc(s.best, byWorth)
	return s.best[:min(len(s.best), 2*s.room)]
}

// pick is a member that an assessment wants sampled.
type pick struct {
	member int32
	// worth is the errors that it is likely to put right, and witnesses how many samples spoke for it then.
	worth     float32
	witnesses int32
}

// yield is how many of a part's recent samples told, and how many probes they took.
type yield struct{ told, probes float32 }

func (y *yield) note(told bool, r *probe.Result) {
	const keep = 1 - 1.0/32
	if y.told, y.probes = keep*y.told, keep*y.probes+float32(r.Unanswered); told {
		y.told++
	}
	if r.Hop.Answers() {
		y.probes++
	}
}

func (y yield) perProbe() float64 { return float64(y.told+1) / float64(y.probes+1) }

// sampleWorth returns the share of its event that a probe for the next pick is expected to put right.
func (t *Part) sampleWorth() float64 {
	// An event of a few paths would otherwise go before all others for the faintest chance of one more.
	const small = 5000
	switch {
	case len(t.referred) > 0:
		return 1
	case len(t.picks) == 0:
		return 0
	}
	return float64(t.picks[0].worth) * t.yield.perProbe() / float64(t.e.Size()+small)
}

// awaits reports whether the first sample of an origin is under way, at any of the event's sites.
func (e *Set) awaits(now route.Time, o atlas.Origin) bool { return now < e.asked[o] }

// answerTime is about the longest from an order to its result.
const answerTime = 1500 * time.Millisecond

func (t *Part) nextSample(now route.Time, u pace.Urgency) (spend.Task, bool) {
	for len(t.referred) > 0 {
		if i := term.Pop(&t.referred); t.marks[i] < silent && t.v.MayProbe(t.Dests[i]) {
			if x, ok := t.ask(now, i, toLearn, pace.Urgent); ok {
				return x.task(probe.Reach, false, nil), true
			}
		}
	}
	// A pick that waits for a busy router goes to the back, so that it holds up no other.
	for refused := 0; refused < min(len(t.picks), 4*spend.Refusals); {
		next := term.Pop(&t.picks)
		i, g := next.member, t.group(next.member)
		if t.marks[i] >= silent || !t.v.MayProbe(t.Dests[i]) {
			continue
		}
		if next.witnesses == 0 {
			if _, near := t.q.model.Witness(g.row, g.class); near.Total() > 0 || t.e.awaits(now, g.class.Origin) {
				t.q.stale = true
				continue
			}
		}
		deepest, j := t.deepest(i)
		x, ok := deepest.ask(now, j, toLearn, u)
		if !ok && deepest != t {
			x, ok = t.ask(now, i, toLearn, u)
		}
		if ok {
			if t.q.sent, x.drawnBy = t.q.sent+1, t; next.witnesses == 0 {
				t.e.asked[g.class.Origin] = now.Add(answerTime)
			}
			return x.task(probe.Reach, true, nil), true
		}
		t.picks, refused = append(t.picks, next), refused+1
	}
	return spend.Task{}, false
}
