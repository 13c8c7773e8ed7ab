package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// A small event is easily outgrown by a balancer that lies beside it: half the paths through that seem to move, and in
// just the way that the event moved its own. So each new kind of move must prove steady on a path or two before it counts.

// swap is a kind of move: one hop in the place of another.
type swap struct {
	was, is route.Addr
	// dest is set in an event of one origin, where a change of one destination proves nothing of the next.
	dest route.Addr
}

func (q *inquiry) swapOf(d routeset.Dest, at tell) swap {
	s := swap{was: at.was, is: at.is}
	if q.event.Origin != 0 && q.notes.movedDests < patterned {
		s.dest = q.p.table.Addr(d)
	}
	return s
}

// frail reports whether a balancer or a router short of replies could supply most of the event's paths.
func (q *inquiry) frail() bool { return q.size() < leadFloor || q.event.Origin != 0 }

// wary reports whether a move needs proof. No balancer leads to a hop that no stored route crosses, and none is behind
// a hop that many paths of a wide event have left while it has not answered once.
func (q *inquiry) wary(at tell) bool {
	return q.frail() && (!at.is.Answers() || q.p.crossing(at.is) > 0) && !q.emptied(at.was)
}

func (q *inquiry) emptied(hop route.Addr) bool {
	return q.event.Origin == 0 && q.p.bucketOf(hop).deserted >= steadyReplies/2
}

// ifSteady has the event take a change, at once or when its kind of move has proved steady. It reports whether that was at once.
func (q *inquiry) ifSteady(now route.Time, ch *change, take func(route.Time, *change)) bool {
	p := q.p
	if !q.frail() || ch.steady || ch.old.Stop.Broken() || ch.new.Stop.Broken() && !p.dim(ch) {
		take(now, ch)
		return true
	}
	t := p.aloneTrial(now, ch)
	if t != nil && !q.wary(t.first()) {
		take(now, ch)
		return true
	}
	if ch.unsteady = true; t == nil {
		p.dismiss(ch, shard.Balancing)
		return false
	}
	ch.onTrial = true
	q.prove(now, t, func(now route.Time, t *trial) {
		latest := p.triage.latest[path{ch.v, ch.key.Dest}]
		switch ch.onTrial, ch.unsteady = false, t.wavered() || t.recanted; {
		case latest != nil && latest.key.At > ch.key.At:
			p.dismiss(ch, shard.NotSpreading)
		case t.wavered():
			p.dismiss(ch, shard.Balancing)
		case !t.proven():
			p.dismiss(ch, shard.NotSpreading)
		case !q.live && !ch.placed:
			p.try(now, ch)
		case q.live && (!ch.placed || !q.traced(ch.v, ch.key.Dest)):
			ch.steady = true
			take(now, ch)
		}
	})
	return ch.steady
}

func (p *Planner) dismiss(ch *change, as shard.FateKind) {
	if !ch.placed {
		p.fate(ch.key, as, 0)
	}
}

// onTrial reports whether a path's latest change is waiting for such proof.
func (p *Planner) onTrial(v *vantage, d routeset.Dest) bool {
	ch := p.triage.latest[path{v, d}]
	return ch != nil && ch.onTrial
}

// settleIfSteady takes a reply for a move, once that has been shown to be no balancer's choice.
func (sm *sample) settleIfSteady(now route.Time, f *shard.Finding) {
	s, q := sm.s, sm.s.q
	at := tell{f.Result.TTL, sm.before.Expect(int(f.Result.TTL)), f.Result.Hop}
	if s.has(sm.dest, moved) || !q.wary(at) {
		sm.settle(now, f, moved)
		return
	}
	t := newAloneTrial(now, &change{v: s.v, key: shard.ChangeKey{Dest: sm.dest}, old: sm.before})
	if t.tells = []tell{at}; !sm.before.Crosses(at.is) {
		// Otherwise the balancer is further up, and only shifts these two.
		t.zone = route.Zone{Old: []route.Addr{at.was}, New: []route.Addr{at.is}}
	}
	finding := *f
	q.prove(now, t, func(now route.Time, t *trial) {
		switch {
		case s.closed || q.traced(s.v, sm.dest):
		case t.proven():
			sm.settle(now, &finding, moved)
		default:
			sm.settle(now, &finding, mute)
		}
	})
}

