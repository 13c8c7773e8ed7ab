package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// goesBack reports whether a change takes a path back to a route that it left lately, and which event had moved it.
// Such a change is no news, unless the route that it leaves was itself a way back.
func (p *Planner) goesBack(steps []shard.Step, ch *change) (event.ID, bool) {
	for _, step := range slices.Backward(steps) {
		switch {
		case step.Trace.At >= ch.key.At || len(step.Zones) == 0:
		case step.Fate == shard.Undo || step.Fate == shard.Correction || step.Fate == shard.NoFate || ch.key.At.Sub(step.Trace.At) > event.SettleAfter:
			return 0, false
		case p.same(step.Previous.Route, ch.new) || towards(step.Previous.Route, ch.old, ch.new):
			// The routes of a settled event are the normal ones, so leaving them is news.
			return step.Event, step.Event == 0 || p.endOf(step.Event) != event.Settled
		}
	}
	return 0, false
}

// towards reports whether a change from prev to next joins only hops that an earlier route had, and leaves none.
// A trace that measures one zone of two shows no more of a return than that.
func towards(earlier, prev, next route.Route) bool {
	joined := false
	for _, z := range route.Diff(prev, next) {
		strange := func(h route.Addr) bool { return !earlier.Crosses(h) }
		if slices.ContainsFunc(z.Joined(), strange) || slices.ContainsFunc(z.Old, func(h route.Addr) bool { return h.Answers() && !strange(h) }) {
			return false
		}
		joined = joined || len(z.Joined()) > 0
	}
	return joined && !prev.Stop.Broken() && !next.Stop.Broken()
}

// changeOf returns the change that a result shows. A path that was last traced on the detour of an undone event
// is believed to be back, so finding it on the detour still, or again, is a change although the history has none.
func (p *Planner) changeOf(v *vantage, f *shard.Finding) *shard.Change {
	before, restoring := v.restoring[f.Dest]
	if f.Change != nil || !restoring || f.Result.Trace == nil || f.Verdict != shard.Confirmed {
		return f.Change
	}
	stored, _ := v.Routes.Route(f.Dest, nil)
	if !heardFrom(f.Result.Trace, func(h route.Addr) bool { return !before.Crosses(h) }) && !stored.Stop.Broken() {
		return nil
	}
	return &shard.Change{Key: shard.ChangeKey{VP: v.Name, Dest: f.Dest, At: f.Result.At}, Old: stored, New: stored}
}

// heardFrom reports whether a trace itself measured a hop that is wanted.
func heardFrom(t *route.Trace, wanted func(route.Addr) bool) bool {
	for i, h := range t.Route.Hops {
		if h.Answers() && wanted(h) && (i >= len(t.Details) || !t.Details[i].Carried) {
			return true
		}
	}
	return false
}

// borrowed reports whether a path's old route was its first, and had the hops that it left only from other paths.
func borrowed(steps []shard.Step, ch *change) bool {
	if len(steps) == 0 || slices.ContainsFunc(steps, func(s shard.Step) bool { return len(s.Zones) > 0 && s.Trace.At < ch.key.At }) {
		return false
	}
	return !heardFrom(&steps[0].Trace, func(h route.Addr) bool { return !ch.new.Crosses(h) })
}

// reversedBy reports whether a change is the opposite of the event's.
func (q *inquiry) reversedBy(ch *change) bool {
	// The end of a loop or black hole rejoins every hop behind it, wherever the path goes next.
	return !ch.old.Stop.Broken() && ch.marks.Reversed().Fit(q.event.Causes) >= event.OneSide && ch.marks.Fit(q.event.Causes) < event.OneSide &&
		!q.keepsDetour(ch)
}

// stillShown reports whether a path's new route, seen from the one it had before the event, has the main cause.
// It then only went from or to a passing route, however like a return that looks.
func (q *inquiry) stillShown(earlier route.Route, ch *change) bool {
	fit := q.p.newChange(ch.v, ch.key, earlier, ch.new).marks.Fit(q.event.Causes[:1])
	return fit == event.Whole || fit >= event.Alike && q.slow()
}

// keepsDetour reports whether a path crosses every hop that the event's main cause joins, before a change and after it.
// A failure where the detour ends takes the path off one of its borders, as a return would.
func (q *inquiry) keepsDetour(ch *change) bool {
	kept := false
	for _, m := range q.event.Causes[0] {
		if m.Joined && m.Hop.Answers() {
			if kept = ch.old.Crosses(m.Hop) && ch.new.Crosses(m.Hop); !kept {
				break
			}
		}
	}
	return kept
}

