package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// deviationWait gives a second event time to be found.
const deviationWait = 4 * time.Second

// deviation is a moved path whose first trace shows another detour than was predicted. It may always have taken that
// one, or a later event may have moved it on. To learn it at once would let the later event's routes outvote the true ones.
type deviation struct {
	whole *change
	// onward leads from the predicted route to the measured one.
	onward *change
}

// deviate puts a deviation by, and checks a few paths that were traced across the hop that it lacks.
// If they have left it too, there is a second event.
func (q *inquiry) deviate(now route.Time, dv deviation) {
	const witnesses = 3
	p, zones := q.p, q.p.zones(dv.onward.old, dv.onward.new)
	q.deviations = append(q.deviations, dv)
	if len(zones) == 0 || len(zones[0].Left()) == 0 || now.Sub(q.questioned[zones[0].Left()[0]]) < deviationWait {
		return
	}
	hop, asked := zones[0].Left()[0], 0
	q.questioned[hop] = now
	for i, first := 0, p.rng.IntN(len(p.vantages)); i < len(p.vantages) && asked < witnesses; i++ {
		v := p.vantages[(first+i)%len(p.vantages)]
		crossing := v.Routes.ThroughOverlay(hop)
		for _, d := range crossing[:min(len(crossing), witnesses-asked)] {
			p.checkHinted(now, v, d, func(h route.Addr) bool { return h == hop })
			asked++
		}
	}
}

// passOn gives a deviation to the later event that explains it, if there is one.
func (q *inquiry) passOn(now route.Time, dv deviation) bool {
	// A prediction may simply be wrong. If a young event could take that for a change, it would learn to report all such paths.
	later, fit := q.p.inquiries.match(dv.onward, nil)
	if later == nil || later.event.Began <= q.event.Began || fit < event.OneSide || !later.leftFailure(dv.onward) {
		return false
	}
	q.member(now, dv.whole)
	later.adopt(now, dv.onward)
	return true
}

// leftFailure reports whether a change left a hop of the event's main cause, and one that samples have not kept.
func (q *inquiry) leftFailure(ch *change) bool {
	return len(q.event.Causes) > 0 && slices.ContainsFunc(q.event.Causes[0], func(m event.Mark) bool {
		return !m.Joined && q.leads[m.Hop] && q.power(m.Hop) >= 0.5 && slices.Contains(ch.marks, m)
	})
}

// settleDeviations learns from those that no later event has claimed in time.
func (q *inquiry) settleDeviations(now route.Time) {
	q.deviations = slices.DeleteFunc(q.deviations, func(dv deviation) bool {
		switch ch := dv.whole; {
		case q.p.triage.latest[path{ch.v, ch.key.Dest}] != ch:
			q.p.fate(ch.key, shard.InEvent, q.event.ID)
		case q.passOn(now, dv):
		case now.Sub(ch.key.At) < deviationWait:
			return false
		default:
			q.adopt(now, ch)
		}
		return true
	})
}

// residue returns the part of a change that lies in zones which the event has not touched, or nil if that is none or all of it.
// It needs no prediction, and so is surer than a deviation.
func (q *inquiry) residue(ch *change) *change {
	zones := route.Diff(ch.old, ch.new)
	if len(zones) < 2 {
		return nil
	}
	touched := func(h route.Addr) bool { return h.Answers() && (q.hops[h].joined > 1 || q.power(h) >= 0.5) }
	between, kept := ch.old.Clone(), 0
	for _, z := range slices.Backward(zones) {
		if !slices.ContainsFunc(z.Old, touched) && !slices.ContainsFunc(z.New, touched) {
			kept++
		} else if between.Hops = slices.Replace(between.Hops, z.OldAt, z.OldAt+len(z.Old), z.New...); !z.Join.Answers() {
			between.Stop = ch.new.Stop
		}
	}
	if kept == 0 || kept == len(zones) || q.p.same(between, ch.new) {
		return nil
	}
	rest := q.p.newChange(ch.v, ch.key, between, ch.new)
	rest.imported, rest.ownFlow = ch.imported, ch.ownFlow
	return rest
}

// shares gives another event its part of a path's first trace, if that shows the two in separate zones.
func (q *inquiry) shares(now route.Time, ch *change, via *inquiry) bool {
	rest := q.residue(ch)
	if rest == nil {
		return false
	}
	other, _ := q.p.inquiries.match(rest, via)
	if other == nil || other == q {
		return false
	}
	q.member(now, ch)
	other.ifSteady(now, rest, other.adopt)
	return true
}
