package score

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
)

// RoutesSample is the most paths of one occurrence whose routes are checked.
const RoutesSample = 2000

// occurrence is one true event, and what was recorded about it.
type occurrence struct {
	*network.Occurrence
	index int
	// end is the undo or the end of the run, and checkpoint the time of the scores that end in _120.
	end, checkpoint time.Duration
	// noise holds the paths that are left out throughout: the stale ones, and those that background change touches.
	noise network.Paths
	truth truth

	sample []sampled
	// readings is in the order of time.
	readings []reading
	// wrong numbers a few sampled paths that no round served rightly when all were last read.
	wrong []int
	// ledgers is nil until the checkpoint.
	ledgers map[*round]*snapshot

	// rounds holds those credited to it, in the order in which they were opened.
	rounds []*round
	// counts has an entry for each poll once the record has been replayed. frozenCounts goes by the frozen truth.
	counts, frozenCounts []count
}

// sampled is a path whose routes are checked.
type sampled struct {
	Path
	old, new network.Truth
	// served is what the product said at the checkpoint, kept to explain wrong routes.
	served map[*round]Routes
}

// reading says which of the sampled paths each round served with the right routes, and with those among its choices.
type reading struct {
	at           time.Duration
	right, among byRound
	// of counts the sampled paths that were owed.
	of int
}

// byRound holds numbers of sampled paths.
type byRound map[*round]*roaring.Bitmap

func (b byRound) add(more byRound) {
	for r, paths := range more {
		b[r] = roaring.Or(paths, cmp.Or(b[r], none))
	}
}

// any returns the paths of all rounds.
func (b byRound) any() *roaring.Bitmap { return roaring.FastOr(slices.Collect(maps.Values(b))...) }

// of returns the paths of the rounds credited to o.
func (b byRound) of(o *occurrence) *roaring.Bitmap {
	all := roaring.New()
	for r, paths := range b {
		if r.credit.to == o {
			all.Or(paths)
		}
	}
	return all
}

func (s *Scorer) newOccurrence(index int, truth *network.Occurrence) *occurrence {
	o := &occurrence{Occurrence: truth, index: index, end: min(truth.Undo, s.net.Scenario.Duration)}
	o.checkpoint = min(o.At+Checkpoint, o.end)
	o.noise = s.noiseUntil(o.end)
	o.truth = newTruth(o.Affected, s.net.Revisions()[index], o.noise, o.end)
	for _, p := range draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, uint64(index))), o.truth.everOwed(), RoutesSample) {
		old, next := s.moveOf(o, p)
		o.sample = append(o.sample, sampled{Path: p, old: old, new: next})
	}
	return o
}

// draw picks up to n different paths from sets, which is indexed by vantage point, each with the same chance.
func draw(random *rand.Rand, sets []*roaring.Bitmap, n int) []Path {
	total, ranks := size(sets...), roaring.New()
	for last := max(total-n, 0); last < total; last++ { // Floyd's algorithm
		if !ranks.CheckedAdd(uint32(random.IntN(last + 1))) {
			ranks.Add(uint32(last))
		}
	}
	var paths []Path
	vp, before := 0, 0
	for rank := range roaring.Values(ranks) {
		for int(rank)-before >= size(sets[vp]) {
			vp, before = vp+1, before+size(sets[vp])
		}
		dest, _ := sets[vp].Select(rank - uint32(before)) // the rank is in range
		paths = append(paths, Path{vp, dest})
	}
	return paths
}

func size(sets ...*roaring.Bitmap) int {
	n := 0
	for _, set := range sets {
		n += int(set.GetCardinality())
	}
	return n
}

// mayExplain reports whether o began before r was opened.
func (s *Scorer) mayExplain(o *occurrence, r *round) bool { return o.At <= s.polls[r.told[0].at] }

