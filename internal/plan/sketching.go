package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/chart"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// sketching is one vantage point's discovery by the chart. Each probe is an order of its own, so each waits for its router.
type sketching struct {
	// taken holds the paths that it is to find. given holds those too that it has left to a full trace.
	taken, given roaring.Bitmap
	listed       route.Time
	// todo has the next origin last.
	todo, open []*batch
	// ready walks have had a reply. Those that wait are for a router's room, or to ask again.
	ready, waiting []*walk
	// walks are under way, and so many paths have been found.
	walks, found int
}

// batch is the paths to one origin.
type batch struct {
	origin        atlas.Origin
	dests         []routeset.Dest
	walking, done int
}

// room lets the first paths teach the later ones.
func (b *batch) room() bool { return b.walking <= min(b.done/2, 64) }

type walk struct {
	*chart.Walk
	dest routeset.Dest
	// batch is nil once it has ceased to hold that up.
	batch *batch
	// first is when it was begun. Its patience runs from began, which may be moved.
	first route.Time
	// It goes on at due, if hop has room by then. probed is the time of its latest result.
	began, due, probed route.Time
	hop                route.Addr
}

const (
	// A vantage point has so many walks under way for each probe of the budget.
	walksPerProbe = 16
	// A walk that has waited so long for its routers leaves the hops in question unknown.
	walkPatience = 2 * time.Minute
	// retryAfter outlasts the second for which a router hands out its ration.
	retryAfter = time.Second
)

func (s *sketching) active() bool { return s.walks+len(s.open)+len(s.todo) > 0 }

// listSketches takes on the new paths, if they are too many to trace in full.
func (p *Planner) listSketches(now route.Time, v *vantage) {
	s := &v.sketching
	if now.Sub(s.listed) < listEvery || p.origins.Len() == 0 {
		return
	}
	s.listed = now
	s.given.And(v.Routes.Unrouted())
	s.taken.And(&s.given)
	paths := roaring.AndNot(v.Routes.Unrouted(), roaring.FastOr(&s.given, &v.barren, p.barred()))
	if tracedInFull(int(paths.GetCardinality()), v.budget) {
		return
	}
	batches, turn := map[atlas.Origin]*batch{}, map[*batch]float64{}
	for d := range routeset.Dests(paths) {
		origin := p.atlas.Class(d).Origin
		if origin.AS() == 0 {
			continue
		}
		if batches[origin] == nil {
			batches[origin] = &batch{origin: origin}
			s.todo = append(s.todo, batches[origin])
		}
		batches[origin].dests = append(batches[origin].dests, d)
		s.taken.Add(uint32(d))
	}
	s.given.Or(&s.taken)
	// Large origins tend to go first, since their paths cost least. Each vantage point has its own order, and so scouts some for the others.
	for _, b := range s.todo {
		turn[b] = p.rng.Float64() / (1 + float64(len(b.dests))/1024)
	}
	slices.SortFunc(s.todo, func(a, b *batch) int { return cmp.Compare(turn[b], turn[a]) })
}

// walking returns the next probes of the walks.
func (p *Planner) walking(now route.Time, v *vantage) func() (task, bool) {
	s := &v.sketching
	looks, steps := min(len(s.waiting), v.budget/2+refusals), v.budget+refusals
	return func() (task, bool) {
		for ; steps > 0; steps-- {
			var w *walk
			for ; w == nil && looks > 0; looks-- {
				if w = pop(&s.waiting); w.due > now || !p.hasRoom(now, w.hop) && now.Sub(w.began) < walkPatience {
					s.waiting, w = append(s.waiting, w), nil
				}
			}
			if w == nil && len(s.ready) > 0 {
				w = pop(&s.ready)
			}
			if w == nil {
				if w = p.beginWalk(now, v); w == nil {
					break
				}
			}
			if t, ok := p.step(now, v, w); ok {
				return t, true
			}
		}
		return task{}, false
	}
}

