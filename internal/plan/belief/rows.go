package belief

// Leg is a hash of the hops by which a path enters, crosses and leaves the hop's AS.
type Leg uint32

// Source is a hash of the ASes that a path crosses before its leg.
type Source uint32

// Row is the paths that share a source and a leg, by their numbers in the model that gave it.
type Row struct{ leg, source uint32 }

// rows are the legs and the sources that a model has met.
type rows struct {
	legs     []leg
	sources  []source
	legAt    map[Leg]uint32
	sourceAt map[Source]uint32
}

// leaning is the count of a leg or a source. Paths is how many of the shard's it has.
type leaning struct {
	Count
	leans lean
	paths int32
}

func (l *leaning) set(c Count) { l.Count, l.leans = c, c.lean() }

// add counts a sample, and reports whether that is news to any of the shard's paths. Each of the first few is.
func (l *leaning) add(moved bool) bool {
	was := l.leans
	l.Add(moved)
	l.set(l.Count)
	return l.paths > 0 && (l.leans != was || l.Total() <= FewSamples)
}

// FewSamples of a leg or a source say too little of it.
const FewSamples = 8

type leg struct {
	name Leg
	leaning
	// records holds its own record under each standing: a hash may split one leg while the others move whole.
	records records
}

type source struct {
	name Source
	leaning
}

// Row returns the row of a source and a leg.
func (m *rows) Row(s Source, l Leg) (r Row) {
	if m.legAt == nil {
		m.legAt, m.sourceAt = map[Leg]uint32{}, map[Source]uint32{}
	}
	var known bool
	if r.leg, known = m.legAt[l]; !known {
		r.leg = uint32(len(m.legs))
		m.legAt[l], m.legs = r.leg, append(m.legs, leg{name: l})
	}
	if r.source, known = m.sourceAt[s]; !known {
		r.source = uint32(len(m.sources))
		m.sourceAt[s], m.sources = r.source, append(m.sources, source{name: s})
	}
	return r
}

// Leg returns a row's.
func (m *rows) Leg(r Row) Leg { return m.legs[r.leg].name }

// Source returns a row's.
func (m *rows) Source(r Row) Source { return m.sources[r.source].name }

// OnLeg returns the count of a row's leg, in which each origin has one say.
func (m *rows) OnLeg(r Row) Count { return m.legs[r.leg].Count }

// FromSource returns the count of a row's source.
func (m *rows) FromSource(r Row) Count { return m.sources[r.source].Count }

// CountPaths changes the number of the shard's paths in a row. There is no news of a row that has none.
func (m *rows) CountPaths(r Row, by int32) {
	m.legs[r.leg].paths += by
	m.sources[r.source].paths += by
}

// PathsOnLeg returns their number on its leg.
func (m *rows) PathsOnLeg(r Row) int { return int(m.legs[r.leg].paths) }

// forgetCounts leaves the rows as they were before any sample.
func (m *rows) forgetCounts() {
	for i := range m.legs {
		m.legs[i].set(Count{})
		m.legs[i].records = nil
	}
	for i := range m.sources {
		m.sources[i].set(Count{})
	}
}
