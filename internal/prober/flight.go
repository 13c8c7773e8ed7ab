package prober

import (
	"math"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// idCount is how many probe IDs there are, zero not being one.
const idCount = math.MaxUint16

// mostFlights leaves half of the IDs idle, so that a late reply matches no newer probe.
const mostFlights = idCount / 2

// flight is one packet that has been sent.
type flight struct {
	dest route.Addr
	sent lease.Mono
	at   route.Time
	// job is the packet's own only while job.serial is the same, since jobs are reused.
	job    *job
	serial uint64
	// found is the route that the job ended on, which is empty for a Check. It is nil if no order asked for the packet.
	found *route.Route
	// tracked says that an order for one of the vantage point's paths asked for the packet.
	tracked bool
	// own says that it is like a tracked path's probes, though it may be a test's. syn says that those are TCP, and ping that it is an echo request in their place.
	own, syn, ping bool
	// apart is as the job is.
	apart bool
	// slot is the TTL, or farSlot; nth counts the job's packets from 1.
	slot uint8
	nth  uint16
	// variant is not zero for a packet on another flow than the path's.
	variant uint8
	// An overdue packet has been counted as silence, but a reply to it is still welcome.
	overdue, answered bool
}

func (f *flight) ttl() uint8 {
	if f.slot == farSlot {
		return route.MaxHops
	}
	return f.slot
}

func (f *flight) live() bool { return f.job.serial == f.serial }

// flights holds the packets of the last maxWait in order, so that an ID is a position.
type flights struct {
	queue[flight]
	// firstID is the ID of the oldest, less one. None before position settled can still become overdue.
	firstID uint64
	settled int
}

// full reports whether another packet would push out one that its job may still be waiting for.
func (fs *flights) full() bool { return fs.len() == mostFlights && fs.settled == 0 }

func (fs *flights) add(f flight) packet.ID {
	if fs.len() == mostFlights {
		fs.drop()
	}
	fs.push(f)
	return packet.ID((fs.firstID+uint64(fs.len())-1)%idCount + 1)
}

// drop forgets the oldest packet.
func (fs *flights) drop() {
	fs.pop()
	fs.firstID, fs.settled = (fs.firstID+1)%idCount, max(fs.settled-1, 0)
}

// find returns the unanswered packet that r answers, or nil.
func (fs *flights) find(r packet.Reply) *flight {
	i := int((uint64(r.ID) + idCount - 1 - fs.firstID) % idCount)
	if r.ID == 0 || i >= fs.len() || !r.Concerns(fs.at(i).dest) || fs.at(i).answered {
		return nil
	}
	return fs.at(i)
}

// Receive takes in a reply that came at the given time, and reports whether it answers a probe.
// Repeated replies, very late ones and other programs' do not.
func (c *Core) Receive(at lease.Mono, r packet.Reply) bool {
	c.latest = max(c.latest, at)
	f := c.flights.find(r)
	if f == nil || !r.From.Answers() || at-f.sent > maxWait {
		return false
	}
	if r.Kind == packet.Unreachable && r.From == c.cfg.Source.For(f.dest) {
		return true // this host gave up on the packet, so it says nothing of the network
	}
	rtt := max(at-f.sent, 0)
	if rtt > c.rtts.timeout {
		c.slow.add(f.dest, rtt)
	}
	c.rtts.add(rtt)
	if c.sight.heard(at); f.tracked {
		c.sight.side(f.dest).answered(aim{sighting{f.dest, at}, f.ttl()})
	}
	r.From = c.aliases.sender(f.dest, r)
	passage := &c.sight.side(f.dest).passage
	if passage.heard(at, f, r); r.Kind == packet.Unreachable && passage.rationed() {
		return true
	}
	if r.Kind == packet.Arrived && r.From == f.dest {
		if c.signatures.arrived(f, r.Stamp); r.Stamp.Reset && c.passesOver(f, r.Stamp) {
			return true
		}
	}
	f.answered = true
	if f.variant == 0 && !f.apart {
		c.doorstep.saw(at, int(f.slot), r.From)
		c.refusals.heard(f, r)
	}
	if f.own && r.Kind != packet.Unreachable {
		c.lately.add(at, answered{aim{sighting{f.dest, f.sent}, f.ttl()}, r.From})
	}
	if !f.live() {
		c.passOn(at, f, r)
		return true
	}
	j := f.job
	j.replies++
	switch {
	case f.variant != 0:
		j.reflow.heard(f, r.From, rtt)
	case j.reflow != nil: // too late for the trace
	case j.tracer != nil:
		j.tracer.heard(f, r, rtt)
		if known := j.tracer.known; (known.Expect(int(f.slot)).Answers() || known.Stop == route.Dark) && c.isNews(at, f, r, known) {
			j.news = append(j.news, f.result(r))
		}
	case r.From.Answers() && !c.forks.either(at, r.From):
		j.at, j.sent = f.at, max(f.nth, j.replies) // the packets after a late one have not had their time
		j.stamp = r.Stamp
		result := f.result(r)
		if o := &j.order; o.Purpose == probe.Watch && o.TTLs[2] != 0 && j.unsent == 0 && j.replies == 1 {
			result.Timing = probe.NewTiming(rtt, o.TTLs[0], c.sourceOf(j).Flow.Protocol == packet.UDP)
		}
		c.finish(j, result)
		return true
	case f.nth == j.sent:
		j.awaiting = false // this hop tells a Check nothing
	}
	c.stir(j)
	return true
}

// passOn gives a result of its own to a reply that came after its order had ended, unless that order's result has it.
// It may be the only sign that the route has changed.
func (c *Core) passOn(at lease.Mono, f *flight, r packet.Reply) {
	if f.found != nil && c.isNews(at, f, r, *f.found) {
		c.outbox.results = append(c.outbox.results, f.result(r))
	}
}

// isNews reports whether a reply says something of the path that a route does not.
func (c *Core) isNews(at lease.Mono, f *flight, r packet.Reply, known route.Route) bool {
	if f.variant != 0 || f.slot == farSlot || !r.From.Answers() || c.forks.either(at, r.From) {
		return false
	}
	return r.From != known.Expect(int(f.slot)) || f.result(r).Belies(known)
}

// result tells of a reply whose sender is named as a route would name it. A firewall's "port unreachable" is no arrival.
func (f *flight) result(r packet.Reply) probe.Result {
	manner := probe.Refused
	if r.Kind == packet.Expired || r.Kind == packet.Arrived && r.From == f.dest {
		manner = probe.Admitted
	}
	return probe.Result{Dest: f.dest, At: f.at, TTL: f.slot, Hop: r.From, Manner: manner}
}

// unsent says that the packet which Next has just returned did not leave the host.
func (c *Core) unsent(now lease.Mono, why error) {
	f := c.flights.at(c.flights.len() - 1)
	if f.job.unsent++; f.job.order.OneOff {
		c.sight.unanswered--
	} else {
		c.sight.refused(now, f.dest, why)
	}
}

// SetSource says where probes come from now. They may leave by other routers, and those under way may get no reply.
func (c *Core) SetSource(now lease.Mono, source packet.Source) {
	for _, addr := range []route.Addr{source.V4, source.V6} {
		if addr.Answers() && addr != c.cfg.Source.For(addr) {
			*c.sight.side(addr), c.doorstep = side{cutAt: now}, doorstep{}
			c.abandon(func(j *job) bool { return c.sight.side(j.order.Dest) == c.sight.side(addr) })
		}
	}
	c.cfg.Source = source
}

// SetSourceFault says why replies cannot come to a source address, or with nil that they can.
func (c *Core) SetSourceFault(now lease.Mono, source route.Addr, why error) {
	side := c.sight.side(source)
	if why != nil || side.lost != nil {
		side.cutAt = now
	}
	side.lost = why
}

// expire counts the packets that have waited long enough as silence.
func (c *Core) expire(now lease.Mono) {
	fs := &c.flights
	for i := fs.settled; i < fs.len() && now-fs.at(i).sent >= nearSlack; i++ {
		f := fs.at(i)
		if !f.answered && !f.overdue && f.live() {
			if !f.job.waitedOut(now, f, c.rtts.timeout) {
				continue
			}
			f.overdue = true
			f.job.missed(f)
			c.refusals.missed(f)
			c.stir(f.job)
		}
		if i == fs.settled {
			fs.settled++
		}
	}
	for fs.settled > 0 && (fs.at(0).answered || now-fs.at(0).sent > maxWait) {
		fs.drop()
	}
}
