package model

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// fewest is how many paths must have left a link before the shards count its replies.
const fewest = 3

// leastShare is the share of a link's paths against which a reply is weighed, before anything is known of who moves.
const leastShare = 0.15

// Suspect is a link that several paths have left. Each move is blamed on the best suspect of its zone,
// which covers the moves with few switches, and needs no more than each link's own sums.
type Suspect struct {
	Link `cbor:"1,keyasint"`
	When When `cbor:"2,keyasint,omitempty"`
	// Ranks has an item for each spell. It grows with the log of the paths that left, and of their share.
	Ranks []int `cbor:"3,keyasint,omitempty"`
	// Varies says that it is one way of a router that balances packet by packet.
	Varies bool `cbor:"4,keyasint,omitempty"`
}

// suspect returns nil if too few paths have left the link. The sums are in the order of time.
func suspect(l Link, sums []filedSum, begun When) *Suspect {
	left := 0
	var weights []weight
	turns := 0
	for i := range sums {
		s := &sums[i]
		left, turns = left+int(s.all[Left])+int(s.all[Differs]), turns+one(s.all[Varies] > 0)
	}
	if left < fewest && turns == 0 && len(begun) == 0 {
		return nil
	}
	scales := scalesFor(leastShare, 0)
	for i := range sums {
		s := &sums[i]
		weightAt(&weights, s.second).add(s.all, scales)
	}
	found := &Suspect{Link: l, When: flips(begun, weights)}
	counts := make([]Count, len(found.When))
	for i := range sums {
		s := &sums[i]
		if i := found.When.find(s.second); i >= 0 {
			counts[i].add(s.all)
		}
	}
	var all tally
	for _, c := range counts {
		all = all.plus(tally{int32(c[Stayed]), int32(c.moved())})
		moved := float64(max(c.moved(), 1))
		share := moved / (moved + float64(c[Stayed]) + 1)
		rank := max(int(2*math.Log2(moved*share*share))+40, 1)
		found.Ranks = append(found.Ranks, rank)
	}
	// A link that fails or returns under a burst of probes seems to vary too, but only then, and it loses most of its paths.
	found.Varies = turns > 0 && (all[1] < 4*all[0]+10 || slices.ContainsFunc(sums, func(s filedSum) bool {
		return s.all[Varies] > 0 && !found.When.flipsNear(s.second)
	}))
	return found
}

// rank is zero unless paths were leaving the link at the time.
func (b *Board) rank(l Link, at route.Time) int {
	for _, s := range b.hop(l.Hop).suspects {
		if i := s.When.find(at); i >= 0 && s.Link == l {
			return s.Ranks[i]
		}
	}
	return 0
}

func (b *Board) varies(hop route.Addr) bool {
	return slices.ContainsFunc(b.hop(hop).suspects, func(s *Suspect) bool { return s.Varies })
}

// balanced reports whether a zone is only a choice between two ways that packets take by turns.
func (b *Board) balanced(z route.Zone) bool {
	return len(z.Old) > 0 && len(z.New) > 0 && b.varies(z.Old[0]) && b.varies(z.New[0])
}

// longestWay is for how many hops a balancer's ways may run apart.
const longestWay = 4

// wavers reports whether such a choice may account for a reply.
func (b *Board) wavers(r route.Route, c Check) bool {
	ttl := min(int(c.TTL), len(r.Hops))
	return slices.ContainsFunc(r.Hops[max(ttl-longestWay, 0):ttl], b.varies)
}

// returns reports whether a zone leads onto a link that paths had left at the time of the old route, and have come back to.
func (b *Board) returns(z route.Zone, then, now route.Time) bool {
	return slices.ContainsFunc(z.New, func(hop route.Addr) bool { return b.rank(Link{Hop: hop}, then) > 0 && b.rank(Link{Hop: hop}, now) == 0 })
}

// blame returns the first of the links with the highest rank. It returns none for a change of one path alone.
func (b *Board) blame(links []Link, at route.Time) (culprit Link) {
	best := 0
	for _, l := range links {
		if rank := cmp.Or(b.rank(l, at), b.rank(l, at+early)); rank > best {
			culprit, best = l, rank
		}
	}
	return culprit
}