func (p *Planner) beginWalk(now route.Time, v *vantage) *walk {
	s := &v.sketching
	if s.walks >= walksPerProbe*v.budget {
		// A few slow routers must not keep the other paths from having any route.
		if len(s.waiting) == 0 || s.waiting[0].due > now {
			return nil
		}
		s.waiting[0].began = 0
		return pop(&s.waiting)
	}
	if s.walks > 4*(s.found+1) {
		return nil // nobody knows which routers the first will meet
	}
	i := slices.IndexFunc(s.open, (*batch).room)
	if i < 0 {
		last := len(s.todo) - 1
		if last < 0 {
			return nil
		}
		i, s.open, s.todo = len(s.open), append(s.open, s.todo[last]), s.todo[:last]
		p.studyOrigin(v, s.open[i].origin)
	}
	b := s.open[i]
	at := p.rng.IntN(len(b.dests))
	b.dests[0], b.dests[at] = b.dests[at], b.dests[0]
	d := pop(&b.dests)
	if s.walks, b.walking = s.walks+1, b.walking+1; len(b.dests) == 0 {
		s.open = slices.Delete(s.open, i, i+1)
	}
	p.studyDest(d)
	return &walk{Walk: p.chart().Begin(v.Name, p.table.Addr(d), p.rng.Uint64()), dest: d, batch: b, first: now, began: now}
}

// step returns a walk's next probe, or else has it wait or end.
func (p *Planner) step(now route.Time, v *vantage, w *walk) (task, bool) {
	s := &v.sketching
	if !v.Routes.Unrouted().Contains(uint32(w.dest)) || !p.wanted(v, w.dest) || v.barren.Contains(uint32(w.dest)) {
		s.given.Remove(uint32(w.dest))
		s.end(w, false)
		return task{}, false
	}
	q, done := p.chart().Ask(w.Walk, func(q *chart.Question) bool {
		return !slices.ContainsFunc(p.askedOf(v, q), func(c chart.Chance) bool {
			w.hop = c.Hop
			return !p.hasRoom(now, c.Hop)
		})
	})
	switch {
	case q != nil:
		t := checkTask(w.dest, ttls{uint8(q.TTL)}, probe.Discover, func(now route.Time, f *shard.Finding) { p.walked(now, v, w, q, f) })
		for _, c := range q.Likely {
			t.booking = booking{append(t.booking.hops, c.Hop), 1 / float64(len(q.Likely))}
			p.pacer.Book(now, p.router(c.Hop), float64(c.Chance), p.cap.Limit)
		}
		return t, true
	case (done || now.Sub(w.began) >= walkPatience) && p.sketch(v, w):
		s.end(w, true)
	case done:
		s.end(w, false)
	default:
		w.release()
		w.began, w.due, s.waiting = max(w.began, now.Add(-walkPatience/2)), now+1, append(s.waiting, w)
	}
	return task{}, false
}

func (p *Planner) hasRoom(now route.Time, hop route.Addr) bool {
	return p.pacer.Free(now, p.router(hop), pace.Idle) && !p.capped(now, hop)
}

// askedOf returns who is likely to answer a question. Where the chart cannot say, another path's hop at that TTL stands in.
func (p *Planner) askedOf(v *vantage, q *chart.Question) []chart.Chance {
	if len(q.Likely) == 0 {
		q.Likely = []chart.Chance{{Hop: v.latest.At(q.TTL), Chance: 1}}
	}
	return q.Likely
}

// walked takes in the result of a walk's probe.
func (p *Planner) walked(now route.Time, v *vantage, w *walk, q *chart.Question, f *shard.Finding) {
	s := &v.sketching
	if f != nil {
		wary := slices.ContainsFunc(q.Likely, func(c chart.Chance) bool { return p.pacer.Rations(p.router(c.Hop)) })
		w.probed = max(w.probed, f.Result.At)
		// Only a later reply says whose the silence was.
		for range p.chart().Hear(w.Walk, q, f.Result.Hop, wary) {
			p.pacer.Silent(now, p.router(f.Result.Hop))
		}
	}
	switch {
	case w.Lost() || f != nil && f.Result.Manner == probe.Refused:
		s.end(w, false)
	case f != nil && f.Result.Hop.Answers():
		s.ready = append(s.ready, w)
	default:
		w.due, w.hop, s.waiting = now.Add(time.Duration(p.rng.Int64N(int64(retryAfter)))), route.Silent, append(s.waiting, w)
	}
}

func (w *walk) release() {
	if b := w.batch; b != nil {
		b.walking, w.batch = b.walking-1, nil
	}
}

func (s *sketching) end(w *walk, found bool) {
	if w.batch != nil {
		w.batch.done++
	}
	if s.walks--; found {
		s.found++
	} else {
		s.taken.Remove(uint32(w.dest))
	}
	w.release()
}
