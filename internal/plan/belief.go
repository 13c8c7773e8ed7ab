package plan

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// belief is the second stage of inference. It sorts paths into cells by their score, by what their twins did, and by the
// word on their destination, and learns from the event's own samples how often each cell moves. Every sample is sorted
// before its outcome is known, so the rates are an honest test of the first stage.
type belief struct {
	weights weights
	traits  traits
	cells   map[cell]record
	tried   int
	// bar is the highest rate of error at which a cell is reported.
	bar float32
}

// cell is a site, a level, a kin and a hearsay.
type cell uint16

const cells = int(sites) * levels * int(kins) * int(hearsays)

func cellOf(level int, k kin, word hearsay, at site) cell {
	return cell(((int(at)*levels+level)*int(kins)+int(k))*int(hearsays) + int(word))
}

func (c cell) site() site    { return site(int(c) / int(hearsays) / int(kins) / levels) }
func (c cell) level() int    { return int(c) / int(hearsays) / int(kins) % levels }
func (c cell) kin() kin      { return kin(int(c) / int(hearsays) % int(kins)) }
func (c cell) word() hearsay { return hearsay(int(c) % int(hearsays)) }

// site says whether a path crosses a lead that the event's cause points to, one of those that has plainly failed,
// or any lead that a roll call has found empty.
type site uint8

const (
	offSite site = iota
	atCause
	atFailure
	atEmpty
	sites
)

// Scores are cut into levels of levelStep standard deviations, centred on even odds.
const (
	levels    = 12
	levelStep = 0.65
)

func levelOf(x score) int { return int(min(max(x.z()/levelStep+levels/2, 0), levels-1)) }

// kin is what has been seen of a path's twins or, better, of the path itself. Twins go from one vantage point to
// one origin AS across the same decisive leads, and routers seldom have a reason to tell them apart.
type kin uint8

const (
	noKin kin = iota
	twinMoved
	twinStayed
	twinsSplit
	twinStayedEarly
	// The path stayed: while routing may not have settled, or afterwards, or though a twin moved.
	stayedEarly
	stayedLate
	stayedAlone
	kins
)

// Where each starts from, before the event's samples have their say.
var (
	kinLean  = [kins]float32{twinMoved: 4, twinStayed: -4, twinStayedEarly: -1, stayedEarly: -1.5, stayedLate: -4.5, stayedAlone: -2}
	wordLean = [hearsays]float32{originMoved: 1.5, originStayed: -1.5, originQuiet: -0.7, originNear: 1, destMoved: 2.5, destStayed: -1.5}
)

// record counts a cell's recent samples.
type record struct {
	stayed, tried float32
	// paths is how many it holds, and covered the most that it held while being sampled.
	paths, covered float32
}

func newBelief() belief { return belief{traits: traits{}, cells: map[cell]record{}, bar: leastBar} }

// sum adds up the weights of a cell. What became of early stays is learnt afresh in each epoch.
func (b *belief) sum(c cell, epoch int, used []int32) (gauss, []int32) {
	sum, z, k := gauss{0, 1}, (float32(c.level())+0.5-levels/2)*levelStep, uint64(c.kin())
	if c.kin() != stayedEarly && c.kin() != twinStayedEarly {
		epoch = 0
	}
	for i, t := range [...]struct {
		key   uint64
		prior gauss
	}{
		{uint64(c.level()), gauss{2 * z, 0.4}},
		{uint64(c.level()/(levels/2)) | uint64(c.site())<<1 | k<<8 | uint64(epoch)<<16, gauss{0, 1}},
		{k | uint64(epoch)<<16, gauss{kinLean[k], 0.6}},
		{uint64(c.word()) | min(k, 1)<<8, gauss{wordLean[c.word()], 0.6}},
		{uint64(c) | uint64(epoch)<<16, gauss{0, 0.4}},
	} {
		used = append(used, b.weights.of(b.traits, t.key|uint64(i)<<32, t.prior))
		sum.add(b.weights[used[i]].gauss)
	}
	return sum, used
}

// learn takes the outcome of a path that was picked from a cell.
func (b *belief) learn(c cell, epoch int, v verdict) {
	sum, used := b.sum(c, epoch, make([]int32, 0, 8))
	b.weights.learn(used, sum, v)
	r := b.cells[c]
	// The first stage keeps improving, so a cell forgets as much as it has just learnt.
	if b.tried++; r.tried >= float32(min(50+b.tried/4, 2000)) {
		r.stayed, r.tried = r.stayed/2, r.tried/2
	}
	// A cell that has just swollen holds other paths than the ones that its samples speak for.
	if old := (r.covered + few) / r.paths; old < 1 {
		r.stayed, r.tried = r.stayed*old*old, r.tried*old*old
	}
	r.covered = max(r.covered, r.paths)
	if r.tried++; v == stayed {
		r.stayed++
	}
	b.cells[c] = r
}

