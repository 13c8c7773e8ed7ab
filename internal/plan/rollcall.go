package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// Most events take every path off some hop, and once that is shown nothing else about a path that crossed it matters.
// A search's samples cannot show it: they are picked for what they teach, and aimed at whatever hop has replies to spare.
// A roll call asks the hop itself, on paths drawn evenly from all that crossed it. One answer from it ends the call.

const (
	// Leads with fewer of the shard's paths than rollFloor are left to the search.
	rollFloor = 64
	rollEvery = 200 * time.Millisecond
	// maxAsked bounds a call whose probes draw silence.
	maxAsked = 400
	// maxCounts bounds the calls that a shard tells the others of.
	maxCounts = 16
	// A hop that has used up its allowance still gets this share of the cap. If a failure only swaps one address of a
	// router for another, that router is the one witness, and a few dozen replies settle a million paths.
	pressShare = 0.25
)

// rollCall is the state of one lead's call.
type rollCall struct {
	hop route.Addr
	// absent counts the paths on which another hop has answered since this one last did, at heard.
	absent int
	heard  route.Time
	// asked counts the probes since then, and waiting those under way.
	asked, waiting int
}

// roll is an inquiry's calls, the busiest lead first.
type roll struct {
	calls []*rollCall
	byHop map[route.Addr]*rollCall
	// next is when more probes may go out, and pressAt when one may go beyond an allowance.
	next, pressAt route.Time
}

// enlist opens a call for a new lead.
func (q *inquiry) enlist(lead event.Lead) {
	r, p := &q.roll, q.p
	if lead.Hole || lead.Only != "" || p.crossing(lead.Hop) < rollFloor || !p.uses(callRoll) {
		return
	}
	if r.byHop == nil {
		r.byHop = map[route.Addr]*rollCall{}
	}
	c := &rollCall{hop: lead.Hop}
	r.calls, r.byHop[lead.Hop] = append(r.calls, c), c
	slices.SortStableFunc(r.calls, func(a, b *rollCall) int { return cmp.Compare(p.crossing(b.hop), p.crossing(a.hop)) })
}

// quorum returns how many paths must be absent. The more cross the hop, the more it takes.
func (q *inquiry) quorum(c *rollCall) int {
	return int(4 * math.Log2(float64(q.p.crossing(c.hop))))
}

// empty reports whether a lead has lost all its paths. Where a router rations its replies each shard gets only a few,
// so the others' count too. An answer in any shard overrules them all.
func (q *inquiry) empty(hop route.Addr) bool {
	c := q.roll.byHop[hop]
	if c == nil || c.absent == 0 {
		return false
	}
	absent := c.absent
	if i := slices.IndexFunc(q.event.Counts, func(n event.Count) bool { return n.Hop == hop }); i >= 0 {
		if q.event.Counts[i].Present > 0 {
			return false
		}
		absent = max(absent, q.event.Counts[i].Absent*2/3)
	}
	return absent >= q.quorum(c)
}

// present reports whether a lead still answers in this shard.
func (q *inquiry) present(hop route.Addr) bool {
	c := q.roll.byHop[hop]
	return c != nil && c.heard != 0 && c.absent < q.quorum(c)
}

func (q *inquiry) hasEmptyLead() bool {
	return slices.ContainsFunc(q.roll.calls, func(c *rollCall) bool { return q.empty(c.hop) })
}

// heardLead takes in any reply from a hop that an event follows.
func (p *Planner) heardLead(now, at route.Time, hop route.Addr) {
	for _, q := range p.inquiries.byLead[hop] {
		if c := q.roll.byHop[hop]; c != nil && at > q.event.Began {
			if q.empty(hop) {
				q.touch(now)
			}
			c.absent, c.asked, c.heard = 0, 0, max(c.heard, at)
		}
	}
}

// callRoll sends the next probes. A call that has been answered begins again for as long as routers may be converging.
func (q *inquiry) callRoll(now route.Time) {
	r, age := &q.roll, now.Sub(q.event.Began)
	if now < r.next || len(r.calls) == 0 || q.dark() || q.event.Origin != 0 && q.size() < rollFloor || q.ebbing(now) {
		return
	}
	r.next = now.Add(max(rollEvery, now.Sub(q.surprised)/8))
	for _, c := range r.calls {
		resting := c.heard != 0 && c.absent == 0 && (c.heard > q.horizon() || now.Sub(c.heard) < max(age/4, time.Second/2))
		if resting || c.asked >= maxAsked || c.absent >= q.quorum(c) || q.p.spent() {
			continue
		}
		if n := min(3+3*c.absent, q.quorum(c)+2-c.absent) - c.waiting; n > 0 {
			q.ask(now, c, n)
		}
	}
}

