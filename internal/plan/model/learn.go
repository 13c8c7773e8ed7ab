package model

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

type sample struct {
	Traits
	at    route.Time
	moved bool
	path  int
	// foretold is the chance that the tree gives it by the samples before it.
	foretold float64
}

// lesson is a sample with what its peers had done before it. So a likeness is trusted only as far as it has foretold.
type lesson struct {
	leans [len(likenesses)]Lean
	moved bool
}

// mostSamples is how many a kin learns from. A hash thins out the rest.
const mostSamples = 65536

func learn(samples []*sample) (w Who) {
	if len(samples) == 0 {
		return w
	}
	for mask := uint32(1); len(samples) > mostSamples && mask != 0; mask <<= 1 {
		samples = slices.DeleteFunc(slices.Clone(samples), func(s *sample) bool { return mix(s.Traits[dest], s.Traits[vantage])&mask != 0 })
	}
	slices.SortFunc(samples, func(a, b *sample) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return slices.Compare(a.Traits[:], b.Traits[:])
	})
	lessons, mixed := make([]lesson, len(samples)), false
	for i, s := range samples {
		lessons[i].moved, mixed = s.moved, mixed || s.moved != samples[0].moved
	}
	var peers [len(likenesses)]records
	for k, l := range likenesses {
		if mixed || k < len(w.Breadth) || slices.Contains(gates[:], l) {
			peers[k] = recordsOf(k, samples, lessons)
		}
	}
	for k := range w.Breadth {
		for _, r := range peers[k].slots {
			w.Breadth[k] += one(r.tally[1] > 0)
		}
	}
	w.grow(slices.Clone(lessons), 0.5, 0)
	w.foretell(samples, lessons)
	w.Peers = map[Likeness]map[uint32]Lean{}
	for k, l := range likenesses {
		if slices.Contains(gates[:], l) || k < len(w.Breadth) && w.Breadth[k] <= broad || slices.ContainsFunc(w.Tree, func(f Fork) bool { return f.Likeness == l }) {
			w.Peers[l] = peers[k].leans()
		}
	}
	return w
}

// recordsOf goes through the samples in order, and notes in each lesson how its peers by one likeness leant then.
func recordsOf(k int, samples []*sample, lessons []lesson) records {
	peers := records{slots: make([]record, 16)}
	for i, s := range samples {
		r := peers.at(likenesses[k].of(&s.Traits))
		lessons[i].leans[k] = r.lean()
		if r.tally[one(s.moved)]++; !s.moved {
			r.stayed = s.at
		} else if s.at-r.stayed > early {
			r.tally[0] = (r.tally[0]*3 + 1) / 4 // the stays may be from before a further cause
		}
	}
	return peers
}

// records is a table by keys that are hashes already. A map took most of the pool's time.
type records struct {
	slots []record
	n     int
}

type record struct {
	tally
	stayed route.Time
	key    uint32
	used   bool
}

func (t *records) at(key uint32) *record {
	if old := t.slots; 2*t.n >= len(old) {
		*t = records{slots: make([]record, 4*len(old))}
		for _, r := range old {
			if r.used {
				*t.at(r.key) = r
			}
		}
	}
	for i := key; ; i++ {
		r := &t.slots[int(i)&(len(t.slots)-1)]
		if !r.used {
			r.key, r.used, t.n = key, true, t.n+1
		}
		if r.key == key {
			return r
		}
	}
}

func (t *records) leans() map[uint32]Lean {
	leans := make(map[uint32]Lean, t.n)
	for _, r := range t.slots {
		if r.used {
			leans[r.key] = r.lean()
		}
	}
	return leans
}

// foretell gives each sample the chance that the tree's forks gave it by the seconds before its own.
func (w Who) foretell(samples []*sample, lessons []lesson) {
	asks := make([]int, len(w.Tree))
	for i, f := range w.Tree {
		asks[i] = slices.Index(likenesses[:], f.Likeness)
	}
	whole, counted := map[uint32]tally{}, 0
	before, since := make([]tally, len(w.Tree)), make([]tally, len(w.Tree))
	for i, s := range samples {
		if i > 0 && s.at != samples[i-1].at {
			copy(before, since)
			for ; counted < i; counted++ {
				o := samples[counted]
				whole[o.Traits[link]] = whole[o.Traits[link]].plus(tally{int32(one(!o.moved)), int32(one(o.moved))})
			}
		}
		s.foretold = 0.5
		for f := uint16(0); ; f = w.Tree[f].Next[lessons[i].leans[asks[f]]] {
			since[f][one(s.moved)]++
			if s.foretold = before[f].chance(s.foretold); asks[f] < 0 {
				break
			}
		}
		// Where some paths stay, a few more may be a kind that no probe had met yet.
		if whole[s.Traits[link]].lean() < moved {
			s.foretold = min(s.foretold, 0.6)
		}
	}
}

// priorWeight is how many samples a fork's chance counts for in its branches.
const priorWeight = 1.0

// forkCost is the log of how much better a fork must explain the samples than a leaf does.
const forkCost = 1.5

// trust is how far peers are believed before they have a record.
const trust = 0.7

const deepest = 6

func (t tally) chance(prior float64) float64 {
	return (float64(t[1]) + priorWeight*prior) / (float64(t[0]+t[1]) + priorWeight)
}

// likelihood is the log of the chance of the samples, if they share one rate that is drawn around a prior.
func (t tally) likelihood(prior float64) float64 {
	rising := func(from float64, n int32) float64 {
		if n == 0 {
			return 0
		}
		a, _ := math.Lgamma(from + float64(n))
		b, _ := math.Lgamma(from)
		return a - b
	}
	return rising(priorWeight*prior, t[1]) + rising(priorWeight*(1-prior), t[0]) - rising(priorWeight, t[0]+t[1])
}

// towards returns the chance for a path whose peers lean some way, before any record of such paths.
func (l Lean) towards(chance float64) float64 {
	return chance + trust*([leans]float64{chance, 0, chance / 4, chance, (chance + 3) / 4, 1}[l]-chance)
}

// grow adds the subtree that explains some lessons best, and returns its index.
func (w *Who) grow(lessons []lesson, prior float64, depth int) uint16 {
	var all tally
	var parts [len(likenesses)][leans]tally
	for i := range lessons {
		moved := one(lessons[i].moved)
		all[moved]++
		for k, lean := range lessons[i].leans {
			parts[k][lean][moved]++
		}
	}
	at, chance := len(w.Tree), all.chance(prior)
	w.Tree = append(w.Tree, Fork{Percent: uint8(100 * chance)})
	best, most := -1, all.likelihood(prior)+forkCost
	for k := 0; k < len(parts) && depth < deepest && all[0] > 0 && all[1] > 0; k++ {
		sum := 0.0
		for lean, t := range parts[k] {
			sum += t.likelihood(Lean(lean).towards(chance))
		}
		if sum > most && !slices.Contains(parts[k][:], all) {
			best, most = k, sum
		}
	}
	if best < 0 {
		return uint16(at)
	}
	w.Tree[at].Likeness = likenesses[best]
	for lean := range leans {
		n := 0
		for i := range lessons {
			if lessons[i].leans[best] == lean {
				lessons[i], lessons[n] = lessons[n], lessons[i]
				n++
			}
		}
		next := w.grow(lessons[:n], lean.towards(chance), depth+1)
		w.Tree[at].Next[lean], lessons = next, lessons[n:]
	}
	return uint16(at)
}
