package rival

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A path's probe comes before spare work if its chance of a change is likely, and is not sent unless it is possible.
	likely, possible = 0.05, 0.002
	// sure is the chance above which one mismatch is taken for a change. No balancer gives so many.
	sure = 0.7
	// proven is after how many hits, which traces have not belied, a likely path's mismatch is taken for one too.
	proven = 30
	// sortEvery is how often a vantage point's queues are weighed again, or if that is longer, sortEach for each.
	sortEvery, sortEach = 200 * time.Millisecond, 500 * time.Microsecond
	// searchLife is the age of an event at which its ranks that have found nothing are given up.
	searchLife = 2 * time.Minute
)

// passes are the ages of an event at which paths that had stayed are probed again, since routers take time to converge.
var passes = []time.Duration{8 * time.Second, 20 * time.Second, 35 * time.Second, 70 * time.Second}

// fanOut makes queues for an event's new zones, and at each pass for all.
func (p *planner) fanOut(q *inquiry) {
	if !p.fansOut {
		return
	}
	for q.pass < len(passes) && p.now.Sub(q.Began) >= passes[q.pass] {
		q.pass++
		p.startOver(q)
	}
	p.queueKin(q)
	if q.followed == len(q.zones) {
		return
	}
	var ranks []*rank
	add := func(crossed, hops []route.Addr, share float64) {
		if r := q.newRank(crossed, hops, share); q.ranks[r.id] == nil {
			q.ranks[r.id], ranks = r, append(ranks, r)
		}
	}
	for _, z := range q.zones[q.followed:] {
		for i := range z.Left {
			add(z.Left[i:i+1], z.Left[i:i+1], 1/float64(len(z.Left)+1))
		}
		if len(z.Left) > 0 {
			add(z.Left, z.Left, sure/2)
			add(z.whole(), z.Left, sure)
		}
	}
	q.followed = len(q.zones)
	for _, r := range q.ranks {
		if len(r.hops) > 0 {
			r.share = max(r.share, float64(q.left[r.hops[0]]-1)/float64(len(q.zones)))
		}
	}
	for _, v := range p.vantages {
		for _, r := range ranks {
			// The last hops are crossed by fewest.
			if v.Routes.Count(r.crossed[len(r.crossed)-1]) > 0 && v.Routes.Count(r.crossed[0]) > 0 {
				v.enqueue(&queue{rank: r, q: q})
			}
		}
	}
	p.work += uint64(len(ranks) * len(p.vantages))
}

// startOver has the queues made afresh.
func (p *planner) startOver(q *inquiry) {
	p.startKinOver(&q.kin)
	for _, old := range q.queues {
		old.paths = roaring.New()
	}
	q.followed, q.queues = 0, nil
	clear(q.ranks)
	maps.DeleteFunc(q.tallies, func(id rankID, _ *tally) bool { return id.Pass < q.pass })
}

// missing is a rough estimate, since a path may be in several queues.
func (q *inquiry) missing() int {
	q.queues = slices.DeleteFunc(q.queues, func(own *queue) bool { return own.dropped })
	expected := map[*rank]float64{}
	most := 0.0
	for _, own := range q.queues {
		if own.paths != nil && own.all.Hits > 0 {
			expected[own.rank] += own.chance() * float64(own.paths.GetCardinality())
			most = max(most, expected[own.rank])
		}
	}
	return int(most)
}

// turn is a queue, with its chance when it was put in its place.
type turn struct {
	chance float64
	*queue
}

func likelier(a, b turn) int { return cmp.Compare(b.chance, a.chance) }

func (v *vantage) enqueue(own *queue) {
	v.arrived, own.q.queues = append(v.arrived, turn{own.chance(), own}), append(own.q.queues, own)
}

// rank puts a vantage point's likeliest queues first, and gives up on the hopeless.
func (p *planner) rank(v *vantage) {
	v.turnOfQueue = 0
	if p.now.Sub(v.ranked) >= max(sortEvery, time.Duration(len(v.queues))*sortEach) {
		for i := range v.queues {
			t := &v.queues[i]
			t.chance = t.queue.chance()
			if t.q.closed || t.chance < possible || t.all.Hits == 0 && p.now.Sub(t.q.Began) > searchLife {
				t.paths = roaring.New()
			}
			if t.dropped = t.done() && t.out == 0; t.dropped {
				t.queue = nil
			}
		}
		v.ranked, v.queues = p.now, slices.DeleteFunc(v.queues, func(t turn) bool { return t.queue == nil })
		slices.SortFunc(v.queues, likelier)
	}
	slices.SortFunc(v.arrived, likelier)
	old := len(v.queues)
	v.queues = append(v.queues, v.arrived...)
	for i, t := range slices.Backward(v.arrived) {
		at, _ := slices.BinarySearchFunc(v.queues[:old], t, likelier)
		copy(v.queues[at+i+1:], v.queues[at:old])
		v.queues[at+i], old = t, at
	}
	v.arrived = nil
}

