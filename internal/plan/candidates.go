package plan

import (
	"hash/fnv"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// signature names a set of leads. Zero is the empty set: paths that are suspect only by their destination.
type signature uint64

// group is the paths of one vantage point that cross exactly the same leads.
type group struct {
	pool  *pool
	paths *roaring.Bitmap
	// counted is what the group last added to its pool.
	counted counts
	current bool
}

// counts sums up samples. Found paths were not picked but ran into, so they say nothing about rates.
type counts struct{ moved, stayed, found, paths int }

// pool is what all the shard's groups with one signature have shown.
type pool struct {
	counts
	sig   signature
	leads []route.Addr
	// share is how much of a zone its paths cross.
	share float64
	prior float64
	// shared counts the moved paths, of any pool, behind a hop that this one crosses and that no path has kept.
	shared int
	// broad says that those were many, and of several origins.
	broad bool
	// settled counts the stays seen since routing last changed, which was at since.
	settled int
	since   route.Time
}

const (
	leadPrior    = 0.3
	suspectPrior = 0.05
)

// evidence counts the moved paths that speak for the pool. A large one needs a few of its own before it borrows.
func (pl *pool) evidence() int {
	own := min(3, pl.paths/32)
	if pl.broad {
		own = min(3, pl.paths/1024)
	}
	if pl.stayed > 0 && !pl.ruled() || pl.moved < own {
		return pl.moved
	}
	return max(pl.moved, min(pl.shared, 400))
}

// ruled reports whether the pool lies behind a failed link, and has no more stays than stale imports would cause.
func (pl *pool) ruled() bool { return pl.broad && pl.stayed <= 1+pl.moved/16 }

// rate estimates the share of the pool's paths that moved.
func (pl *pool) rate() float64 {
	const strength = 1.5
	movedN := pl.evidence()
	return (float64(movedN) + pl.prior*strength) / (float64(movedN+pl.stayed) + strength)
}

// proven reports whether enough of the pool's paths have moved to infer anything of the rest.
func (pl *pool) proven() bool {
	return pl.evidence() >= 8 && pl.sig != 0 || pl.moved >= 200
}

func (pl *pool) pure() bool { return pl.stayed == 0 || pl.moved+pl.found == 0 || pl.ruled() }

func (q *inquiry) suspects() *pool {
	if q.pools[0] == nil {
		q.pools[0] = &pool{prior: suspectPrior}
	}
	return q.pools[0]
}

// narrower returns the pool of the paths in from that also cross the lead.
func (q *inquiry) narrower(from *pool, lead event.Lead) *pool {
	h := fnv.New64a()
	h.Write(lead.Hop[:])
	sig := from.sig + signature(h.Sum64())
	if q.pools[sig] == nil {
		q.pools[sig] = &pool{
			sig: sig, leads: append(slices.Clone(from.leads), lead.Hop),
			share: min(1, from.share+1/float64(max(lead.Among, 1))), prior: min(max(from.rate(), leadPrior), 0.8), shared: from.shared, broad: from.broad,
		}
		q.poolList = append(q.poolList, q.pools[sig])
		if from.sig == 0 {
			q.pools[sig].prior = leadPrior
		}
		for _, hop := range q.pools[sig].leads {
			q.byLead[hop] = append(q.byLead[hop], q.pools[sig])
		}
	}
	return q.pools[sig]
}

// setAside accounts for the paths that crossed a lead when the event began, and have changed since.
func (q *inquiry) setAside(now route.Time, nth int) {
	lead := q.event.Leads[nth]
	concerned := func(v *vantage) bool { return lead.Only == "" || lead.Only == v.Name }
	for _, ch := range q.p.triage.recent {
		// The tree still has an imported route, unless it has been rebuilt since.
		if ch.imported && ch.key.At > ch.v.frozen && (ch.placed || ch.key.At < q.event.Began) || !concerned(ch.v) || !ch.old.Crosses(lead.Hop) && !ch.stored.Crosses(lead.Hop) {
			continue
		}
		q.search(ch.v).putAside(ch.key.Dest)
		left := ch.old.Crosses(lead.Hop) && !ch.new.Crosses(lead.Hop) && q.p.triage.latest[path{ch.v, ch.key.Dest}] == ch
		if !ch.placed && left && ch.key.At >= q.event.Began && ch.marks.Fit(q.event.Causes) == event.Whole && !q.p.corrects(ch) {
			q.adopt(now, ch)
		}
	}
}

// putAside has the ledger mention a path that intersects a zone on paper, if nothing else does.
func (s *search) putAside(d routeset.Dest) {
	if pos, ok := s.tree.Pos(d); ok {
		s.aside.Add(uint32(pos))
	} else {
		s.strays = append(s.strays, d)
	}
	s.dirty, s.widened = true, true
}

// before returns the route that a path would have without this event, and whether a probe can be held against it.
func (q *inquiry) before(v *vantage, d routeset.Dest, buf []route.Addr) (route.Route, bool) {
	if s := q.existing(v); s != nil {
		if r, ok := s.before[d]; ok {
			return r, true
		}
	}
	if r, ok := v.restoring[d]; ok {
		return r, true
	}
	r, ok := v.Routes.Route(d, buf)
	if ch := q.p.triage.latest[path{v, d}]; ch != nil && !ch.placed && q.leftLead(ch) && ch.key.At >= q.event.Began.Add(-event.Hindsight) {
		// It has changed, whatever triage makes of that, so finding it on its new route would prove nothing.
		return r, false
	}
	switch o := q.p.owner(v, d); {
	case o == nil || o == q:
		return r, ok
	case o.event.Began > q.event.Began && o.traced(v, d):
		return o.existing(v).before[d], false
	case o.event.Began > q.event.Began:
		return r, false
	case o.traced(v, d):
		return r, ok
	default:
		doubt, _ := v.Doubt(d)
		if doubt.At >= q.event.Began.Add(-resendAfter) {
			doubt.TTL = 0
		}
		if guess := o.guess(r, doubt.TTL, doubt.Hop); guess.Found {
			return guess.Route, true
		}
		return r, false
	}
}
