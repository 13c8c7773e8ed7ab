package rival

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A prober holds so many seconds of the watch's work, and of the rest.
	watchAhead, otherAhead = 1.0, 0.4
	// spareShare is the most of the budget that goes on work which is unlikely to find a changed path.
	spareShare = 0.35
	// mostNoticed bounds the mismatches that wait. In a large event, the rest would show the same.
	mostNoticed = 16
	// jobLife is how long an order's result is waited for.
	jobLife = 2 * probe.OrderLife
)

// planner plans for one shard.
type planner struct {
	*method
	state    *shard.State
	shard    int
	random   *rand.Rand
	excluded func(route.Addr) bool
	now      route.Time
	vantages []*vantage

	nextOrder probe.OrderID
	// jobs holds the orders whose results something waits for, and issued lists them by age.
	jobs   map[probe.OrderID]task
	issued []issue

	// unjudged holds the changes that have neither a fate nor a trial.
	unjudged []*shard.Change
	trials   []*trial
	trialAt  map[route.Addr]*trial
	// departed holds the paths that were traced off each hop.
	departed map[route.Addr][]departure
	// inquiries is by the events' ids. leftBy finds them by their leads.
	inquiries []*inquiry
	leftBy    map[route.Addr][]*inquiry

	decisions shard.Decisions
	report    report
	// news is what the other shards have yet to hear of the ranks, and newsAt finds a rank's.
	news   []news
	newsAt map[rankID]int
	// watched holds when the watch last probed each hop as a trunk.
	watched []route.Time
	backoff backoff
	// shared is when hops were last shared out for the watch.
	shared route.Time
	work   uint64
	buf    [route.MaxHops + 1]route.Addr
}

type departure struct {
	path
	at route.Time
}

type issue struct {
	id probe.OrderID
	at route.Time
}

// vantage is the work that waits for one vantage point.
type vantage struct {
	*shard.VantagePoint
	watching
	// first holds the work of trials and operators, and noticed the paths on which the watch has just had a mismatch.
	first, urgent, noticed []task
	// suspect holds the paths that a probe left unclear, and untraced those that one showed to have changed.
	suspect, untraced []task
	// queues is likeliest first. Those before turnOfQueue have nothing more for this call for orders.
	queues      []turn
	turnOfQueue int
	ranked      route.Time
	// arrived holds the queues that have yet to be given their places.
	arrived []turn
	// tracing holds the paths for which a trace is wanted or under way.
	tracing roaring.Bitmap
	// doubted is what is left to repair of the paths that were in doubt at listed.
	doubted *roaring.Bitmap
	listed  route.Time
	// asked is when it last asked for orders. Its standing goes up when it goes offline or returns, or exclusions change.
	asked    route.Time
	offline  bool
	standing int
	// sparePaid is until when the spare share has been spent.
	sparePaid route.Time
}

// task is an order to be given. Its then gets the result, or nil if none came.
type task struct {
	dest    routeset.Dest
	kind    probe.Kind
	purpose probe.Purpose
	ttls    [3]uint8
	// skip, if set, may find the task needless when its turn comes.
	skip func() bool
	then func(*shard.Finding)
}

func (t task) finish(f *shard.Finding) {
	if t.then != nil {
		t.then(f)
	}
}

func (p *planner) vantage(vp *shard.VantagePoint) *vantage {
	for _, more := range p.state.VPs()[len(p.vantages):] {
		p.vantages = append(p.vantages, &vantage{VantagePoint: more, doubted: roaring.New(), asked: p.now})
	}
	return p.vantages[vp.Index]
}

// stored returns a path's route, which is good until the next call.
func (p *planner) stored(v *vantage, d routeset.Dest) route.Route {
	r, _ := v.Routes.Route(d, p.buf[:0])
	return r
}

// check aims at a TTL and, on silence, at the next two hops that should answer, or failing those at the same again.
func check(d routeset.Dest, r route.Route, ttl int, purpose probe.Purpose) task {
	t := task{dest: d, purpose: purpose}
	for i, next := 0, ttl; i < len(t.ttls); i++ {
		t.ttls[i] = uint8(ttl)
		for next++; next <= len(r.Hops); next++ {
			if r.At(next).Answers() {
				ttl = next
				break
			}
		}
	}
	return t
}

