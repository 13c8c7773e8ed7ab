// Package sim serves a simulated network in real time. It takes whole IP packets, from a UDP tunnel or a TUN device,
// and sends each reply back the same way when its round trip is over. No packet goes anywhere else.
package sim

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/prober/packet"
)

const (
	tick = time.Millisecond
	// MaxLateness is how late a reply may leave before the simulator counts as having fallen behind.
	MaxLateness = 250 * time.Millisecond
	// maxWaiting bounds the probes that wait to be routed.
	maxWaiting = 1 << 20
	// longAgo is where the clock stands until Start: before anything happens, and for as long as anyone will wait.
	longAgo = 10 * 365 * 24 * time.Hour
)

// Port is a way in and out for IP packets.
type Port interface {
	// read passes on what arrives until the port is closed.
	read(take func([]datagram)) error
	// write returns how many it could not send.
	write([]datagram) int
	// overflowed returns how many packets the kernel has dropped because they were not read in time.
	overflowed() int64
	Close() error
}

// datagram is one IP packet, and the tunnel's far end if it has one.
type datagram struct {
	packet []byte
	peer   net.Addr
	// at is when it arrived, or is due to leave.
	at time.Time
}

// arrival is a probe waiting for its reply.
type arrival struct {
	datagram
	port  int
	vp    int
	probe network.Probe
}

// Status says how a simulator is doing.
type Status struct {
	Started bool `json:"started"`
	// Now is the scenario's clock.
	Now    time.Duration `json:"now_ns"`
	Probes int64         `json:"probes"`
	// Zero is when the scenario's clock reads 0, by the wall clock that stamps the probes.
	Zero time.Time `json:"zero,omitzero"`
	// Ignored counts packets that were no probe from a vantage point to a destination.
	Ignored int64 `json:"ignored"`
	// Dropped counts probes and replies that the simulator lost by its own fault.
	Dropped int64 `json:"dropped"`
	// Lateness is the longest that any reply left after it was due.
	Lateness time.Duration `json:"lateness_ns"`
	// FellBehind says that it dropped a packet or exceeded MaxLateness. Such a run does not count.
	FellBehind bool `json:"fell_behind"`
}

// Sim is a network with a clock. Its methods are safe for concurrent use.
type Sim struct {
	net   *network.Network
	ports []Port

	probes, ignored, dropped, lateness atomic.Int64

	inboxMu sync.Mutex
	inbox   []arrival

	// mu guards what follows.
	mu      sync.Mutex
	wire    *network.Wire
	zero    time.Time
	started bool
	lanes   []lane
}

// lane holds a vantage point's probes of the present step.
type lane struct {
	arrivals []*arrival
	latest   time.Time
}

// New returns a simulator whose clock has not started. Until it does, the network is as the imports were measured.
func New(n *network.Network, ports ...Port) *Sim {
	n.Warm()
	// Kernel timestamps are wall-clock times, so this clock has no monotonic part either.
	return &Sim{net: n, ports: ports, wire: n.NewWire(), zero: time.Now().Add(longAgo).Round(0), lanes: make([]lane, len(n.VPs))}
}

// Start begins the warm-up, unless it has begun, and returns when the scenario's clock reads 0.
func (s *Sim) Start() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.started {
		zero := time.Now().Add(s.net.Scenario.Start.Warmup).Round(0)
		s.wire.Shift(s.zero.Sub(zero))
		s.zero, s.started = zero, true
	}
	return s.zero
}

// Log returns the probes seen so far. Those before Start have times before the warm-up.
func (s *Sim) Log() *network.Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wire.Log().Snapshot()
}

// Status returns the counts so far.
func (s *Sim) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := Status{Started: s.started, Probes: s.probes.Load(), Ignored: s.ignored.Load(), Dropped: s.dropped.Load(), Lateness: time.Duration(s.lateness.Load())}
	if st.Now = -s.net.Scenario.Start.Warmup; s.started {
		st.Now, st.Zero = time.Since(s.zero), s.zero
	}
	for _, p := range s.ports {
		st.Dropped += p.overflowed()
	}
	st.FellBehind = st.Dropped > 0 || st.Lateness > MaxLateness
	return st
}