// backOnTree reports whether a path that changed lately has come back to the route that it had for long, by whatever steps.
func (p *Planner) backOnTree(ch *change, steps []shard.Step) bool {
	pos, planted := ch.v.tree.Pos(ch.key.Dest)
	left, lately := lastChange(slices.DeleteFunc(slices.Clone(steps), func(s shard.Step) bool { return s.Trace.At >= ch.key.At }))
	if !planted || !lately || left.Fate == shard.Correction || ch.key.At.Sub(left.Trace.At) > event.SettleAfter/2 || ch.v.frozen > left.Trace.At || ch.new.Stop.Broken() {
		return false
	}
	long := ch.v.tree.Route(pos, nil)
	return p.same(long, ch.new) || towards(long, ch.old, ch.new)
}

// judgeReturn handles a change that undoes an earlier one.
func (p *Planner) judgeReturn(now route.Time, ch *change) bool {
	if ch.imported {
		return false
	}
	steps, err := p.state.History(ch.v.VantagePoint, ch.key.Dest)
	id, ok := p.goesBack(steps, ch)
	for _, m := range ch.marks.Reversed() {
		for _, q := range p.inquiries.byMark[m] {
			if !ok && q.reversedBy(ch) && slices.ContainsFunc(steps, func(s shard.Step) bool { return s.Trace.At >= q.event.Began && s.Trace.At < ch.key.At }) {
				id, ok = q.event.ID, true
			}
		}
	}
	if !ok && p.backOnTree(ch, steps) {
		ok = true
	}
	if ok && id == 0 && !ch.old.Stop.Broken() && !ch.new.Stop.Broken() {
		// A path that goes to and fro by itself may be crossing a balancer.
		p.tryAlone(now, ch)
		return true
	}
	if err != nil || !ok {
		// Hops that discovery borrowed deserve no more trust than an import.
		ch.imported, ch.ownFlow = borrowed(steps, ch), true
		return false
	}
	if q := p.inquiries.resolve(id); q != nil {
		q.returned(now, ch)
	} else {
		p.cameBack(now, ch, id)
	}
	return true
}

// judgeStraggler handles a path that is found on an event's detour just after the undo. That is no news yet,
// and a trial of it would hold up the one that shows whether the event has happened again.
func (p *Planner) judgeStraggler(ch *change) bool {
	e := p.repeats(ch)
	if e == nil || ch.key.At.Sub(e.Closed) >= event.Grace {
		return false
	}
	p.straggle(ch, e.ID)
	return true
}

// repeats returns the lately undone event whose cause a change shows in full, or nil.
func (p *Planner) repeats(ch *change) *event.Event {
	var best *event.Event
	for _, m := range ch.marks {
		for _, q := range p.inquiries.byMark[m] {
			if e := q.event; !q.live && (best == nil || e.Paths > best.Paths) && ch.marks.Fit(e.Causes) == event.Whole {
				best = e
			}
		}
	}
	return best
}

// askVeterans checks a few of the paths that an undone event moved, to see whether it has really happened again.
func (p *Planner) askVeterans(t *trial, e *event.Event) {
	const most = 6
	l := p.state.Event(e.ID)
	t.again = e.ID
	if l == nil || 8*p.cfg.Shards*l.Counts.Reported() < e.Paths {
		t.veteransStayed++ // the shards that held its paths are the ones to tell
		return
	}
	causes, asked := slices.Concat(e.Causes...), 0
	left := func(h route.Addr) bool {
		return h.Answers() && slices.ContainsFunc(causes, func(m event.Mark) bool { return m.Hop == h && !m.Joined })
	}
	for vp, account := range l.Accounts() {
		v := p.vantage(vp)
		for _, x := range p.some(account.Paths(ledger.Changed), min(most/2, most-asked)) {
			before, ok := v.restoring[routeset.Dest(x)]
			if !ok {
				before, _ = v.Routes.Route(routeset.Dest(x), nil)
			}
			if i := slices.IndexFunc(before.Hops, left); i >= 0 && !v.offline {
				asked++
				t.check(v, routeset.Dest(x), uint8(i+1), func(f *shard.Finding) {
					if hop := f.Result.Hop; hop == before.Hops[i] {
						t.veteransStayed++
					} else if hop.Answers() {
						t.veteransStayed--
					}
				})
			}
		}
	}
}

// judgeOverdue handles the first trace of a path that an event had moved by the time that it settled.
func (p *Planner) judgeOverdue(ch *change) bool {
	all := &p.inquiries
	all.settled = slices.DeleteFunc(all.settled, func(e *event.Event) bool { return ch.key.At.Sub(e.Closed) > event.SettleAfter })
	for _, e := range all.settled {
		if ch.marks.Fit(e.Causes) == event.Whole {
			ch.placed = true
			p.fate(ch.key, shard.InEvent, e.ID)
			return true
		}
	}
	return false
}

// straggle leaves a change to an undone event, and expects the path back.
func (p *Planner) straggle(ch *change, id event.ID) {
	ch.placed, ch.v.restoring[ch.key.Dest] = true, ch.old
	p.fate(ch.key, shard.InEvent, id)
}
