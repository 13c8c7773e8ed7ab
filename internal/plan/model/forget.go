package model

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Facts are kept for Memory at least, and then forgotten in steps. What a forgotten trace showed lasts as its path's first route.
const (
	Memory      = 30 * 60 * second
	forgetEvery = 5 * 60 * second
)

// Owed lists the switches from before a horizon by which some path of a shard is still only predicted.
// Such a switch ends once they have all been traced.
type Owed struct {
	Horizon route.Time `cbor:"1,keyasint"`
	Links   []Link     `cbor:"2,keyasint,omitempty"`
}

func (s *Shard) owed() *Owed {
	o := &Owed{Horizon: s.board.horizon}
	var p Path
	for _, sw := range s.board.All().Switches {
		if sw.When.across(o.Horizon) == nil {
			continue
		}
		// A path may come to the link only by another switch's detour.
		for _, l := range append([]Link{sw.Link}, s.board.hop(sw.Hop).signs...) {
			for id := range s.store.Through(s.index, l.Hop) {
				if slices.Contains(o.Links, sw.Link) {
					break
				}
				s.Path(id, &p)
				if a := s.board.RouteAt(&p, o.Horizon); a.Predicted && slices.Contains(a.By, sw.Link) {
					o.Links = append(o.Links, sw.Link)
				}
			}
		}
	}
	return o
}

// forget drops the facts from before the board's horizon.
func (s *Shard) forget() {
	horizon, traces := s.board.horizon, s.traces
	s.checks.forget(horizon)
	maps.DeleteFunc(s.boxes, func(slot Slot, _ *box) bool { return slot.Second < horizon })
	maps.DeleteFunc(s.unsent, func(slot Slot, _ struct{}) bool { return slot.Second < horizon })
	for id, cast := range s.cast {
		if s.cast[id] = slices.DeleteFunc(cast, func(b *ballot) bool { return b.Second < horizon }); len(s.cast[id]) == 0 {
			delete(s.cast, id)
		}
		s.due[id] = struct{}{}
	}
	s.traces, s.tracedAt = map[PathID]*traced{}, map[route.Addr][]PathID{}
	for id, own := range traces {
		p := Path{Traces: mend(own.given)}
		p.VP, p.Class = s.store.Describe(id)
		under := s.board.under(&p, horizon-1)
		first := len(under) - 1
		for slices.ContainsFunc(under[first], func(sw *wired) bool { return sw.When.across(horizon) == nil || sw.When.across(horizon)[0].Until != 0 }) {
			first--
		}
		if t := p.Traces[first]; t.At < horizon && t.At != s.store.First(id, s.buf[:0]).At {
			s.store.Fold(id, t)
		}
		for _, t := range own.given {
			if t.At >= horizon {
				s.AddTrace(id, t)
			}
		}
	}
}

// compact drops the hops of which the board no longer says anything.
func (b *Board) compact() {
	addrs, hops := b.numbers.Addrs(), b.hops
	b.numbers, b.hops = route.Numbering{}, nil
	for i, h := range hops {
		if len(h.suspects)+len(h.switches)+len(h.signs) > 0 {
			b.put(addrs[i], h)
		}
	}
}
