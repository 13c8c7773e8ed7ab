package chart

import (
	"iter"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

// Pack is some sketches on their way to other charts.
type Pack []byte

// Add appends a sketch.
func (p *Pack) Add(s Sketch) {
	w := (*blob.Writer)(p)
	w.Bytes([]byte(s.VP))
	w.Addr(s.Dest)
	w.Uint(uint64(s.Probed))
	w.Uint(uint64(s.Route.Stop))
	w.Len(len(s.Route.Hops))
	for _, hop := range s.Route.Hops {
		w.Addr(hop)
	}
}

// All yields the sketches up to the first that is damaged. Each holds until the next.
func (p Pack) All() iter.Seq[Sketch] {
	return func(yield func(Sketch) bool) {
		var s Sketch
		for in := blob.NewReader(p); in.More(); {
			s.VP, s.Dest, s.Probed = route.VP(in.Bytes()), in.Addr(), probe.TTLSet(in.Uint())
			s.Route = route.Route{Stop: route.Stop(in.Uint()), Hops: s.Route.Hops[:0]}
			for range in.Below(route.MaxHops + 1) {
				s.Route.Hops = append(s.Route.Hops, in.Addr())
			}
			if in.Err() != nil || !yield(s) {
				return
			}
		}
	}
}
