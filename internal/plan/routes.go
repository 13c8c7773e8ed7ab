package plan

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// An event's first fewLessons traces are wanted even if they only bear out a prediction, as witnesses of a second event.
const fewLessons = 48

// chooseTraces picks up to n moved paths to trace. Those that no detour predicts go first, and since they
// are drawn at random, the detours that most paths take are learnt soonest.
func (s *search) chooseTraces(n int) {
	var guessed []pick
	var buf [route.MaxHops]route.Addr
	looked := 0
	untold := roaring.AndNot(s.reported(), &s.mended)
	for _, x := range s.q.p.some(untold, 4*n) {
		pk, d := pick{pos: routeset.Pos(x)}, s.tree.Dest(routeset.Pos(x))
		if len(s.routes) == n {
			break
		}
		if _, traced := s.before[d]; traced {
			if ttl, _ := s.hole(d); ttl > 0 {
				guessed = append(guessed, pk)
			} else {
				s.mended.Add(x)
			}
			continue
		}
		looked++
		before, _ := s.q.before(s.v, d, buf[:0])
		if doubt, _ := s.v.Doubt(d); s.q.guess(before, doubt.TTL, doubt.Hop).Close {
			guessed = append(guessed, pk)
		} else {
			s.routes = append(s.routes, pk)
		}
	}
	s.routesWeight = guessedWeight + unguessedWeight*min(1, 4*float64(len(s.routes))/float64(max(looked, 1)))
	if s.q.lessons < fewLessons {
		s.routesWeight += unguessedWeight
	}
	s.routes = append(s.routes, guessed[:min(len(guessed), n-len(s.routes))]...)
	if len(s.routes) == 0 && int(untold.GetCardinality()) > 4*n {
		s.remind(s.assessed)
	}
}

func (s *search) nextTrace(now route.Time) (task, bool) {
	q, p := s.q, s.q.p
	for misses := 0; len(s.routes) > 0 && misses < maxMisses; misses++ {
		pk := pop(&s.routes)
		d := s.tree.Dest(pk.pos)
		if s.v.busy[d] > 0 {
			continue
		}
		if _, traced := s.before[d]; traced {
			if ttl, hop := s.hole(d); ttl > 0 && q.mayAim(now, routine, hop) {
				if p.rng.IntN(4) == 0 {
					s.mended.Add(uint32(pk.pos))
				}
				return p.traceTask(d, ttl, probe.Routes), true
			}
			continue
		}
		stored, _ := s.v.Routes.Route(d, nil)
		doubt, _ := s.v.Doubt(d)
		ttl, hops := uint8(doubt.TTL), []route.Addr{doubt.Hop}
		guess := q.guess(stored, doubt.TTL, doubt.Hop)
		if zones := route.Diff(stored, guess.Route); guess.Found && len(zones) > 0 {
			ttl, hops = tellingTTL(stored, guess.Route, zones[0]), zones[0].New
		}
		if !q.mayAim(now, routine, hops...) {
			continue
		}
		t := p.traceTask(d, ttl, probe.Routes)
		t.via = q
		t.done = s.traceDone(pk, t.kind)
		return t, true
	}
	return task{}, false
}

// hole returns a TTL at which a path's trace got no reply although its siblings' did, and the hop that they saw.
func (s *search) hole(d routeset.Dest) (uint8, route.Addr) {
	stored, _ := s.v.Routes.Route(d, nil)
	if !stored.Crosses(route.Silent) {
		return 0, route.Silent
	}
	guess := s.q.guess(s.before[d], 0, route.Silent).Route
	for i, h := range stored.Hops {
		if !h.Answers() && len(guess.Hops) == len(stored.Hops) && guess.Hops[i].Answers() {
			return uint8(i + 1), guess.Hops[i]
		}
	}
	return 0, route.Silent
}

// traceDone handles a trace that did not find the move it was sent to measure.
func (s *search) traceDone(pk pick, kind probe.Kind) func(route.Time, *shard.Finding) {
	return func(now route.Time, f *shard.Finding) {
		d := s.tree.Dest(pk.pos)
		if _, traced := s.before[d]; traced || f == nil || s.closed {
			return
		}
		switch {
		case f.Change != nil:
			if !s.claim(now, d, 1) {
				s.forget(pk.pos)
				s.record(now, d, elsewhere, look{at: f.Result.At})
			}
		case kind == probe.Remap:
			// It may have looked in the wrong place.
			t := s.q.p.traceTask(d, 0, probe.Routes)
			t.via, t.done = s.q, s.traceDone(pk, probe.Trace)
			if len(s.v.chores) < maxMismatches {
				s.v.chores = append(s.v.chores, t)
			}
		case !s.q.p.outdatedByOthers(s.v, d, s.q):
			if stored, _ := s.v.Routes.Route(d, nil); heardAll(f.Result.Trace, stored, s.q) && !s.v.doubts(d) {
				s.record(now, d, stayed, look{at: f.Result.At})
			}
		}
	}
}

func (p *Planner) outdatedByOthers(v *vantage, d routeset.Dest, q *inquiry) bool {
	_, restoring := v.restoring[d]
	o := p.owner(v, d)
	return restoring || o != nil && o != q
}