// Serve answers probes until ctx ends, past the scenario's duration too, and then closes the ports.
func (s *Sim) Serve(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	outboxes := make([]*outbox, len(s.ports))
	for i, p := range s.ports {
		outboxes[i] = &outbox{ticks: map[int64][]datagram{}}
		g.Go(func() error {
			err := p.read(func(batch []datagram) { s.take(i, batch) })
			if ctx.Err() == nil {
				return err
			}
			return nil
		})
		g.Go(func() error {
			everyTick(ctx, func() { s.send(p, outboxes[i]) })
			return p.Close()
		})
	}
	var spare []arrival
	everyTick(ctx, func() {
		s.inboxMu.Lock()
		s.inbox, spare = spare[:0], s.inbox
		s.inboxMu.Unlock()
		s.step(spare, outboxes)
	})
	return g.Wait()
}

func everyTick(ctx context.Context, do func()) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		<-ticker.C
		do()
	}
}

// take queues the probes among what a port has read.
func (s *Sim) take(port int, batch []datagram) {
	arrivals := make([]arrival, 0, len(batch))
	for _, d := range batch {
		sent, isProbe := packet.ParseProbe(d.packet)
		vp, fromVP := s.net.VPOf(sent.Source)
		dest, toDest := s.net.Carrier(vp, sent.Dest, sent.TTL)
		if !isProbe || !fromVP || !toDest || sent.Source != s.net.VPs[vp].Source(sent.Dest) {
			s.ignored.Add(1)
			continue
		}
		arrivals = append(arrivals, arrival{d, port, vp, network.Probe{Dest: dest, TTL: sent.TTL, Flow: flowOf(sent.Flow), ToGateway: sent.Dest != s.net.Dests[dest]}})
	}
	s.inboxMu.Lock()
	defer s.inboxMu.Unlock()
	if len(s.inbox) >= maxWaiting {
		s.dropped.Add(int64(len(arrivals)))
		return
	}
	s.inbox = append(s.inbox, arrivals...)
}

func flowOf(f packet.Flow) uint64 {
	if f.Default() {
		return 0
	}
	return 1<<63 | uint64(f.Protocol)<<52 | uint64(f.Label)<<32 | uint64(f.SourcePort)<<16 | uint64(f.DestPort)
}

// step routes the probes that arrived since the last, and queues their replies.
func (s *Sim) step(arrivals []arrival, outboxes []*outbox) {
	if len(arrivals) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range arrivals {
		a := &arrivals[i]
		l := &s.lanes[a.vp]
		// Two cores can stamp two packets in one order and queue them in the other.
		if a.at.After(l.latest) {
			l.latest = a.at
		}
		a.probe.At, l.arrivals = l.latest.Sub(s.zero), append(l.arrivals, a)
	}
	s.eachLane(len(arrivals), func(vp int, l *lane) {
		for _, a := range l.arrivals {
			s.wire.Send(vp, a.probe)
		}
	})
	s.wire.Settle()
	s.eachLane(len(arrivals), func(vp int, l *lane) {
		exchanges := s.wire.Receive(vp)
		for i, a := range l.arrivals {
			if e := &exchanges[i]; e.Outcome == network.Answered {
				reply := packet.AppendReply(make([]byte, 0, 64+len(a.packet)), a.packet, s.net.Packet(e))
				outboxes[a.port].add(datagram{reply, a.peer, a.at.Add(e.RTT)})
			}
		}
		l.arrivals = l.arrivals[:0]
	})
	s.probes.Add(int64(len(arrivals)))
}

// eachLane visits the lanes that have probes. It uses more cores only when there is a backlog to catch up on.
func (s *Sim) eachLane(probes int, visit func(vp int, l *lane)) {
	const probesPerCore = 300
	parts := min(1+probes/probesPerCore, len(s.lanes))
	cores.Each(parts, func(part int) {
		for vp := part; vp < len(s.lanes); vp += parts {
			if len(s.lanes[vp].arrivals) > 0 {
				visit(vp, &s.lanes[vp])
			}
		}
	})
}

// send writes the replies that are due.
func (s *Sim) send(p Port, o *outbox) {
	due := o.due(time.Now())
	if len(due) == 0 {
		return
	}
	s.dropped.Add(int64(p.write(due)))
	late := int64(time.Since(due[0].at))
	for worst := s.lateness.Load(); late > worst && !s.lateness.CompareAndSwap(worst, late); {
		worst = s.lateness.Load()
	}
}
