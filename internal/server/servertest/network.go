package servertest

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/wire"
)

// The toy network has Dests destinations. Paths to the even ones cross West, or Bypass while that is down.
const (
	Dests  = 200
	West   = "198.51.100.11"
	Bypass = "198.51.100.13"
	east   = "198.51.100.12"
)

// Network answers every order at once and without loss, in place of probers. It sends no packet.
type Network struct {
	// WestDown moves half of all paths.
	WestDown atomic.Bool
	// WestDark drops the packets of those paths before West.
	WestDark atomic.Bool
	// Orders counts the orders carried out.
	Orders atomic.Int64
	// Withheld is what each prober says of the packets that wait in its host.
	Withheld atomic.Int64
	// Old has the probers leave out what they send, as those of release 0.4.0 do.
	Old atomic.Bool
	// Mute holds the vantage points whose probers call, but carry out no orders.
	Mute     sync.Map
	balanced bool
	// turns holds a lock for each vantage point, which its prober has from a call until the orders are carried out.
	turns map[route.VP]*sync.Mutex
}

// Away stops a vantage point's prober until back is called. It measures nothing once Away has returned.
func (n *Network) Away(vp route.VP) (back func()) {
	n.turns[vp].Lock()
	return sync.OnceFunc(n.turns[vp].Unlock)
}

// Dest returns the address of a destination.
func Dest(i int) string { return fmt.Sprint("203.0.113.", i+1) }

func addr(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }

func (n *Network) route(dest route.Addr) route.Route {
	i, core := int(dest[15])-1, east
	if i%2 == 0 {
		if n.WestDark.Load() {
			return route.Route{Hops: []route.Addr{addr("10.0.0.1"), addr("198.51.100.1")}, Stop: route.Dark}
		}
		if core = West; n.WestDown.Load() {
			core = Bypass
		}
	}
	if n.balanced {
		i /= 2
	}
	edge := fmt.Sprint("192.0.2.", 1+i%10)
	return route.Route{Hops: []route.Addr{addr("10.0.0.1"), addr("198.51.100.1"), addr(core), addr(edge), dest}, Stop: route.Reached}
}

// timed gives each hop 4 ms more than the one before, and Bypass 2 ms on top.
func timed(r route.Route, at route.Time) route.Trace {
	t, rtt := route.Trace{Route: r, At: at}, time.Duration(0)
	for _, hop := range r.Hops {
		if rtt += 4 * time.Millisecond; hop == addr(Bypass) {
			rtt += 2 * time.Millisecond
		}
		t.Details = append(t.Details, route.Detail{RTT: rtt})
	}
	return t
}

// Probe imports the routes of the vantage points, and serves their orders until the test ends.
func (c *Cluster) Probe(vps ...route.VP) *Network {
	n := &Network{balanced: c.Balanced, turns: map[route.VP]*sync.Mutex{}}
	for _, vp := range vps {
		n.turns[vp] = &sync.Mutex{}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var probers sync.WaitGroup
	c.t.Cleanup(func() { cancel(); probers.Wait() })
	for _, vp := range vps {
		req := &api.ImportRequest{}
		for i := range Dests {
			trace := timed(n.route(addr(Dest(i))), route.TimeOf(time.Now().Add(-time.Hour)))
			req.Records = append(req.Records, wire.Record(route.Record{VP: vp, Dest: addr(Dest(i)), Trace: trace, OwnFlow: true}))
		}
		_, err := c.Client.Import(ctx, req)
		c.check(err)
		line := link.NewProber(slices.Clone(c.Addresses), link.New(nil, nil))
		probers.Go(func() { n.serve(ctx, vp, line) })
	}
	Await(c.t, "the vantage points to be online", func() bool {
		status, _ := c.Client.GetStatus(ctx, &api.GetStatusRequest{})
		return int(status.GetVantagePointsOnline()) >= len(vps)
	})
	return n
}

func (n *Network) serve(ctx context.Context, vp route.VP, line *link.Prober) {
	start, holder := time.Now(), lease.NewHolder(vp, probe.Process{Nonce: 1}, 0)
	var unsaved []probe.Batch
	seq := uint64(1)
	call := func() {
		n.turns[vp].Lock()
		defer n.turns[vp].Unlock()
		req := holder.Request(time.Since(start))
		req.Batches, req.InHand, req.Withheld = unsaved, &probe.InHand{}, int(n.Withheld.Load())
		if !n.Old.Load() {
			req.About.Packets = "icmp"
		}
		reply, err := line.Sync(ctx, &req)
		if err != nil {
			return
		}
		unsaved = slices.DeleteFunc(unsaved, func(b probe.Batch) bool { return slices.Contains(reply.Acked, b.ID()) })
		if _, mute := n.Mute.Load(vp); !holder.Accept(time.Since(start), reply) || mute || len(reply.Orders) == 0 {
			return
		}
		batch := probe.Batch{Epoch: holder.Epoch(), Seq: seq}
		for _, o := range reply.Orders {
			batch.Results = append(batch.Results, n.carryOut(o, holder.Now(time.Since(start))))
		}
		unsaved, seq = append(unsaved, batch), seq+1
	}
	for ; ctx.Err() == nil; time.Sleep(probe.SyncEvery) {
		call()
	}
}

func (n *Network) carryOut(o probe.Order, now route.Time) probe.Result {
	n.Orders.Add(1)
	r, result := n.route(o.Dest), probe.Result{Order: o.ID, Dest: o.Dest, At: now}
	if o.Kind == probe.Check {
		result.TTL, result.Hop = o.TTLs[0], r.Expect(int(o.TTLs[0]))
	} else {
		result.Trace = new(timed(r, now))
	}
	return result
}
