package model

import (
	"iter"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Of one path, the first trace and the newest facts count, up to so many.
const mostTraces, mostChecks = 32, 256

// PathID names a path within its shard.
type PathID struct{ VP, Dest uint32 }

// Store is what a shard knew of its paths before the facts that it is given.
type Store interface {
	// First returns a path's route from then, built in buf. It has no hops if there was none.
	First(id PathID, buf []route.Addr) Trace
	// Fold makes a trace the path's first route, as the facts before it are forgotten.
	Fold(id PathID, t Trace)
	Describe(id PathID) (route.VP, Class)
	// Through yields a shard's paths whose first route crosses a hop.
	Through(shard int, hop route.Addr) iter.Seq[PathID]
}

// Shard holds the recent facts of one shard's paths, and keeps their votes up to date with the Board.
type Shard struct {
	index int
	store Store
	board *Board

	checks checkLog
	traces map[PathID]*traced
	// tracedAt lists the paths with a trace through each hop.
	tracedAt map[route.Addr][]PathID
	// hinging holds the paths with a check whose meaning hinges on a link's rank.
	hinging map[Link]map[PathID]struct{}

	cast  map[PathID][]*ballot
	boxes map[Slot]*box
	// The next report recounts the paths that are due, and sends the slots that are unsent.
	due      map[PathID]struct{}
	unsent   map[Slot]struct{}
	reported bool
	owedAt   route.Time
	buf      [route.MaxHops + 1]route.Addr
}

type traced struct{ given, mended []Trace }

// NewShard returns a shard with no facts.
func NewShard(index int, store Store, board *Board) *Shard {
	return &Shard{
		index: index, store: store, board: board, checks: checkLog{horizon: board.horizon}, traces: map[PathID]*traced{}, tracedAt: map[route.Addr][]PathID{},
		hinging: map[Link]map[PathID]struct{}{},
		cast:    map[PathID][]*ballot{}, boxes: map[Slot]*box{}, due: map[PathID]struct{}{}, unsent: map[Slot]struct{}{},
	}
}

// AddCheck files a check under the time of its measurement.
func (s *Shard) AddCheck(id PathID, c Check) {
	if c.At < s.board.horizon {
		return
	}
	first := s.store.First(id, s.buf[:0])
	expected := first.Expect(int(c.TTL))
	s.checks.add(id, c, expected)
	if c.Hop.Answers() && c.Hop == expected && first.Imported {
		s.box(slotOf(Link{}, c.At)).all[Stayed]++
	}
	heard := s.board.hop(c.Hop)
	for _, suspect := range heard.suspects {
		s.countReply(suspect.Link, id, c.At, 1)
	}
	if c.Hop != expected || len(heard.signs) > 0 || s.board.cuts(first.Route) || s.traces[id] != nil {
		s.due[id] = struct{}{}
	}
}

func (s *Shard) countReply(l Link, id PathID, at route.Time, n int32) {
	if l.leadsOn() {
		return
	}
	if l != (Link{Hop: l.Hop}) {
		if vp, _ := s.store.Describe(id); l.on(vp, s.store.First(id, nil).Route) == 0 {
			return
		}
	}
	s.box(slotOf(l, at)).all[Stayed] += n
}

// AddTrace files a trace or an import under the time of its measurement. One during which the route changed is no fact.
func (s *Shard) AddTrace(id PathID, t Trace) {
	if t.At < s.board.horizon || len(t.Hops) == 0 && t.Stop != route.Dark {
		return
	}
	if s.traces[id] == nil {
		s.traces[id] = &traced{}
		if first := s.store.First(id, nil); len(first.Hops) > 0 {
			s.file(id, first)
		}
	}
	s.file(id, t)
}

func (s *Shard) file(id PathID, t Trace) {
	own := s.traces[id]
	for _, hop := range t.Hops {
		if hop.Answers() && !slices.ContainsFunc(own.given, func(o Trace) bool { return o.Crosses(hop) }) {
			s.tracedAt[hop] = append(s.tracedAt[hop], id)
		}
	}
	if at, known := slices.BinarySearchFunc(own.given, t, compareTraces); !known {
		own.given = slices.Insert(own.given, at, t)
	}
	if len(own.given) > mostTraces {
		own.given = slices.Delete(own.given, 1, 2)
	}
	own.mended, s.due[id] = nil, struct{}{}
}

// Path puts a path's facts into p, whose memory it uses again.
func (s *Shard) Path(id PathID, p *Path) {
	p.VP, p.Class = s.store.Describe(id)
	p.Checks, p.Traces = s.checks.of(id, p.Checks[:0]), p.Traces[:0]
	if own := s.traces[id]; own != nil {
		if own.mended == nil {
			own.mended = mend(own.given)
		}
		p.Traces = append(p.Traces, own.mended...)
	} else if first := s.store.First(id, p.hops[:0]); len(first.Hops) > 0 {
		p.Traces, p.hops = append(p.Traces, first), first.Hops
	}
}

// Follow keeps the shard up with its board. Only the paths with a fact at a hop that has changed vote again.
func (s *Shard) Follow(c Changes) {
	if s.checks.horizon != s.board.horizon {
		s.forget()
	}
	for link, n := range c.suspected {
		for id, check := range s.checks.at(link.Hop, true) {
			if check.Hop == link.Hop {
				s.countReply(link, id, check.At, n)
			}
		}
	}
	for _, l := range c.ranked {
		maps.Copy(s.due, s.hinging[l])
		delete(s.hinging, l)
	}
	for _, hop := range c.cuts {
		for id := range s.store.Through(s.index, hop) {
			if s.checks.has(id) {
				s.due[id] = struct{}{}
			}
		}
	}
	for hop, all := range c.hops {
		for _, id := range s.tracedAt[hop] {
			s.due[id] = struct{}{}
		}
		for id := range s.checks.at(hop, all) {
			s.due[id] = struct{}{}
		}
	}
}

// Report returns the sums that have changed. It returns all if it is the first, or if whole is set:
// that is for a new pool, and after a report that may have been lost.
func (s *Shard) Report(whole bool) Report {
	w := witness{Board: s.board}
	for id := range s.due {
		s.Path(id, &w.Path)
		s.recast(id, w.testify())
		for _, l := range w.ranked {
			if s.hinging[l] == nil {
				s.hinging[l] = map[PathID]struct{}{}
			}
			s.hinging[l][id] = struct{}{}
		}
	}
	r := Report{Shard: s.index, Whole: whole || !s.reported}
	if r.Whole || s.owedAt != s.board.horizon {
		r.Owed, s.owedAt = s.owed(), s.board.horizon
	}
	if r.Whole {
		for slot := range s.boxes {
			s.unsent[slot] = struct{}{}
		}
	}
	for slot := range s.unsent {
		sum := s.boxes[slot].sum(slot)
		if r.Sums = append(r.Sums, sum); sum.empty() {
			delete(s.boxes, slot)
		}
	}
	s.due, s.unsent, s.reported = map[PathID]struct{}{}, map[Slot]struct{}{}, true
	return r
}

func (s Sum) empty() bool { return s.All == Count{} && len(s.Rows) == 0 }

// recast replaces a path's ballots. They are in the order of its facts, so a new fact mostly adds to the end.
func (s *Shard) recast(id PathID, ballots []ballot) {
	cast, same := s.cast[id], 0
	for same < min(len(cast), len(ballots)) && cast[same].equal(&ballots[same]) {
		same++
	}
	if same == len(cast) && same == len(ballots) {
		return
	}
	for _, b := range cast[same:] {
		if x := s.box(b.Slot); b.traits == (Traits{}) {
			x.all[b.vote]--
		} else {
			x.ballots = slices.DeleteFunc(x.ballots, func(o *ballot) bool { return o == b })
		}
	}
	cast = cast[:same]
	for _, b := range ballots[same:] {
		if x := s.box(b.Slot); b.traits == (Traits{}) {
			x.all[b.vote]++
		} else {
			x.ballots = append(x.ballots, &b)
		}
		cast = append(cast, &b)
	}
	s.cast[id] = cast
}

// box returns a slot's box, for a change.
func (s *Shard) box(slot Slot) *box {
	x := s.boxes[slot]
	if x == nil {
		x = &box{}
		s.boxes[slot] = x
	}
	s.unsent[slot] = struct{}{}
	return x
}
