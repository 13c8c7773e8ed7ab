package plan

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

const (
	// steadyReplies in a row on the new route rule out a per-packet balancer, bar one time in a million.
	steadyReplies = 20
	// A trial that cannot finish in trialLife, for instance because its vantage point is away, does not spread.
	trialLife   = 20 * time.Second
	resendAfter = 2 * time.Second
	// memory is how long a change that did not spread may still be claimed by an event.
	memory = time.Minute
)

// triage holds the changes that no event explains yet.
type triage struct {
	inherited []*shard.Change
	trials    []*trial
	byHop     map[route.Addr]*trial
	recent    []*change
}

// trial finds out whether a zone has moved other paths, and is no load balancing.
type trial struct {
	changes []*change // the first is on trial; the others left the same hop meanwhile
	zone    route.Zone
	began   route.Time
	waiting int
	// moved counts other paths with the same change; steady counts replies from the new route.
	moved, steady int
	repeats       []repeat
	sent          route.Time
	over          bool
}

// repeat is one more probe of the path on trial.
type repeat struct {
	at    route.Time
	hop   route.Addr
	onNew bool
}

func (t *triage) remember(now route.Time, ch *change) {
	for len(t.recent) > 0 && now.Sub(t.recent[0].key.At) > memory {
		pop(&t.recent)
	}
	t.recent = append(t.recent, ch)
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
		if ch.marks.Fit([]event.Marks{t.changes[0].marks}) >= event.OneSide && (ch.v != t.changes[0].v || ch.key.Dest != t.changes[0].key.Dest) {
			t.moved++
		}
		return
	}
	t := &trial{changes: []*change{ch}, zone: zones[0], began: now}
	p.triage.trials, p.triage.byHop[hop] = append(p.triage.trials, t), t
	p.askSiblings(t, hop)
}

