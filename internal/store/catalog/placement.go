package catalog

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Placement says which shard has each vantage point. One is placed before anything of it is stored, and never moves.
// Formats 1 and 2 placed none: each went to its home, the shard that its name hashes to.
type Placement struct {
	Shards map[route.VP]int `cbor:"1,keyasint,omitempty"`
	// Span is above every number in Shards.
	Span int `cbor:"2,keyasint,omitempty"`
}

// Of returns the only shard that may have a vantage point, in a cluster that began with so many.
func (p Placement) Of(vp route.VP, firstShards int) int {
	if index, placed := p.Shards[vp]; placed {
		return index
	}
	return shard.Of(vp, firstShards)
}

// Put is for a Placement that nobody else has yet.
func (p *Placement) Put(vp route.VP, index int) {
	if p.Shards == nil {
		p.Shards = map[route.VP]int{}
	}
	p.Shards[vp], p.Span = index, max(p.Span, index+1)
}

// Placing places those of its vantage points that are not placed yet. Their shards are chosen as it is applied,
// so that many which come at once do not all take the same.
type Placing struct {
	Shards      int `cbor:"1,keyasint"`
	FirstShards int `cbor:"2,keyasint"`
	// AtHome may have data there, and so stay. New are known to have none.
	AtHome []route.VP `cbor:"3,keyasint,omitempty"`
	New    []route.VP `cbor:"4,keyasint,omitempty"`
}

// Placement returns the one in force. It is replaced and never modified, so it may be kept.
func (s *State) Placement() Placement { return s.placement }

// VPs returns the vantage points that have been placed or named, and not removed.
func (s *State) VPs() []route.VP {
	all := slices.AppendSeq(slices.Collect(maps.Keys(s.placement.Shards)), maps.Keys(s.rules.VPs))
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(vp route.VP) bool { return s.rules.VPs[vp].Removed })
}

func (s *State) place(p *Placing) {
	next, held := Placement{maps.Clone(s.placement.Shards), s.placement.Span}, map[int]int{}
	for vp, index := range next.Shards {
		if !s.rules.VPs[vp].Removed {
			held[index]++
		}
	}
	// An edit of an earlier format may still be on its way to the home.
	edited := map[route.VP]bool{}
	for _, e := range s.edits.Kept {
		for _, vp := range slices.Concat(e.AddVPs, e.VPs) {
			edited[vp] = true
		}
	}
	for i, vp := range slices.Concat(p.AtHome, p.New) {
		if _, placed := next.Shards[vp]; placed {
			continue
		}
		index := shard.Of(vp, p.FirstShards)
		if _, named := s.rules.VPs[vp]; i >= len(p.AtHome) && !named && !edited[vp] {
			index = emptiest(held, index, p.Shards)
		}
		next.Put(vp, index)
		held[index]++
	}
	s.placement = next
}

// emptiest returns the first of the shards that hold fewest, going round from one of them.
func emptiest(held map[int]int, from, shards int) int {
	best := from
	for i := range shards {
		if index := (from + i) % shards; held[index] < held[best] {
			best = index
		}
	}
	return best
}
