package rival

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A shard checks one of an event's changed paths for an undo at most at the first pace, and at least at the second.
	// Between them, it goes through them all in undoRound.
	fastestPace, slowestPace, undoRound = time.Second / 2, 10 * time.Second, 30 * time.Second
	// lateSign is how long after its first paths moved an event may have had its first sign.
	lateSign = 30 * time.Second
	// forgetAfter is how long after its end an event still explains returning paths.
	forgetAfter = event.SettleAfter
)

// inquiry is a shard's work on one event.
type inquiry struct {
	*event.Event
	zones []zone
	// followed counts the zones that have queues in this pass, and covered the leads whose paths are in the ledger.
	followed, covered, pass int
	ranks                   map[rankID]*rank
	tallies                 map[rankID]*tally
	queues                  []*queue
	kin                     kin
	// left counts the zones of each lead, and joined holds the new hops that the pool or this shard knows of.
	left, joined map[route.Addr]int
	// detours wait for the ledger, and told holds the new hops of all that it was given.
	detours []detour.Detour
	told    map[route.Addr]int
	// untold holds the old hops of its zones that the ledger has yet to get.
	untold []route.Addr
	// tried holds the hops, old and new, of its tried zones.
	tried []route.Addr
	// changed and stayed hold, by vantage point, the verdicts that the ledger has yet to get.
	changed, stayed map[*vantage]*roaring.Bitmap
	// standings holds that of each vantage point when its waiting paths were last given their reason.
	standings     map[*vantage]int
	closed        bool
	nextUndoCheck route.Time
	// lacking is the last estimate of the paths not found yet.
	lacking   int
	estimated route.Time
}

func (p *planner) inquiryOf(id event.ID) (i int, known bool) {
	return slices.BinarySearchFunc(p.inquiries, id, func(q *inquiry, id event.ID) int { return cmp.Compare(q.ID, id) })
}

func (p *planner) Learn(_ route.Time, events []*event.Event) {
	for _, e := range events {
		i, known := p.inquiryOf(e.ID)
		if !known {
			p.inquiries = slices.Insert(p.inquiries, i, &inquiry{
				left: map[route.Addr]int{}, told: map[route.Addr]int{}, joined: map[route.Addr]int{}, standings: map[*vantage]int{},
				ranks: map[rankID]*rank{}, tallies: map[rankID]*tally{}, kin: kin{queues: map[kinQueue]*queue{}},
			})
		}
		q := p.inquiries[i]
		had := len(q.zones)
		q.Event, q.zones = e, zonesOf(e)
		for _, z := range q.zones[had:] {
			for _, hop := range z.Left {
				if q.left[hop]++; q.left[hop] == 1 {
					p.leftBy[hop], q.untold = append(p.leftBy[hop], q), append(q.untold, hop)
				}
			}
			if q.noteJoined(z); z.Tried {
				q.tried = slices.Concat(q.tried, z.Left, z.Joined)
			}
		}
	}
}

func (q *inquiry) noteJoined(z zone) {
	for _, hop := range z.Joined {
		q.joined[hop]++
	}
}

// owner returns the open event that shares most hops with a zone. It must know most of both sides or, while
// it is young, have one of the hops in a tried zone. An older event would swallow the next one near it.
func (p *planner) owner(z zone) (best *inquiry) {
	most := 0
	for _, hop := range z.Left {
		for _, q := range p.leftBy[hop] {
			left, joined := count(z.Left, q.left), count(z.Joined, q.joined)
			alike := 2*left > len(z.Left) && (2*joined > len(z.Joined) || len(z.Joined)+len(q.zones[0].Joined) == 0)
			if n := left + 2*joined; q.Status.Live() && n > most &&
				(alike || young(q.Event, p.now) && (overlap(z.Left, q.tried) || overlap(z.Joined, q.tried))) {
				best, most = q, n
			}
		}
	}
	return best
}

// explains returns the owner of a zone if it knows the detour too.
func (p *planner) explains(z zone) *inquiry {
	if q := p.owner(z); q != nil && (len(z.Joined) == 0 || count(z.Joined, q.joined) > 0) {
		return q
	}
	return nil
}

func count(hops []route.Addr, in map[route.Addr]int) (n int) {
	for _, hop := range hops {
		if in[hop] > 0 {
			n++
		}
	}
	return n
}

// returnedFrom returns the event that had moved a path off the hops that it has now joined.
func (p *planner) returnedFrom(v *vantage, c *shard.Change, z zone) *inquiry {
	for _, hop := range z.Joined {
		for _, q := range p.leftBy[hop] {
			// A large event has so many hops that one on each side proves nothing of a path that it never reported.
			if !q.Status.Live() && q.reversedBy(z) || q.reports(p, v, c.Key.Dest) && (c.Old.Stop.Broken() || count(z.Left, q.joined) > 0) {
				return q
			}
		}
	}
	return nil
}

