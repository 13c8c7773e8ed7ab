package probe

import "changewatch.dev/changewatch/internal/route"

// Manner is how a probe was answered. A host that begins to refuse packets still answers from the same address.
type Manner uint8

// The values are stored; add new ones at the end.
const (
	// Unsaid stands for no reply, or for a prober that does not say.
	Unsaid Manner = iota
	// Admitted probes ran out of TTL, or arrived.
	Admitted
	// Refused probes drew an unreachable message.
	Refused
)

// Belies reports whether a Check was answered by the hop that rt expects, but not in the manner that it expects.
func (r Result) Belies(rt route.Route) bool {
	ttl := int(r.TTL)
	return r.Manner != Unsaid && r.Hop == rt.Expect(ttl) && (r.Manner == Refused) != rt.Refuses(ttl)
}
