package prober

import (
	"math"
	"time"

	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/packet"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
)

// longestBreak is how long a trace may be held up, by a frozen process or a lapsed lease, and still go on.
const longestBreak = 2 * time.Second

// job is an order under way. A Check has no tracer.
type job struct {
	order  probe.Order
	tracer *tracer
	// serial changes when the job ends, which disowns its packets.
	serial uint64
	// place is the job's index in Core.jobs. stirred and queued say that Core's other lists hold it.
	place                 int
	over, stirred, queued bool

	began, lastSent lease.Mono
	at              route.Time
	sent, replies   uint16
	// awaiting says that a Check's latest packet is neither answered nor overdue.
	awaiting bool
}

func (j *job) wantsPacket() bool {
	switch {
	case j.over:
		return false
	case j.tracer != nil:
		return len(j.tracer.wanted) > 0
	}
	return !j.awaiting && int(j.sent) < len(j.order.TTLs) && j.order.TTLs[j.sent] != 0
}

func (j *job) waitedOut(now lease.Mono, f *flight, usual time.Duration) bool {
	if j.tracer != nil {
		return j.tracer.waitedOut(now, f, usual)
	}
	return now-f.sent >= usual
}

func (j *job) missed(f *flight) {
	if j.awaiting = false; j.tracer != nil {
		j.tracer.hops[f.slot].pending--
	}
}

func takeSpare[T any](spares *[]*T) *T {
	n := len(*spares)
	if n == 0 {
		return new(T)
	}
	v := (*spares)[n-1]
	*spares = (*spares)[:n-1]
	return v
}

func (c *Core) start(now lease.Mono, o probe.Order) *job {
	j := takeSpare(&c.spareJobs)
	*j = job{order: o, serial: j.serial, place: len(c.jobs), began: now}
	c.jobs = append(c.jobs, j)
	if o.Kind != probe.Check {
		j.tracer = takeSpare(&c.spareTracers)
		j.tracer.begin(o, c.cfg.GapLimit, &c.atlas)
		if o.Purpose == probe.Discover {
			c.atlas.used = now
		} else if o.Purpose != probe.Request {
			j.tracer.skip = c.doorstep.shared(now, j.tracer.known)
		}
		j.tracer.plan()
		c.makeReady(j)
	}
	if c.cfg.Started != nil {
		c.cfg.Started(o)
	}
	return j
}

// launch takes the packet that j wants.
func (c *Core) launch(now lease.Mono, j *job) packet.Probe {
	j.sent++
	j.lastSent, j.at = now, c.holder.Now(now)
	f := flight{dest: j.order.Dest, sent: now, at: j.at, job: j, serial: j.serial, nth: j.sent}
	if j.tracer != nil {
		j.tracer.launch(&f)
	} else {
		f.slot, j.awaiting = min(j.order.TTLs[j.sent-1], route.MaxHops), true
	}
	return packet.Probe{Dest: f.dest, TTL: f.ttl(), ID: c.flights.add(f)}
}

func (c *Core) stir(j *job) {
	if !j.stirred {
		j.stirred, c.stirred = true, append(c.stirred, j)
	}
}

func (c *Core) makeReady(j *job) {
	if !j.queued {
		j.queued = true
		c.readyFor(j.order.Purpose).push(j)
	}
}

// review moves on every job that has had a reply or a silence.
func (c *Core) review(now lease.Mono) {
	// Half a trace from before a break and half from after it would be no route at all.
	if now-c.reviewed > longestBreak || !c.maySend(now) {
		c.abandon(func(j *job) bool {
			return now-j.lastSent > longestBreak && (j.tracer != nil || j.wantsPacket())
		})
	}
	c.reviewed = now
	c.atlas.tidy(now)
	c.expire(now)
	for _, j := range c.stirred {
		if !j.over {
			c.advance(j)
		}
		j.stirred = false
		c.recycle(j)
	}
	c.stirred = c.stirred[:0]
}

func (c *Core) advance(j *job) {
	switch {
	case j.tracer != nil && j.tracer.plan():
		trace := j.tracer.result(j.at, c.lastReply >= j.began)
		c.finish(j, probe.Result{Trace: trace, Missed: j.tracer.missed()})
	case j.wantsPacket():
		c.makeReady(j)
	case j.tracer == nil && !j.awaiting:
		c.finishCheck(j, j.order.TTLs[j.sent-1], route.Silent)
	}
}

func (c *Core) finishCheck(j *job, ttl uint8, hop route.Addr) {
	c.finish(j, probe.Result{TTL: ttl, Hop: hop})
}

func (c *Core) finish(j *job, r probe.Result) {
	r.Order, r.Dest, r.At = j.order.ID, j.order.Dest, j.at
	r.Unanswered = uint8(min(j.sent-j.replies, math.MaxUint8))
	c.outbox.results = append(c.outbox.results, r)
	c.outbox.urgent = c.outbox.urgent || j.order.Purpose != probe.Watch
	c.end(j)
}

// abandon ends the jobs that match, without a result.
func (c *Core) abandon(match func(*job) bool) {
	for i := len(c.jobs) - 1; i >= 0; i-- {
		if match(c.jobs[i]) {
			c.end(c.jobs[i])
		}
	}
}

func (c *Core) end(j *job) {
	last := c.jobs[len(c.jobs)-1]
	c.jobs[j.place], last.place = last, j.place
	c.jobs = c.jobs[:len(c.jobs)-1]
	if j.tracer != nil {
		c.spareTracers = append(c.spareTracers, j.tracer)
	}
	j.serial++
	j.over, j.tracer, j.order.Known = true, nil, nil
	c.recycle(j)
}

// recycle makes an ended job spare when the last list lets go of it.
func (c *Core) recycle(j *job) {
	if j.over && !j.stirred && !j.queued {
		c.spareJobs = append(c.spareJobs, j)
	}
}
