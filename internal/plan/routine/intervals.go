package routine

import (
	"hash/crc32"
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
	// lastOrders before an election are the likeliest to be lost. They are given again even if some trace has come since, which may be of a few hops.
	lastOrders = 3 * time.Second
	// A trace that other results have overtaken by lostAfter was lost on its way to the prober. Its order would expire only after the shortest interval.
	lostAfter = 4 * time.Second
	// catchUpShare of the budget is the most that they take after a pause.
	catchUpShare = 1.5 * watchlist.MostShare
	// An edit may put a path's trace off by slipShare of its interval. Beyond that it is also traced in its old slot.
	slipShare = 0.05
	// mostFormer bounds the laps that are kept for that.
	mostFormer = 32
)

// intervals is one vantage point's part of the watchlist.
type intervals struct {
	laps []*lap
	// former holds the laps that edits have replaced, until each has gone round once more.
	former []*formerLap
	// reserved is the share of the budget that they need, as of listed.
	reserved float64
	listed   route.Time
	// awaited holds the latest traces, oldest first.
	awaited []*listedTrace
	share   spend.Share
}

// listedTrace is one that has been ordered. It has ended if it has brought a result, or is known to bring none.
type listedTrace struct {
	dest          routeset.Dest
	ordered       route.Time
	ended, traced bool
}

// lap goes round the paths of one interval in the order of their numbers. Each one's slot follows from the clock alone, so every leader has the same.
type lap struct {
	interval time.Duration
	paths    *roaring.Bitmap
	// A round has size slots, and takes period milliseconds. The offset keeps vantage points from tracing one destination at once.
	size, period, offset int64
	// next is the number of the first slot that has not been served.
	next int64
}

// formerLap keeps an edit, which moves every slot, from costing a path its turn.
type formerLap struct {
	*lap
	// owed has the paths that have had no trace since, and end is the slot after its last.
	owed *roaring.Bitmap
	end  int64
}

// slotOf returns the next slot of one of its paths.
func (l *lap) slotOf(path uint32) int64 {
	return l.next + (int64(l.paths.Rank(path))-1-l.next%l.size+l.size)%l.size
}

// retire keeps those of the old laps that no present one continues.
func (w *intervals) retire(old []*lap) {
	for _, o := range old {
		if !slices.ContainsFunc(w.laps, func(l *lap) bool { return l.period == o.period && l.paths.Equals(o.paths) }) {
			w.former = append(w.former, &formerLap{o, o.paths.Clone(), o.next + o.size})
		}
	}
	w.former = slices.DeleteFunc(w.former, func(f *formerLap) bool { return f.next >= f.end })
	w.former = slices.Delete(w.former, 0, max(len(w.former)-mostFormer, 0))
}

// nextOwed returns a path whose old slot has come, if it is still listed and its new one is far off.
func (w *intervals) nextOwed(now route.Time) (routeset.Dest, bool) {
	for _, f := range w.former {
		for f.next < min(f.after(now), f.end) {
			path, _ := f.paths.Select(uint32(f.next % f.size))
			latest := f.due(f.next).Add(time.Duration(slipShare * float64(f.interval)))
			f.next++
			late := func(l *lap) bool { return l.paths.Contains(path) && l.due(l.slotOf(path)) > max(latest, now) }
			if f.owed.Contains(path) && slices.ContainsFunc(w.laps, late) {
				return routeset.Dest(path), true
			}
		}
	}
	return 0, false
}

// trace returns the task for a path's turn.
func (w *intervals) trace(now route.Time, d routeset.Dest) spend.Task {
	for _, f := range w.former {
		f.owed.Remove(uint32(d))
	}
	t, awaited := spend.TraceTask(d, 0, probe.Watch), &listedTrace{dest: d, ordered: now}
	t.Done = func(_ route.Time, f *shard.Finding) { awaited.ended, awaited.traced = true, f != nil }
	w.awaited = append(w.awaited, awaited)
	return t
}

