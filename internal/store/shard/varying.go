package shard

import (
	"cmp"

	"changewatch.dev/changewatch/internal/route"
)

// SeenHop is a hop as one vantage point sees it, or as all do if VP is empty.
type SeenHop struct {
	VP  route.VP   `cbor:"1,keyasint,omitempty"`
	Hop route.Addr `cbor:"2,keyasint"`
}

func (h SeenHop) compare(o SeenHop) int { return cmp.Or(h.Hop.Compare(o.Hop), cmp.Compare(h.VP, o.VP)) }

// variesAt is like Varies, but knows the local addresses of one vantage point too.
func (s *State) variesAt(vp *VantagePoint) func(route.Addr) bool {
	return func(hop route.Addr) bool {
		return s.Varies(hop) || hop.Local() && s.varying[SeenHop{vp.Name, hop}] > s.now
	}
}

func (a *applier) noteVarying(h SeenHop) {
	if h.Hop.Answers() {
		a.varying[h] = a.now.Add(VariesFor)
	}
}
