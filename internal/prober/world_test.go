package prober

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

var target = addr("Z")

// addr makes an address of a name of up to two letters. Z is the usual destination.
func addr(name string) route.Addr {
	if name == "*" {
		return route.Silent
	}
	name += "\x00"
	return route.AddrOf(netip.AddrFrom4([4]byte{198, 18, name[1], name[0]}))
}

func numbered(i int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{198, 19, byte(i >> 8), byte(i)}))
}

// path reads hops such as "A * C Z". One that ends in Z has reached it.
func path(text string) route.Route {
	var r route.Route
	for name := range strings.FieldsSeq(text) {
		r.Hops = append(r.Hops, addr(name))
	}
	if r.Crosses(target) {
		r.Stop = route.Reached
	}
	return r
}

func stopped(text string, stop route.Stop) route.Route {
	r := path(text)
	r.Stop = stop
	return r
}

// answerFunc says who answers a probe; From is silent if no one does.
type answerFunc func(packet.Probe) packet.Reply

// along answers as a network would whose true route is r. A Loop goes round its last two hops.
func along(r route.Route) answerFunc {
	return func(p packet.Probe) packet.Reply {
		ttl, n := int(p.TTL), len(r.Hops)
		switch {
		case ttl >= n && r.Stop == route.Reached:
			return packet.Reply{From: r.At(n), Kind: packet.Arrived}
		case ttl >= n && r.Stop == route.Unreachable:
			return packet.Reply{From: r.At(n), Kind: packet.Unreachable, Code: r.Code}
		case ttl > n && r.Stop == route.Loop:
			ttl = n - (ttl-n)%2
		}
		return packet.Reply{From: r.At(ttl)}
	}
}

type sentProbe struct {
	packet.Probe
	at time.Duration
}

type arrival struct {
	packet.Reply
	at time.Duration
}

// world drives a Core in virtual time, as its leader and its network.
type world struct {
	t    testing.TB
	core *Core
	now  time.Duration
	rand *rand.Rand

	answer answerFunc
	// refuse says that the host does not let a packet out.
	refuse func(packet.Probe) bool
	mtu    uint16
	loss   float64
	// busy says that replies to other work keep coming, so that the prober never has to doubt its hearing.
	busy bool
	// delays gives the round trips of a reply's copies.
	delays   func(packet.Probe) []time.Duration
	sent     []sentProbe
	arrivals []arrival

	term     probe.Term
	epoch    probe.Epoch
	policy   probe.Policy
	cutOff   bool
	orders   []probe.Order
	lastID   probe.OrderID
	requests []probe.SyncRequest
	stored   map[probe.BatchID]bool
	results  []probe.Result
	// amend may change a reply before the prober gets it.
	amend func(*probe.SyncReply)
}

func newWorld(t testing.TB, answer answerFunc) *world {
	w := &world{
		t: t, answer: answer, rand: rand.New(rand.NewPCG(1, 2)), term: 1,
		policy: probe.Policy{Version: 1}, stored: map[probe.BatchID]bool{},
		delays: func(p packet.Probe) []time.Duration {
			return []time.Duration{time.Duration(min(p.TTL, 20)) * 8 * time.Millisecond}
		},
	}
	w.restart(Config{})
	w.run(1200 * time.Millisecond)
	return w
}

func (w *world) restart(cfg Config) {
	w.epoch++
	cfg.VP, cfg.Process = "vp", probe.Process{Nonce: w.rand.Uint64()}
	w.core = New(cfg)
}

func (w *world) order(o probe.Order) {
	w.lastID++
	if o.ID = w.lastID; !o.Dest.Answers() {
		o.Dest = target
	}
	w.orders = append(w.orders, o)
}

func (w *world) checks(n int, purpose probe.Purpose, ttls ...uint8) {
	for i := range n {
		o := probe.Order{Purpose: purpose, Dest: numbered(i)}
		copy(o.TTLs[:], ttls)
		w.order(o)
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.step()
	}
}