// candidate returns the probe for the likeliest path, if its chance is at least so much.
func (p *planner) candidate(v *vantage, least float64) (task, bool) {
	for ; v.turnOfQueue < len(v.queues) && v.queues[v.turnOfQueue].chance >= least; v.turnOfQueue++ {
		own, was := v.queues[v.turnOfQueue].queue, v.queues[v.turnOfQueue].chance
		for own.resting <= p.now && !own.done() && own.open() && own.chance() >= min(was/2, likely) {
			if t, ok := p.draw(v, own); ok {
				return t, true
			}
		}
	}
	return task{}, false
}

// draw takes a path from a queue, and returns its probe if it needs one.
func (p *planner) draw(v *vantage, own *queue) (task, bool) {
	if own.paths == nil {
		for _, hop := range slices.Backward(own.crossed) {
			if own.paths == nil {
				own.paths = v.Routes.Through(hop)
			} else if size := own.paths.GetCardinality(); size > 0 && uint64(v.Routes.Count(hop)) < 100*size {
				own.paths.And(v.Routes.Through(hop)) // it is cheaper to test a busier hop path by path
			}
		}
		p.work += own.paths.GetCardinality()
	}
	q := own.q
	d, ok := p.take(own.paths)
	if !ok || q.reports(p, v, d) || v.tracing.Contains(uint32(d)) {
		return task{}, false
	}
	r := p.stored(v, d)
	if slices.ContainsFunc(own.crossed, func(hop route.Addr) bool { return !r.Crosses(hop) }) {
		return task{}, false
	}
	// The hop that most zones have is the likeliest to be gone.
	aimed, among := route.Silent, own.hops
	if among == nil {
		among = r.Hops
	}
	for _, hop := range among {
		if q.left[hop] > q.left[aimed] {
			aimed = hop
		}
	}
	if !aimed.Answers() {
		return task{}, false
	}
	if own.resting, ok = p.backoff.book(p.now, aimed); !ok {
		own.paths.Add(uint32(d))
		return task{}, false
	}
	ttl := slices.Index(r.Hops, aimed) + 1
	t := check(d, r, ttl, probe.Reach)
	// A detour may end sooner, in silence, so an earlier hop of the zone is the best second try.
	if first := slices.IndexFunc(r.Hops, func(hop route.Addr) bool { return q.left[hop] > 0 }) + 1; first < ttl {
		t.ttls[1], t.ttls[2] = uint8(first), t.ttls[1]
	}
	own.waiting, own.out = own.waiting+1, own.out+1
	t.then = func(f *shard.Finding) {
		own.waiting, own.out = own.waiting-1, own.out-1
		p.probed(v, own, d, aimed, f)
	}
	return t, true
}

// traceWhole has a changed path traced in full when there are probes to spare.
func (p *planner) traceWhole(q *inquiry, v *vantage, d routeset.Dest) {
	p.trace(v, &v.untraced, task{dest: d, purpose: probe.Routes, skip: func() bool { return q.closed }})
}

// probed takes a candidate's result. A reply from a known detour shows a change; anything unclear gets a trace.
func (p *planner) probed(v *vantage, own *queue, d routeset.Dest, aimed route.Addr, f *shard.Finding) {
	if f == nil {
		if !p.excluded(p.state.Table().Addr(d)) {
			own.paths.Add(uint32(d))
		}
		return
	}
	q, hop := own.q, f.Result.Hop
	if f.Result.Unanswered == 0 {
		p.backoff.answered(aimed)
	}
	if f.Verdict == shard.Confirmed && (f.Result.Unanswered == 0 || hop == aimed) {
		p.count(own, miss)
		setAt(&q.stayed, v).Add(uint32(d))
		return
	}
	if f.Verdict == shard.Confirmed && own.chance() < sure || f.Verdict == shard.NoReply && own.chance() < likely {
		p.backoff.silent(p.now, aimed)
	}
	if (f.Verdict == shard.Confirmed || f.Verdict == shard.NoReply && own.chance() < likely) && own.again.CheckedAdd(uint32(d)) {
		own.paths.Add(uint32(d))
		return
	}
	// A later hop that comes at another distance could be any change's doing, until traces have shown that it is this one's.
	known := f.Verdict == shard.Mismatch && (q.joined[hop] > 0 || own.all.Hits > rankWeight && own.chance() > sure && p.stored(v, d).Crosses(hop))
	if known {
		p.count(own, hit)
	}
	accept := func() bool {
		is := known && (own.chance() > sure || own.chance() > likely && own.all.Hits > proven)
		if is {
			p.found(q, v, d)
		}
		return is
	}
	if accept() {
		p.traceWhole(q, v, d)
		return
	}
	trace, list := following(f, probe.Reach), &v.suspect
	trace.skip = func() bool { return q.closed || q.reports(p, v, d) || accept() }
	trace.then = func(f *shard.Finding) {
		changed := f != nil && f.Change != nil && slices.ContainsFunc(f.Change.Zones, func(z route.Zone) bool { return p.owner(zoneOf(z)) == q })
		switch {
		case f == nil || known && changed:
		case known:
			p.count(own, mistake)
		case changed:
			p.count(own, hit)
		default:
			p.count(own, miss)
		}
		if !known {
			own.waiting--
		}
	}
	if !known {
		own.waiting++
	}
	if own.chance() > likely && f.Verdict != shard.Confirmed || own.chance() > sure || q.joined[hop] > 0 {
		list = &v.urgent
	}
	p.trace(v, list, trace)
}
