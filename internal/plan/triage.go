package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

const (
	// steadyReplies in a row on the new route rule out a per-packet balancer, bar one time in ten million.
	steadyReplies = 24
	// A trial that cannot finish in trialLife, for instance because its vantage point is away, does not spread.
	trialLife   = 16 * time.Second
	resendAfter = 2 * time.Second
	// firstLeads is the most that an event starts with.
	firstLeads = 6
	// memory is how long a change that did not spread may still be claimed by an event.
	memory = time.Minute
)

// triage holds the changes that no event explains yet.
type triage struct {
	// varied holds when two hops were first seen to take turns, by the lesser of them.
	varied    map[route.Addr]route.Time
	inherited []*shard.Change
	trials    []*trial
	byHop     map[route.Addr]*trial
	// recent holds all the changes of the last minute, and latest the newest of each path.
	recent []*change
	swept  route.Time
	latest map[path]*change
}

type path struct {
	v    *vantage
	dest routeset.Dest
}

// trial finds out whether a zone has moved other paths, and is no load balancing.
type trial struct {
	changes []*change // the first is on trial; the others left the same hop meanwhile
	zone    route.Zone
	began   route.Time
	waiting int
	// moved counts other paths with the same change; steady counts replies from the new route.
	moved, steady int
	// stayed counts the other paths that are still on their stored route.
	stayed int
	// rounds counts the times that siblings were asked, and asked who was.
	rounds int
	asked  []path
	// Of the paths through the hop that were drawn at random, so many moved.
	drawn, drawnMoved int
	// Of the paths to other origin ASes, so many moved and stayed.
	foreignMoved, foreignStayed int
	repeats                     []repeat
	sent                        route.Time
	// again is the undone event that the change seems to repeat, and veteransStayed how many more of its paths stayed than moved.
	again          event.ID
	veteransStayed int
	// witnesses are probed again when the siblings are split. One that is back on its old hop has recanted.
	witnesses          []witness
	examined, recanted bool
	// split says that some sibling stayed.
	split bool
	// silences counts the repeats that went unanswered.
	silences int
	resting  route.Time
	rested   bool
	// An alone trial asks no siblings. It needs no verdict, unless the change is to join like if it is steady.
	like        *inquiry
	alone, over bool
}

// repeat is one more probe of the path on trial.
type repeat struct {
	at    route.Time
	hop   route.Addr
	onNew bool
}

func (t *triage) remember(now route.Time, ch *change) {
	for len(t.recent) > 0 && now.Sub(t.recent[0].key.At) > memory {
		old := pop(&t.recent)
		old.earlier = nil
		if t.latest[path{old.v, old.key.Dest}] == old {
			delete(t.latest, path{old.v, old.key.Dest})
		}
	}
	ch.earlier = t.latest[path{ch.v, ch.key.Dest}]
	t.recent, t.latest[path{ch.v, ch.key.Dest}] = append(t.recent, ch), ch
}

// try puts a change on trial, or has it wait for the trial of its zone.
func (p *Planner) try(now route.Time, ch *change) {
	zones := p.zones(ch.old, ch.new)
	if len(zones) == 0 || len(zones[0].Left()) == 0 {
		p.fate(ch.key, shard.Balancing, 0)
		return
	}
	hop := zones[0].Left()[0]
	if t := p.triage.byHop[hop]; t != nil && !hop.Local() {
		t.changes = append(t.changes, ch)
		if fit := ch.marks.Fit([]event.Marks{t.changes[0].marks}); (fit == event.Whole || fit >= event.OneSide && ch.key.Dest == t.changes[0].key.Dest) && (ch.v != t.changes[0].v || ch.key.Dest != t.changes[0].key.Dest) {
			t.moved++
			t.count(p, ch.key.Dest, true)
		}
		return
	}
	t := &trial{changes: []*change{ch}, zone: zones[0], began: now}
	p.triage.trials, p.triage.byHop[hop] = append(p.triage.trials, t), t
	if e := p.repeats(ch); e != nil {
		p.askVeterans(t, e)
	}
	p.askSiblings(t, hop)
}

// tryAlone rules that a change is a return, and repeats its probe only to learn of a balancer.
func (p *Planner) tryAlone(now route.Time, ch *change) {
	ch.placed, ch.back = true, true
	p.fate(ch.key, shard.Undo, 0)
	p.seekBalancer(now, ch)
}

// tryFor gives a change to an event if its probe keeps drawing the new hop.
func (p *Planner) tryFor(now route.Time, ch *change, q *inquiry) {
	if t := p.seekBalancer(now, ch); t != nil {
		t.like, ch.unsteady = q, true
	} else {
		q.adopt(now, ch)
	}
}

// seekBalancer repeats the probe that tells a change's two routes apart, to see whether the replies keep switching.
func (p *Planner) seekBalancer(now route.Time, ch *change) *trial {
	zones := p.zones(ch.old, ch.new)
	if len(zones) == 0 || len(zones[0].Left()) == 0 {
		return nil
	}
	t := &trial{changes: []*change{ch}, zone: zones[0], began: now, alone: true, steady: steadyReplies / 2}
	p.triage.trials = append(p.triage.trials, t)
	p.askAgain(t)
	return t
}

// conclude ends an alone trial.
func (p *Planner) conclude(now route.Time, t *trial) {
	ch := t.changes[0]
	if t.flaps() >= 3 {
		p.balancing(t)
	}
	switch ch.unsteady = t.wavered(); {
	case t.like == nil:
	case ch.unsteady:
		p.fate(ch.key, shard.Balancing, 0)
	case t.like.live && !ch.placed:
		t.like.adopt(now, ch)
	case !ch.placed:
		p.try(now, ch)
	}
}

