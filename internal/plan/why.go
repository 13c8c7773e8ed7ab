package plan

import (
	"fmt"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// Explanation is the planner's account of one path, in sentences.
type Explanation []string

// Why explains what the planner believes of a path, and on what grounds.
func (p *Planner) Why(vp *shard.VantagePoint, d routeset.Dest) Explanation {
	v := p.vantage(vp)
	var out Explanation
	if p.excluded(p.table.Addr(d)) {
		out.add("The destination is excluded, so it gets no probes.")
	}
	if v.offline {
		out.add("The vantage point is not asking for work. Its paths are taken up when it returns.")
	}
	if doubt, ok := v.Doubt(d); ok {
		stored, _ := v.Routes.Route(d, nil)
		out.add("A probe with TTL %d at %s was answered by %s, where the stored route has %s.",
			doubt.TTL, doubt.At.Std().Format("15:04:05.000 UTC"), doubt.Hop, stored.Expect(doubt.TTL))
	}
	if v.busy[d] > 0 {
		out.add("A probe of this path is under way.")
	}
	for _, q := range p.inquiries.live {
		if s := q.existing(v); s != nil {
			s.explain(d, &out)
		}
	}
	if len(out) == 0 {
		out.add("No open event concerns this path. The watch checks its links, and the path itself in turn.")
	}
	return out
}

func (e *Explanation) add(format string, args ...any) { *e = append(*e, fmt.Sprintf(format, args...)) }

// hits returns the share of the pool's samples that moved, or its prior if it has none.
func (pl *pool) hits() float64 {
	if n := pl.moved + pl.found + pl.stayed; n > 0 {
		return float64(pl.moved+pl.found) / float64(n)
	}
	return pl.prior
}

func (s *search) explain(d routeset.Dest, out *Explanation) {
	pos, ok := s.tree.Pos(d)
	g := s.groupOf(pos)
	if !ok || g == nil {
		return
	}
	q, id := s.q, s.q.event.ID
	rank := 1
	for _, other := range s.groups {
		if other.pool.hits() > g.pool.hits() && !other.paths.IsEmpty() {
			rank++
		}
	}
	why := "crosses none of its zones, but other paths to its destination or origin AS moved"
	if g.pool.sig != 0 {
		why = "crossed " + strings.Trim(fmt.Sprint(g.pool.leads), "[]")
	}
	out.add("Event %d: the path %s. Its group of %d paths ranks %d of %d here; of such paths probed in this shard, %d moved and %d stayed.",
		id, why, g.paths.GetCardinality(), rank, len(s.groups), g.pool.moved+g.pool.found, g.pool.stayed)
	if v, probed := s.verdictOf(pos); probed {
		out.add("Event %d: %s.", id, [verdicts]string{
			"a probe of this very path showed that it moved", "a probe of this very path was answered by its old hop",
			"no probe of this path gave a usable reply", "a trace showed a change that this event does not explain",
		}[v])
		if s.early.Contains(uint32(pos)) || s.hushed.Contains(uint32(pos)) {
			out.add("Event %d: that falls short of proof, since it came while the event was forming, or rests on silence.", id)
		} else if v != mute {
			return
		}
	}
	if shown := s.shown[ledger.InferredChanged]; shown != nil && shown.Contains(uint32(pos)) {
		out.add("Event %d: it is inferred to have moved, and waits its turn to be verified.", id)
	}
	s.explainNeighbours(pos, out)
	if word := q.destWord(d, q.word(q.notes.origins[q.p.origins.of[d]])); word != noWord {
		out.add("Event %d: from any vantage point, %s.", id, [hearsays]string{
			"", "paths to its origin AS stayed", "paths to its origin AS moved", "some paths to its origin AS moved and some stayed",
			"paths to its destination stayed", "paths to its destination moved",
			"paths to its origin AS cross an AS that moved paths have joined",
		}[word])
	}
}

func (s *search) explainNeighbours(pos routeset.Pos, out *Explanation) {
	for n := s.tree.Leaf(pos); n != 0; n = s.tree.Parent(n) {
		lo, hi := s.tree.Span(n)
		among := func(b *roaring.Bitmap) uint64 { return b.CardinalityInRange(uint64(lo), uint64(hi)) }
		if m, st := among(&s.seen[moved]), among(&s.seen[stayed]); m+st > 0 {
			out.add("Event %d: of the %d paths that share its route up to %s at TTL %d, %d were seen to move and %d to stay.",
				s.q.event.ID, hi-lo, s.tree.Hop(n), s.tree.Depth(n), m, st)
			return
		}
	}
}
