package bgp

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A path that has stayed is probed mostTries times, at least leastWait apart.
	mostTries, leastWait = 12, 1500 * time.Millisecond
	// mostQueued outlast the time between two reviews.
	mostQueued = 32
)

// desk is the traces that wait at one vantage point.
type desk struct {
	// The first three speak for other paths: samples are traced to find an event, checks bear a router out, and spare ones go on testing it.
	// Nothing reports the unexplained ones, and the unverified are at no site that would verify them.
	samples, checks, spare, unexplained, unverified []*word
	// fed is when its first router's server last answered.
	fed      route.Time
	sampling spend.Share
	// returns have gone back to their old way since they were traced.
	returns []routeset.Dest
	share   spend.Share
}

func (p *Listener) deskOf(v *scene.Vantage) *desk {
	if p.desks[v] == nil {
		p.desks[v] = &desk{}
	}
	return p.desks[v]
}

func (k *desk) clear() {
	k.samples, k.checks, k.spare, k.unexplained, k.unverified = k.samples[:0], k.checks[:0], k.spare[:0], k.unexplained[:0], k.unverified[:0]
}

func (k *desk) addReturn(d routeset.Dest) {
	k.returns = term.Newest(append(k.returns, d), 8*mostQueued)
}

// mayTrace reports whether a trace could still say anything of a word.
func (w *word) mayTrace(now route.Time) bool {
	return (w.found != moved || w.checked) && w.tries < mostTries && now >= w.due && !w.void && w.tie.latest[w.dest] == w
}

// leave queues a word that is no sample, unless an event's sites will see to its path.
func (p *Listener) leave(now route.Time, w *word) {
	v := w.tie.v
	switch k := p.deskOf(v); {
	case w.found == stayed && w.tries >= mostTries/3: // it speaks for no other
	case w.found == untraced && w.disproved():
	case w.in == nil && len(k.unexplained) < mostQueued && v.Claimed(w.dest) == 0 && w.mayTrace(now):
		k.unexplained = append(k.unexplained, w)
	case w.in != nil && len(k.unverified) < mostQueued && !w.in.IsShown(w.dest) && !w.in.BelievesMoved(w.dest) && w.mayTrace(now):
		k.unverified = append(k.unverified, w)
	}
}

// Lanes adds a vantage point's probes. The samples get a hint's share of the budget and the rest another, so a wrong feed wastes no more.
func (p *Listener) Lanes(now route.Time, v *scene.Vantage, lanes []spend.Lane) []spend.Lane {
	k := p.desks[v]
	if k == nil {
		return lanes
	}
	// A few samples stand for thousands of paths, so they do not take turns with the sites'.
	sample := k.sampling.Limit(now, spend.HintShare, v.Budget(), func() (spend.Task, bool) {
		if t, ok := p.next(now, &k.checks, pace.Urgent, true); ok {
			return t, true
		}
		if t, ok := p.next(now, &k.samples, pace.Urgent, false); ok {
			return t, true
		}
		return p.next(now, &k.spare, pace.Urgent, true)
	})
	for len(k.samples)+len(k.checks)+len(k.spare) > 0 && !v.Swamped() {
		t, ok := sample()
		if !ok {
			break
		}
		t.Ahead = true
		v.Urge(t)
	}
	if len(k.unexplained)+len(k.unverified)+len(k.returns) > 0 {
		lanes = append(lanes, spend.Lane{Weight: spend.HintWeight * spend.PerTrace, Next: k.share.Limit(now, spend.HintShare, v.Budget(), func() (spend.Task, bool) {
			if t, ok := p.next(now, &k.unexplained, pace.Pressing, false); ok {
				return t, true
			}
			if len(k.returns) > 0 {
				return spend.TraceTask(term.Pop(&k.returns), 0, probe.Reach), true
			}
			return v.Rest(now, func() (spend.Task, bool) { return p.next(now, &k.unverified, pace.Pressing, false) })()
		})})
	}
	return lanes
}

// next probes a path at the first hop that its word says it has left. It is traced unless a check will do.
func (p *Listener) next(now route.Time, queue *[]*word, urgency pace.Urgency, check bool) (spend.Task, bool) {
	for refused := 0; len(*queue) > 0 && refused < spend.Refusals; {
		w := term.Pop(queue)
		v := w.tie.v
		if !w.mayTrace(now) || !v.MayProbe(w.dest) {
			continue
		}
		r := v.Stored(w.dest)
		if measured, _ := v.Routes.Times(w.dest); measured > w.at.Add(-term.Converging) && p.arrived(w, r) {
			w.find(moved)
			w.checked = false
			continue
		}
		ttl := p.tells(w.tie, r, w.from, w.to)
		t, hops := spend.TraceTask(w.dest, ttl, probe.Reach), spend.Around(r, ttl)
		t.Spreads, t.Done = w.in == nil, func(now route.Time, f *shard.Finding) { p.traced(now, w, ttl, f) }
		t.Hinted = t.Spreads && (p.calm || w.of.overdue())
		t.Foretold = func(c *shard.Change) bool { return p.foretells(w, c) }
		if check && ttl > 0 {
			hops, t = r.Hops[ttl-1:ttl], spend.CheckTask(w.dest, spend.Onward(r, ttl), probe.Reach, func(now route.Time, f *shard.Finding) { p.checked(now, w, r, f) })
		}
		if p.spend.Book(now, urgency, p.spend.EvenRate(), hops...) {
			w.due = now.Add(spend.JobLife)
			return t, true
		}
		refused++
	}
	return spend.Task{}, false
}

// checked takes in a check of a word's path, which had a route.
func (p *Listener) checked(now route.Time, w *word, r route.Route, f *shard.Finding) {
	w.tried(now)
	switch p.evidence.Read(r, f) {
	case evidence.OffRoute:
		w.find(moved)
		w.checked = true
	case evidence.OnRoute:
		// A later TTL is asked if the first is silent, and the two ways may have met again by then.
		if int(f.Result.TTL) == p.tells(w.tie, r, w.from, w.to) {
			w.stay(now)
		}
	case evidence.Inconclusive:
	}
}

// traced takes in the word's own trace.
func (p *Listener) traced(now route.Time, w *word, ttl int, f *shard.Finding) {
	switch w.tried(now); {
	case f == nil || f.Verdict == shard.Late:
	case f.Change != nil && (ttl == 0 || p.tells(w.tie, f.Change.New, w.from, w.to) == 0): // not some other change on the way
		w.find(moved)
		w.checked = false
	case p.arrived(w, w.tie.v.Stored(w.dest)): // other work has traced it meanwhile
		w.find(moved)
	case !f.Result.Missed.Has(ttl):
		w.stay(now)
	}
}

func (w *word) stay(now route.Time) {
	w.find(stayed)
	w.stayedAt = now
	w.vouchIn(nil)
}

// tried counts a probe. The next waits for a part of the word's age, so that a few outlast convergence.
func (w *word) tried(now route.Time) {
	w.due, w.tries = now.Add(max(leastWait, now.Sub(w.at)/4)), w.tries+1
}