func (t *trial) check(v *vantage, d routeset.Dest, ttl uint8, got func(*shard.Finding)) {
	t.waiting++
	v.urgent = append(v.urgent, task{
		kind: probe.Check, purpose: probe.Triage, ttls: [3]uint8{ttl, ttl, ttl},
		job: job{dest: d, done: func(_ route.Time, f *shard.Finding) {
			if t.waiting--; f != nil {
				got(f)
			}
		}},
	})
}

func (p *Planner) runTriage(now route.Time) {
	for _, c := range p.triage.inherited {
		p.judge(now, p.vantage(p.state.VP(c.Key.VP)), c, nil)
	}
	p.triage.inherited = nil
	p.sweep(now)
	trials := p.triage.trials
	p.triage.trials = nil
	for _, t := range trials {
		if p.advance(now, t); !t.over {
			p.triage.trials = append(p.triage.trials, t)
		}
	}
}

// sweep rules on the changes that have waited too long behind other trials.
func (p *Planner) sweep(now route.Time) {
	if now.Sub(p.triage.swept) < resendAfter {
		return
	}
	p.triage.swept = now
	for _, c := range p.state.Undecided() {
		reported := func(t *trial) bool { return t.sent != 0 && t.changes[0].key == c.Key }
		if now.Sub(max(c.Key.At, p.start)) > trialLife+2*resendAfter && !slices.ContainsFunc(p.triage.trials, reported) {
			p.fate(c.Key, shard.NotSpreading, 0)
		}
	}
}

func (p *Planner) advance(now route.Time, t *trial) {
	ch := t.changes[0]
	switch {
	case t.over:
	case t.alone:
		if t.over = t.waiting == 0; t.over {
			p.conclude(now, t)
		}
	case ch.placed:
		p.end(now, t)
	case t.steady >= steadyReplies && t.silences >= 3 && !t.rested && now.Sub(t.began) < trialLife:
		p.rest(now, t)
	case t.recanted && t.sent == 0:
		p.fate(ch.key, shard.NotSpreading, 0)
		t.moved = 0
		p.end(now, t)
	case t.split && !t.examined && t.rounds > 1 && t.spreads():
		t.crossExamine()
	case t.examined && t.waiting > 0 && t.sent == 0 && now.Sub(t.began) < trialLife:
	case p.otherFlow(t):
		for _, c := range t.changes {
			if c.imported && !c.ownFlow {
				c.placed = true
				p.fate(c.key, shard.Correction, 0)
			}
		}
		p.end(now, t)
	case t.steady >= steadyReplies && t.spreads() && !t.wavered() && (t.wide() || t.waiting == 0 || t.sent != 0):
		// From here on only the catalog's answer ends the trial, so a zone that spreads is never dropped.
		if now.Sub(t.sent) > resendAfter {
			s := p.sighting(ch, t.zone)
			s.Wide, s.Size = t.wide(), t.size(p)
			s.Leads, s.Hole = p.leadsOf(t.zone, s.Size, firstLeads), p.holeOf(ch, t.zone, s.Size)
			if t.veteransStayed > 0 {
				s.Unlike = t.again
			}
			s.Near = p.aliases(append(t.zone.Left()[:min(len(t.zone.Left()), 4)], t.zone.Branch))
			t.sent, p.report.Sightings = now, append(p.report.Sightings, s)
		}
	case t.moved > 0 && t.rounds == 1:
		p.askSiblings(t, t.zone.Left()[0])
		if t.moved > 1 {
			p.askAgain(t)
		}
	case t.waiting > 0 && now.Sub(t.began) < trialLife:
	case t.flaps() >= 3:
		p.balancing(t)
		p.end(now, t)
	case t.wavered() && t.flaps() > 0 && len(t.repeats) < 2*steadyReplies && now.Sub(t.began) < trialLife:
		p.askAgain(t)
	case !t.spreads() || now.Sub(t.began) >= trialLife || t.wavered() && !t.repeats[len(t.repeats)-1].onNew && len(t.repeats) > 2*steadyReplies:
		p.fate(ch.key, shard.NotSpreading, 0)
		p.end(now, t)
	default:
		p.askAgain(t)
	}
}

// end closes a trial, and judges the changes that waited for it.
func (p *Planner) end(now route.Time, t *trial) {
	t.over = true
	delete(p.triage.byHop, t.zone.Left()[0])
	for _, ch := range t.changes[1:] {
		if ch.placed {
			continue
		}
		switch q, _ := p.inquiries.match(ch, nil); {
		case q != nil:
			q.adopt(now, ch)
		case !t.spreads() || now.Sub(ch.key.At) > trialLife/2:
			p.fate(ch.key, shard.NotSpreading, 0)
		default:
			p.try(now, ch)
		}
	}
}

// Assigned takes the catalog's answer to a report.
func (p *Planner) Assigned(now route.Time, r event.Report, ids []event.ID) {
	for i, s := range r.Sightings[:min(len(ids), len(r.Sightings))] {
		d, _ := p.table.DestOf(s.Dest)
		for _, t := range p.triage.trials {
			if ch := t.changes[0]; !ch.placed && ch.key.VP == s.VP && ch.key.Dest == d && ch.since == s.At {
				p.inquiries.promised = append(p.inquiries.promised, promise{ch, ids[i], now})
			}
		}
	}
	p.keepPromises(now)
}
