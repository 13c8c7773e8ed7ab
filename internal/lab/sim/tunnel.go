package sim

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	batchSize = 128
	maxPacket = 2048
	// One thread writes a socket's replies, and on a busy virtual machine each can take 50 µs. Each further socket costs thousands of wake-ups.
	probesPerSocket = 16_000
)

// socket is one end of the UDP tunnel, in which each datagram is a whole IP packet.
type socket struct {
	*ipv4.PacketConn
	overflow atomic.Int64
}

// Listen opens the UDP tunnel, and returns its address. Several sockets may share it, to spread
// the probes that are expected each second over cores.
func Listen(ctx context.Context, address string, perSecond int) (ports []Port, bound string, err error) {
	// The first socket is bound alone, so that an address in use is an error rather than shared with a stranger.
	for i := range min(1+perSecond/probesPerSocket, maxSockets) {
		config := net.ListenConfig{Control: sharePort}
		if i == 0 {
			config.Control = nil
		}
		conn, err := config.ListenPacket(ctx, "udp", address)
		if err == nil {
			ports, address = append(ports, &socket{PacketConn: ipv4.NewPacketConn(conn)}), conn.LocalAddr().String()
			err = tune(conn.(*net.UDPConn))
		}
		if err != nil {
			for _, p := range ports {
				p.Close()
			}
			return nil, "", err
		}
	}
	return ports, address, nil
}

func (s *socket) read(take func([]datagram)) error {
	messages, batch := make([]ipv4.Message, batchSize), make([]datagram, batchSize)
	for i := range messages {
		messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, maxPacket)}, OOB: make([]byte, 64)}
	}
	for {
		n, err := s.ReadBatch(messages, 0)
		if err != nil {
			return err
		}
		for i, m := range messages[:n] {
			at, overflow := stamps(m.OOB[:m.NN])
			if batch[i] = (datagram{slices.Clone(m.Buffers[0][:m.N]), m.Addr, at}); overflow > 0 {
				s.overflow.Store(overflow)
			}
		}
		if take(batch[:n]); n < batchSize {
			time.Sleep(tick / 2) // waking up costs more than reading, and the kernel has stamped the time
		}
	}
}

func (s *socket) write(datagrams []datagram) (failed int) {
	messages, buffers := make([]ipv4.Message, len(datagrams)), make([][]byte, len(datagrams))
	for i, d := range datagrams {
		buffers[i] = d.packet
		messages[i] = ipv4.Message{Buffers: buffers[i : i+1], Addr: d.peer}
	}
	for len(messages) > 0 {
		n, err := s.WriteBatch(messages[:min(len(messages), batchSize)], 0)
		if err != nil {
			n, failed = max(n, 0)+1, failed+1
		}
		messages = messages[n:]
	}
	return failed
}

func (s *socket) overflowed() int64 { return s.overflow.Load() }
