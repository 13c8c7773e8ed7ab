package network

import "slices"

// Teller is a router whose reply would show that a path has moved.
type Teller struct {
	router routerID
	// Rationed says that it answers only the scenario's icmp_rate.
	Rationed bool
}

// Tellers returns the routers of which one must answer to show that o has moved a path.
// There are none if the destination's reply shows it, or if only silence does.
func (n *Network) Tellers(o *Occurrence, vp, dest int) (tellers []Teller) {
	old, next := n.Before(o, vp, dest), n.After(o, vp, dest)
	for ttl := 1; ttl <= max(len(old.Hops), len(next.Hops)); ttl++ {
		if hop := next.Expect(ttl); !hop.Answers() || old.Admits(ttl, hop) {
			continue
		}
		_, router := n.fabric.answer(vp, &Probe{At: o.Converged(), Dest: dest, TTL: uint8(ttl)}, 1)
		if router == noRouter {
			return nil
		}
		if t := (Teller{router, n.limited()[router]}); !slices.Contains(tellers, t) {
			tellers = append(tellers, t)
		}
	}
	return tellers
}