// askSiblings probes the paths likeliest to share the change: the nearest in the tree, any others
// through the hop, and the same destination from other vantage points.
func (p *Planner) askSiblings(t *trial, hop route.Addr) {
	ch := t.changes[0]
	var book detour.Book
	if d, ok := detour.Of(ch.old, ch.new); ok {
		book.Add(d)
	}
	ask := func(v *vantage, d routeset.Dest) bool {
		r, ok := v.Routes.Route(d, nil)
		if !ok || v.offline || v.busy[d] > 0 || !r.Crosses(hop) || v == ch.v && d == ch.key.Dest || p.outdated(v, d) {
			return false
		}
		ttl := uint8(slices.Index(r.Hops, hop) + 1)
		guess := book.Guess(r, 0, route.Silent)
		if zones := route.Diff(r, guess.Route); guess.Found && len(zones) > 0 {
			ttl = cmp.Or(tellingTTL(r, guess.Route, zones[0]), ttl)
		}
		t.check(v, d, ttl, func(f *shard.Finding) {
			hop := f.Result.Hop
			if f.Verdict == shard.Mismatch && ch.new.Crosses(hop) || !hop.Answers() && ch.new.Stop == route.Dark {
				t.moved++
				t.steady++
			}
		})
		return true
	}
	if pos, ok := ch.v.tree.Pos(ch.key.Dest); ok {
		for _, step := range []int{-1, 1} {
			for i := int(pos) + step; i >= 0 && i < ch.v.tree.Paths() && (i-int(pos))*step < 4; i += step {
				if ask(ch.v, ch.v.tree.Dest(routeset.Pos(i))) {
					break
				}
			}
		}
	}
	for _, d := range ch.v.Routes.ThroughOverlay(hop) {
		if t.waiting >= 3 {
			break
		}
		ask(ch.v, d)
	}
	if nodes := ch.v.tree.Find(hop); len(nodes) > 0 {
		lo, hi := ch.v.tree.Span(nodes[p.rng.IntN(len(nodes))])
		ask(ch.v, ch.v.tree.Dest(lo+routeset.Pos(p.rng.IntN(int(hi-lo)))))
	}
	first, others := p.rng.IntN(len(p.vantages)), 0
	for i := 0; i < len(p.vantages) && others < 2 && !hop.Local(); i++ {
		if v := p.vantages[(first+i)%len(p.vantages)]; v != ch.v && ask(v, ch.key.Dest) {
			others++
		}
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
	trials := p.triage.trials
	p.triage.trials = nil
	for _, t := range trials {
		if p.advance(now, t); !t.over {
			p.triage.trials = append(p.triage.trials, t)
		}
	}
}

func (p *Planner) advance(now route.Time, t *trial) {
	ch := t.changes[0]
	switch {
	case t.over:
	case ch.placed:
		p.end(now, t)
	case t.steady >= steadyReplies && t.moved > 0 && !t.wavered():
		// From here on only the catalog's answer ends the trial, so a zone that spreads is never dropped.
		if now.Sub(t.sent) > resendAfter {
			s := p.sighting(ch, t.zone)
			s.Near = p.aliases(append(slices.Clone(s.Leads[:min(len(s.Leads), 4)]), t.zone.Branch))
			t.sent, p.report.Sightings = now, append(p.report.Sightings, s)
		}
	case t.waiting > 0 && now.Sub(t.began) < trialLife && (t.moved == 0 || len(t.repeats) > 0 || t.waiting > 6):
	case t.flaps() >= 3:
		p.balancing(t)
		p.end(now, t)
	case t.moved == 0 || now.Sub(t.began) >= trialLife || t.wavered() && !t.repeats[len(t.repeats)-1].onNew && len(t.repeats) > 2*steadyReplies:
		p.fate(ch.key, shard.NotSpreading, 0)
		p.end(now, t)
	default:
		p.askAgain(t)
	}
}

// askAgain repeats the probe that tells the two routes apart.
func (p *Planner) askAgain(t *trial) {
	ch := t.changes[0]
	ttl := tellingTTL(ch.old, ch.new, t.zone)
	if ttl == 0 {
		// With no hop to tell them by, ask the old one a few times: any reply is a return.
		ttl = uint8(slices.Index(ch.old.Hops, t.zone.Left()[0]) + 1)
	}
	want, weight := ch.new.Expect(int(ttl)), 1
	if !want.Answers() {
		weight = 3
	}
	for range max((steadyReplies-t.steady+weight-1)/weight+1, 4) {
		t.check(ch.v, ch.key.Dest, ttl, func(f *shard.Finding) {
			hop := f.Result.Hop
			onNew := hop == want || hop.Answers() && ch.new.Crosses(hop) && hop != ch.old.Expect(int(ttl))
			if !onNew && !hop.Answers() {
				return
			}
			t.repeats = append(t.repeats, repeat{f.Result.At, hop, onNew})
			if t.steady += weight; !onNew {
				t.steady = 0
			}
		})
	}
}

func (t *trial) wavered() bool {
	return slices.ContainsFunc(t.repeats, func(r repeat) bool { return !r.onNew })
}

// flaps counts how often the replies switched. Converging routers switch once or twice; a balancer keeps on.
func (t *trial) flaps() int {
	slices.SortStableFunc(t.repeats, func(a, b repeat) int { return cmp.Compare(a.at, b.at) })
	n := 0
	for i := 1; i < len(t.repeats); i++ {
		if t.repeats[i].hop != t.repeats[i-1].hop {
			n++
		}
	}
	return n
}

func (p *Planner) balancing(t *trial) {
	ch := t.changes[0]
	hops := slices.Concat(t.zone.Old, t.zone.New)
	for _, r := range t.repeats {
		if !ch.old.Crosses(r.hop) && !ch.new.Crosses(r.hop) {
			hops = append(hops, r.hop)
		}
	}
	p.decisions.Varying = append(p.decisions.Varying, slices.DeleteFunc(hops, func(h route.Addr) bool { return !h.Answers() })...)
	for _, c := range t.changes {
		p.fate(c.key, shard.Balancing, 0)
	}
	t.changes = t.changes[:1]
}

// end closes a trial, and judges the changes that waited for it.
func (p *Planner) end(now route.Time, t *trial) {
	t.over = true
	delete(p.triage.byHop, t.zone.Left()[0])
	for _, ch := range t.changes[1:] {
		if ch.placed {
			continue
		}
		if q := p.inquiries.match(ch, nil); q != nil {
			q.adopt(now, ch)
		} else {
			p.try(now, ch)
		}
	}
}

// Assigned takes the catalog's answer to a report.
func (p *Planner) Assigned(now route.Time, r event.Report, ids []event.ID) {
	for i, s := range r.Sightings[:min(len(ids), len(r.Sightings))] {
		d, _ := p.table.DestOf(s.Dest)
		for _, t := range p.triage.trials {
			if ch := t.changes[0]; !ch.placed && ch.key == (shard.ChangeKey{VP: s.VP, Dest: d, At: s.At}) {
				p.inquiries.promised = append(p.inquiries.promised, promise{ch, ids[i], now})
			}
		}
	}
	p.keepPromises(now)
}