// trace adds the measuring of a path to a list, unless that is wanted already. Given a TTL, it remaps from there.
func (p *planner) trace(v *vantage, list *[]task, t task) {
	if !v.tracing.CheckedAdd(uint32(t.dest)) {
		t.finish(nil)
		return
	}
	if t.kind = probe.Remap; t.ttls[0] == 0 {
		t.kind = probe.Trace
	}
	then := t.then
	t.then = func(f *shard.Finding) {
		if v.tracing.Remove(uint32(t.dest)); then != nil {
			then(f)
		}
	}
	*list = append(*list, t)
}

// following returns the trace that looks into a check's result.
func following(f *shard.Finding, purpose probe.Purpose) task {
	return task{dest: f.Dest, purpose: purpose, ttls: [3]uint8{f.Result.TTL}}
}

func (p *planner) Observe(now route.Time, findings []shard.Finding) {
	p.now = now
	for i := range findings {
		f := &findings[i]
		if f.Change != nil {
			p.unjudged = append(p.unjudged, f.Change)
			p.noteDeparture(f.Change)
		}
		if t, waits := p.jobs[f.Result.Order]; waits {
			delete(p.jobs, f.Result.Order)
			t.finish(f)
		} else if v := p.vantage(f.VP); f.Result.Trace == nil && (f.Verdict == shard.Mismatch || f.Verdict == shard.NoReply) {
			if p.trace(v, &v.noticed, following(f, probe.Triage)); len(v.noticed) > mostNoticed {
				pop(&v.noticed).finish(nil)
			}
		}
	}
	p.work += uint64(len(findings))
}

func (p *planner) noteDeparture(c *shard.Change) {
	gone := departure{path{p.vantage(p.state.VP(c.Key.VP)), c.Key.Dest}, c.Key.At}
	for _, hop := range c.Old.Hops {
		if hop.Answers() && !c.New.Crosses(hop) {
			p.departed[hop] = append(p.departed[hop], gone)
		}
	}
}

func (p *planner) Orders(now route.Time, vp *shard.VantagePoint, budget int, backlog probe.Backlog) (orders []probe.Order) {
	p.now = now
	v := p.vantage(vp)
	v.asked = now
	fill := func(room int, next func() (task, bool)) {
		// Tasks that come to nothing count too, or a vantage point with all excluded would never end.
		for tries := 4 * room; room > 0 && tries > 0; tries-- {
			t, ok := next()
			if !ok {
				return
			}
			if o, ok := p.order(v, t); ok {
				orders, room = append(orders, o), room-o.Cost()
			}
		}
	}
	p.rank(v)
	fill(int(otherAhead*float64(budget))+1-backlog.Other, func() (task, bool) { return p.next(v, budget) })
	fill(int(watchAhead*float64(budget))-backlog.Watch, func() (task, bool) { return p.watch(p, v) })
	return orders
}

// next takes remaps and likely paths by turns, so that neither starves the other, and then spare work.
func (p *planner) next(v *vantage, budget int) (task, bool) {
	if len(v.first) > 0 {
		return pop(&v.first), true
	}
	if len(v.urgent)+len(v.noticed) == 0 || p.random.IntN(2*probe.Order{Kind: probe.Remap}.Cost()) > 0 {
		if t, ok := p.candidate(v, likely); ok {
			return t, true
		}
	}
	if len(v.noticed) > 0 && (len(v.urgent) == 0 || p.random.IntN(2) == 0) {
		return pop(&v.noticed), true
	}
	if len(v.urgent) > 0 {
		return pop(&v.urgent), true
	}
	if v.sparePaid > p.now {
		return task{}, false
	}
	t, ok := p.spare(v)
	if ok {
		seconds := float64(probe.Order{Kind: t.kind}.Cost()) / (spareShare * float64(max(budget, 1)))
		v.sparePaid = max(v.sparePaid, p.now.Add(-time.Second/2)).Add(time.Duration(seconds * float64(time.Second)))
	}
	return t, ok
}

func (p *planner) spare(v *vantage) (task, bool) {
	if len(v.suspect) > 0 {
		return pop(&v.suspect), true
	}
	if len(v.untraced) == 0 || p.random.IntN(probe.Order{Kind: probe.Trace}.Cost()) > 0 {
		if t, ok := p.candidate(v, possible); ok {
			return t, true
		}
	}
	if len(v.untraced) == 0 {
		p.repair(v)
	}
	if len(v.untraced) > 0 {
		return pop(&v.untraced), true
	}
	return task{}, false
}

