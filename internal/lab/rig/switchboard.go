package rig

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// slowBy is how late all that a slow link carries arrives.
	slowBy = 300 * time.Millisecond
	// chunksUnderWay bounds what a slow link holds of one connection, as a TCP window would.
	chunksUnderWay = 1024
)

// switchboard carries the connections between the rig's processes. Each process dials through a SOCKS5 port
// of its own, which tells who is calling. A cut holds bytes back as a dead link does, and resets nothing:
// they arrive, late, once it heals.
type switchboard struct {
	mu        sync.Mutex
	changed   *sync.Cond
	servers   map[string]*Process
	cuts      []*cut
	listeners []net.Listener
	closed    bool
}

// cut stops what one side sends to everyone else and, unless it is one-way, what they send to it.
type cut struct {
	side []*Process
	// only, if set, is the one process that the side is cut off from.
	only   *Process
	oneWay bool
	// slow says that nothing is stopped, and what the side sends is only late.
	slow bool
}

func newSwitchboard() *switchboard {
	s := &switchboard{servers: map[string]*Process{}}
	s.changed = sync.NewCond(&s.mu)
	return s
}

// attach opens p's port, and returns its address.
func (s *switchboard) attach(p *Process) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	s.update(func() {
		s.listeners = append(s.listeners, l)
		if p.Address != "" {
			s.servers[p.Address] = p
		}
	})
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go s.serve(p, conn)
		}
	}()
	return l.Addr().String(), nil
}

func (s *switchboard) cut(c *cut) (heal func() error) {
	s.update(func() { s.cuts = append(s.cuts, c) })
	return func() error {
		s.update(func() { s.cuts = slices.DeleteFunc(s.cuts, func(o *cut) bool { return o == c }) })
		return nil
	}
}

func (s *switchboard) close() {
	s.update(func() {
		s.closed = true
		for _, l := range s.listeners {
			l.Close()
		}
	})
}

func (s *switchboard) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Broadcast()
}

// await returns once bytes can get from one process to another.
func (s *switchboard) await(from, to *Process) {
	blocks := func(c *cut) bool {
		sends, hears := slices.Contains(c.side, from), slices.Contains(c.side, to)
		return !c.slow && (sends && !hears || hears && !sends && !c.oneWay) && (c.only == nil || c.only == from || c.only == to)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && slices.ContainsFunc(s.cuts, blocks) {
		s.changed.Wait()
	}
}

func (s *switchboard) serve(caller *Process, in net.Conn) {
	defer in.Close()
	address, err := readConnect(in)
	s.mu.Lock()
	server := s.servers[address]
	s.mu.Unlock()
	if err != nil || server == nil {
		return
	}
	s.await(caller, server)
	out, err := net.Dial("tcp", address)
	if err != nil {
		_, _ = in.Write(socksReply(socksRefused))
		return
	}
	defer out.Close()
	if _, err := in.Write(socksReply(socksGranted)); err != nil {
		return
	}
	var both sync.WaitGroup
	both.Go(func() { s.carry(caller, server, in, out) })
	s.carry(server, caller, out, in)
	both.Wait()
}

// delay is how long what a process sends now is under way.
func (s *switchboard) delay(from *Process) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.cuts, func(c *cut) bool { return c.slow && slices.Contains(c.side, from) }) {
		return slowBy
	}
	return 0
}

// carry copies one direction of a connection. Its end has to get through too.
// It reads on while earlier bytes are under way, so that a slow link's delays do not add up.
func (s *switchboard) carry(from, to *Process, src, dst net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	underWay, over := make(chan chunk, chunksUnderWay), make(chan struct{})
	go func() {
		defer close(over)
		defer dst.Close()
		for c := range underWay {
			time.Sleep(time.Until(c.due))
			s.await(from, to)
			if _, err := dst.Write(c.data); err != nil {
				return
			}
		}
	}()
	buf := make([]byte, 32<<10)
	for open := true; open; {
		n, err := src.Read(buf)
		s.await(from, to)
		select {
		case underWay <- chunk{slices.Clone(buf[:n]), time.Now().Add(s.delay(from))}:
			open = err == nil
		case <-over:
			open = false
		}
	}
	close(underWay)
	<-over
}

// From RFC 1928.
const (
	socksVersion = 5
	socksIPv4    = 1
	socksName    = 3
	socksIPv6    = 4
	socksGranted = 0
	socksRefused = 5
)

func socksReply(code byte) []byte { return []byte{socksVersion, code, 0, socksIPv4, 0, 0, 0, 0, 0, 0} }

// readConnect agrees on no authentication, and reads the address of a request to connect.
func readConnect(conn net.Conn) (address string, err error) {
	read := func(n byte) []byte {
		buf := make([]byte, n)
		if err == nil {
			_, err = io.ReadFull(conn, buf)
		}
		return buf
	}
	read(read(2)[1])
	if _, err := conn.Write([]byte{socksVersion, 0}); err != nil {
		return "", err
	}
	var host string
	switch read(4)[3] {
	case socksIPv4:
		host = net.IP(read(net.IPv4len)).String()
	case socksIPv6:
		host = net.IP(read(net.IPv6len)).String()
	case socksName:
		host = string(read(read(1)[0]))
	}
	port := binary.BigEndian.Uint16(read(2))
	return net.JoinHostPort(host, strconv.Itoa(int(port))), err
}
