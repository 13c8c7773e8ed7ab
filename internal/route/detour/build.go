package detour

import (
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// builder makes a model. All its other memory is used again for the next.
type builder struct {
	*model
	old, next route.Route
	lessons   []lesson
	// spareLinks is where the links are until their number is known.
	spareLinks []link
	// named holds the routes of the lessons.
	named []linkID
	// unnamed finds the runs of silent hops, and the endings.
	unnamed map[stretch]linkID
	// mended holds the likeliest way across each hole.
	mended map[hole][]linkID

	arrivals       []entry[linkID]
	onwards        []entry[visit]
	crossers, came []entry[traceID]
	// crossedBy holds by router one more than the last trace there, and hadBy by link that of the old route in hand.
	crossedBy, hadBy []traceID
}

// stretch is what sets apart a link without a name.
type stretch struct {
	from, to routerID
	span     uint8
	stop     route.Stop
	code     uint8
	twice    bool
}

var builders = sync.Pool{New: func() any { return &builder{unnamed: map[stretch]linkID{}, mended: map[hole][]linkID{}} }}

// newModel is of a book's first detours. It takes the head start of a smaller one, or nil, and may give one for a larger.
func newModel(book *Book, size int, had *headStart) (_ *model, next *headStart) {
	m := &model{size: size, copies: map[follower]linkID{}}
	b := builders.Get().(*builder)
	b.model = m
	defer b.release()
	b.makeRoom(size)
	var at bookmark
	detours := book.from(&at, 0, size)
	if book.retracts {
		detours = book.standing(size)
	} else if had != nil {
		at, detours, m.scoped = had.at, book.from(&at, had.model.size, size), true
		b.resume(had)
	}
	if !m.scoped {
		for d := range book.standing(size) {
			if m.scoped = d.VP != ""; m.scoped {
				break
			}
		}
	}
	for d := range detours {
		b.lessons = append(b.lessons, b.read(d))
	}
	if m.scoped && !book.retracts && size > quickBuild && size < most {
		next = b.keep(at)
	}
	b.lessons = dropFlukes(b.lessons, len(m.links))
	b.findRouters()
	b.crossedBy = append(b.crossedBy, make([]traceID, len(m.routers))...)
	b.hadBy = append(b.hadBy, make([]traceID, len(m.links))...)
	for i := range b.lessons {
		l := &b.lessons[i]
		l.old, l.next = b.connect(l.old, before), b.connect(l.next, since)
	}
	b.extendDark()
	m.in = byRouter(m.routers, b.arrivals)
	for i := range b.lessons {
		b.learn(traceID(i), &b.lessons[i])
	}
	m.used = byRouter(m.routers, slices.DeleteFunc(b.arrivals, func(e entry[linkID]) bool { return m.links[e.item].taken == 0 }))
	m.comers, m.kin = tracesOf(byRouter(m.routers, b.came), size), tracesOf(byRouter(m.routers, b.crossers), size)
	m.visits = byRouter(m.routers, b.onwards)
	m.visitors = crowdsOf(m.visits, size, func(v visit) traceID { return v.trace })
	for r := range routerID(len(m.routers)) {
		m.sumUp(r)
	}
	b.spareLinks, m.links = m.links[:0], slices.Clone(m.links)
	return m, next
}

// makeRoom spares the garbage of growing by steps. A server collects so often that the builder is mostly a new one.
func (b *builder) makeRoom(detours int) {
	const hops = 18
	b.links, b.lessons, b.named = slices.Grow(b.spareLinks, 3*detours), slices.Grow(b.lessons, detours), slices.Grow(b.named, 2*hops*detours)
	b.onwards, b.came = slices.Grow(b.onwards, hops*detours), slices.Grow(b.came, hops*detours)
	b.crossers = slices.Grow(b.crossers, hops*detours*4/3)
}

func (b *builder) release() {
	clear(b.unnamed)
	clear(b.mended)
	*b = builder{
		old: b.old, next: b.next, spareLinks: b.spareLinks, lessons: b.lessons[:0], named: b.named[:0], unnamed: b.unnamed, mended: b.mended,
		arrivals: b.arrivals[:0], onwards: b.onwards[:0], crossers: b.crossers[:0], came: b.came[:0], crossedBy: b.crossedBy[:0], hadBy: b.hadBy[:0],
	}
	builders.Put(b)
}

// sumUp works out what follows from a router's lists.
func (m *model) sumUp(r routerID) {
	visits := m.visits.of(r)
	m.routers[r].forks = slices.ContainsFunc(visits, func(v visit) bool { return v.link != visits[0].link })
	for _, a := range m.in.of(r) {
		for _, b := range m.used.of(r) {
			if m.links[a].from == m.links[b].from {
				m.links[a].beside += m.links[b].taken
			}
		}
	}
}

// learn adds a trace to the routers that it crossed.
func (b *builder) learn(trace traceID, l *lesson) {
	var buf [2][route.MaxHops + 1]linkID
	old := b.mend(buf[0][:0], l.old[1:], l.next[1:], before)
	way := b.mend(buf[1][:0], l.next[1:], old, since)
	if l.stop.Broken() {
		at := b.links[l.next[len(l.next)-1]].to
		way = append(way, b.intern(stretch{from: at, to: at, stop: l.stop, code: l.code, twice: l.twice}))
	}
	for _, id := range old {
		b.relate(trace, &b.links[id])
		b.hadBy[id] = trace + 1
	}
	for _, id := range way {
		joined := b.hadBy[id] != trace+1
		b.take(visit{trace, id, joined, joined && b.crossedBy[b.links[id].from] == trace+1})
	}
	for _, id := range way {
		b.relate(trace, &b.links[id])
		b.hadBy[id] = 0
	}
	for _, id := range old {
		if b.hadBy[id] != 0 {
			b.links[id].left++
		}
	}
}

// connect returns a route's origin, and then the links that join its routers, each beginning where the one before ends.
// It overwrites named.
func (b *builder) connect(named []linkID, when era) []linkID {
	way, gap := named[:1], uint8(0)
	for _, id := range named[1:] {
		if id == none {
			gap++
			continue
		}
		at, from := b.links[way[len(way)-1]].to, b.links[id].from
		if gap > 0 {
			way = append(way, b.see(b.intern(stretch{from: at, to: from, span: gap}), when))
		} else if from != at {
			id = b.copyOf(follower{at, id})
		}
		way, gap = append(way, b.see(id, when)), 0
	}
	return way
}

func (b *builder) see(id linkID, when era) linkID {
	l := &b.links[id]
	if l.seen[when]++; l.seen[before]+l.seen[since] == 1 {
		b.arrivals = append(b.arrivals, entry[linkID]{l.to, id})
	}
	return id
}

func (b *builder) intern(s stretch) linkID {
	id, ok := b.unnamed[s]
	if !ok {
		id = b.addLink(link{from: s.from, to: s.to, span: s.span, stop: s.stop, code: s.code, twice: s.twice})
		b.unnamed[s] = id
	}
	return id
}

func (b *builder) copyOf(f follower) linkID {
	id, ok := b.copies[f]
	if !ok {
		l := &b.links[f.link]
		id = b.addLink(link{from: f.after, to: l.to, hop: l.hop, span: 1, network: l.network, copy: l.copy})
		b.links[f.link].copy = id
		b.copies[f] = id
	}
	return id
}

func (b *builder) addLink(l link) linkID {
	b.links, b.hadBy = append(b.links, l), append(b.hadBy, 0)
	return linkID(len(b.links) - 1)
}

func (b *builder) take(v visit) {
	l := &b.links[v.link]
	l.taken++
	b.came = append(b.came, entry[traceID]{l.to, v.trace})
	if b.onwards = append(b.onwards, entry[visit]{l.from, v}); v.turned {
		b.routers[l.from].turned++
	}
}

func (b *builder) relate(trace traceID, l *link) {
	for _, r := range [...]routerID{l.from, l.to} {
		if b.crossedBy[r] != trace+1 {
			b.crossedBy[r], b.crossers = trace+1, append(b.crossers, entry[traceID]{r, trace})
			if b.lessons[trace].stop.Broken() {
				b.routers[r].broken++
			}
		}
	}
}
