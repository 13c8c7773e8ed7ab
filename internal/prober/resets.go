package prober

import (
	"hash/crc32"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// A firewall's reset bears the destination's address. Only the TTL that it has left says who wrote it: it is the last router's
// if that router's own replies have the same, and the host's other replies do not.

// signature holds the TTLs of replies in one destination's name.
type signature struct {
	// own is that of its latest reply that was no reset, and forged that of the resets which a trace took for a firewall's.
	own, forged uint8
	// open says that its port has taken a SYN, and no trace has heard the host reset one since. pings says that it has answered one in place of other probes.
	open, pings bool
	// lostPings says that it ignored those too when its route last went dark, and has answered no other probe since.
	lostPings bool
}

// signatures are kept under a hash of the destination, in a third of the room.
type signatures map[uint32]signature

func (m signatures) of(dest route.Addr) signature { return m[crc32.ChecksumIEEE(dest[:])] }

func (m *signatures) set(dest route.Addr, s signature) {
	if *m == nil || len(*m) >= 8*mostRemembered {
		*m = signatures{}
	}
	(*m)[crc32.ChecksumIEEE(dest[:])] = s
}

// arrived takes the destination's reply.
func (m *signatures) arrived(f *flight, stamp packet.Stamp) {
	if (stamp.TTL != 0 || f.ping) && !stamp.Reset {
		s := m.of(f.dest)
		s.own, s.open, s.pings, s.lostPings = stamp.TTL, s.open || f.syn, s.pings || f.ping, s.lostPings && !f.own
		m.set(f.dest, s)
	}
}

// forges judges a reply by that of the last router, which is zero if that was silent.
func (s signature) forges(reply, router packet.Stamp) bool {
	return reply.Reset && reply.TTL != s.own && (reply.TTL == router.TTL || router.TTL == 0 && reply.TTL == s.forged)
}

// doubts reports whether a Check must take a reply for silence, and so leave it to a trace.
func (s signature) doubts(reply packet.Stamp) bool {
	return reply.Reset && reply.TTL != s.own && (s.open || reply.TTL == s.forged)
}

// resetTest asks a host by ping, whose reset may be a firewall's.
type resetTest struct{ pending int }

// awaitsPing reports whether a finished trace by TCP must wait for the test, which it starts or acts on.
// If the resets are forged, the trace goes on as if they were silence.
func (c *Core) awaitsPing(now lease.Mono, j *job) bool {
	t := j.tracer
	reply, s := t.hops[t.last].stamp, c.signatures.of(t.dest)
	forged := s.forges(reply, t.hops[max(t.last-1, 0)].stamp)
	switch {
	case !reply.Reset:
		return false
	case !forged:
		s.forged, s.open = 0, false
	case j.reset == nil:
		j.reset = &resetTest{}
		for range knocks {
			o := testOrder(t.dest, route.MaxHops)
			o.Purpose, o.OneOff = j.order.Purpose, j.order.OneOff
			c.aside(now, j, o, &j.reset.pending, func(route.Addr) {}).ping = true
		}
		return true
	case j.reset.pending > 0:
		return true
	default:
		s.forged = reply.TTL
	}
	if !j.apart() {
		c.signatures.set(t.dest, s)
	}
	if forged {
		t.disown(reply)
		c.advance(now, j)
	}
	return forged
}

// disown takes the replies with a stamp for silence, and those to come too.
func (t *tracer) disown(stamp packet.Stamp) {
	t.forged = stamp
	for i := range t.hops {
		if h := &t.hops[i]; h.stamp == stamp {
			*h = hop{firstSent: h.firstSent, lastSent: h.lastSent, sent: h.sent, pending: h.pending}
		}
	}
}

// passesOver reports whether a reset counts as silence. A trace or a knock judges for itself.
func (c *Core) passesOver(f *flight, reset packet.Stamp) bool {
	if f.live() && f.job.tracer != nil {
		return reset == f.job.tracer.forged
	}
	return (f.tracked || f.own) && c.signatures.of(f.dest).doubts(reset)
}