// reversedBy reports whether a zone goes from most of the event's new hops to most of its old.
func (q *inquiry) reversedBy(z zone) bool {
	return 2*count(z.Joined, q.left) > len(z.Joined) && 2*count(z.Left, q.joined) > len(z.Left)
}

// reversesAny reports whether that is so of some event.
func (p *planner) reversesAny(z zone) bool {
	return slices.ContainsFunc(z.Joined, func(hop route.Addr) bool {
		return slices.ContainsFunc(p.leftBy[hop], func(q *inquiry) bool { return q.reversedBy(z) })
	})
}

func (q *inquiry) reports(p *planner, v *vantage, d routeset.Dest) bool {
	return q.changed[v] != nil && q.changed[v].Contains(uint32(d)) || p.state.Event(q.ID).Account(v.VantagePoint).State(d).Reported()
}

// extend tells the pool of a zone that shows more of an event.
func (p *planner) extend(q *inquiry, z zone) {
	if len(q.zones) < mostZones && (count(z.Left, q.left) < len(z.Left) || count(z.Joined, q.joined) < len(z.Joined)) {
		p.report.Sightings = append(p.report.Sightings, sighting{zone: z, Of: q.ID})
	}
	q.noteJoined(z)
}

// noteDetour tells the store of a detour with a hop that it has not had, so that an undo doubts the routes across it.
func (q *inquiry) noteDetour(c *shard.Change, z route.Zone) {
	if count(z.Joined(), q.told) == len(z.Joined()) {
		return
	}
	for _, hop := range z.Joined() {
		q.told[hop]++
	}
	d := detour.Detour{VP: c.Key.VP, Seen: 1, Before: c.Old.Hops[:z.OldAt], Old: z.Old, New: z.New, Join: z.Join}
	if d.After = c.Old.Hops[z.OldAt+len(z.Old):]; len(d.After) == 0 && c.New.Stop.Broken() {
		d.Stop, d.Code = c.New.Stop, c.New.Code
	}
	q.detours = append(q.detours, d)
}

// found takes in a path that the event has changed.
func (p *planner) found(q *inquiry, v *vantage, d routeset.Dest) {
	setAt(&q.changed, v).Add(uint32(d))
	p.noteKin(q, v, d)
}

// tend brings an event's ledger up to date, and reports whether the event may be forgotten.
func (p *planner) tend(q *inquiry) bool {
	if q.closed {
		return p.forget(q)
	}
	l, covered := p.state.Event(q.ID), q.covered
	u := shard.EventUpdate{ID: q.ID, Round: q.Round, Began: q.Began, Leads: len(q.Leads), Left: q.untold, Detours: q.detours}
	q.untold, q.detours = nil, nil
	if q.Status.Live() || l != nil && !l.Closed {
		p.relabel(q, l, &u)
		p.cover(q, &u)
	}
	for _, v := range p.vantages {
		if len(q.stayed)+len(q.changed) == 0 {
			break
		}
		// One probe does not show that the rest of a route is in place, so no path is called unchanged.
		if stayed := q.stayed[v]; stayed != nil {
			stayed.AndNot(l.Account(v.VantagePoint).In(ledger.Changed, ledger.InferredChanged))
			u.Moves = append(u.Moves, shard.Move{VP: v.Name, To: ledger.InferredUnchanged, Paths: stayed})
		}
		if changed := q.changed[v]; changed != nil {
			u.Moves = append(u.Moves, shard.Move{VP: v.Name, To: ledger.Changed, Paths: changed})
		}
	}
	clear(q.stayed)
	clear(q.changed)
	if q.closed = !q.Status.Live(); q.closed {
		u.Close, q.queues, q.kin = q.Status, nil, kin{}
	} else {
		p.fanOut(q)
		p.checkUndo(q, l)
	}
	if len(u.Moves)+len(u.Left)+len(u.Detours) > 0 || q.closed || u.Leads > covered {
		if p.now.Sub(q.estimated) >= time.Second {
			q.lacking, q.estimated = q.missing(), p.now
		}
		u.Missing = q.lacking
		p.decisions.Events = append(p.decisions.Events, u)
	}
	return false
}

func (p *planner) forget(q *inquiry) bool {
	if p.now.Sub(q.Closed) < forgetAfter {
		return false
	}
	for hop := range q.left {
		p.leftBy[hop] = slices.DeleteFunc(p.leftBy[hop], func(o *inquiry) bool { return o == q })
	}
	return true
}