// odds is what is believed of a cell.
type odds struct {
	chance float32
	// flaw is the share of its paths that reporting it is expected to get wrong, as long as they are no more than room.
	flaw, room float32
	// missing is the share to count as not found. Where no sample has moved, the chance is mostly caution.
	missing float32
}

const (
	// Nothing is inferred from fewer samples than enough, or of a cell that is less likely than leastChance.
	enough      = 8
	leastChance = 0.7
	// Cells are reported, the surest first, while the errors stay within tolerance of all that is reported.
	tolerance = 0.005
	// A cell with a flaw under leastBar is reported whatever the others are, and stays so up to keepFactor times the bar.
	leastBar   = 0.007
	keepFactor = 2.2
	// Samples speak for swelling times the paths that their cell held, and a few more.
	swelling, few = 1.5, 20
)

func (b *belief) odds(c cell, epoch int) odds {
	sum, _ := b.sum(c, epoch, make([]int32, 0, 8))
	r, chance := b.cells[c], sum.chance()
	o := odds{chance: chance, flaw: 1, missing: chance}
	if c.level() >= levels/3 && c.kin() == noKin && r.paths > manyCold {
		// The first stage has doubts, and so many paths are not written off on other cells' samples.
		o.chance = max(chance, min(1/(r.tried*min(1, r.covered/r.paths)+2), clearBelow/2))
	}
	if r.stayed >= r.tried && chance < leastChance {
		o.missing /= 4 + r.tried/4
	}
	if chance < leastChance && c.site() < atFailure {
		return o
	}
	for weaker := range c.weaker() {
		if w := b.cells[weaker]; w.stayed == 0 && r.stayed == 0 {
			r.tried, r.covered = r.tried+w.tried, r.covered+w.covered
		}
	}
	if b.tried >= enough && chance >= leastChance {
		o.flaw, o.room = 1-chance, few
	}
	if r.tried >= enough && chance >= leastChance {
		// Failures are common, so a cell in which nothing has stayed is far more often pure than nearly so.
		o.flaw, o.room = min(o.flaw, (r.stayed+0.06)/(r.tried+1)), swelling*r.covered+few
		o.room = min(o.room, speaksFor(r.tried))
	}
	if c.site() == atEmpty && r.stayed*10 <= r.tried+20 || c.site() == atFailure && c.kin() <= twinMoved && r.stayed*200 <= r.tried {
		// The lead's own samples are proof enough, in whatever cells they were.
		o.chance, o.flaw, o.room = max(chance, 0.98), 0, math.MaxFloat32
	}
	return o
}

// weaker visits the cells that differ from this one only in having less reason to move. What holds of them holds of it all the more.
func (c cell) weaker() iter.Seq[cell] {
	return func(yield func(cell) bool) {
		for level := c.level(); level >= levels/2-1; level-- {
			for _, k := range [...]kin{noKin, twinMoved} {
				for _, word := range [...]hearsay{noWord, originMoved} {
					w := cellOf(level, k, word, c.site())
					if w != c && k <= c.kin() && c.kin() <= twinMoved && (word == c.word() || c.word() == destMoved || c.word() == originMoved) && !yield(w) {
						return
					}
				}
			}
		}
	}
}

// speaksFor returns how many paths some samples that all moved are proof for. The more are at stake, the more it takes.
func speaksFor(samples float32) float32 { return few * float32(math.Exp2(float64(samples-enough/2)/3)) }

// census is how many of a search's unsettled paths a cell holds.
type census struct {
	cell
	paths int32
}

// setBar spends the tolerance for errors on the cells that the event's searches last counted.
func (q *inquiry) setBar(epoch int) {
	b, sure := &q.belief, 0.0
	paths := map[cell]float64{}
	for _, s := range q.searches {
		if s != nil {
			for _, c := range s.census {
				paths[c.cell] += float64(c.paths)
			}
			sure += float64(s.seen[moved].GetCardinality())
		}
	}
	type candidate struct{ flaw, paths float64 }
	var all []candidate
	for c, n := range paths {
		r := b.cells[c]
		r.paths = float32(n)
		b.cells[c] = r
		if o := b.odds(c, epoch); o.flaw < 1 && r.paths <= o.room {
			all = append(all, candidate{float64(o.flaw), n})
		}
	}
	slices.SortFunc(all, func(x, y candidate) int { return cmp.Or(cmp.Compare(x.flaw, y.flaw), cmp.Compare(x.paths, y.paths)) })
	errors := 0.0
	b.bar = leastBar
	for _, c := range all {
		if errors, sure = errors+c.flaw*c.paths, sure+c.paths; errors > tolerance*sure {
			break
		}
		b.bar = max(b.bar, float32(c.flaw))
	}
}