// after returns the first slot after a time, and due a slot's time.
func (l *lap) after(t route.Time) int64  { return (int64(t)+l.offset)*l.size/l.period + 1 }
func (l *lap) due(slot int64) route.Time { return route.Time(slot*l.period/l.size - l.offset) }

// listLaps notices changes of the watchlist and of the paths.
func (v *Beat) listLaps(now route.Time) {
	p, w, cost := v.p, &v.intervals, 0.0
	p.listed.Update(p.Watchlist, p.Table)
	old, takesOver := w.laps, w.listed == 0 && v.LastResult != 0
	w.laps, w.listed = nil, now
	for _, c := range p.listed.Classes {
		if paths := c.Paths(v.Routes, p.spend.Barred()); !paths.IsEmpty() {
			w.laps = append(w.laps, &lap{interval: c.Interval, paths: paths, size: int64(paths.GetCardinality())})
			cost += watchlist.Cost(int(paths.GetCardinality()), c.Interval)
		}
	}
	w.reserved = cost / float64(max(v.Budget(), 1))
	// If more is reserved than may be, all intervals stretch alike. That goes by steps, since each change shuffles the slots.
	stretch := max(math.Ceil(8*w.reserved/watchlist.MostShare-1e-9)/8, 1)
	for _, l := range w.laps {
		l.period = int64(lapShare * stretch * float64(l.interval.Milliseconds()))
		l.offset = int64(crc32.ChecksumIEEE([]byte(v.Name))) % l.period
		switch i := slices.IndexFunc(old, func(o *lap) bool { return o.interval == l.interval }); {
		case takesOver: // an earlier leader's last orders may have been lost
			l.next = l.after(min(now, v.LastResult).Add(-spend.JobLife))
		case i < 0:
			l.next = l.after(now)
		case old[i].size == l.size && old[i].period == l.period:
			l.next = old[i].next
		default:
			l.next = l.after(old[i].due(old[i].next - 1))
		}
	}
	w.retire(old)
}

func (v *Beat) nextListed(now route.Time) (spend.Task, bool) {
	w := &v.intervals
	if now.Sub(w.listed) >= time.Second {
		v.listLaps(now)
	}
	for len(w.awaited) > 0 && (w.awaited[0].ended || v.LastResult.Sub(w.awaited[0].ordered) > lostAfter) {
		if first := term.Pop(&w.awaited); !first.traced {
			return spend.TraceTask(first.dest, 0, probe.Watch), true
		}
	}
	if d, owed := w.nextOwed(now); owed {
		return w.trace(now, d), true
	}
	for _, l := range w.laps {
		for l.next = max(l.next, l.after(now)-l.size); l.next < l.after(now); {
			place, _ := l.paths.Select(uint32(l.next % l.size)) // which is under their number
			d, due := routeset.Dest(place), l.due(l.next)
			l.next++
			if measured, _ := v.Routes.Times(d); due < v.p.Start && v.Inherited(d) || due < v.p.Start.Add(-lastOrders) && measured >= due {
				continue // that leader has had it traced
			}
			return w.trace(now, d), true
		}
	}
	return spend.Task{}, false
}

// shapeListed makes such a trace a turn, which asks the shared first hops too: a detour that rejoins would hide behind them.
// Besides routers that are short of replies, it passes over one that has had a quarter of its cap from them, as the one before a large customer's addresses may.
func (v *Beat) shapeListed(now route.Time, o *probe.Order) {
	p := v.p
	o.Turn = true
	o.Afresh.Add(1)
	for ttl := 1; o.Known != nil && ttl <= len(o.Known.Hops); ttl++ {
		hop := o.Known.At(ttl)
		if id := p.Router(hop); p.listedSpacer.Take(now, id, pace.Urgent, p.spend.BudgetRate()/3) {
			p.spend.BookWatch(now, hop, id, len(p.scene.Live()) > 0) // so that the rest of the watch asks it less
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
