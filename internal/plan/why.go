package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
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

func (s *search) explain(d routeset.Dest, out *Explanation) {
	pos, ok := s.tree.Pos(d)
	if !ok || !s.all.Contains(uint32(pos)) {
		return
	}
	q, id := s.q, s.q.event.ID
	before, _ := q.before(s.v, d, nil)
	why := "crosses none of its zones, but is like paths that moved"
	if leads := slices.DeleteFunc(slices.Clone(before.Hops), func(h route.Addr) bool { _, lead := q.leads[h]; return !lead }); len(leads) > 0 {
		why = "crossed " + strings.Trim(fmt.Sprint(leads), "[]")
	}
	x, _ := s.score(pos, false)
	ahead := 0
	for _, c := range s.census {
		if c.level() > levelOf(x) {
			ahead += int(c.paths)
		}
	}
	out.add("Event %d: the path %s. By its route it had a chance of %.1f%% to move, and ranks behind %d unverified paths here.", id, why, 100*x.chance(), ahead)
	if v, probed := s.verdictOf(pos); probed {
		out.add("Event %d: %s.", id, [verdicts]string{
			"a probe of this very path showed that it moved", "a probe of this very path was answered by its old hop",
			"no probe of this path gave a usable reply", "a trace showed a change that this event does not explain",
		}[v])
		if s.unproven.Contains(uint32(pos)) {
			out.add("Event %d: that falls short of proof, since it came while the event was forming, or rests on silence.", id)
		} else if v == stayed && s.shaky.Contains(uint32(pos)) {
			out.add("Event %d: that falls short of proof, since moved paths may keep that hop, or routers were still converging.", id)
		} else if v < mute {
			return
		}
	}
	if s.inferred(d) {
		out.add("Event %d: it is inferred to have moved, and waits its turn to be verified.", id)
	}
	s.explainNeighbours(pos, out)
	if word := q.word(d); word != noWord {
		out.add("Event %d: %s.", id, [hearsays]string{
			originStayed: "likely paths to its origin AS stayed", originMoved: "paths to its origin AS moved",
			originSplit: "some paths to its origin AS moved and some stayed",
			destStayed:  "a path to its destination stayed", destMoved: "a path to its destination moved",
			originQuiet: "a path to its origin AS stayed", originNear: "paths to its origin AS cross an AS that moved paths have joined",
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
