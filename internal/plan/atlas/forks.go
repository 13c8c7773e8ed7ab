package atlas

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/sieve"
	"changewatch.dev/changewatch/internal/route"
)

// Fork is a stretch in which packets of one flow were seen to take either of two ways.
type Fork struct {
	// First holds the first answering hop of each way, and Later the others.
	First []route.Addr `cbor:"1,keyasint,omitempty"`
	Later []route.Addr `cbor:"2,keyasint,omitempty"`
	// VP is the vantage point that saw it. Its local addresses mean nothing at any other.
	VP route.VP `cbor:"3,keyasint,omitempty"`
	// Lost holds hops that the packets of two of its paths have ceased to take. They stay lost there, whatever others see, until it finds them in a fork again.
	Lost []route.Addr `cbor:"5,keyasint,omitempty"`
	// Level holds hops at which a fork's ways meet again, and have proved to be equally long.
	Level []route.Addr `cbor:"6,keyasint,omitempty"`
}

// ForkAt returns the fork whose two ways are the sides of a zone.
func ForkAt(z route.Zone) (f Fork) {
	for _, side := range [][]route.Addr{z.Old, z.New} {
		if hops := slices.DeleteFunc(slices.Clone(side), func(h route.Addr) bool { return !h.Answers() }); len(hops) > 0 {
			f.First, f.Later = append(f.First, hops[0]), append(f.Later, hops[1:]...)
		}
	}
	return f
}

// Forks remembers the routers that balance packet by packet. The zero value knows none.
// A hop behind one is an ordinary hop to the paths that come by other ways, so it varies only after a fork's first.
type Forks struct {
	hops        map[forkKey]forkHop
	lost, level map[forkKey]route.Time
	// sieve has the addresses of hops.
	sieve *sieve.Sieve
	// vp is the one whose local addresses it is asked about.
	vp route.VP
}

type forkKey struct {
	hop route.Addr
	vp  route.VP
}

// At returns the forks as a vantage point has them now. It is only for asking.
func (f *Forks) At(vp route.VP) *Forks { return &Forks{f.hops, f.lost, f.level, f.sieve, vp} }

func (f *Forks) key(hop route.Addr) forkKey {
	if hop.Local() {
		return forkKey{hop, f.vp}
	}
	return forkKey{hop: hop}
}

type forkHop struct {
	first bool
	seen  route.Time
}

// Add notes a fork, and reports whether it was news. A hop that is known to lie behind one is no fork's first:
// two traces that took the same first way make it look so, and all its other paths would then seem to vary.
func (f *Forks) Add(now route.Time, fork Fork) (news bool) {
	if f.hops == nil {
		f.hops, f.lost, f.level = map[forkKey]forkHop{}, map[forkKey]route.Time{}, map[forkKey]route.Time{}
		f.sieve = new(sieve.Sieve)
	}
	for i, h := range slices.Concat(fork.First, fork.Later) {
		key := f.At(fork.VP).key(h)
		if f.At(fork.VP).Lost(h) {
			delete(f.lost, forkKey{h, fork.VP})
			news = true
		}
		was, known := f.hops[key]
		if first := i < len(fork.First); !known || !first && was.first && !slices.Contains(fork.First, h) {
			f.hops[key], news = forkHop{first, now}, true
			f.sieve.Add(h)
		}
	}
	for _, h := range fork.Lost {
		f.lost[forkKey{h, fork.VP}] = now
	}
	for _, h := range fork.Level {
		if key := f.At(fork.VP).key(h); f.level[key] == 0 {
			f.level[key], news = now, true
		}
	}
	return news || len(fork.Lost) > 0
}

// Forget drops what was learnt longer ago than a time, since it may have been wrong, or have ceased to be true.
func (f *Forks) Forget(now route.Time, after time.Duration) {
	had := len(f.hops)
	if maps.DeleteFunc(f.hops, func(_ forkKey, h forkHop) bool { return now.Sub(h.seen) > after }); len(f.hops) < had {
		*f.sieve = sieve.Sieve{}
		for key := range f.hops {
			f.sieve.Add(key.hop)
		}
	}
	for _, hops := range [...]map[forkKey]route.Time{f.lost, f.level} {
		maps.DeleteFunc(hops, func(_ forkKey, at route.Time) bool { return now.Sub(at) > after })
	}
}

// Lost reports whether the vantage point has lost a way that others may still have.
func (f *Forks) Lost(hop route.Addr) bool { return f.lost[forkKey{hop, f.vp}] != 0 }

func (f *Forks) find(hop route.Addr) (forkHop, bool) {
	if f.sieve == nil || !f.sieve.MayHave(hop) {
		return forkHop{}, false
	}
	if h, ok := f.hops[f.key(hop)]; ok && !f.Lost(hop) {
		return h, true
	}
	return forkHop{}, false
}

// Has reports whether a hop is on some fork's way.
func (f *Forks) Has(hop route.Addr) bool {
	_, ok := f.find(hop)
	return ok
}

// First reports whether a hop is the first of some fork's way.
func (f *Forks) First(hop route.Addr) bool {
	h, _ := f.find(hop)
	return h.first
}

// Varies reports whether a route's hop at a TTL is one of several that packets take by turns.
func (f *Forks) Varies(r route.Route, ttl int) bool {
	for ; ttl > 0 && len(f.hops) > 0; ttl-- {
		if h, known := f.find(r.At(ttl)); h.first || !known && r.At(ttl).Answers() {
			return h.first
		}
	}
	return false
}

// Explain reports whether a reply that differs from a route may come of a fork: it is on the other way,
// or it is one of the route's own hops, which a way of another length has shifted.
func (f *Forks) Explain(r route.Route, ttl int, reply route.Addr) bool {
	if f.Has(reply) && f.Varies(r, ttl) {
		return true
	}
	return r.Crosses(reply) && !f.Lost(r.At(ttl)) && slices.ContainsFunc(f.Joins(r, ttl), func(h route.Addr) bool { return f.level[f.key(h)] == 0 })
}

// Joins returns the hops at which the ways meet again of the forks that a route has come to by a TTL. One that is not known is silent.
func (f *Forks) Joins(r route.Route, ttl int) (joins []route.Addr) {
	for at := 1; at <= min(ttl, len(r.Hops)); at++ {
		if !f.First(r.At(at)) {
			continue
		}
		for at <= len(r.Hops) && (f.Has(r.At(at)) || !r.At(at).Answers()) {
			at++
		}
		joins = append(joins, r.At(at))
	}
	return joins
}

// Opens reports whether a zone begins with a choice between two ways of a known fork.
func (f *Forks) Opens(z route.Zone) bool {
	first := ForkAt(z).First
	return len(first) > 0 && z.Join.Answers() && !slices.ContainsFunc(first, func(h route.Addr) bool { return !f.Has(h) }) &&
		slices.ContainsFunc(first, f.First)
}