// sampleRoutes reads the routes of o's sample from each round that reports them and may come to be credited to o.
func (s *Scorer) sampleRoutes(ctx context.Context, o *occurrence) error {
	const partSize = 125
	var all []int
	owed := o.truth.at(s.cfg.Clock()).owed
	leftOut := func(i int) bool { return !owed[o.sample[i].VP].Contains(o.sample[i].Dest) }
	for i := range o.sample {
		if !leftOut(i) {
			all = append(all, i)
		}
	}
	if owed.Count() == 0 {
		return nil // the last reading stands
	}
	if now := s.cfg.Clock(); s.cfg.Virtual && !o.showsRoutes(now) {
		o.wrong = slices.DeleteFunc(o.wrong, leftOut)
		// All that matters is whether 99% are right, and a few paths that are still wrong settle that.
		read, err := s.readRoutes(ctx, o, o.wrong)
		if err != nil {
			return err
		}
		if still := len(o.wrong) - size(read.right.any()); !atLeast(99, len(all)-still, len(all)) {
			o.readings = append(o.readings, reading{at: now, of: len(all)})
			return nil
		}
	}
	parts := make([]reading, (len(all)+partSize-1)/partSize)
	err := cores.Try(len(parts), func(i int) (err error) {
		parts[i], err = s.readRoutes(ctx, o, all[i*partSize:min((i+1)*partSize, len(all))])
		return err
	})
	if err != nil {
		return err
	}
	now := reading{at: s.cfg.Clock(), right: byRound{}, among: byRound{}, of: len(all)}
	for _, part := range parts {
		now.right.add(part.right)
		now.among.add(part.among)
	}
	o.wrong = slices.DeleteFunc(all, now.right.any().ContainsInt)
	o.wrong = o.wrong[:min(len(o.wrong), len(o.sample)/50+2)]
	o.readings = append(o.readings, now)
	return nil
}

// showsRoutes reports whether a reading at this time may be one whose share is given, in a score or by Explain.
func (o *occurrence) showsRoutes(now time.Duration) bool {
	last := func(until time.Duration) bool { return now <= until && until < now+time.Second }
	return last(o.checkpoint) || last(o.end) || slices.ContainsFunc(timeline, func(after time.Duration) bool { return last(o.At + after*time.Second) })
}

// readRoutes returns which of some sampled paths each round serves with the right routes.
func (s *Scorer) readRoutes(ctx context.Context, o *occurrence, sample []int) (reading, error) {
	ask := map[*round][]int{}
	for _, i := range sample {
		for r, a := range s.vps[o.sample[i].VP].live {
			if a.reported.Contains(o.sample[i].Dest) && s.mayExplain(o, r) {
				ask[r] = append(ask[r], i)
			}
		}
	}
	read := reading{right: byRound{}, among: byRound{}}
	for r, indexes := range ask {
		paths := make([]Path, len(indexes))
		for j, i := range indexes {
			paths[j] = o.sample[i].Path
		}
		served, err := s.product.Routes(ctx, r.id, r.round, paths)
		if err != nil {
			return read, fmt.Errorf("reading routes of event %d: %w", r.id, err)
		}
		read.right[r], read.among[r] = roaring.New(), roaring.New()
		now := s.cfg.Clock()
		for j, i := range indexes {
			p := &o.sample[i]
			fit := s.fitOld(o, p, served[j].Old).and(s.fitNew(o, p, served[j].New, now))
			if fit.among {
				read.among[r].AddInt(i)
			}
			if fit.exact {
				read.right[r].AddInt(i)
			} else if o.checkpointDue(now) {
				p.keep(r, served[j])
			}
		}
	}
	return read, nil
}

// checkpointDue reports whether a poll at this time is the last before the checkpoint, or has to stand in for that.
func (o *occurrence) checkpointDue(now time.Duration) bool {
	return o.ledgers == nil && now+PollEvery > o.checkpoint
}

func (p *sampled) keep(r *round, served Routes) {
	if p.served == nil {
		p.served = map[*round]Routes{}
	}
	p.served[r] = served
}

func (s *Scorer) routeAt(t time.Duration, p Path) network.Truth {
	return s.net.RouteAt(t, p.VP, int(p.Dest))
}