// ask probes a hop on up to n paths, each as likely to be drawn as any other that crossed it.
func (q *inquiry) ask(now route.Time, c *rollCall, n int) {
	p := q.p
	ranks := make([]int, n)
	for i := range ranks {
		ranks[i] = p.rng.IntN(max(p.crossing(c.hop), 1))
	}
	slices.Sort(ranks)
	passed := 0
	for _, v := range p.vantages {
		nodes := v.tree.Find(c.hop)
		for _, node := range nodes {
			lo, hi := v.tree.Span(node)
			for ; len(ranks) > 0 && ranks[0] < passed+int(hi-lo); ranks = ranks[1:] {
				q.askOn(now, c, v, lo+routeset.Pos(ranks[0]-passed))
			}
			passed += int(hi - lo)
		}
		p.work += uint64(20 + len(nodes))
	}
}

func (q *inquiry) askOn(now route.Time, c *rollCall, v *vantage, pos routeset.Pos) {
	s, d := q.existing(v), v.tree.Dest(pos)
	if s == nil || v.offline || v.busy[d] > 0 || len(v.urgent) > v.budget/4 {
		return
	}
	before, sure := q.before(v, d, nil)
	ttl := uint8(slices.Index(before.Hops, c.hop) + 1)
	if o := q.p.owner(v, d); !sure || ttl == 0 || o != nil && o != q {
		c.asked++
		return
	}
	sm := &sample{s: s, dest: d, before: before, guess: q.guess(before, 0, route.Silent), asked: true}
	sm.pick = pick{pos: pos, chance: max(s.likelihood(d), 0.1)}
	sm.shot = shot{ttls: [3]uint8{ttl}, best: ttl, responder: cmp.Or(sm.guess.Route.Expect(int(ttl)), c.hop)}
	if zones := route.Diff(before, sm.guess.Route); sm.guess.Found && len(zones) > 0 && !sm.guess.Route.Expect(int(ttl)).Answers() {
		// A router that never answers has taken the hop's place, so its silence is followed up further on.
		sm.shot.ttls[1] = tellingTTL(before, sm.guess.Route, zones[0])
	}
	if !q.mayAim(now, pressing, sm.shot.responder) && (q.empty(c.hop) || !q.mayPress(now, sm.shot.responder)) {
		return
	}
	c.asked, c.waiting = c.asked+1, c.waiting+1
	_, traced := s.before[d]
	done := func(now route.Time, f *shard.Finding) {
		if c.waiting--; f == nil || s.closed || !f.Result.Hop.Answers() {
			return
		}
		if hop := f.Result.Hop; hop != c.hop && f.Result.At > c.heard && hop != before.Expect(int(f.Result.TTL)) && (traced || f.Verdict == shard.Mismatch || !before.Crosses(hop)) {
			if c.absent++; q.empty(c.hop) {
				q.touch(now)
			}
		}
		sm.checked(now, f)
	}
	v.urgent = append(v.urgent, task{kind: probe.Check, purpose: probe.Reach, ttls: sm.shot.ttls, job: job{dest: d, responder: sm.shot.responder, done: done}})
}

// mayPress spends one probe beyond the allowance of a hop that rations its replies.
func (q *inquiry) mayPress(now route.Time, hop route.Addr) bool {
	r, p := &q.roll, q.p
	if now < r.pressAt || !p.rations(hop) {
		return false
	}
	r.pressAt = max(r.pressAt, now.Add(-rollEvery)).Add(time.Duration(float32(time.Second) / (pressShare * p.throttle.limit)))
	return true
}

// counts returns the state of the busiest calls, for the other shards.
func (q *inquiry) counts() (counts []event.Count) {
	for _, c := range q.roll.calls {
		switch {
		case len(counts) == maxCounts:
		case c.absent >= 3 || c.absent > 0 && c.heard == 0:
			counts = append(counts, event.Count{Hop: c.hop, Absent: min(c.absent, q.quorum(c))})
		case c.heard != 0 && slices.ContainsFunc(q.event.Counts, func(n event.Count) bool { return n.Hop == c.hop && n.Absent > 0 }):
			counts = append(counts, event.Count{Hop: c.hop, Present: 1})
		}
	}
	return counts
}
