package route

import (
	"slices"
	"strings"
	"time"
)

// MaxHops is the longest route that is probed or stored.
const MaxHops = 64

// VP names a vantage point.
type VP string

// Stop says why a route ends where it does.
type Stop uint8

// The values are stored; add new ones at the end.
const (
	// Gap means that the trace gave up, or that its source does not say. The route may go on unseen.
	Gap Stop = iota
	// Reached means that the last hop is the destination, whichever of its addresses it answered from.
	Reached
	// Unreachable means that the last hop refused the packet; Route.Code has its ICMP code.
	Unreachable
	// Loop means that the packet went round in circles.
	Loop
	// Dark means that hops which used to answer beyond the last one stayed silent through repeated probes.
	Dark
	// TooLong means that the trace came to its highest TTL.
	TooLong
)

func (s Stop) String() string {
	return [...]string{"gap", "reached", "unreachable", "loop", "dark", "too_long"}[s]
}

// Broken reports whether packets are known not to arrive.
func (s Stop) Broken() bool { return s == Unreachable || s == Loop || s == Dark }

// PortUnreachable returns the ICMP code with which dest answers a UDP probe that has arrived.
func PortUnreachable(dest Addr) uint8 {
	if dest.IP().Is4() {
		return 3
	}
	return 4
}

// Route is what one flow crosses. Hops[i] answered TTL i+1, and the last hop is never Silent.
type Route struct {
	Hops []Addr `cbor:"1,keyasint,omitempty"`
	Stop Stop   `cbor:"2,keyasint,omitempty"`
	Code uint8  `cbor:"3,keyasint,omitempty"`
}

// At returns the hop at a TTL, or Silent if there is none.
func (r Route) At(ttl int) Addr {
	if ttl < 1 || ttl > len(r.Hops) {
		return Silent
	}
	return r.Hops[ttl-1]
}

// Expect returns who should answer a probe with this TTL, or Silent if that is unknown.
// Past the end of the route, the host that ended it answers again.
func (r Route) Expect(ttl int) Addr {
	if r.Stop == Reached || r.Stop == Unreachable {
		ttl = min(ttl, len(r.Hops))
	}
	return r.At(ttl)
}

// Crosses reports whether hop is on the route.
func (r Route) Crosses(hop Addr) bool { return slices.Contains(r.Hops, hop) }

// Equal reports whether the routes are the same hop for hop, silence included.
func (r Route) Equal(o Route) bool {
	return r.Stop == o.Stop && r.Code == o.Code && slices.Equal(r.Hops, o.Hops)
}

// Clone returns a copy that shares no memory with r.
func (r Route) Clone() Route {
	r.Hops = slices.Clone(r.Hops)
	return r
}

func (r Route) String() string {
	var b strings.Builder
	for _, h := range r.Hops {
		b.WriteString(h.String() + " ")
	}
	return b.String() + "(" + r.Stop.String() + ")"
}

// Trim drops the silent hops from the end of hops.
func Trim(hops []Addr) []Addr {
	for len(hops) > 0 && !hops[len(hops)-1].Answers() {
		hops = hops[:len(hops)-1]
	}
	return hops
}

// Detail is what a trace learnt about one hop besides its address.
type Detail struct {
	RTT time.Duration `cbor:"1,keyasint,omitempty"`
	// Labels is the MPLS label stack that the hop quoted, top first.
	Labels []uint32 `cbor:"2,keyasint,omitempty"`
	// Carried marks a hop taken from an earlier trace rather than measured by this one.
	Carried bool `cbor:"3,keyasint,omitempty"`
	// Others lists further addresses that answered the same TTL on the same flow.
	Others []Addr `cbor:"4,keyasint,omitempty"`
}

// Trace is a route as measured at one time.
type Trace struct {
	Route Route `cbor:"1,keyasint"`
	At    Time  `cbor:"2,keyasint"`
	// Details is empty, or has one entry for each hop.
	Details []Detail `cbor:"3,keyasint,omitempty"`
	// Mixed marks a trace during which the route changed, so that no packet may have taken all of it.
	Mixed bool `cbor:"4,keyasint,omitempty"`
}

// Record is a trace of a named path, as files hold it.
type Record struct {
	VP    VP    `cbor:"1,keyasint"`
	Dest  Addr  `cbor:"2,keyasint"`
	Trace Trace `cbor:"3,keyasint"`
	// OwnFlow says that it was measured on the flow our prober uses for this path.
	// Otherwise a first mismatch may be mere load balancing, and only corrects the route.
	OwnFlow bool `cbor:"4,keyasint,omitempty"`
}
