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

// Sample is what one probe or trace showed of one path.
type Sample struct {
	Row   Row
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

// witness is the nearest evidence on a class of destinations.
type witness struct {
	Nearness Nearness
	lean     lean
	// rank is what the ASes above the class say, where it has no sample of its own.
	rank rank
}

// Model holds the samples of one site.
type Model struct {
	rows
	word   *Word
	unread unread
	cells  cells
	// first and log are all that it has counted.
	first Count
	log   []entry
	// judged holds what the samples so far say of each standing.
	judged map[key]verdict
	// inHand has the cells and the word's count of the origin that was last asked about, as of the word's version.
	inHand struct {
		origin  atlas.Origin
		version int
		cells   []cell
		word    Count
	}
	history
}

// history is how the fair samples turned out, by what was known when they came.
type history struct {
	// fresh counts those that had no witness on their own leg.
	fresh Count
	// surprises counts those that went against their witness, and expected how many would have if it meant nothing.
	surprises, expected [nearnesses]float64
	byWitness           [nearnesses][leans]Count
	records             records
}

// New returns a model that starts from some fair samples of the whole site.
func New(word *Word, first Count) *Model {
	return &Model{word: word, unread: unread{all: true}, judged: map[key]verdict{}, first: first, history: history{fresh: first}}
}

// Listen makes the model part of another event.
func (m *Model) Listen(word *Word) { m.word, m.unread, m.inHand.version = word, unread{all: true}, 0 }

// Witness returns how near the nearest samples are to a row's paths to a class, and their count.
func (m *Model) Witness(r Row, c atlas.Class) (Nearness, Count) {
	o := &m.inHand
	if o.origin != c.Origin || o.version != m.word.version {
		o.origin, o.version, o.cells, o.word = c.Origin, m.word.version, m.cells.of(c.Origin), m.word.origins[c.Origin]
	}
	if len(o.cells) > 0 && m.OnLeg(r).Total() > 0 {
		if n, count := nearest(o.cells, r, c.Alike); count.Total() > 0 {
			return n, count
		}
	}
	if o.word.Total() == 0 {
		return SameProvider, Count{}
	}
	if alike := m.word.alike(c); alike.Total() > 0 {
		return RoutedAlike, alike
	}
	return SameOrigin, o.word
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

// Samples returns how many it has.
func (m *Model) Samples() int { return len(m.log) }

// Fresh returns the count behind Rate.
func (m *Model) Fresh() Count { return m.fresh }

// Hashed reports whether paths that are alike in every way go different ways, as they do when a hash decides.
func (m *Model) Hashed() bool { return m.surprises[Twin] >= 8 && m.mistrust(Twin) > 0.5 }

func (m *Model) mistrust(n Nearness) float64 {
	return min((m.surprises[n]+mistrust[n])/(m.expected[n]+1), 0.95)
}

// Add takes in a sample.
func (m *Model) Add(s Sample) {
	e := entryOf(s)
	n, count := m.Witness(s.Row, s.Class)
	if e.witness, e.flags = (witness{Nearness: n, lean: count.roughLean()}), e.flags|flagsOf(count); s.Fair && m.ranks(n) {
		e.witness.rank = m.word.rank(m.word.ranking(s.Class))
	}
	m.log = append(m.log, e)
	m.count(e)
	// A stay speaks of its destination only where others do move.
	if leg := m.OnLeg(s.Row); s.Moved || (leg.moves() || leg.Total() < 3) && m.FromSource(s.Row).moves() || len(m.sources) == 1 && m.fresh.Moved > 0 && leg.Total() < 3 {
		m.word.add(s)
	}
	m.word.version++
}

func (m *Model) count(e entry) {
	moved := e.is(hasMoved)
	against := e.is(witnessed) && e.is(witnessMoved) != moved
	if e.is(fair) {
		m.score(e, against)
	}
	// A cell has one say in its leg, and another if it turns out to be divided. Otherwise a large origin would outvote the rest.
	divided := against && e.is(witnessSlight)
	u, leg, source := &m.unread, &m.legs[e.row.leg], &m.sources[e.row.source]
	if (e.witness.Nearness < SameLegAndOrigin || divided) && leg.add(moved) {
		u.legs = append(u.legs, e.row.leg)
	}
	if (e.witness.Nearness < Twin || divided) && source.add(moved) {
		u.sources = append(u.sources, e.row.source)
	}
	if had := m.cells.add(e.row, e.class(), moved); leg.paths > 0 && (had.origin.turns(moved) || had.alike.turns(moved) || source.paths > 0 && had.twins.turns(moved)) {
		u.origins = append(u.origins, e.origin)
	}
}

func (m *Model) score(e entry, against bool) {
	w, moved := e.witness, e.is(hasMoved)
	if e.is(witnessed) {
		chance := m.Rate()
		if e.is(witnessMoved) {
			chance = 1 - chance
		}
		if m.expected[w.Nearness] += chance; against {
			m.surprises[w.Nearness]++
		}
	}
	if w.Nearness < SameLegAndOrigin {
		m.fresh.Add(moved)
	}
	k := m.standingOf(e.row, w).key()
	m.byWitness[w.Nearness][w.lean].Add(moved)
	m.records.add(k, moved)
	// The first sample to go against a leg's record may show that it has been misjudged.
	if own := m.legs[e.row.leg].records.add(k, moved); min(own.Moved, own.Stayed) == 1 && (own.Moved == 1) == moved && m.PathsOnLeg(e.row) > 0 {
		m.unread.legs = append(m.unread.legs, e.row.leg)
	}
	clear(m.judged)
}

func (m *Model) standingOf(r Row, w witness) standing {
	return standing{w, m.legs[r.leg].leans, m.sources[r.source].leans}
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

// verdict is what holds of a standing, whichever leg it is on.
type verdict struct {
	chance, ceiling float64
	like            int
}

// Estimate judges a row's paths to a class. Each record refines the one before, as far as it has the samples to.
func (m *Model) Estimate(r Row, c atlas.Class, memo *Memo) Estimate {
	s := m.standingOf(r, m.recall(memo, r, c))
	k := s.key()
	v, known := m.judged[k]
	if !known {
		v = m.judge(s)
		m.judged[k] = v
	}
	own := m.legs[r.leg].records.of(k)
	return Estimate{Chance: min(own.Rate(v.chance, 8), v.ceiling), Like: v.like, OnLeg: own.Total(), Unsampled: s.Nearness == SameProvider}
}

func (m *Model) judge(s standing) verdict {
	w, doubt := s.witness, m.mistrust(s.Nearness)
	ranked, byLeg, bySource := m.records.like(s)
	p := m.byWitness[w.Nearness][w.lean].Rate(typical[w.lean].Rate(m.Rate(), doubt/(1-doubt)), 8)
	if w.rank != 0 {
		p = ranked.Rate(m.records.ranked(w, max(w.rank-1, 1)).Plus(m.records.ranked(w, w.rank+1)).Rate(p, 4), 8)
	}
	onLeg := p
	if w.Nearness < SameLegAndOrigin {
		onLeg = typical[s.leg].Rate(p, 2)
	}
	both := odds(byLeg.Rate(onLeg, 4)) * odds(bySource.Rate(p, 6)) / odds(p)
	own := m.records.of(s.key())
	v := verdict{chance: own.Rate(both/(1+both), 8), ceiling: 1, like: ranked.Total() + m.fresh.Total()/4}
	// Where many have stayed, a few moves in a row are luck, and each record would take them for news again.
	if w.Nearness == SameProvider && m.Rate() < 0.9 && own.Total() < 8 {
		v.ceiling = 0.9
	}
	return v
}

func odds(p float64) float64 { return p / (1 - p) }

// Summary returns a model with this one's rates and rows, and none of its samples. It takes this one's place.
func (m *Model) Summary(word *Word) *Model {
	s := New(word, m.fresh)
	s.surprises, s.expected, s.legs, s.sources = m.surprises, m.expected, m.legs, m.sources
	s.forgetCounts()
	return s
}
