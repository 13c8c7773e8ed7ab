package routine

import (
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// A path on the watchlist is traced once in each of its intervals, whatever else goes on. Those traces are turns of the watch,
// and all other orders tell the prober to leave the watch so much more. journal/watchlist.md has the reasons.

const (
	// lapShare of its interval is how long a lap of some paths takes. The rest is for traces that are late.
	lapShare = 0.85
	// catchUpShare of the budget is the most that they take after a pause.
	catchUpShare = 1.5 * watchlist.MostShare
)

// intervals is one vantage point's part of the watchlist.
type intervals struct {
	laps []*lap
	// reserved is the share of the budget that they need, as of listed.
	reserved        float64
	listed, counted route.Time
	// lost holds the paths whose traces brought no result.
	lost  []routeset.Dest
	share spend.Share
}

// lap goes round the paths of one interval in the order of their numbers.
type lap struct {
	interval time.Duration
	paths    *roaring.Bitmap
	next     routeset.Dest
	owed     float64
}

// listLaps notices changes of the watchlist and of the paths.
func (v *Beat) listLaps(now route.Time) {
	p, w, cost := v.p, &v.intervals, 0.0
	p.listed.Update(p.Watchlist, p.Table)
	if v.Index == 0 {
		p.listedPacer.Forget(now)
	}
	old := w.laps
	w.laps, w.listed = nil, now
	for _, c := range p.listed.Classes {
		l := &lap{interval: c.Interval, paths: c.Paths(v.Routes, p.spend.Barred())}
		if l.paths.IsEmpty() {
			continue
		}
		if i := slices.IndexFunc(old, func(o *lap) bool { return o.interval == l.interval }); i >= 0 {
			l.next, l.owed = old[i].next, old[i].owed
		} else {
			l.resume(now, v.Routes)
		}
		w.laps, cost = append(w.laps, l), cost+watchlist.Cost(int(l.paths.GetCardinality()), l.interval)
	}
	w.reserved = cost / float64(max(v.Budget(), 1))
}

// resume begins at the path that has waited longest, so that a new leader carries on where the last one stopped.
func (l *lap) resume(now route.Time, routes *routeset.Set) {
	oldest := now
	for d := range routeset.Dests(l.paths) {
		if measured, _ := routes.Times(d); measured < oldest {
			oldest, l.next = measured, d
		}
	}
	late := now.Sub(oldest).Seconds()/(lapShare*l.interval.Seconds()) - 1
	l.owed = 1 + max(late, 0)*float64(l.paths.GetCardinality())
}

// oweTraces adds those that have come due. If more is reserved than may be, all intervals stretch alike.
func (v *Beat) oweTraces(now route.Time) {
	w := &v.intervals
	seconds := now.Sub(w.counted).Seconds() / max(w.reserved/watchlist.MostShare, 1)
	for _, l := range w.laps {
		l.owed += seconds * float64(l.paths.GetCardinality()) / (lapShare * l.interval.Seconds())
	}
	if w.counted = now; now.Sub(w.listed) >= time.Second {
		v.listLaps(now)
	}
	for _, l := range w.laps {
		l.owed = min(l.owed, float64(l.paths.GetCardinality())+1)
	}
}

func (v *Beat) nextListed() (spend.Task, bool) {
	w := &v.intervals
	if len(w.lost) > 0 {
		return spend.TraceTask(term.Pop(&w.lost), 0, probe.Watch), true
	}
	i := slices.IndexFunc(w.laps, func(l *lap) bool { return l.owed >= 1 })
	if i < 0 {
		return spend.Task{}, false
	}
	l := w.laps[i]
	next := l.paths.NextValue(uint32(l.next))
	if next < 0 {
		next = int64(l.paths.Minimum())
	}
	t := spend.TraceTask(routeset.Dest(next), 0, probe.Watch)
	l.next, l.owed = t.Dest+1, l.owed-1
	t.Done = func(_ route.Time, f *shard.Finding) {
		if f == nil {
			w.lost = append(w.lost, routeset.Dest(next))
		}
	}
	return t, true
}

// shapeListed makes such a trace a turn. It passes over a router that has had a quarter of its cap from them,
// as the one before a large customer's addresses may.
func (v *Beat) shapeListed(now route.Time, o *probe.Order) {
	p := v.p
	o.Turn = true
	for ttl := 1; o.Known != nil && ttl <= len(o.Known.Hops); ttl++ {
		hop := o.Known.At(ttl)
		if id := p.Router(hop); p.listedPacer.Free(now, id, pace.Urgent) {
			p.listedPacer.Book(now, id, 1, p.spend.BudgetRate()/3)
			p.spend.BookWatch(now, hop, len(p.scene.Live()) > 0) // so that the rest of the watch asks it less
		} else if !o.Afresh.Has(ttl) {
			o.Spare.Add(ttl)
		}
	}
}

// reserve has all orders but the watch's leave it what the watchlist needs.
func (v *Beat) reserve(orders []probe.Order) {
	yield := uint8(math.Ceil(100 * min(probe.WatchShare+v.intervals.reserved, probe.MostYield)))
	for i := 0; i < len(orders) && v.intervals.reserved > 0; i++ {
		if orders[i].Purpose != probe.Watch {
			orders[i].Yield = max(orders[i].Yield, yield)
		}
	}
}
