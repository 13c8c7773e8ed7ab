package site

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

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
	return float64(t.picks[0].worth) * t.yield.perProbe() / float64(t.e.size+small)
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
	temper := otherSamples
	if u == pace.Pressing {
		temper = pressingSamples
	}
	for refused := 0; refused < len(t.picks) && t.sampling.allows(now, temper); {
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
		if t.sampling.note(now, temper, ok); ok {
			if t.q.sent, x.drawnBy = t.q.sent+1, t; next.witnesses == 0 {
				t.e.asked[g.class.Origin] = now.Add(answerTime)
			}
			return x.task(probe.Reach, true, nil), true
		}
		t.picks, refused = append(t.picks, next), refused+1
	}
	return spend.Task{}, false
}