func (w *world) step() {
	w.now += DefaultStep
	if w.busy {
		w.core.sight.heard(w.now)
	}
	w.arrivals = slices.DeleteFunc(w.arrivals, func(a arrival) bool {
		if a.at <= w.now {
			w.core.Receive(a.at, a.Reply)
		}
		return a.at <= w.now
	})
	if w.core.Due(w.now) {
		w.sync()
	}
	for p, ok := w.core.Next(w.now); ok; p, ok = w.core.Next(w.now) {
		w.sent = append(w.sent, sentProbe{p, w.now})
		left := false
		w.core.Send(w.now, p, func(sized packet.Probe) error {
			if w.refuse != nil && w.refuse(p) {
				return syscall.EPERM
			} else if w.mtu != 0 && sized.Shape != nil && sized.Shape.Size > w.mtu {
				return syscall.EMSGSIZE
			}
			p, left = sized, true
			return nil
		})
		if !left {
			continue
		}
		r := w.answer(p)
		if !r.From.Answers() || w.rand.Float64() < w.loss {
			continue
		}
		r.ID, r.Dest = p.ID, p.Dest
		for _, d := range w.delays(p) {
			w.arrivals = append(w.arrivals, arrival{r, w.now + d})
		}
	}
}

func (w *world) sync() {
	req := w.core.Request(w.now)
	w.requests = append(w.requests, req)
	if w.cutOff {
		return
	}
	reply := probe.SyncReply{
		Nonce: req.Process.Nonce, Call: req.Call, Term: w.term, Epoch: w.epoch,
		Now: route.Time(1e12).Add(w.now), Policy: &w.policy, Orders: w.orders,
	}
	w.orders = nil
	for _, b := range req.Batches {
		if !w.stored[b.ID()] {
			w.stored[b.ID()], w.results = true, append(w.results, b.Results...)
		}
		reply.Acked = append(reply.Acked, b.ID())
	}
	if w.amend != nil {
		w.amend(&reply)
	}
	w.core.Accept(w.now, &reply)
}

// measured is a trace with what it cost.
type measured struct {
	*route.Trace
	probes int
	took   time.Duration
	missed probe.TTLSet
}

// measure carries out one order alone.
func (w *world) measure(o probe.Order) measured {
	w.t.Helper()
	got := w.attempt(o)
	if got.Trace == nil && o.Kind != probe.Check {
		w.t.Fatalf("no result after %d probes", got.probes)
	}
	return got
}

// attempt is measure for an order that may end with no result.
func (w *world) attempt(o probe.Order) measured {
	w.t.Helper()
	w.sent, w.results = nil, nil
	w.order(o)
	own, begun := func(r probe.Result) bool { return r.Order == w.lastID }, false
	for limit := w.now + 30*time.Second; !slices.ContainsFunc(w.core.outbox.results, own) && !slices.ContainsFunc(w.results, own); w.step() {
		if w.now > limit {
			w.t.Fatalf("no end after %d probes", len(w.sent))
		}
		underWay := slices.ContainsFunc(w.core.jobs, func(j *job) bool { return j.order.ID == w.lastID })
		if begun && !underWay && o.Kind != probe.Check {
			return measured{probes: len(w.sent)}
		}
		begun = begun || underWay
	}
	took := w.now - w.sent[0].at
	w.sync()
	r := w.results[slices.IndexFunc(w.results, own)]
	return measured{r.Trace, len(w.sent), took, r.Missed}
}

func trace(known route.Route) probe.Order {
	return probe.Order{Kind: probe.Trace, Purpose: probe.Routes, Known: &known}
}

func remap(known route.Route, ttl int) probe.Order {
	return probe.Order{Kind: probe.Remap, Purpose: probe.Routes, Known: &known, TTLs: [3]uint8{uint8(ttl)}}
}

// busiestSecond returns the most probes in any sliding second.
func busiestSecond(sent []sentProbe) (most int) {
	first := 0
	for i, p := range sent {
		for p.at-sent[first].at >= time.Second {
			first++
		}
		most = max(most, i-first+1)
	}
	return most
}
