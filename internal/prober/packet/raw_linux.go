package packet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/route"
)

// raw sends packets as they are, and listens for ICMP and for the answers to its SYNs.
type raw struct {
	device string
	flow   Flow
	// choices are for IPv4 and IPv6, unless the operator has named the source.
	choices   []*choice
	senders   map[*family]*socket
	listeners []listener
	// unresolved holds the next hops that the host is asking for. It is nil until Stalled needs it.
	unresolved map[nextHop]bool
	spreads    spreads
	// inherited holds those that it has been asking for ever since the first call of Held, at began.
	inherited map[nextHop]bool
	began     time.Time
}

type listener struct {
	*socket
	local route.Addr
	proto uint8
}

// OpenRaw returns a Conn to the real network, through the named interface if there is one.
// If source has no address at all, it gets those that the host would use towards the Internet, and Follow keeps to those.
func OpenRaw(source *Source, device string) (Conn, error) {
	r := &raw{device: device, senders: map[*family]*socket{}}
	if err := r.open(source); err != nil {
		if errors.Is(err, unix.EPERM) {
			err = privilegeError()
		}
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func privilegeError() error {
	program, _ := os.Executable()
	return fmt.Errorf(`raw sockets need the capability CAP_NET_RAW, which this process lacks. Grant it in one of these ways:
  file:     sudo setcap cap_net_raw+ep %s
            (again after each upgrade; it has no effect on a nosuid mount or under NoNewPrivileges)
  systemd:  AmbientCapabilities=CAP_NET_RAW
  Docker:   --cap-add NET_RAW, and setcap as above unless the container runs as root
A tunnel to the simulator needs no privilege`, program)
}

func (r *raw) open(source *Source) error {
	// Privilege and the interface are tried first, so that their lack is not reported as something else.
	s, err := r.socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	_ = s.Close()
	r.flow = source.Flow
	if !source.V4.Answers() && !source.V6.Answers() {
		r.choices = []*choice{{dests: spread4()}, {dests: spread6()}}
		source.V4, source.V6 = r.usualSource(r.choices[0], route.Silent), r.usualSource(r.choices[1], route.Silent)
	}
	for _, local := range []route.Addr{source.V4, source.V6} {
		if !local.Answers() {
			continue
		}
		if err := r.use(local); err != nil {
			return err
		}
	}
	if len(r.listeners) == 0 {
		return errors.New("this host has no route to the Internet, so name a source address with --source")
	}
	return nil
}

func (r *raw) socket(domain, kind, proto int) (*socket, error) {
	s, err := openSocket(domain, kind, proto)
	if err != nil || r.device == "" {
		return s, err
	}
	if err := unix.BindToDevice(s.fd, r.device); err != nil {
		return nil, errors.Join(fmt.Errorf("interface %s: %w", r.device, err), s.Close())
	}
	return s, nil
}

// bound returns a socket with a local address.
func (r *raw) bound(local route.Addr, kind, proto int) (*socket, error) {
	domain, sa := sockaddr(local.IP(), 0)
	s, err := r.socket(domain, kind, proto)
	if err != nil {
		return nil, err
	}
	if err := unix.Bind(s.fd, sa); err != nil {
		return nil, errors.Join(fmt.Errorf("source %s is not an address of this host: %w", local, err), s.Close())
	}
	return s, nil
}

// use opens the sockets for a source address, in place of those for its IP version.
// The kernel routes a packet by the address that its socket is bound to, whatever its header says.
func (r *raw) use(local route.Addr) error {
	next := &raw{device: r.device, senders: map[*family]*socket{}}
	f := familyOf(local)
	sender, err := r.bound(local, unix.SOCK_RAW, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	next.senders[f] = sender
	if err := errors.Join(ignorePathMTU(sender, local), next.listen(local, f.icmp, nil), next.listen(local, protoTCP, portFilter(local, r.flow))); err != nil {
		return errors.Join(err, next.Close())
	}
	if old := r.senders[f]; old != nil {
		_ = old.Close()       // nothing waits to be written
		r.began = time.Time{} // its packets may still wait for a next hop, and no socket counts them now
	}
	r.senders[f] = sender
	r.listeners = append(slices.DeleteFunc(r.listeners, func(l listener) bool {
		if familyOf(l.local) == f {
			_ = l.Close()
		}
		return familyOf(l.local) == f
	}), next.listeners...)
	return nil
}

func (r *raw) listen(local route.Addr, proto uint8, filter []unix.SockFilter) error {
	s, err := r.bound(local, unix.SOCK_RAW, int(proto))
	if err != nil {
		return err
	}
	r.listeners = append(r.listeners, listener{s, local, proto})
	if !is4(local) { // such a socket gives no header
		if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVHOPLIMIT, 1); err != nil {
			return err
		}
	}
	if filter == nil {
		return nil
	}
	return unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

// ignorePathMTU keeps the host from holding back a large probe because a router has refused an earlier one.
func ignorePathMTU(s *socket, local route.Addr) error {
	if is4(local) {
		return unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	}
	return unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

// portFilter keeps the host's other TCP traffic from crowding out replies. IPv6 raw sockets see no IP header.
func portFilter(local route.Addr, flow Flow) []unix.SockFilter {
	skipHeader := unix.SockFilter{Code: unix.BPF_LDX | unix.BPF_IMM}
	if is4(local) {
		skipHeader.Code = unix.BPF_LDX | unix.BPF_B | unix.BPF_MSH
	}
	return []unix.SockFilter{
		skipHeader,
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_IND, K: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(flow.syns().SourcePort), Jt: 2},
		{Code: unix.BPF_ALU | unix.BPF_SUB | unix.BPF_K, K: uint32(flow.firstGuestPort())},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: guestPorts, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0xffff},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
}

// Holds is needed because a raw socket goes on sending from an address that the host has lost.
func (r *raw) Holds(source route.Addr) error {
	s, err := r.bound(source, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	return s.Close()
}

func (r *raw) Send(packet []byte) error {
	h, _, ok := parseIP(packet)
	sender := r.senders[familyOf(h.dst)]
	if !ok || sender == nil {
		return unix.EAFNOSUPPORT
	}
	return r.spreads.send(sender.fd, packet, h.dst)
}

func (r *raw) Receive() ([]byte, time.Duration) {
	for _, l := range r.listeners {
		data, from, age := l.read()
		if data == nil {
			continue
		}
		if !is4(l.local) {
			header{src: addrOf(from), dst: l.local, proto: l.proto, ttl: l.hopLimit}.append(l.buf[:0], len(data))
			data = l.buf[:header6Size+len(data)]
		}
		return data, age
	}
	return nil, 0
}

func (r *raw) Close() (err error) {
	for _, s := range r.senders {
		err = errors.Join(err, s.Close())
	}
	for _, l := range r.listeners {
		err = errors.Join(err, l.Close())
	}
	return err
}
