package plan

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// remembered is how long after its undo an event is still expected to have paths coming back.
const remembered = 5 * memory

// slot is a short name for a live inquiry. Zero is none.
type slot uint16

// inquiries holds the shard's work on events.
type inquiries struct {
	live []*inquiry
	// large holds those that had moved many paths at the last decision.
	large []*inquiry
	byID  map[event.ID]*inquiry
	slots []*inquiry
	// byMark and byLead find the inquiries whose causes have a mark, lately undone ones too, or that follow a hop.
	byMark map[event.Mark][]*inquiry
	byLead map[route.Addr][]*inquiry
	undone []*inquiry
	// settled holds the events whose paths may not all have been traced onto their new routes yet.
	settled []*event.Event
	merged  map[event.ID]event.ID
	// promised holds changes that the catalog gave to events which its local replica may not show yet.
	promised []promise
	// newest is the highest event learnt. One below it that has no inquiry closed too long ago to be remembered.
	newest event.ID
}

type promise struct {
	change *change
	id     event.ID
	at     route.Time
}

func newInquiries() inquiries {
	return inquiries{
		byID: map[event.ID]*inquiry{}, slots: []*inquiry{nil},
		byMark: map[event.Mark][]*inquiry{}, byLead: map[route.Addr][]*inquiry{}, merged: map[event.ID]event.ID{},
	}
}

// Learn takes in the events that have changed.
func (p *Planner) Learn(now route.Time, events []*event.Event) {
	p.refresh(now)
	all := &p.inquiries
	var orphans []promise
	for _, e := range events {
		p.pause()
		all.newest = max(all.newest, e.ID)
		q := all.byID[e.ID]
		ended := e.Status == event.Undone || e.Status == event.Settled
		if q != nil && e.Round != q.event.Round {
			if q.live {
				orphans = append(orphans, p.retire(now, q, e)...)
			}
			all.forget(q)
			q = nil
		}
		if l := p.state.Event(e.ID); q == nil && ended && now.Sub(e.Closed) < remembered && (l == nil || l.Round < e.Round || !l.Closed) {
			// It ended while the shard had no leader, or one that was not listening, and must still be accounted for.
			q = p.open(now, e)
		}
		if q != nil && q.live && !e.Status.Live() {
			if ended {
				q.learn(now, e)
				q.closeRecord(now)
			}
			orphans = append(orphans, p.retire(now, q, e)...)
		}
		if e.Status == event.Merged {
			all.merged[e.ID] = e.Into
		}
		if e.Status == event.Settled && now.Sub(e.Closed) < event.SettleAfter {
			all.settled = append(all.settled, e)
		}
		if e.Status.Live() {
			if q == nil || !q.live {
				q = p.open(now, e)
			}
			q.learn(now, e)
			continue
		}
		if l := p.state.Event(e.ID); l != nil && !l.Closed || q != nil && q.published {
			p.decisions.Events = append(p.decisions.Events, shard.EventUpdate{ID: e.ID, Round: e.Round, Close: e.Status, Since: earliest(e)})
		}
		if q == nil && e.Status == event.Undone && now.Sub(e.Closed) < remembered {
			q = &inquiry{p: p, event: e}
			all.byID[e.ID], all.undone = q, append(all.undone, q)
			all.index(q, nil, e.Causes)
		}
		if q != nil {
			q.published = false
		}
	}
	all.promised = append(all.promised, orphans...)
	p.keepPromises(now)
	for len(all.undone) > 0 && now.Sub(all.undone[0].event.Closed) > remembered {
		all.forget(pop(&all.undone))
	}
}

func (p *Planner) open(now route.Time, e *event.Event) *inquiry {
	all := &p.inquiries
	if old := all.byID[e.ID]; old != nil {
		all.forget(old)
	}
	q := newInquiry(p, e, now)
	if free := slices.Index(all.slots[1:], nil); free >= 0 {
		q.slot = slot(free + 1)
		all.slots[q.slot] = q
	} else if len(all.slots) <= math.MaxUint16 {
		q.slot, all.slots = slot(len(all.slots)), append(all.slots, q)
	}
	all.live, all.byID[e.ID] = append(all.live, q), q
	q.resume(now)
	return q
}

