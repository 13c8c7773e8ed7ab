package packet

import (
	"maps"
	"net"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// leastCharge is less than the kernel charges a socket for any packet: its bookkeeping alone takes more.
	leastCharge = 512
	// longestWait is a second more than Linux keeps packets for a next hop that does not answer.
	longestWait = 4 * time.Second
	// uncounted is more packets than any budget.
	uncounted = 1 << 30
)

// Held goes by the memory that the senders are charged for, which lasts until a packet has left or is dropped.
func (r *raw) Held() (packets int) {
	r.unresolved = nil
	if r.mayHoldEarlierProbes() {
		return uncounted
	}
	for _, s := range r.senders {
		if bytes, err := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ); err == nil {
			packets += bytes / leastCharge
		}
	}
	return packets
}

// mayHoldEarlierProbes reports whether an earlier process's packets may still wait for a next hop. No socket counts those.
func (r *raw) mayHoldEarlierProbes() bool {
	switch {
	case r.began.IsZero():
		r.began, r.inherited = time.Now(), unresolvedHops()
	case len(r.inherited) == 0 || time.Since(r.began) > longestWait:
		return false
	default:
		still := unresolvedHops()
		maps.DeleteFunc(r.inherited, func(hop nextHop, _ bool) bool { return !still[hop] })
	}
	return len(r.inherited) > 0
}

// unresolvedHops returns the next hops that the host is asking for.
func unresolvedHops() map[nextHop]bool {
	hops := map[nextHop]bool{}
	neighbours, _ := netlink.NeighListExecute(netlink.Ndmsg{State: netlink.NUD_INCOMPLETE})
	for _, n := range neighbours {
		hops[nextHop{n.LinkIndex, n.IP.String()}] = true
	}
	return hops
}

// nextHop is a neighbour on the interface with the index link.
type nextHop struct {
	link int
	ip   string
}

// Stalled reports false if it cannot tell yet. The packet is then sent, and Held counts it.
func (r *raw) Stalled(dest route.Addr) bool {
	if r.unresolved == nil {
		r.unresolved = unresolvedHops()
	}
	sender := r.senders[familyOf(dest)]
	if len(r.unresolved) == 0 || sender == nil {
		return false
	}
	local, _ := unix.Getsockname(sender.fd)
	// FIBMatch gives the whole entry, and not one of its next hops.
	lookup := &netlink.RouteGetOptions{Oif: r.device, SrcAddr: addrOf(local).IP().AsSlice(), FIBMatch: true}
	routes, err := netlink.RouteGetWithOptions(dest.IP().AsSlice(), lookup)
	if err == nil && len(routes) > 0 && len(routes[0].MultiPath) > 0 && hashesAddressesAlone(dest) {
		lookup.FIBMatch = false
		routes, err = netlink.RouteGetWithOptions(dest.IP().AsSlice(), lookup)
	}
	if err != nil || len(routes) == 0 {
		return false
	}
	found := routes[0]
	if len(found.MultiPath) == 0 {
		return r.unresolved[nextHopOf(dest, found.LinkIndex, found.Gw, found.Via)]
	}
	var hops []nextHop
	for _, way := range found.MultiPath {
		hops = append(hops, nextHopOf(dest, way.LinkIndex, way.Gw, way.Via))
	}
	return r.spreads.waits(dest, hops, r.unresolved)
}

func nextHopOf(dest route.Addr, link int, gateway net.IP, via netlink.Destination) nextHop {
	if via, ok := via.(*netlink.Via); ok {
		return nextHop{link, via.Addr.String()}
	} else if gateway != nil {
		return nextHop{link, gateway.String()}
	}
	return nextHop{link, dest.IP().String()}
}

// hashesAddressesAlone reports whether a lookup picks the same one of several next hops as a packet does.
// Other policies, and all of IPv6's, hash the sender's protocol number too, which no lookup can be given.
func hashesAddressesAlone(dest route.Addr) bool {
	if !is4(dest) {
		return false
	}
	policy, _ := os.ReadFile("/proc/sys/net/ipv4/fib_multipath_hash_policy")
	return string(policy) == "0\n" || string(policy) == "2\n"
}
