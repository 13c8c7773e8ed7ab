package model

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// A shard sends at most so many rows and moves for one link and second.
const mostRows, mostMoves = 256, 16

// Vote is what one fact says of one link.
type Vote uint8

const (
	// Left says that a path is off a link on which our own probe had found it.
	Left Vote = iota
	// Differs is Left where only an import had the path on the link.
	Differs
	// Away says that it is still off.
	Away
	// Back says that it is on the link again.
	Back
	// Stayed says that it is on the link, as it was before.
	Stayed
	// Lagged is a stay of a path that left soon after, as routers converged.
	Lagged
	// Silent says that a hop which the path would lose by leaving did not answer.
	Silent
	// Lost says that a path which was away would now miss the link in any case.
	Lost
	// Varies says that the packets of one flow take the link and another by turns.
	Varies
	votes
)

// Count is a number of votes of each kind.
type Count [votes]uint16

func (c *Count) add(o Count) {
	for v, n := range o {
		c[v] += min(n, ^c[v])
	}
}

func (c Count) moved() int { return int(c[Left]) + int(c[Differs]) + int(c[Away]) }

// Row is the votes of paths that are alike.
type Row struct {
	Traits Traits `cbor:"1,keyasint"`
	Count  Count  `cbor:"2,keyasint"`
	// Asked is a hash of the hop that was asked, if its silence would be a vote.
	Asked uint32 `cbor:"3,keyasint,omitempty"`
}

// Move is a traced change of one path's route.
type Move struct {
	VP  route.VP    `cbor:"1,keyasint"`
	At  route.Time  `cbor:"2,keyasint"`
	Old route.Route `cbor:"3,keyasint"`
	New route.Route `cbor:"4,keyasint"`
}

func compareMoves(a, b *Move) int {
	if a == b || a.At != b.At {
		return cmp.Compare(a.At, b.At)
	}
	return cmp.Or(cmp.Compare(a.VP, b.VP), compareRoutes(a.Old, b.Old), compareRoutes(a.New, b.New))
}

// Slot is one link in one second. The zero Link stands for all imports: Stayed counts the replies that bore one out,
// and Differs those that proved wrong by themselves.
type Slot struct {
	Link   Link       `cbor:"1,keyasint"`
	Second route.Time `cbor:"2,keyasint"`
}

const second route.Time = 1000

func slotOf(l Link, at route.Time) Slot { return Slot{l, at - at%second} }

// Sum is all that a shard has to say of a slot. It replaces what the shard said before, so it may be sent twice.
type Sum struct {
	Slot `cbor:"1,keyasint"`
	// All counts every path that is on or off the link, whatever took it off.
	All Count `cbor:"2,keyasint"`
	// Rows and Moves leave out the paths whose move another link explains better.
	Rows  []Row   `cbor:"3,keyasint,omitempty"`
	Moves []*Move `cbor:"4,keyasint,omitempty"`
}

// Report is what a shard tells the pool.
type Report struct {
	Shard int `cbor:"1,keyasint"`
	// Whole says that the shard has no sums but these.
	Whole bool  `cbor:"2,keyasint,omitempty"`
	Sums  []Sum `cbor:"3,keyasint,omitempty"`
	// Owed is set in a whole report, and in the first after the horizon has moved.
	Owed *Owed `cbor:"4,keyasint,omitempty"`
}

// ballot is one vote of one path. One with no traits counts in Sum.All.
type ballot struct {
	Slot
	vote   Vote
	traits Traits
	move   *Move
	asked  uint32
}

func (b *ballot) equal(o *ballot) bool {
	return b.Second == o.Second && b.vote == o.vote && b.Link == o.Link && b.traits == o.traits && b.asked == o.asked &&
		(b.move == o.move || b.move != nil && o.move != nil && compareMoves(b.move, o.move) == 0)
}

// box holds a slot's ballots, before the cap.
type box struct {
	all     [votes]int32
	ballots []*ballot
}

func (x *box) sum(slot Slot) Sum {
	s := Sum{Slot: slot}
	for v, n := range x.all {
		s.All[v] = uint16(min(n, 1<<16-1))
	}
	// A hash picks the rows that fit, so that the choice is fair and owes nothing to the order of arrival.
	slices.SortFunc(x.ballots, func(a, b *ballot) int {
		return cmp.Or(cmp.Compare(mix(a.traits[class], uint32(slot.Second)), mix(b.traits[class], uint32(slot.Second))), slices.Compare(a.traits[:], b.traits[:]), cmp.Compare(a.asked, b.asked))
	})
	for i, b := range x.ballots {
		if i == 0 || b.traits != x.ballots[i-1].traits || b.asked != x.ballots[i-1].asked {
			s.Rows = append(s.Rows, Row{Traits: b.traits, Asked: b.asked})
		}
		if s.Rows[len(s.Rows)-1].Count[b.vote]++; b.move != nil {
			s.Moves = append(s.Moves, b.move)
		}
	}
	slices.SortFunc(s.Moves, compareMoves)
	s.Rows, s.Moves = s.Rows[:min(len(s.Rows), mostRows)], s.Moves[:min(len(s.Moves), mostMoves)]
	return s
}
