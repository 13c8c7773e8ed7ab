package sim

import (
	"context"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// clean returns a small network in which every hop answers, and whose one event happens as the clock starts.
func clean(t testing.TB) *network.Network {
	return build(t, `
network: {routers: 1000, vantage_points: 4, destinations: 100, ipv6: 0.5, noise: none}
events: [{at: 0s, size: 40}]`)
}

func build(t testing.TB, yaml string) *network.Network {
	t.Helper()
	s, err := scenario.Parse([]byte(yaml), "test.yaml")
	must(t, err)
	n, err := network.Build(s)
	must(t, err)
	return n
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serve(t testing.TB, n *network.Network, ports ...Port) *Sim {
	s, done := New(n, ports...), make(chan error)
	go func() { done <- s.Serve(t.Context()) }()
	t.Cleanup(func() { must(t, <-done) })
	return s
}

func dial(t testing.TB, address string) net.Conn {
	conn, err := net.Dial("udp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func tunnelTo(t testing.TB, n *network.Network) (*Sim, string) {
	ports, bound, err := Listen(t.Context(), "127.0.0.1:0", 240_000)
	must(t, err)
	return serve(t, n, ports...), bound
}

// trace sends a probe for each hop of want, and checks who answers.
func trace(t *testing.T, conn net.Conn, from packet.Source, dest route.Addr, want route.Route) {
	t.Helper()
	for ttl := range want.Hops {
		_, err := conn.Write(from.Append(nil, packet.Probe{Dest: dest, TTL: uint8(ttl + 1), ID: packet.ID(ttl + 1)}))
		must(t, err)
	}
	must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	got, buf := route.Route{Hops: make([]route.Addr, len(want.Hops))}, make([]byte, maxPacket)
	for range want.Hops {
		n, err := conn.Read(buf)
		must(t, err)
		reply, ok := from.Flow.Parse(buf[:n])
		if !ok {
			t.Fatalf("the prober cannot read the reply %x", buf[:n])
		}
		if got.Hops[reply.ID-1] = reply.From; reply.Kind != packet.Expired {
			got.Stop = map[packet.Kind]route.Stop{packet.Arrived: route.Reached, packet.Unreachable: route.Unreachable}[reply.Kind]
		}
	}
	if !got.Equal(want) {
		t.Fatalf("%s to %s shows\n%s, want\n%s", from.Flow.Protocol, dest, got, want)
	}
}

func TestTracesShowTheTruthBeforeAndAfterStart(t *testing.T) {
	n := clean(t)
	s, address := tunnelTo(t, n)
	control := httptest.NewServer(s.Handler())
	defer control.Close()
	client, conn, o := Client{strings.TrimPrefix(control.URL, "http://")}, dial(t, address), n.Occurrences[0]
	vp, _ := o.Affected.Busiest()
	// The first and the last destination are of different families.
	dests, sent := []int{int(o.Affected[vp].Minimum()), 0, len(n.Dests) - 1}, 0
	traceAll := func(truth func(*network.Occurrence, int, int) network.Truth) {
		for i, dest := range slices.Repeat(dests, 3) {
			from := packet.Source{V4: n.VPs[vp].V4, V6: n.VPs[vp].V6, Flow: packet.DefaultFlow(packet.Protocol(i / 3))}
			want := truth(o, vp, dest).Route
			trace(t, conn, from, n.Dests[dest], want)
			sent += len(want.Hops)
		}
	}
	traceAll(n.Before)
	early := sent
	zero, err := client.Start(t.Context())
	must(t, err)
	traceAll(n.After)

	log, err := client.Log(t.Context())
	must(t, err)
	seen := slices.Collect(log.Probes(vp))
	if len(seen) != sent || !slices.Equal(seen, slices.Collect(s.Log().Probes(vp))) {
		t.Fatalf("the fetched log has %d probes of %d, or differs from the simulator's", len(seen), sent)
	}
	if seen[0].At < -time.Hour || seen[early-1].At >= 0 || seen[early].At < 0 || seen[sent-1].At > time.Since(zero)+time.Minute {
		t.Errorf("the log's times are not on the scenario's clock: %v", []network.Seen{seen[0], seen[early-1], seen[early], seen[sent-1]})
	}
	if again := s.Start(); !again.Equal(s.Start()) {
		t.Error("starting twice reset the clock")
	}
}

func TestOtherPacketsAreCountedAndIgnored(t *testing.T) {
	n := clean(t)
	s, address := tunnelTo(t, n)
	conn, own := dial(t, address), packet.Source{V4: n.VPs[0].V4, Flow: packet.DefaultFlow(packet.ICMP)}
	stranger := packet.Source{V4: n.Dests[1], Flow: own.Flow}
	probe := packet.Probe{Dest: n.Dests[0], TTL: 1, ID: 1}
	for _, p := range [][]byte{
		{}, []byte("hello"), stranger.Append(nil, probe), own.Append(nil, probe)[:21],
		own.Append(nil, packet.Probe{Dest: n.VPs[1].V4, TTL: 1, ID: 1}),
	} {
		_, err := conn.Write(p)
		must(t, err)
	}
	trace(t, conn, own, n.Dests[0], n.RouteAt(-1, 0, 0).Route)
	if status := s.Status(); status.Ignored != 5 {
		t.Errorf("ignored %d packets, want 5", status.Ignored)
	}
}

func TestTheTunnelsAddressIsNotShared(t *testing.T) {
	_, address := tunnelTo(t, clean(t))
	if _, _, err := Listen(t.Context(), address, 0); err == nil {
		t.Error("a second simulator took half of the first one's probes")
	}
}

// stuckPort cannot send.
type stuckPort struct{ Port }

func (stuckPort) write(d []datagram) int { return len(d) }
func (stuckPort) overflowed() int64      { return 0 }

func TestSaysWhenItFellBehind(t *testing.T) {
	s, o := New(clean(t), stuckPort{}), &outbox{ticks: map[int64][]datagram{}}
	o.add(datagram{at: time.Now().Add(time.Hour)})
	if s.send(stuckPort{}, o); s.Status().FellBehind {
		t.Errorf("fell behind on a reply that is not due: %+v", s.Status())
	}
	o.add(datagram{at: time.Now().Add(-2 * MaxLateness)})
	s.send(stuckPort{}, o)
	if status := s.Status(); !status.FellBehind || status.Dropped != 1 || status.Lateness < 2*MaxLateness {
		t.Errorf("a late reply that was lost gave %+v", status)
	}
}

// BenchmarkTwiceFullRate sends 240,000 probes a second for 20 s, through the core-link event at full size.
func BenchmarkTwiceFullRate(b *testing.B) {
	const burst, period, bursts = 12, 20 * time.Millisecond, 1000
	n := build(b, "events: [{at: 5s, converge: 1s, undo_after: 8s}]")
	s, address := tunnelTo(b, n)
	s.Start()
	var senders sync.WaitGroup
	var received atomic.Int64
	for i, vp := range n.VPs {
		conn, from := dial(b, address), packet.Source{V4: vp.V4, Flow: packet.DefaultFlow(packet.ICMP)}
		go count(b.Context(), conn, &received)
		senders.Go(func() {
			var buf []byte
			start := time.Now().Add(period * time.Duration(i) / time.Duration(len(n.VPs)))
			for k := range burst * bursts {
				time.Sleep(time.Until(start.Add(time.Duration(k/burst) * period)))
				buf = from.Append(buf[:0], packet.Probe{Dest: n.Dests[(i+k*401)%len(n.Dests)], TTL: uint8(4 + k%13), ID: 1})
				_, _ = conn.Write(buf) // a failure shows as a loss
			}
		})
	}
	senders.Wait()
	b.StopTimer()
	time.Sleep(time.Second)
	status, log, answered := s.Status(), s.Log(), 0
	for vp := range n.VPs {
		for seen := range log.Probes(vp) {
			if seen.Outcome == network.Answered {
				answered++
			}
		}
	}
	b.ReportMetric(float64(burst*bursts*len(n.VPs))-float64(status.Probes), "probes-lost")
	b.ReportMetric(float64(int64(answered)-received.Load()), "replies-lost")
	b.ReportMetric(float64(status.Dropped), "own-count-of-lost")
	b.ReportMetric(float64(status.Lateness.Milliseconds()), "worst-ms-late")
}

func count(ctx context.Context, conn net.Conn, received *atomic.Int64) {
	for buf := make([]byte, maxPacket); ctx.Err() == nil; {
		if _, err := conn.Read(buf); err == nil {
			received.Add(1)
		}
	}
}