// repair has a path traced that has no route, or a doubtful one that no open event is about to probe.
func (p *planner) repair(v *vantage) {
	if v.doubted.IsEmpty() && p.now.Sub(v.listed) > 5*time.Second {
		v.doubted, v.listed = roaring.Or(v.Doubted(), v.Routes.Unrouted()), p.now
		for _, l := range v.Ledgers() {
			v.doubted.AndNot(l.Account(v.VantagePoint).In())
		}
	}
	if d, ok := p.take(v.doubted); ok {
		p.trace(v, &v.untraced, task{dest: d, purpose: probe.Discover})
	}
}

func (p *planner) order(v *vantage, t task) (probe.Order, bool) {
	o := probe.Order{ID: p.nextOrder, Kind: t.kind, Purpose: t.purpose, Dest: p.state.Table().Addr(t.dest), TTLs: t.ttls}
	if p.excluded(o.Dest) || t.skip != nil && t.skip() {
		t.finish(nil)
		return o, false
	}
	if p.nextOrder++; t.kind != probe.Check {
		if known, ok := v.Routes.Route(t.dest, nil); ok {
			o.Known, o.Spare = &known, p.backoff.short(p.now, known)
		}
	}
	if t.then != nil {
		p.jobs[o.ID], p.issued = t, append(p.issued, issue{o.ID, p.now})
	}
	return o, true
}

func (p *planner) Decide(now route.Time) shard.Decisions {
	p.now = now
	for len(p.issued) > 0 && now.Sub(p.issued[0].at) > jobLife {
		if id := pop(&p.issued).id; p.jobs[id].then != nil {
			p.jobs[id].finish(nil)
			delete(p.jobs, id)
		}
	}
	for _, vp := range p.state.VPs() {
		v := p.vantage(vp)
		if offline := now.Sub(v.asked) > probe.OrderLife; offline != v.offline {
			v.offline, v.standing = offline, v.standing+1
		}
	}
	p.shareHops()
	p.endTrials()
	for len(p.unjudged) > 0 {
		p.judge(pop(&p.unjudged))
	}
	p.inquiries = slices.DeleteFunc(p.inquiries, p.tend)
	d := p.decisions
	p.decisions = shard.Decisions{}
	return d
}

func (p *planner) Exclude(_ route.Time, excluded func(route.Addr) bool) {
	p.excluded = excluded
	for _, v := range p.vantages {
		v.standing++
	}
	for _, q := range p.inquiries {
		p.startOver(q)
	}
}

func (p *planner) Request(_ route.Time, vp *shard.VantagePoint, d routeset.Dest) {
	v := p.vantage(vp)
	v.first = slices.Insert(v.first, 0, task{dest: d, kind: probe.Trace, purpose: probe.Request})
}

func (p *planner) Refresh(now route.Time, vp *shard.VantagePoint, d routeset.Dest) {
	p.Request(now, vp, d)
}

// Hint does nothing: the published methods take none.
func (*planner) Hint(route.Time, route.Time, event.Hint) {}

// Adopt does nothing, so a new leader may probe a path again that the last one had asked for.
func (*planner) Adopt(route.Time, *shard.VantagePoint, []route.Addr) {}

// Inherit does nothing either.
func (*planner) Inherit(*shard.VantagePoint, []route.Addr) {}

func (p *planner) Why(vp *shard.VantagePoint, d routeset.Dest) []string {
	why := []string{"The strategy is " + p.name + ", which reports a path only after a probe on that very path."}
	if p.excluded(p.state.Table().Addr(d)) {
		why = append(why, "The destination is excluded, so it gets no probes.")
	}
	if p.vantage(vp).offline {
		why = append(why, "The vantage point is not asking for work. Its paths are taken up when it returns.")
	}
	return why
}

// Describe has nothing to do: the rivals know of neither origins nor weights.
func (p *planner) Describe(*asn.Table, *catalog.Weights) {}

func (p *planner) Work() uint64 { return p.work }

// any returns a random member of a set.
func (p *planner) any(set *roaring.Bitmap) (routeset.Dest, bool) {
	if set.IsEmpty() {
		return 0, false
	}
	d, _ := set.Select(uint32(p.random.Uint64N(set.GetCardinality()))) // the rank is in range
	return routeset.Dest(d), true
}

// take removes a random member of a set.
func (p *planner) take(set *roaring.Bitmap) (routeset.Dest, bool) {
	d, ok := p.any(set)
	set.Remove(uint32(d))
	return d, ok
}

func pop[T any](list *[]T) T {
	first := (*list)[0]
	clear((*list)[:1])
	*list = (*list)[1:]
	return first
}
