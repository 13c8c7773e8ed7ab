package prober

import (
	"math"

	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/packet"
	"changewatch.dev/changewatch/internal/route"
)

// idCount is how many probe IDs there are, zero not being one.
const idCount = math.MaxUint16

// flight is one packet that has been sent.
type flight struct {
	dest route.Addr
	sent lease.Mono
	at   route.Time
	// job is the packet's own only while job.serial is the same, since jobs are reused.
	job    *job
	serial uint64
	// slot is the TTL, or farSlot; nth counts the job's packets from 1.
	slot uint8
	nth  uint16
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

func (fs *flights) add(f flight) packet.ID {
	if fs.len() == idCount/2 {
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
	if r.ID == 0 || i >= fs.len() || fs.at(i).dest != r.Dest || fs.at(i).answered {
		return nil
	}
	return fs.at(i)
}

// Receive takes in a reply that came at the given time, and reports whether it answers a probe.
// Repeated replies, very late ones and other programs' do not.
func (c *Core) Receive(at lease.Mono, r packet.Reply) bool {
	f := c.flights.find(r)
	if f == nil || !r.From.Answers() || at-f.sent > maxWait {
		return false
	}
	f.answered, c.lastReply = true, at
	rtt := max(at-f.sent, 0)
	c.rtts.add(rtt)
	c.doorstep.saw(at, int(f.slot), r.From)
	if !f.live() {
		return true
	}
	j := f.job
	j.replies++
	if j.tracer == nil {
		j.at = f.at
		c.finishCheck(j, f.slot, r.From)
		return true
	}
	j.tracer.heard(f, r, rtt)
	c.stir(j)
	return true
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