// sureAfter is how many paths must keep to a swap for it to be trusted of others.
// One may be a stale import, which keeps to the hop that the others only get by turns.
const sureAfter = 2

// prove calls then with a trial that speaks for the path: its own, or the last of those that proved the same swap.
func (q *inquiry) prove(now route.Time, t *trial, then func(route.Time, *trial)) {
	key := q.swapOf(t.changes[0].key.Dest, t.first())
	others := slices.DeleteFunc(q.p.triage.proofs[key], (*trial).failed)
	q.p.triage.proofs[key] = others
	switch open := slices.IndexFunc(others, func(o *trial) bool { return !o.over }); {
	case len(others) < sureAfter && now < q.p.triage.starved[key]:
		then(now, t)
	case len(others) < sureAfter:
		q.p.triage.proofs[key] = append(others, t)
		t.then = append(t.then, func(now route.Time) {
			if t.wavered() {
				delete(q.p.triage.proofs, key)
			} else if !t.proven() {
				q.p.triage.starved[key] = now.Add(resendAfter)
			}
			then(now, t)
		})
		q.p.begin(t)
	case open < 0:
		then(now, others[0])
	default:
		o := others[open]
		o.then = append(o.then, func(now route.Time) {
			if o.proven() && q.live || o.wavered() && q.live && now.Sub(t.began) < trialLife/4 {
				q.prove(now, t, then)
			} else {
				then(now, t) // which has proved nothing
			}
		})
	}
}

func (t *trial) failed() bool { return t.over && !t.proven() }

// first returns the first difference between the trial's two routes.
func (t *trial) first() tell {
	if len(t.tells) == 0 {
		return tell{was: t.zone.Left()[0]}
	}
	return t.tells[0]
}

// seekBalancer repeats the probe that tells a change's two routes apart, to see whether the replies keep switching.
func (p *Planner) seekBalancer(now route.Time, ch *change) {
	if t := p.aloneTrial(now, ch); t != nil {
		t.then = append(t.then, func(route.Time) { ch.unsteady = t.wavered() })
		p.begin(t)
	}
}

// aloneTrial prepares a trial of a change's first zone, or returns nil if it is all known load balancing.
func (p *Planner) aloneTrial(now route.Time, ch *change) *trial {
	zones := p.zones(ch.old, ch.new)
	if len(zones) == 0 || len(zones[0].Left()) == 0 {
		return nil
	}
	t := newAloneTrial(now, ch)
	t.zone, t.tells = zones[0], tellsOf(ch, zones[0])
	return t
}

// An alone trial needs half the replies, since the change is expected.
func newAloneTrial(now route.Time, ch *change) *trial {
	return &trial{changes: []*change{ch}, began: now, alone: true, steady: steadyReplies / 2}
}

func (p *Planner) begin(t *trial) {
	p.triage.trials = append(p.triage.trials, t)
	p.askAgain(t)
}

func (p *Planner) advanceAlone(now route.Time, t *trial) {
	open := !t.proven() && !t.recanted && t.flaps() < balancerFlaps && len(t.repeats) < 2*steadyReplies && t.silences < 2*shortRound
	switch {
	case t.waiting > 0:
	case open && (!t.wavered() || len(t.repeats) < steadyReplies) && now.Sub(t.began) < trialLife*3/4:
		p.askSoon(now, t)
	default:
		if t.over = true; t.flaps() >= balancerFlaps {
			p.balancing(t)
		}
		for _, then := range t.then {
			then(now)
		}
		t.then = nil
	}
}
