package packet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/route"
)

// Conn carries whole IP packets. No method blocks: a prober polls when it wakes to send, which costs far less
// than waking for each reply, and the kernel's timestamps keep round-trip times exact.
type Conn interface {
	Send(packet []byte) error
	// Held returns how many packets at most Send has taken that have not left the host yet.
	Held() int
	// Stalled reports whether the host is still asking for the link address of dest's next hop. It may go by what
	// the host knew at the first call since Held.
	Stalled(dest route.Addr) bool
	// Holds returns an error if replies to this source address can no longer come.
	Holds(source route.Addr) error
	// Follow returns the source to use from now on. It differs only if the host chose it, and has since taken to another.
	Follow(source Source) Source
	// Receive returns the next packet, valid until the next call, or nil if none waits.
	// Its age is by the wall clock, which may have been set meanwhile.
	Receive() (packet []byte, age time.Duration)
	Close() error
}

// socket is kept out of Go's poller, which would wake the process for every packet.
type socket struct {
	control [64]byte // first, for its alignment
	fd      int
	// hopLimit is that of the IPv6 packet that was read last, if the socket has asked for it.
	hopLimit uint8
	buf      [header6Size + 1500]byte
}

func openSocket(domain, kind, proto int) (*socket, error) {
	fd, err := unix.Socket(domain, kind, proto)
	if err != nil {
		return nil, err
	}
	unix.CloseOnExec(fd)
	s := &socket{fd: fd}
	if err := errors.Join(unix.SetNonblock(fd, true),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 1<<20)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// read leaves room for an IPv6 header before what it returns.
func (s *socket) read() (data []byte, from unix.Sockaddr, age time.Duration) {
	n, controlSize, _, from, err := unix.Recvmsg(s.fd, s.buf[header6Size:], s.control[:], 0)
	if err != nil {
		return nil, nil, 0 // nothing waits, or an earlier packet was refused, which is loss like any other
	}
	return s.buf[header6Size:][:n], from, s.readControl(controlSize)
}

// readControl notes the hop limit of the packet that was just read, and returns its age.
func (s *socket) readControl(size int) (age time.Duration) {
	s.hopLimit = 0
	for rest := s.control[:size]; len(rest) >= unix.CmsgLen(0); {
		h, value, next, err := unix.ParseOneSocketControlMessage(rest)
		if rest = next; err != nil {
			break
		}
		// Only the timestamp and the hop limit are asked for.
		if h.Level == unix.SOL_SOCKET && len(value) >= int(unsafe.Sizeof(unix.Timeval{})) {
			age = time.Since(time.Unix((*unix.Timeval)(unsafe.Pointer(&value[0])).Unix()))
		} else if h.Level == unix.IPPROTO_IPV6 && len(value) >= 4 {
			s.hopLimit = uint8(binary.NativeEndian.Uint32(value))
		}
	}
	return age
}

func (s *socket) Close() error { return unix.Close(s.fd) }

func sockaddr(ip netip.Addr, port int) (domain int, sa unix.Sockaddr) {
	if ip.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4(), Port: port}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: ip.As16(), Port: port}
}

type tunnel struct{ *socket }

// DialTunnel returns a Conn that puts each packet in a UDP datagram to address, where a simulated network answers it.
func DialTunnel(address string) (Conn, error) {
	peer, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, fmt.Errorf("tunnel: %w", err)
	}
	domain, sa := sockaddr(peer.AddrPort().Addr().Unmap(), peer.Port)
	s, err := openSocket(domain, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, fmt.Errorf("tunnel: %w", err)
	}
	if err := unix.Connect(s.fd, sa); err != nil {
		return nil, errors.Join(fmt.Errorf("tunnel to %s: %w", address, err), s.Close())
	}
	return tunnel{s}, nil
}

func (tunnel) Held() int { return 0 }

func (tunnel) Stalled(route.Addr) bool { return false }

func (tunnel) Holds(route.Addr) error { return nil }

func (tunnel) Follow(source Source) Source { return source }
