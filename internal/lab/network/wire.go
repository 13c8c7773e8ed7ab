package network

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// Probe is one packet on its way through the network.
type Probe struct {
	// At is when it was sent.
	At   time.Duration
	Dest int
	TTL  uint8
	// ID is the caller's, and comes back untouched.
	ID packet.ID
	// Flow is 0 for the path's own flow. Any other value is another flow, which balancers may send elsewhere.
	Flow uint64
	// ToGateway says that Dest is only its Carrier. It counts as load, and shows nothing of that path.
	ToGateway bool
}

// Outcome is what became of a probe.
type Outcome uint8

// The values are stored in logs.
const (
	// Answered means that a reply came back.
	Answered Outcome = iota
	// Unanswered means that no one answers there: a silent router or destination, or a black hole.
	Unanswered
	// Lost means that the probe or its reply was lost by chance. The log also says so of one that was ToGateway.
	Lost
	// Limited means that the router had used up its ration of replies.
	Limited
)

// Reply is the fate of a probe. All but Outcome means something only if that is Answered.
type Reply struct {
	Outcome Outcome
	From    route.Addr
	Kind    packet.Kind
	// Code is the ICMP or ICMPv6 code of an Unreachable reply.
	Code uint8
	// Label is the MPLS label that the hop quotes, or 0.
	Label uint32
	RTT   time.Duration
}

// Exchange is a probe with its reply.
type Exchange struct {
	Probe
	Reply
	router routerID
}

// Packet returns the reply as a prober takes it.
func (n *Network) Packet(e *Exchange) packet.Reply {
	r := packet.Reply{ID: e.ID, Dest: n.Dests[e.Dest], From: e.From, Kind: e.Kind, Code: e.Code}
	if e.Label != 0 {
		r.Labels = []uint32{e.Label}
	}
	return r
}

// Wire carries probes through a network in steps, so that the result does not depend on the number of cores:
//
//  1. Send routes the probes. Different vantage points may call it at the same time.
//  2. Settle, called alone, applies the rate limits that all vantage points share, in the order of the probes' times.
//  3. Receive hands over the replies and logs the probes. Different vantage points may call it at the same time.
//
// Each that sent must Receive before the next Settle. One may Receive and Send again while others still Receive.
type Wire struct {
	net    *Network
	log    *Log
	lanes  []lane
	meters []meter
	// origin is the time from which the meters count: that of the first probe, once metering is set.
	origin   time.Duration
	metering bool
	// queue and order are scratch space for Settle.
	queue []*Exchange
	order []uint64
}

// lane holds one vantage point's probes of the present step.
type lane struct {
	exchanges, spare []Exchange
	sent             uint64
	_                [72]byte // keeps lanes of different goroutines off each other's cache lines
}

// NewWire returns a wire on which nothing has been sent.
func (n *Network) NewWire() *Wire {
	limited := n.fabric.limited()
	w := &Wire{net: n, log: newLog(len(n.VPs)), lanes: make([]lane, len(n.VPs)), meters: make([]meter, len(limited))}
	for r := range limited {
		w.meters[r].limited = limited[r]
	}
	return w
}

// Send routes a probe. A vantage point's probes must come in time order.
func (w *Wire) Send(vp int, p Probe) {
	l, s := &w.lanes[vp], &w.net.Scenario
	l.sent++
	nonce := hash(s.Seed, saltPacket, uint64(vp), l.sent)
	l.exchanges = append(l.exchanges, Exchange{Probe: p})
	e := &l.exchanges[len(l.exchanges)-1]
	e.Reply, e.router = w.net.fabric.answer(vp, &e.Probe, nonce|1)
	if len(s.Network.Recorded) > 0 {
		return
	}
	luck, loss := unit(mix(nonce)), s.Network.Noise.Loss
	if luck < loss/2 {
		e.router = noRouter // lost on the way there, so it uses none of the router's ration
	}
	if luck < loss && e.Outcome == Answered {
		e.Outcome = Lost
	}
}

// Settle ends a step. It takes up to 16 million probes, sent within 4 minutes of each other.
func (w *Wire) Settle() {
	const indexBits, tieBits = 24, 12
	w.queue, w.order = w.queue[:0], w.order[:0]
	var first time.Duration
	for vp := range w.lanes {
		for i := range w.lanes[vp].exchanges {
			if e := &w.lanes[vp].exchanges[i]; e.router != noRouter {
				if len(w.queue) == 0 || e.At < first {
					first = e.At
				}
				w.queue = append(w.queue, e)
			}
		}
	}
	for i, e := range w.queue {
		// Ties are broken by chance, or the first vantage points would always get the last replies of a ration.
		tie := mix(uint64(e.At)+uint64(i)) >> (64 - tieBits)
		w.order = append(w.order, (uint64((e.At-first).Microseconds())<<tieBits|tie)<<indexBits|uint64(i))
	}
	slices.Sort(w.order)
	if !w.metering {
		w.origin, w.metering = first, len(w.queue) > 0
	}
	ration := w.net.Scenario.Network.Noise.ICMPRate
	for _, key := range w.order {
		e := w.queue[key&(1<<indexBits-1)]
		m, since := &w.meters[e.router], max(e.At-w.origin, 0)
		w.log.MaxProbesPerRouter = max(w.log.MaxProbesPerRouter, m.count(since))
		if m.limited && !m.allow(since+time.Duration(mix(uint64(e.router))%1e9), ration) && e.Outcome != Unanswered {
			e.Outcome = Limited
		}
	}
}

// Receive returns a vantage point's probes of the settled step, in the order sent. They are valid until its next Receive.
func (w *Wire) Receive(vp int) []Exchange {
	l := &w.lanes[vp]
	done := l.exchanges
	l.exchanges, l.spare = l.spare[:0], done
	for i := range done {
		e := &done[i]
		seen := Seen{At: e.At, Dest: e.Dest, TTL: int(e.TTL), Outcome: e.Outcome}
		if e.ToGateway && seen.Outcome != Limited {
			seen.Outcome = Lost
		}
		w.log.add(vp, seen)
	}
	return done
}

// Shift moves all that has happened by d, for a caller that resets its clock. It may be called only between steps.
func (w *Wire) Shift(d time.Duration) {
	w.origin += d
	for vp := range w.log.Tracks {
		w.log.Tracks[vp].Origin += d.Microseconds()
	}
}

// Log returns the record of all probes received so far. It may be read only between steps.
func (w *Wire) Log() *Log { return w.log }

// meter counts the probes that end at one router.
type meter struct {
	// tenths is a ring of counts for each tenth of a second, of which tenth is the latest.
	tenths     [10]uint32
	tenth, sum uint32
	// used is how much of its ration the router has used in that second.
	second, used uint32
	limited      bool
}

// count adds a probe and returns how many there were in the last ten tenths of a second.
func (m *meter) count(at time.Duration) int {
	now := max(uint32(at/(time.Second/10)), m.tenth)
	if now-m.tenth >= 10 {
		m.tenths, m.tenth, m.sum = [10]uint32{}, now, 0
	}
	for m.tenth < now {
		m.tenth++
		m.sum -= m.tenths[m.tenth%10]
		m.tenths[m.tenth%10] = 0
	}
	m.tenths[now%10]++
	m.sum++
	return int(m.sum)
}

// allow works as most real limiters do: it answers until the ration is gone, then not at all until the next second.
func (m *meter) allow(at time.Duration, ration int) bool {
	if second := uint32(at / time.Second); second > m.second {
		m.second, m.used = second, 0
	}
	m.used++
	return int(m.used) <= ration
}
