package shard

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// SeenHop is a hop as one vantage point sees it, or as all do if VP is empty.
type SeenHop struct {
	VP  route.VP   `cbor:"1,keyasint,omitempty"`
	Hop route.Addr `cbor:"2,keyasint"`
}

func (h SeenHop) compare(o SeenHop) int { return cmp.Or(h.Hop.Compare(o.Hop), cmp.Compare(h.VP, o.VP)) }

// VariesAt is like Varies, but knows one vantage point's local addresses and lost ways too.
func (s *State) VariesAt(vp *VantagePoint, hop route.Addr) bool {
	return s.hashVaries(hop) && (s.Varies(hop) || hop.Local() && s.varying[SeenHop{vp.Name, hop}] > s.now) && !s.Lost(vp, hop)
}

func (s *State) variesAt(vp *VantagePoint) func(route.Addr) bool {
	return func(hop route.Addr) bool { return s.VariesAt(vp, hop) }
}

// otherWay reports whether a reply is another of a balancer's choices, or a later hop that a longer or shorter branch has shifted.
// A stranger in a varying hop's place is a mismatch like any other.
func otherWay(r route.Route, ttl int, hop route.Addr, varies func(route.Addr) bool) bool {
	return slices.ContainsFunc(r.Hops[:min(ttl, len(r.Hops))], varies) && (varies(hop) || r.Crosses(hop))
}

// Lost reports whether a vantage point's packets have lately ceased to take one of a balancer's hops.
func (s *State) Lost(vp *VantagePoint, hop route.Addr) bool {
	return s.lost[SeenHop{vp.Name, hop}] > s.now
}

func (a *applier) noteVarying(h SeenHop) {
	if h.Hop.Answers() {
		a.varying[h] = a.now.Add(VariesFor)
		a.markVarying(h.Hop)
	}
}

const varyingBits = 1 << 14

func (s *State) hashVaries(hop route.Addr) bool {
	bit := hashOf(hop) * varyingBits >> 32
	return s.mayVary[bit/64]>>(bit%64)&1 != 0
}

func (s *State) markVarying(hop route.Addr) {
	bit := hashOf(hop) * varyingBits >> 32
	s.mayVary[bit/64] |= 1 << (bit % 64)
}

// remarkVarying leaves only the bits of the hops that are listed now.
func (s *State) remarkVarying() {
	clear(s.mayVary[:])
	for h := range s.varying {
		s.markVarying(h.Hop)
	}
}

// Way is one of a balancer's choices at one vantage point.
type Way struct {
	VP  route.VP   `cbor:"1,keyasint"`
	Hop route.Addr `cbor:"2,keyasint"`
	// Lost says that no packet goes on to it from the hop After, which may be silent.
	Lost  bool       `cbor:"3,keyasint,omitempty"`
	After route.Addr `cbor:"4,keyasint"`
}

// noteWay doubts the routes through a way that is lost. No event need come of it, since the other ways may still waver.
func (a *applier) noteWay(w Way) {
	vp, key := a.VP(w.VP), SeenHop{w.VP, w.Hop}
	if delete(a.lost, key); vp == nil || !w.Lost {
		return
	}
	a.lost[key] = a.now.Add(VariesFor)
	vp.suspectAll(batchSuspicion{suspicion: suspicion{since: a.now}, paths: vp.OnWay(w.After, w.Hop)})
}

// OnWay returns the paths that are stored through a hop, and through one before it unless that is silent. The caller owns the result.
func (v *VantagePoint) OnWay(after, hop route.Addr) *roaring.Bitmap {
	paths := v.Routes.Through(hop)
	if after.Answers() {
		paths.And(v.Routes.Through(after))
	}
	return paths
}
