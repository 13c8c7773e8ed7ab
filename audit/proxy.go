package main

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
)

// A switchboard carries every connection that a server or prober makes. A cut holds bytes back, as TCP does in a
// partition, so that old messages arrive when it heals.
type switchboard struct {
	mu      sync.Mutex
	changed *sync.Cond
	servers map[string]string // names, by address
	cuts    map[*cut]bool
}

// A cut reports whether bytes from one process to another are held.
type cut func(from, to string) bool

func newSwitchboard() *switchboard {
	s := &switchboard{servers: map[string]string{}, cuts: map[*cut]bool{}}
	s.changed = sync.NewCond(&s.mu)
	return s
}

func (s *switchboard) cut(c cut) (heal func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cuts[&c] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.cuts, &c)
		s.changed.Broadcast()
	}
}

func (s *switchboard) await(from, to string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for from != to && s.holds(from, to) {
		s.changed.Wait()
	}
}

func (s *switchboard) holds(from, to string) bool {
	for c := range s.cuts {
		if (*c)(from, to) {
			return true
		}
	}
	return false
}

// listen opens a SOCKS5 proxy for one process, and returns its address.
func (s *switchboard) listen(name string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go s.serve(name, conn)
		}
	}()
	return l.Addr().String()
}

// serve speaks as much of RFC 1928 as the program uses: no authentication, and a CONNECT to an IPv4 address.
func (s *switchboard) serve(from string, conn net.Conn) {
	defer conn.Close()
	var greeting [3]byte
	var request [10]byte
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return
	}
	_, _ = conn.Write([]byte{5, 0})
	if _, err := io.ReadFull(conn, request[:]); err != nil {
		return
	}
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])).String()
	to, ours := s.servers[address]
	if !ours {
		return
	}
	s.await(from, to)
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	_, _ = conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go s.copy(conn, far, to, from)
	s.copy(far, conn, from, to)
}

func (s *switchboard) copy(dst, src net.Conn, from, to string) {
	defer dst.Close()
	buf := make([]byte, 32<<10)
	for {
		n, readErr := src.Read(buf)
		s.await(from, to)
		if _, err := dst.Write(buf[:n]); err != nil || readErr != nil {
			return
		}
	}
}
