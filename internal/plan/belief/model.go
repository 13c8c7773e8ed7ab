// Package belief estimates which of the paths behind one hop have moved, from samples of them.
//
// A path is placed by its leg through the hop's AS, by the source from which it came there, and by its destination's class.
// The nearest samples of that class are its witness. How far a witness, a leg or a source can be trusted is not assumed.
// Each sample is first counted under what was known before it came, so each kind of evidence earns its own record.
package belief

import (
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Leg is a hash of the hops by which a path enters, crosses and leaves the hop's AS.
type Leg uint32

// Source is a hash of the ASes that a path crosses before its leg.
type Source uint32

// Sample is what one probe or trace showed of one path.
type Sample struct {
	Row   *Row
	Class atlas.Class
	Dest  routeset.Dest
	At    route.Time
	Moved bool
	// Fair says that it would have been counted whatever it showed. Others speak for their own cells, and for no rate.
	Fair bool
}

// Nearness says how like a path its witness is.
type Nearness uint8

// From the farthest to the nearest.
const (
	SameProvider Nearness = iota
	SameOrigin
	RoutedAlike
	SameLegAndOrigin
	SameLegAndAlike
	Twin
	nearnesses
)

// mistrust is the chance, before any record, that a path goes its own way whatever its witness did.
// Two prefixes of one origin take other AS paths one time in five.
var mistrust = [nearnesses]float64{SameProvider: 0.9, SameOrigin: 0.5, RoutedAlike: 0.4, SameLegAndOrigin: 0.25, SameLegAndAlike: 0.15, Twin: 0.1}

// Witness is the nearest evidence on a class of destinations.
type Witness struct {
	Nearness Nearness
	lean     lean
	// rank is what the ASes above the class say, where it has no sample of its own.
	rank rank
}

// standing is all the evidence on a path, reduced to its kind.
type standing struct {
	Witness
	leg, source lean
}

// key is a standing in a form that is quick to look up.
type key uint32

func (s standing) key() key {
	return key(s.Nearness)<<24 | key(s.lean)<<16 | key(s.rank)<<8 | key(s.leg)<<4 | key(s.source)
}

type leg struct {
	Count
	// records holds its own record under each standing: a hash may split one leg while the others move whole.
	records map[key]Count
}

// Row is the paths that share a source and a leg.
type Row struct {
	Source Source
	Leg    Leg

	leg    *leg
	source *Count
	// last saves working out the same estimate for each of a run of classes.
	last struct {
		version int
		witness Witness
		Estimate
	}
}

// OnLeg returns the count of the row's leg, in which each origin has one say.
func (r *Row) OnLeg() Count { return r.leg.Count }

// FromSource returns the count of the row's source.
func (r *Row) FromSource() Count { return *r.source }

type rowKey struct {
	Source
	Leg
}

// cellKey has no padding, which makes it quick to hash.
type cellKey struct {
	origin   atlas.Origin
	alike    routeset.Dest
	source   Source
	leg      Leg
	nearness uint32
}

// Model holds the samples of one site.
type Model struct {
	word    *Word
	version int
	// epoch changes when all memos are void.
	epoch   uint16
	rows    map[rowKey]*Row
	legs    map[Leg]*leg
	sources map[Source]*Count
	cells   map[cellKey]Count
	sampled map[atlas.Origin]bool
	// first and log are all that it has counted.
	first Count
	log   []entry
	// judged holds the chance of each standing, as of a version.
	judged   map[key]float64
	judgedAt int
	record
}

// record is how the fair samples turned out, by what was known when they came.
type record struct {
	// fresh counts those that had no witness on their own leg.
	fresh Count
	// surprises counts those that went against their witness, and expected how many would have if it meant nothing.
	surprises, expected [nearnesses]float64
	byWitness           [nearnesses][leans]Count
	byRank              map[key]Count
	// byLeg and bySource leave the other part of a standing out.
	byLeg, bySource, byStanding map[key]Count
}

func newRecord(first Count) record {
	return record{fresh: first, byRank: map[key]Count{}, byLeg: map[key]Count{}, bySource: map[key]Count{}, byStanding: map[key]Count{}}
}

// New returns a model that starts from some fair samples of the whole site.
func New(word *Word, first Count) *Model {
	return &Model{
		word: word, version: 1, epoch: 1, rows: map[rowKey]*Row{}, legs: map[Leg]*leg{}, sources: map[Source]*Count{}, cells: map[cellKey]Count{},
		sampled: map[atlas.Origin]bool{}, judged: map[key]float64{}, first: first, record: newRecord(first),
	}
}

// Listen makes the model part of another event.
func (m *Model) Listen(word *Word) { m.word, m.epoch = word, m.epoch+1 }

// Row returns the row of a source and a leg.
func (m *Model) Row(s Source, l Leg) *Row {
	key := rowKey{s, l}
	if m.rows[key] == nil {
		if m.legs[l] == nil {
			m.legs[l] = &leg{}
		}
		if m.sources[s] == nil {
			m.sources[s] = &Count{}
		}
		m.rows[key] = &Row{Source: s, Leg: l, leg: m.legs[l], source: m.sources[s]}
	}
	return m.rows[key]
}

func cellsOf(r *Row, c atlas.Class) [3]cellKey {
	return [...]cellKey{
		{c.Origin, c.Alike, r.Source, r.Leg, uint32(Twin)}, {c.Origin, c.Alike, 0, r.Leg, uint32(SameLegAndAlike)}, {c.Origin, 0, 0, r.Leg, uint32(SameLegAndOrigin)},
	}
}

// Witness returns the nearest evidence on a row's paths to a class, and its count.
func (m *Model) Witness(r *Row, c atlas.Class) (Witness, Count) {
	n, count := m.nearest(r, c)
	w := Witness{Nearness: n, lean: count.roughLean()}
	if m.ranks(n) {
		w.rank = m.word.rank(m.word.ranking(c))
	}
	return w, count
}

func (m *Model) nearest(r *Row, c atlas.Class) (Nearness, Count) {
	if r.leg.Total() > 0 && m.sampled[c.Origin] && m.cells[cellsOf(r, c)[2]].Total() > 0 {
		for _, key := range cellsOf(r, c) {
			if count := m.cells[key]; count.Total() > 0 {
				return Nearness(key.nearness), count
			}
		}
	}
	origin := m.word.origins[c.Origin]
	if origin.Total() == 0 {
		return SameProvider, Count{}
	}
	if alike := m.word.alike[c.Alike]; alike.Total() > 0 {
		return RoutedAlike, alike
	}
	return SameOrigin, origin
}

// ranks reports whether the cones have a say beside such a witness. Where all move, or an origin's classes move together, they explain nothing.
func (m *Model) ranks(n Nearness) bool {
	const divided = 8
	sibling := n == SameOrigin || n == SameLegAndOrigin
	return n == SameProvider && m.fresh.Stayed > 0 || sibling && m.surprises[SameOrigin]+m.surprises[SameLegAndOrigin] >= divided
}

// Rate returns the share of the site's cells that have moved.
func (m *Model) Rate() float64 { return m.fresh.Rate(0.5, 0.6) }

// Noise returns the chance that tells nothing, at a site where no more have moved than stale imports would explain.
// Over millions of paths it would add up to a large event, which no number of samples could find.
func (m *Model) Noise() float64 {
	const many = 500
	if m.fresh.Total() < many || m.fresh.lean() != stayedSurely {
		return 0
	}
	return 2 * m.Rate()
}

// Fresh returns the count behind Rate.
func (m *Model) Fresh() Count { return m.fresh }

// Hashed reports whether paths that are alike in every way go different ways, as they do when a hash decides.
func (m *Model) Hashed() bool { return m.surprises[Twin] >= 8 && m.mistrust(Twin) > 0.5 }

func (m *Model) mistrust(n Nearness) float64 {
	return min((m.surprises[n]+mistrust[n])/(m.expected[n]+1), 0.95)
}

// Add takes in a sample.
func (m *Model) Add(s Sample) {
	m.version++
	m.word.news.note(s.Class.Origin)
	r := s.Row
	w, count := m.Witness(r, s.Class)
	m.log = append(m.log, entry{s, w, count})
	m.count(entry{s, w, count})
	// A stay speaks of its destination only where others do move.
	if s.Moved || (r.leg.moves() || r.leg.Total() < 3) && r.source.moves() || len(m.sources) == 1 && m.fresh.Moved > 0 && r.leg.Total() < 3 {
		m.word.add(s)
	}
}

func (m *Model) count(e entry) {
	s, r, w, count := e.Sample, e.Row, e.witness, e.count
	against := count.Total() > 0 && (count.Moved > count.Stayed) != s.Moved
	if s.Fair {
		m.score(r, w, count, s.Moved, against)
	}
	// A cell has one say in its leg, and another if it turns out to be divided. Otherwise a large origin would outvote the rest.
	if w.Nearness < SameLegAndOrigin || against && count.Total() <= 2 {
		r.leg.Add(s.Moved)
	}
	if w.Nearness < Twin || against && count.Total() <= 2 {
		r.source.Add(s.Moved)
	}
	m.mark(s)
}

func (m *Model) mark(s Sample) {
	for _, key := range cellsOf(s.Row, s.Class) {
		bump(m.cells, key, s.Moved)
	}
	m.sampled[s.Class.Origin] = true
}

func (m *Model) score(r *Row, w Witness, count Count, moved, against bool) {
	if count.Total() > 0 {
		chance := m.Rate()
		if count.Moved > count.Stayed {
			chance = 1 - chance
		}
		if m.expected[w.Nearness] += chance; against {
			m.surprises[w.Nearness]++
		}
	}
	if w.Nearness < SameLegAndOrigin {
		m.fresh.Add(moved)
	}
	s := standing{w, r.leg.lean(), r.source.lean()}
	m.byWitness[w.Nearness][w.lean].Add(moved)
	bump(m.byRank, standing{Witness: w}.key(), moved)
	bump(m.byLeg, standing{Witness: w, leg: s.leg}.key(), moved)
	bump(m.bySource, standing{Witness: w, source: s.source}.key(), moved)
	bump(m.byStanding, s.key(), moved)
	if r.leg.records == nil {
		r.leg.records = map[key]Count{}
	}
	bump(r.leg.records, s.key(), moved)
}

// Estimate is a belief about one path.
type Estimate struct {
	// Chance is that of its having moved.
	Chance float64
	// Like counts the fair samples that had such a witness, and OnLeg those that also stood just as it does on its leg.
	Like, OnLeg int
	// Unsampled says that its origin has no witness.
	Unsampled bool
}

// Estimate judges a row's paths to a class. Each record refines the one before, as far as it has the samples to.
func (m *Model) Estimate(r *Row, c atlas.Class, memo *Memo) Estimate {
	w := m.recall(memo, r, c)
	if r.last.version == m.version && r.last.witness == w {
		return r.last.Estimate
	}
	s := standing{w, r.leg.lean(), r.source.lean()}
	if m.judgedAt != m.version {
		m.judgedAt = m.version
		clear(m.judged)
	}
	chance, known := m.judged[s.key()]
	if !known {
		chance = m.judge(s)
		m.judged[s.key()] = chance
	}
	own := r.leg.records[s.key()]
	e := Estimate{Chance: own.Rate(chance, 8), Like: m.ranked(w, w.rank).Total() + m.fresh.Total()/4, OnLeg: own.Total(), Unsampled: w.Nearness == SameProvider}
	// Where many have stayed, a few moves in a row are luck, and each record would take them for news again.
	if e.Unsampled && m.Rate() < 0.9 && m.byStanding[s.key()].Total() < 8 {
		e.Chance = min(e.Chance, 0.9)
	}
	r.last.version, r.last.witness, r.last.Estimate = m.version, w, e
	return e
}

// judge returns the chance that a path with some standing has moved, whichever leg it is on.
func (m *Model) judge(s standing) float64 {
	w, doubt := s.Witness, m.mistrust(s.Nearness)
	like := m.byWitness[w.Nearness][w.lean]
	p := like.Rate(typical[w.lean].Rate(m.Rate(), doubt/(1-doubt)), 8)
	if w.rank != 0 {
		p = m.ranked(w, w.rank).Rate(m.ranked(w, max(w.rank-1, 1)).Plus(m.ranked(w, w.rank+1)).Rate(p, 4), 8)
	}
	onLeg := p
	if w.Nearness < SameLegAndOrigin {
		onLeg = typical[s.leg].Rate(p, 2)
	}
	onLeg = m.byLeg[standing{Witness: w, leg: s.leg}.key()].Rate(onLeg, 4)
	fromSource := m.bySource[standing{Witness: w, source: s.source}.key()].Rate(p, 6)
	both := odds(onLeg) * odds(fromSource) / odds(p)
	return m.byStanding[s.key()].Rate(both/(1+both), 8)
}

// ranked returns the record of such a witness at some rank.
func (m *Model) ranked(w Witness, r rank) Count {
	w.rank = r
	return m.byRank[standing{Witness: w}.key()]
}

func odds(p float64) float64 { return p / (1 - p) }

// Summary returns a model with this one's rates, and none of its samples.
func (m *Model) Summary(word *Word) *Model {
	s := New(word, m.fresh)
	s.surprises, s.expected = m.surprises, m.expected
	return s
}