// retire ends an inquiry. If its event was merged, it returns the measured changes that the other must take over.
func (p *Planner) retire(now route.Time, q *inquiry, e *event.Event) []promise {
	all := &p.inquiries
	for _, dv := range q.deviations {
		p.fate(dv.whole.key, shard.InEvent, cmp.Or(e.Into, e.ID))
	}
	var orphans []promise
	for _, s := range q.searches {
		if s == nil {
			continue
		}
		for _, d := range s.tracedPaths() {
			stored, _ := s.v.Routes.Route(d, nil)
			measured, _ := s.v.Routes.Times(d)
			switch before := s.before[d]; {
			case e.Status == event.Settled || p.same(before, stored):
			case e.Status == event.Merged:
				ch := p.newChange(s.v, shard.ChangeKey{VP: s.v.Name, Dest: d, At: measured}, before, stored)
				orphans = append(orphans, promise{ch, e.Into, now})
			default:
				s.v.restoring[d] = before
			}
		}
		if e.Status == event.Undone {
			s.overtakeOthers(e.Closed)
		}
		s.close()
		p.pause()
	}
	all.live = slices.DeleteFunc(all.live, func(o *inquiry) bool { return o == q })
	all.slots[q.slot] = nil
	for _, lead := range q.event.Leads {
		unlist(all.byLead, lead.Hop, q)
	}
	*q = inquiry{p: p, event: q.event, published: q.published}
	if e.Status == event.Undone {
		all.index(q, q.event.Causes, e.Causes)
		q.event, all.undone = e, append(all.undone, q)
	} else {
		all.forget(q)
	}
	return orphans
}

func (all *inquiries) forget(q *inquiry) {
	if all.byID[q.event.ID] == q {
		delete(all.byID, q.event.ID)
		all.index(q, q.event.Causes, nil)
	}
}

func (all *inquiries) index(q *inquiry, was, is []event.Marks) {
	for _, m := range slices.Concat(was...) {
		unlist(all.byMark, m, q)
	}
	for _, m := range slices.Concat(is...) {
		all.byMark[m] = append(all.byMark[m], q)
	}
}

func unlist[K comparable](index map[K][]*inquiry, key K, q *inquiry) {
	if index[key] = slices.DeleteFunc(index[key], func(o *inquiry) bool { return o == q }); len(index[key]) == 0 {
		delete(index, key)
	}
}

// match returns the live inquiry whose event best explains a change, or nil. The one that had the path traced has an advantage.
func (all *inquiries) match(ch *change, via *inquiry) (*inquiry, event.Fit) {
	var viaFit event.Fit
	if via != nil && via.live && via.admits(ch.key.Dest) {
		if viaFit = ch.marks.Fit(via.event.Causes); viaFit >= max(via.event.Demands(ch.key.At), event.OneSide) {
			return via, viaFit
		}
	} else {
		via = nil
	}
	var best *inquiry
	var bestFit event.Fit
	var tried []*inquiry
	for _, m := range ch.marks {
		for _, q := range all.byMark[m] {
			if !q.live || !q.admits(ch.key.Dest) || slices.Contains(tried, q) {
				continue
			}
			// A change that only touches an event must prove steady first, or one balancer would spoil the event.
			fit, need := ch.marks.Fit(q.event.Causes), max(q.event.Demands(ch.key.At), event.OneSide)
			if tried = append(tried, q); fit >= need && (best == nil || cmp.Or(cmp.Compare(fit, bestFit), cmp.Compare(q.event.Origin, best.event.Origin), q.event.Paths-best.event.Paths) > 0) {
				best, bestFit = q, fit
			}
		}
	}
	if best != nil {
		return best, bestFit
	}
	for _, m := range ch.marks {
		for _, q := range all.byLead[m.Hop] {
			// The cause leaves out what only a few of the changes show, such as the small links of a failed router.
			if s := q.existing(ch.v); s != nil && m.Joined == q.isHole(m.Hop) && q.admits(ch.key.Dest) && q.failed(m.Hop) && s.likelihood(ch.key.Dest) > 0.5 {
				return q, event.Touches
			}
		}
	}
	if via != nil && via.expects(ch, viaFit) {
		return via, viaFit
	}
	for _, q := range all.large {
		// While routers converge, a path may pass through routes that look like nothing else.
		if s := q.existing(ch.v); s != nil && q.live && q.event.Origin == 0 && q.event.Began <= ch.key.At && ch.key.At < q.horizon() && s.likelihood(ch.key.Dest) > 0.5 && q.shownBy(ch) {
			return q, event.NoFit
		}
	}
	if i := slices.IndexFunc(all.live, func(q *inquiry) bool { return q.knockOn(ch) }); i >= 0 {
		return all.live[i], event.NoFit
	}
	return nil, event.NoFit
}

