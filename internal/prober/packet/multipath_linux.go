package packet

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/route"
)

// mostWaiters bounds the destinations that are remembered. A full table starts afresh.
const mostWaiters = 1 << 19

// spreads learns which destinations a multipath route sends to a dead next hop, where no lookup can say.
type spreads struct {
	// known is keyed by a route's next hops and which of them are dead, so that any change starts afresh.
	known   map[string]*spread
	waiters map[route.Addr]*spread
	// The next packet, if it is for asked, is to show what onTrial does with it.
	asked   route.Addr
	onTrial *spread
}

type spread struct {
	// passes says that some packet has been seen to leave at once. Without that, the host may be one that defers them all.
	passes bool
}

// waits reports whether dest is known to go by one of a route's next hops that are unresolved.
func (s *spreads) waits(dest route.Addr, hops []nextHop, unresolved map[nextHop]bool) bool {
	dead := slices.DeleteFunc(slices.Clone(hops), func(hop nextHop) bool { return !unresolved[hop] })
	if len(dead) == 0 || len(dead) == len(hops) {
		return len(dead) > 0
	}
	if s.known == nil || len(s.known)+len(s.waiters) >= mostWaiters {
		s.known, s.waiters = map[string]*spread{}, map[route.Addr]*spread{}
	}
	key := fmt.Sprint(hops, dead)
	if s.known[key] == nil {
		s.known[key] = &spread{}
	}
	if own := s.known[key]; !own.passes || s.waiters[dest] != own {
		s.asked, s.onTrial = dest, own
		return false
	}
	return true
}

// send sends a packet, and learns from it if it is on trial. The kernel stamps a packet as it hands it to the device's queue,
// which it does within the call unless the packet waits for its next hop. The socket's memory would not tell that from a busy device.
func (s *spreads) send(fd int, packet []byte, dest route.Addr) error {
	_, to := sockaddr(dest.IP(), 0)
	own := s.onTrial
	if s.onTrial = nil; own == nil || dest != s.asked {
		return unix.Sendto(fd, packet, 0, to)
	}
	stamp := func(flags int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, flags) }
	stamped := func() bool {
		_, _, err := unix.Recvfrom(fd, nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
		return err == nil
	}
	for stamped() { // earlier packets that have left since
		continue
	}
	unstamped := stamp(unix.SOF_TIMESTAMPING_TX_SCHED | unix.SOF_TIMESTAMPING_OPT_TSONLY)
	err := unix.Sendto(fd, packet, 0, to)
	switch _ = stamp(0); {
	case stamped():
		own.passes = true
		delete(s.waiters, dest)
	case err == nil && unstamped == nil:
		s.waiters[dest] = own
	}
	return err
}