// cover puts the paths across an event's new leads in its ledger, as deferred.
func (p *planner) cover(q *inquiry, u *shard.EventUpdate) {
	leads := q.Leads[q.covered:]
	if q.covered = len(q.Leads); len(leads) == 0 {
		return
	}
	for _, v := range p.vantages {
		paths := roaring.New()
		for _, l := range leads {
			paths.Or(v.Routes.Through(l.Hop))
			// These were traced off the lead before it was known to be one.
			for _, gone := range p.departed[l.Hop] {
				if gone.v == v && gone.at > q.Began.Add(-shard.EarlySighting) {
					if paths.Add(uint32(gone.dest)); gone.at >= q.Began {
						p.found(q, v, gone.dest)
					}
				}
			}
		}
		p.work += paths.GetCardinality()
		paths.AndNot(p.state.Event(q.ID).Account(v.VantagePoint).In())
		p.deferAll(v, paths, u)
	}
}

// relabel gives waiting paths their reason again, where that may have changed.
func (p *planner) relabel(q *inquiry, l *shard.EventLedger, u *shard.EventUpdate) {
	for vp, account := range l.Accounts() {
		if v := p.vantage(vp); q.standings[v] != v.standing {
			q.standings[v] = v.standing
			p.deferAll(v, account.In(ledger.Budget, ledger.Offline, ledger.Excluded), u)
		}
	}
}

func (p *planner) deferAll(v *vantage, paths *roaring.Bitmap, u *shard.EventUpdate) {
	reason, barred := ledger.Budget, roaring.New()
	if v.offline {
		reason = ledger.Offline
	}
	for d := range routeset.Dests(paths) {
		if p.excluded(p.state.Table().Addr(d)) {
			barred.Add(uint32(d))
		}
	}
	if !paths.IsEmpty() {
		u.Moves = append(u.Moves, shard.Move{VP: v.Name, To: reason, Paths: paths}, shard.Move{VP: v.Name, To: ledger.Excluded, Paths: barred})
	}
}

// checkUndo asks one changed path for a hop that it left.
func (p *planner) checkUndo(q *inquiry, l *shard.EventLedger) {
	if p.now < q.nextUndoCheck || l == nil || l.Counts.Reported() == 0 {
		return
	}
	q.nextUndoCheck = p.now.Add(min(max(undoRound/time.Duration(l.Counts.Reported()), fastestPace), slowestPace))
	rank := p.random.IntN(l.Counts.Reported())
	for vp, account := range l.Accounts() {
		if rank -= account.Counts().Reported(); rank >= 0 {
			continue
		}
		d, _ := p.any(account.In(ledger.Changed, ledger.InferredChanged))
		old, _, _ := p.state.RouteAt(vp, d, q.Began.Add(-lateSign)) // with no route, it is traced
		if v := p.vantage(vp); vp.Routes.Tracked().Contains(uint32(d)) {
			p.askOldHops(q, v, d, old.Route)
		}
		return
	}
}

// askOldHops votes for an undo if a path is back on a hop that a trace saw it leave. With no such hop, it is traced.
func (p *planner) askOldHops(q *inquiry, v *vantage, d routeset.Dest, old route.Route) {
	ttl, most, now := 0, 0, p.stored(v, d)
	for i, hop := range old.Hops {
		if q.left[hop] > most && !now.Crosses(hop) {
			ttl, most = i+1, q.left[hop]
		}
	}
	if ttl == 0 {
		p.trace(v, &v.first, task{dest: d, purpose: probe.Verify, then: func(f *shard.Finding) {
			if f != nil {
				p.report.Votes = append(p.report.Votes, vote{q.ID, f.Verdict == shard.Confirmed})
			}
		}})
		return
	}
	v.first = append(v.first, task{dest: d, purpose: probe.Verify, ttls: [3]uint8{uint8(ttl), uint8(ttl)}, then: func(f *shard.Finding) {
		if f != nil && f.Result.Hop.Answers() {
			p.report.Votes = append(p.report.Votes, vote{q.ID, f.Result.Hop == old.At(ttl)})
		}
	}})
}

func (p *planner) Report(route.Time) *lead.Report {
	p.report.Shard, p.report.Tallies = p.shard, p.tellTallies()
	encoded, _ := codec.Marshal(p.report) // plain data always encodes
	p.report = report{}
	return &lead.Report{Other: encoded}
}

// Hear takes the other shards' tallies, or sends the sightings again if the pool may have missed them. Votes are soon made afresh.
func (p *planner) Hear(_ route.Time, sent *lead.Report, news *lead.News) {
	for i := 0; news != nil && i < len(news.Other); i++ {
		p.hearTallies(news.Other[i])
	}
	var lost report
	if news == nil && codec.Unmarshal(sent.Other, &lost) == nil {
		p.report.Sightings = append(p.report.Sightings, lost.Sightings[:min(len(lost.Sightings), mostZones)]...)
	}
}