// expects reports whether a change is the event's, given that its own search had the path traced.
// The likelier the path, the less the change need look like the others.
func (q *inquiry) expects(ch *change, fit event.Fit) bool {
	young, d := ch.key.At < q.horizon(), ch.key.Dest
	switch {
	case q.event.Origin != 0 && q.notes.dests[d].moved && q.nearby(ch) && (young || !q.p.corrects(ch)):
		return true
	case q.event.Origin != 0 && q.notes.movedDests >= patterned && q.nearby(ch) && ch.key.At.Sub(q.event.Began) < 2*memory:
		// A failure inside an AS has other paths come in by another border.
		return !q.p.corrects(ch)
	case q.p.corrects(ch), q.eclipsed(ch.v) && fit < event.OneSide:
		return false
	case q.sideEffect(ch), q.shownBy(ch) && (q.search(ch.v).likelihood(d) > 0.3 || young && fit > event.NoFit):
		return true
	}
	// It joined the same new link, or left another link of a router that has failed.
	return slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
		return m.Joined && q.drewOnto(m.Hop) && 4*int(q.hops[m.Hop].joined) >= q.lessons || !m.Joined && young && slices.Contains(q.beside, m.Hop)
	})
}

// knows reports whether a change is like that of an event which is live, or was lately undone.
func (all *inquiries) knows(ch *change) bool {
	return slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
		return slices.ContainsFunc(all.byMark[m], func(q *inquiry) bool { return ch.marks.Fit(q.event.Causes) >= event.OneSide })
	})
}

// shownElsewhere reports whether a change has the whole cause of a live event of another origin.
// That event has taken its siblings, so none is left to bear it out.
func (all *inquiries) shownElsewhere(ch *change) bool {
	return slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
		return slices.ContainsFunc(all.byMark[m], func(q *inquiry) bool {
			return q.live && !q.admits(ch.key.Dest) && q.event.Paths > leadFloor && q.failed(m.Hop) && ch.marks.Fit(q.event.Causes[:1]) == event.Whole
		})
	})
}

// resolve returns the inquiry of an event, or of the one it was merged into, or nil.
func (all *inquiries) resolve(id event.ID) *inquiry {
	for into, ok := all.merged[id]; ok; into, ok = all.merged[id] {
		id = into
	}
	return all.byID[id]
}

func (p *Planner) keepPromises(now route.Time) {
	all := &p.inquiries
	all.promised = slices.DeleteFunc(all.promised, func(pr promise) bool {
		switch q := all.resolve(pr.id); {
		case pr.change.placed:
		case q != nil && q.live:
			q.adopt(now, pr.change)
		case now.Sub(pr.at) < resendAfter/2:
			return false
		case q != nil && q.reversedBy(pr.change):
			q.returned(now, pr.change)
		case q != nil || pr.id <= all.newest:
			p.straggle(pr.change, pr.id)
		}
		return true
	})
}
