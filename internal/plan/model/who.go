package model

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// A path has these traits at a link.
const (
	vantage = iota
	source  // the ASes before the link
	entry   // the hop by which it entered the link's AS
	before  // the hop before the link
	after   // the hop after it
	exit    // the first hop beyond the link's AS
	leg     // all the hops from entry to exit
	nextAS
	onward // the ASes between the link and the origin
	origin
	class
	dest
	link
	traits
)

// Traits are hashes of what may decide whether a path leaves a link.
type Traits [traits]uint32

func (l Link) trait() uint32 { return mixHops(uint32(l.Way), l.Hop, l.From) }

// traitsOf returns the traits of a path whose route crosses a link at a TTL.
func (b *Board) traitsOf(p *Path, l Link, r route.Route, ttl int) Traits {
	t := Traits{vantage: hashVP(p.VP), origin: p.Class.Origin, class: mix(p.Class.Origin, p.Class.Alike), dest: p.Class.Dest}
	t[link] = l.trait()
	var hops [route.MaxHops]route.Addr
	var ases [route.MaxHops]route.ASN
	n, at := 0, 0
	for i, hop := range r.Hops {
		if i+1 == ttl {
			at = n
		} else if !hop.Answers() || i+1 == len(r.Hops) && r.Stop == route.Reached {
			continue
		}
		hops[n], ases[n] = hop, b.origins.Of(hop)
		n++
	}
	// A link between two ASes is numbered from either side, so the leg begins in the AS of the hop before.
	near := max(at-1, 0)
	first, last := near, at
	for first > 0 && ases[first] == ases[near] {
		first--
	}
	for last < n-1 && ases[last] == ases[at] {
		last++
	}
	t[entry], t[before], t[after] = mixHops(0, hops[first]), mixHops(0, hops[near]), mixHops(0, hops[min(at+1, n-1)])
	t[exit], t[leg], t[nextAS] = mixHops(0, hops[last]), mixHops(0, hops[first:last+1]...), uint32(ases[last])
	for i, as := range ases[:n] {
		switch {
		case i > 0 && as == ases[i-1]:
		case i <= first:
			t[source] = mix(t[source], uint32(as))
		case i > at && uint32(as) != p.Class.Origin:
			t[onward] = mix(t[onward], uint32(as))
		}
	}
	return t
}

// Likeness is a set of traits, one bit for each. Paths that agree in all of them are peers.
type Likeness uint16

// here is the likeness of the paths at one link.
const here Likeness = 1 << link

// likenesses begins with the three by which a destination can be new, widest first.
var likenesses = [...]Likeness{
	1 << origin, 1 << class, 1 << dest, 1 << source, 1 << vantage, 1 << onward, 1<<source | 1<<onward, 1<<source | 1<<class, 1<<entry | 1<<exit,
	here, here | 1<<before, here | 1<<after, here | 1<<entry, here | 1<<exit, here | 1<<source, here | 1<<nextAS, here | 1<<onward, here | 1<<origin, here | 1<<class,
	here | 1<<before | 1<<exit, here | 1<<entry | 1<<after, 1 << leg, 1<<leg | 1<<onward, 1<<leg | 1<<class,
}

func (l Likeness) of(t *Traits) (h uint32) {
	for ; l != 0; l &= l - 1 {
		h = mix(h, t[bits.TrailingZeros16(uint16(l))])
	}
	return h
}

// Lean is what a path's peers did.
type Lean uint8

const (
	unseen Lean = iota
	stayed
	stayedOnce
	divided
	movedOnce
	moved
	leans
)

// tally counts the samples that stayed and that moved.
type tally [2]int32

func (t tally) plus(o tally) tally { return tally{t[0] + o[0], t[1] + o[1]} }

func (t tally) lean() Lean {
	switch {
	case t == tally{}:
		return unseen
	case t[1] == 0 && t[0] <= few:
		return stayedOnce
	case t[0] == 0 && t[1] <= few:
		return movedOnce
	case t[1]*leanOdds <= t[0]:
		return stayed
	case t[0]*leanOdds <= t[1]:
		return moved
	}
	return divided
}

