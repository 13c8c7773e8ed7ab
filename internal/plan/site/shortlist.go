package site

import (
	"iter"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/term"
)

// candidate is one of a part's groups, with what a sample of it is worth: the errors that it is likely to put right.
type candidate struct {
	group int32
	worth float32
}

// shortlist takes all of a site's candidates, and puts only as many in order as are asked for.
type shortlist struct {
	shard uint32
	all   []candidate
	heaps []heap
	// best is the best group of the unsampled origin in hand, if holds, and rest what its others are worth.
	origin atlas.Origin
	best   candidate
	rest   float32
	holds  bool
}

// heap is the stretch of all that has one part's candidates, of which so many more are wanted.
type heap struct {
	part             *Part
	from, to, wanted int
}

func (s *shortlist) reset(shard int) {
	clear(s.heaps)
	*s = shortlist{shard: uint32(shard), all: s.all[:0], heaps: s.heaps[:0]}
}

// offer takes a part's groups in their order, in which an origin's mostly lie together. Its first sample speaks for them all.
func (s *shortlist) offer(c candidate, o atlas.Origin, unsampled bool) {
	switch {
	case !unsampled:
		s.add(c, o)
	case !s.holds || s.origin != o:
		s.endOrigin()
		s.origin, s.best, s.holds = o, c, true
	case c.worth > s.best.worth:
		s.best, s.rest = c, s.rest+s.best.worth
	default:
		s.rest += c.worth
	}
}

func (s *shortlist) endOrigin() {
	if s.best.worth += s.rest; s.holds {
		s.add(s.best, s.origin)
	}
	s.rest, s.holds = 0, false
}

func (s *shortlist) add(c candidate, o atlas.Origin) {
	// Each shard has its own favourites, or all would ask the same origins at once.
	if c.worth *= 0.25 + float32(term.Mix(term.Mix(uint32(o), s.shard), 1)>>24)/340; c.worth > 0 {
		s.all = append(s.all, c)
	}
}

// endPart says whose the latest candidates were, and how many of them are of use.
func (s *shortlist) endPart(t *Part, wanted int) {
	s.endOrigin()
	from := 0
	if len(s.heaps) > 0 {
		from = s.heaps[len(s.heaps)-1].to
	}
	if from < len(s.all) {
		s.heaps = append(s.heaps, heap{t, from, len(s.all), min(wanted, len(s.all)-from)})
	}
}

// inOrder yields the candidates of all parts, the best first. It uses them up.
func (s *shortlist) inOrder() iter.Seq2[*Part, candidate] {
	return func(yield func(*Part, candidate) bool) {
		for _, h := range s.heaps {
			for i := (h.to-h.from)/2 - 1; i >= 0; i-- {
				sink(s.all[h.from:h.to], i)
			}
		}
		for {
			var best *heap
			for i := range s.heaps {
				if h := &s.heaps[i]; h.wanted > 0 && (best == nil || s.all[h.from].worth > s.all[best.from].worth) {
					best = h
				}
			}
			if best == nil || !yield(best.part, s.all[best.from]) {
				return
			}
			best.to, best.wanted = best.to-1, best.wanted-1
			s.all[best.from] = s.all[best.to]
			sink(s.all[best.from:best.to], 0)
		}
	}
}

// sink moves a candidate down a heap to its place. It is written out, since container/heap would make two calls for each step.
func sink(h []candidate, i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].worth > h[child].worth {
			child++
		}
		if h[child].worth <= h[i].worth {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}
