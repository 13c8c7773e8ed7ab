package plan

import "changewatch.dev/changewatch/internal/routeset"

const (
	// singlesPerGroup paths are put forward for their own sake, in case nothing predicts them.
	singlesPerGroup = 512
	// A cell of the belief tables is sampled for its own sake until it has cellSettled samples, cellStep at a time.
	cellSettled = 200
	cellStep    = 8
	// blockWorth discounts a subtree, since it is less often of one mind than an origin is.
	blockWorth = 0.25
	maxSharers = 32
)

// unit is runs that one probe may settle together.
type unit struct {
	stake float32
	// best is the run with most at stake, plus one.
	best int32
}

func (u *unit) add(runs []run, i int) {
	if u.stake += runs[i].stake; u.best == 0 || runs[i].stake > runs[u.best-1].stake {
		u.best = int32(i + 1)
	}
}

// nominate puts forward the graded paths that are worth a probe, each with the errors that it should put right:
// those of its origin AS, of its unsampled subtree, of the cell that its chance comes from, or only its own.
func (s *search) nominate(g *group) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	var cells [levels * kinships]struct{ stake, paths float32 }
	for i, r := range sc.runs {
		sc.kin[r.origin].add(sc.runs, i)
		cells[r.originCell].stake += r.stake
		cells[r.originCell].paths += float32(r.to - r.from)
	}
	sharers := s.sharers(g)
	part := float32(len(sc.positions)) / float32(s.all.GetCardinality())
	var block unit
	singles, lessons := p.rng.Float32(), p.rng.Float32()
	for i, r := range sc.runs {
		if i == 0 || r.block != sc.runs[i-1].block {
			block = unit{}
			for k := i; k < len(sc.runs) && sc.runs[k].block == r.block; k++ {
				block.add(sc.runs, k)
			}
		}
		n := float32(r.to - r.from)
		var gain float32
		if kin := sc.kin[r.origin]; kin.best == int32(i+1) && p.uses(origins) {
			tried := 1 + float32(sc.own[r.origin].moved) + float32(sc.own[r.origin].stayed)
			// Each origin falls to some of the vantage points that share it, or they would all probe the same ones.
			if gain = kin.stake / (tried * tried); tried == 1 && (uint32(r.origin)+uint32(s.v.Index*p.cfg.Shards+p.cfg.Shard))%sharers == 0 {
				gain *= float32(sharers)
			}
		}
		if block.best == int32(i+1) && p.uses(neighbours) {
			gain = max(gain, block.stake*blockWorth)
		}
		if c, tried := cells[r.originCell], q.belief.origin[r.originCell].tried; tried < cellSettled {
			if lessons += min(cellStep*max(part, 0.1)*n/c.paths, 1); lessons >= 1 {
				lessons, gain = lessons-1, max(gain, c.stake/max(part, 0.1)/(tried+cellPrior))
			}
		}
		singles += min(n, singlesPerGroup*n/float32(len(sc.positions)))
		count := int32(singles)
		if singles -= float32(count); gain > 0 {
			count = max(count, 1)
		}
		for k, first := int32(0), p.rng.Int32N(r.to-r.from); k < count; k, gain = k+1, 0 {
			pos := routeset.Pos(sc.positions[r.from+(first+k)%(r.to-r.from)])
			if rank := rankOf(max(gain, r.stake/n)); rank > 0 && !s.review.resting.Contains(uint32(pos)) {
				sc.graded = append(sc.graded, graded{pick{pos: pos, chance: r.chance, treeCell: r.treeCell, originCell: r.originCell, graded: true}, rank})
			}
		}
	}
	for _, r := range sc.runs {
		sc.kin[r.origin] = unit{}
	}
}

// sharers estimates how many vantage points, in all shards, have as much of the group's pool as this one.
func (s *search) sharers(g *group) uint32 {
	here := g.pool.paths / max(g.counted.paths, 1)
	if here < 2 || !s.q.p.uses(follow) {
		return 1
	}
	return uint32(min(here*s.q.p.cfg.Shards, maxSharers))
}