// Peers that all agree still count as one witness while they are few.
const few = 3

// Peers lean one way at these odds.
const leanOdds = 12

// Who says which of a link's paths a switch moves. It is a tree that asks at each fork what the path's peers of one
// likeness did. The tree of a link that has lost all its paths is one leaf.
type Who struct {
	Tree []Fork `cbor:"1,keyasint,omitempty"`
	// Peers has the leans of the likenesses that the tree asks about, by the hash of their traits.
	Peers map[Likeness]map[uint32]Lean `cbor:"2,keyasint,omitempty"`
	// Breadth counts the origins, classes and destinations that have moved. A change of a few says little of any other.
	Breadth [3]int `cbor:"3,keyasint"`
}

// Fork is a node of the tree. A leaf has no Likeness.
type Fork struct {
	Likeness Likeness      `cbor:"1,keyasint,omitempty"`
	Next     [leans]uint16 `cbor:"2,keyasint"`
	Percent  uint8         `cbor:"3,keyasint,omitempty"`
}

// Probes go where moves are expected, so the tree has no record of the paths elsewhere. Unless a link has lost
// nearly all its paths, one is not likely to have moved before a peer by each of the gates has.
var gates = [...]Likeness{here, here | 1<<before, here | 1<<after, here | 1<<source, here | 1<<nextAS}

// novelty is how many origins, classes or destinations must have moved for one more to have an even chance at best.
const novelty = 0.8

// Chance returns the chance that the switch moves a path.
func (w Who) Chance(t *Traits) float64 {
	if len(w.Tree) == 0 {
		return 0
	}
	f := w.Tree[0]
	for f.Likeness != 0 {
		f = w.Tree[f.Next[w.Peers[f.Likeness][f.Likeness.of(t)]]]
	}
	chance := float64(f.Percent) / 100
	if chance > 0.5 && w.Peers[here][here.of(t)] < moved {
		for _, l := range gates {
			if w.Peers[l][l.of(t)] < divided {
				return 0.5
			}
		}
	}
	for k, n := range w.Breadth {
		if most := float64(n) / (float64(n) + novelty); most < chance && w.Peers[likenesses[k]][likenesses[k].of(t)] < divided {
			return most
		}
	}
	return chance
}

// whole reports whether all the paths of a link have the chance of the tree's root, whatever their traits.
func (w Who) whole(l Link) bool {
	return len(w.Tree) == 1 && w.Breadth[0] > broad && w.Tree[0].Percent >= 90 && w.Peers[here][here.of(&Traits{link: l.trait()})] == moved
}

// Beyond this breadth, novelty makes no difference.
const broad = 200

type sample struct {
	*Traits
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
	lessons := make([]lesson, len(samples))
	type record struct {
		tally
		stayed route.Time
	}
	var peers [len(likenesses)]map[uint32]record
	for k, l := range likenesses {
		peers[k] = map[uint32]record{}
		for i, s := range samples {
			key := l.of(s.Traits)
			t := peers[k][key]
			lessons[i].leans[k], lessons[i].moved = t.lean(), s.moved
			if k < len(w.Breadth) && s.moved && t.tally[1] == 0 {
				w.Breadth[k]++
			}
			if t.tally[one(s.moved)]++; !s.moved {
				t.stayed = s.at
			} else if s.at-t.stayed > early {
				t.tally[0] = (t.tally[0]*3 + 1) / 4 // the stays may be from before a further cause
			}
			peers[k][key] = t
		}
	}
	w.grow(slices.Clone(lessons), 0.5, 0)
	w.foretell(samples, lessons)
	for k, l := range likenesses {
		if !slices.Contains(gates[:], l) && (k >= len(w.Breadth) || w.Breadth[k] > broad) && !slices.ContainsFunc(w.Tree, func(f Fork) bool { return f.Likeness == l }) {
			continue
		}
		if w.Peers == nil {
			w.Peers = map[Likeness]map[uint32]Lean{}
		}
		w.Peers[l] = make(map[uint32]Lean, len(peers[k]))
		for key, t := range peers[k] {
			w.Peers[l][key] = t.lean()
		}
	}
	return w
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
