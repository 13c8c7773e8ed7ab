package plan

import (
	"maps"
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
	// balancerFlaps are more switches than converging routers make.
	balancerFlaps = 3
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
	// varied holds when two hops were last seen to take turns, by the lesser of them.
	varied    map[route.Addr]route.Time
	inherited []*shard.Change
	trials    []*trial
	// proofs holds the alone trials of each swap that have not failed.
	proofs map[swap][]*trial
	// starved holds until when a swap is not tried again, after a trial that drew too few replies.
	starved map[swap]route.Time
	byHop   map[route.Addr]*trial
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
	tells   []tell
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
	// kinStayed counts those to its own that stayed.
	kinStayed int
	repeats   []repeat
	sent      route.Time
	// again is the undone event that the change seems to repeat, and veteransStayed how many more of its paths stayed than moved.
	again          event.ID
	veteransStayed int
	// witnesses are probed again when the siblings are split. One that is back on its old hop has recanted.
	witnesses          []witness
	examined, recanted bool
	// outvoted says that the change looks like a stale import, unless nearly all paths have left the hop.
	outvoted bool
	// swamped says that the new hop has too few replies to prove anything, and that the old one is gone.
	swamped bool
	// split says that some sibling stayed.
	split bool
	// repeating counts the repeats of an open round that have had no reply. silences counts those of the rounds that are
	// over, muffled the rounds with many such, and voids those with nothing else.
	repeating, silences, muffled, voids int
	// rested is what muffled was at lastAsked.
	rested    int
	lastAsked route.Time
	// An alone trial asks no siblings. It only looks for a balancer, and then calls those who wait for it.
	then        []func(now route.Time)
	alone, over bool
	// passed says that it has given up its first tell, where the new route has a balancer.
	passed bool
}

// repeat is one more probe of the path on trial.
type repeat struct {
	at    route.Time
	ttl   uint8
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
	if p.endsLoneSilence(ch) {
		p.fate(ch.key, shard.NotSpreading, 0)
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
	t := &trial{changes: []*change{ch}, zone: zones[0], tells: tellsOf(ch, zones[0]), began: now, outvoted: p.outvoted(ch, zones[0])}
	if p.inquiries.shownElsewhere(ch) {
		t.outvoted = false
		t.moved = t.needs()
	}
	if id, _ := p.table.HopID(hop); t.outvoted && !ch.v.heard.has(id) {
		p.fate(ch.key, shard.NotSpreading, 0)
		return
	}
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

// check probes a TTL until it answers, three times at most.
func (t *trial) check(v *vantage, d routeset.Dest, ttl uint8, got func(*shard.Finding)) {
	t.ask(v, d, [3]uint8{ttl, ttl, ttl}, route.Silent, func(f *shard.Finding) {
		if f != nil {
			got(f)
		}
	})
}

// ask orders a check for the trial. The finding is nil if none came.
func (t *trial) ask(v *vantage, d routeset.Dest, ttls [3]uint8, responder route.Addr, got func(*shard.Finding)) {
	t.waiting++
	v.urgent = append(v.urgent, task{
		kind: probe.Check, purpose: probe.Triage, ttls: ttls,
		job: job{dest: d, responder: responder, done: func(_ route.Time, f *shard.Finding) {
			t.waiting--
			got(f)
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
	maps.DeleteFunc(p.triage.starved, func(_ swap, until route.Time) bool { return until < now })
	maps.DeleteFunc(p.triage.proofs, func(_ swap, ts []*trial) bool { return len(ts) == 0 || now.Sub(ts[0].began) > memory })
	for _, c := range p.state.Undecided() {
		reported := func(t *trial) bool { return t.sent != 0 && t.changes[0].key == c.Key }
		if now.Sub(max(c.Key.At, p.start)) > trialLife+2*resendAfter && !slices.ContainsFunc(p.triage.trials, reported) {
			p.fate(c.Key, shard.NotSpreading, 0)
		}
	}
}

func (p *Planner) advance(now route.Time, t *trial) {
	ch := t.changes[0]
	p.passBalancer(t)
	switch p.noteSwamped(t); {
	case t.over:
	case t.alone:
		p.advanceAlone(now, t)
	case ch.placed:
		p.end(now, t)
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
	case t.proven() && t.spreads() && (t.wide() || t.waiting == 0 || t.sent != 0):
		// From here on only the catalog's answer ends the trial, so a zone that spreads is never dropped.
		if ch.steady = true; now.Sub(t.sent) > resendAfter {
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
	case t.flaps() >= balancerFlaps:
		p.balancing(t)
		p.end(now, t)
	case t.wavered() && t.flaps() > 0 && len(t.repeats) < 2*steadyReplies && now.Sub(t.began) < trialLife:
		p.askAgain(t)
	case !t.spreads() || t.silences >= maxSilences || now.Sub(t.began) >= trialLife || t.wavered() && !t.repeats[len(t.repeats)-1].onNew && len(t.repeats) > 2*steadyReplies:
		p.fate(ch.key, shard.NotSpreading, 0)
		p.end(now, t)
	default:
		p.askSoon(now, t)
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
			q.ifSteady(now, ch, q.adopt)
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
