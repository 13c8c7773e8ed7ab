package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

const (
	offlineAfter = 10 * time.Second
	// jobLife leaves a prober time to start an order and carry it out.
	jobLife = probe.OrderLife + 4*time.Second
)

// vantage is the planner's view of one vantage point.
type vantage struct {
	*shard.VantagePoint
	tree    *routeset.Tree
	asked   route.Time
	offline bool
	budget  int

	nextID probe.OrderID
	jobs   map[probe.OrderID]job
	issued []issue // oldest first
	busy   map[routeset.Dest]int

	// urgent tasks go first; mismatches wait for a trace; chores get a small share.
	urgent     []task
	mismatches []mismatch
	nextTrace  route.Time
	chores     []task
	// lessons are traces of paths that moved unexpectedly.
	lessons  []task
	searches []*search // those with something to probe

	// owners holds, for each destination, the slot of the first inquiry that reports its path.
	owners []slot
	// restoring holds the routes that paths had before an undone event, until they are traced again.
	restoring map[routeset.Dest]route.Route

	// heard holds the hops that have answered its checks.
	heard hopSet
	// aimed remembers the hop of each recent watch order, by the low bits of its id.
	aimed            [1 << 12]routeset.HopID
	round            []watchPick
	cursor           int
	unrouted         []routeset.Dest
	tidied, tidyPaid route.Time
	frozen           route.Time
}

// job is an order in flight.
type job struct {
	dest routeset.Dest
	// responder is the hop that should answer a check's first probe.
	responder route.Addr
	// via is the inquiry that a trace serves.
	via *inquiry
	// done gets the finding, or nil if none came.
	done func(now route.Time, f *shard.Finding)
}

// task is an order that has not been given yet.
type task struct {
	job
	kind    probe.Kind
	purpose probe.Purpose
	ttls    [3]uint8
	// known overrides the stored route as what a trace expects.
	known *route.Route
}

type issue struct {
	id probe.OrderID
	at route.Time
}

func (p *Planner) vantage(vp *shard.VantagePoint) *vantage {
	for len(p.vantages) <= vp.Index {
		next := p.state.VPs()[len(p.vantages)]
		p.vantages = append(p.vantages, &vantage{
			VantagePoint: next, tree: next.Routes.Tree(), nextID: p.cfg.FirstOrder, cursor: -1,
			jobs: map[probe.OrderID]job{}, busy: map[routeset.Dest]int{}, restoring: map[routeset.Dest]route.Route{},
		})
		p.recallRestoring(p.vantages[next.Index])
		p.links.stale = true
		for _, q := range p.inquiries.live {
			q.revisit(p.start, p.vantages[next.Index], true)
		}
	}
	return p.vantages[vp.Index]
}

func (v *vantage) aimOf(id probe.OrderID) *routeset.HopID {
	return &v.aimed[id%probe.OrderID(len(v.aimed))]
}

func (v *vantage) newID() probe.OrderID {
	*v.aimOf(v.nextID) = 0
	v.nextID++
	return v.nextID - 1
}

func (v *vantage) track(now route.Time, id probe.OrderID, j job) {
	v.jobs[id] = j
	v.busy[j.dest]++
	v.issued = append(v.issued, issue{id, now})
}

func (v *vantage) finish(id probe.OrderID) (job, bool) {
	j, ok := v.jobs[id]
	if ok {
		delete(v.jobs, id)
		if v.busy[j.dest]--; v.busy[j.dest] == 0 {
			delete(v.busy, j.dest)
		}
	}
	return j, ok
}

// expire gives up on orders that were lost.
func (v *vantage) expire(now route.Time) {
	for len(v.issued) > 0 && now.Sub(v.issued[0].at) > jobLife {
		id := v.issued[0].id
		v.issued = v.issued[1:]
		if j, ok := v.finish(id); ok && j.done != nil {
			j.done(now, nil)
		}
	}
}

// Adopt keeps the planner off the paths that a prober is still measuring for an earlier leader.
func (p *Planner) Adopt(now route.Time, vp *shard.VantagePoint, inHand []route.Addr) {
	v := p.vantage(vp)
	for _, addr := range inHand {
		if d, ok := p.table.DestOf(addr); ok {
			// No result will carry this id, so the hold ends by expiring: early, as those orders are under way.
			v.track(now.Add(2*time.Second-jobLife), v.newID(), job{dest: d})
		}
	}
}

// owner returns the inquiry that reports the path as moved, or nil.
func (p *Planner) owner(v *vantage, d routeset.Dest) *inquiry {
	if int(d) >= len(v.owners) {
		return nil
	}
	return p.inquiries.slots[v.owners[d]]
}

func (v *vantage) claim(d routeset.Dest, s slot) {
	if grow := int(d) + 1 - len(v.owners); grow > 0 {
		v.owners = append(v.owners, make([]slot, grow)...)
	}
	if v.owners[d] == 0 {
		v.owners[d] = s
	}
}

func (v *vantage) release(d routeset.Dest, s slot) {
	if int(d) < len(v.owners) && v.owners[d] == s {
		v.owners[d] = 0
	}
}

// outdated reports whether the path's stored route is believed to be no longer its route.
func (p *Planner) outdated(v *vantage, d routeset.Dest) bool {
	if _, ok := v.restoring[d]; ok {
		return true
	}
	q := p.owner(v, d)
	return q != nil && !q.traced(v, d)
}

func (v *vantage) crosses(d routeset.Dest, hop route.Addr) bool {
	var buf [route.MaxHops]route.Addr
	r, _ := v.Routes.Route(d, buf[:0])
	return r.Crosses(hop)
}

// doubts reports whether some reply still contradicts the path's stored route.
func (v *vantage) doubts(d routeset.Dest) bool {
	_, ok := v.Doubt(d)
	return ok
}
