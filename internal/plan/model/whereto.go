package model

import (
	"math/bits"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/detour"
)

// A switch keeps at most so many moves.
const mostExamples = 2048

// examples picks the moves that a switch keeps. The sums are in the order of time.
func examples(older []*Move, sums []filedSum) []*Move {
	moves := slices.Clone(older)
	for _, s := range sums {
		moves = append(moves, s.moves...)
	}
	// The newest wait until they are about 2% of all, since every server builds its books again when the moves change.
	n := len(moves)
	if n > 256 {
		n -= n % min(1<<(bits.Len(uint(n))-6), mostExamples/32)
	}
	return moves[max(n-mostExamples, 0):n]
}

// sign is what a hop's reply, or the lack of it, says of a switch.
type sign uint8

const (
	// displaced hops no longer answer their TTL once a path has moved, and muted ones often leave it to no one.
	displaced sign = 1 << iota
	muted
	// joined hops are on a detour.
	joined
)

// whereTo is what follows from a switch's moves.
type whereTo struct {
	signs map[route.Addr]sign
	// ends is the sign of every hop from the link on, if most moves break off.
	ends sign
	// zones has the detours that rejoin the old route, by their first hop.
	zones map[route.Addr][]route.Zone
	// via has the moves that joined each hop.
	via map[route.Addr][]*Move
}

func newWhereTo(sw *Switch) *whereTo {
	type fate struct{ had, kept, mute int }
	fates, signs, via := map[route.Addr]fate{}, map[route.Addr]sign{}, map[route.Addr][]*Move{}
	for _, m := range sw.Moves {
		for i, hop := range m.Old.Hops {
			f, now := fates[hop], m.New.Expect(i+1)
			fates[hop] = fate{f.had + 1, f.kept + one(now == hop), f.mute + one(!now.Answers())}
		}
		for _, hop := range m.New.Hops {
			if !m.Old.Crosses(hop) {
				signs[hop], via[hop] = joined, append(via[hop], m)
			}
		}
	}
	for hop, f := range fates {
		if 20*f.kept <= f.had {
			if signs[hop] |= displaced; 2*f.mute > f.had {
				signs[hop] |= muted
			}
		}
	}
	delete(signs, route.Silent)
	w, broken, dark := &whereTo{signs: signs, via: via, zones: map[route.Addr][]route.Zone{}}, 0, 0
	for _, m := range sw.Moves {
		for _, z := range route.Diff(m.Old, m.New) {
			known := func(o route.Zone) bool { return o.Branch == z.Branch && o.Join == z.Join && len(o.New) == len(z.New) }
			if len(z.New) > 0 && z.Join.Answers() && !slices.ContainsFunc(w.zones[z.New[0]], known) {
				w.zones[z.New[0]] = append(w.zones[z.New[0]], z)
			}
		}
		broken, dark = broken+one(m.New.Stop.Broken()), dark+one(m.New.Stop == route.Dark)
	}
	w.ends = displaced*sign(one(2*broken > len(sw.Moves))) | muted*sign(one(2*dark > len(sw.Moves)))
	return w
}

// sign returns that of the hop which a check expects, on a route that crosses the switch at a TTL.
func (sw *wired) sign(r route.Route, ttl int, c Check) sign {
	if sw.ends != 0 && int(c.TTL) >= ttl+one(sw.leadsOn()) && r.Expect(int(c.TTL)).Answers() {
		return sw.ends
	}
	return sw.signs[r.Expect(int(c.TTL))]
}

// fitness is how well a switch accounts for a reply.
type fitness uint8

const (
	unexplained fitness = iota
	possible
	foreseen
)

// explains judges a check that differs from a route which crosses the switch.
func (sw *wired) explains(r route.Route, ttl int, c Check) fitness {
	expected, onDetour := sw.sign(r, ttl, c), sw.signs[c.Hop]&joined != 0
	switch {
	case !c.Hop.Answers():
		return foreseen * fitness(one(expected&muted != 0))
	case sw.Way == Past:
		return unexplained
	case expected&displaced != 0 && (onDetour || r.Crosses(c.Hop)):
		return foreseen
	case expected&displaced != 0 || onDetour:
		return possible
	}
	return unexplained
}

// book returns the detours of a kin at some moment. It leaves out those that went round a switch which is off by then,
// or across one that has come on since, and those that broke off while routers converged.
func (m *moment) book(k *kin) *detour.Book {
	asked := question{k, m.at - m.at%second, m.withoutHash}
	if book, ok := m.asked.Load(asked); ok {
		return book.(*detour.Book)
	}
	var moves []*Move
	for _, sw := range k.switches {
		if !m.on(sw) {
			continue
		}
		over := slices.DeleteFunc(slices.Clone(m.neighbours(sw)), m.on)
		standing := slices.DeleteFunc(slices.Clone(sw.Moves), func(move *Move) bool {
			if move.New.Stop.Broken() && sw.ends == 0 && !sw.When.steady(move.At) {
				return true
			}
			for _, o := range m.along(move.VP, move.New) {
				if m.on(o) && !o.When.holds(move.At) {
					return true
				}
			}
			return slices.ContainsFunc(over, func(o *wired) bool { return o.shaped(move) })
		})
		if len(standing) == 0 {
			standing = sw.Moves
		}
		moves = append(moves, standing...)
	}
	slices.SortFunc(moves, compareMoves)
	book := k.bookOf(moves[max(len(moves)-4*mostExamples, 0):], m.origins)
	m.asked.Store(asked, book)
	return book
}

type question struct {
	*kin
	second  route.Time
	without uint64
}

// shelf keeps a kin's last few books, since most news leaves its moves as they were.
type shelf struct {
	sync.Mutex
	moves [4][]*Move
	books [4]*detour.Book
	next  int
}

func (s *shelf) bookOf(moves []*Move, origins *asn.Table) *detour.Book {
	s.Lock()
	defer s.Unlock()
	for i, book := range s.books {
		if book != nil && slices.Equal(s.moves[i], moves) {
			return book
		}
	}
	var ds []detour.Detour
	for _, m := range moves {
		if d, differs := detour.Traced(m.VP, m.Old, m.New, origins); differs {
			ds = append(ds, d)
		}
	}
	book := detour.BookOf(ds)
	s.moves[s.next], s.books[s.next], s.next = moves, book, (s.next+1)%len(s.books)
	return book
}

// shaped reports whether a move, which another switch caused, went by this one's detour.
func (sw *wired) shaped(m *Move) bool {
	return sw.When.holds(m.At) && sw.on(m.VP, m.New) == 0 &&
		slices.ContainsFunc(m.New.Hops, func(hop route.Addr) bool { return sw.signs[hop]&joined != 0 && !m.Old.Crosses(hop) })
}

// neighbours returns the switches on the routes of a switch's moves.
func (b *Board) neighbours(sw *wired) []*wired {
	if found, ok := b.near.Load(sw); ok {
		return found.([]*wired)
	}
	var found []*wired
	for _, m := range sw.Moves {
		for _, r := range [...]route.Route{m.Old, m.New} {
			for _, o := range b.along(m.VP, r) {
				if o != sw && len(o.When) > 0 && !slices.Contains(found, o) {
					found = append(found, o)
				}
			}
		}
	}
	b.near.Store(sw, found)
	return found
}
