package prober

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// longestBreak is how long a trace may be held up, by a frozen process or a lapsed lease, and still go on.
const longestBreak = 2 * time.Second

// job is an order under way. A Check has no tracer.
type job struct {
	order  probe.Order
	tracer *tracer
	// reflow takes over from the tracer if its trace needs the evidence of other flows.
	reflow *reflow
	// These are set once its trace has waited for those tests.
	witnesses *witnessTest
	sibling   *siblingTest
	knock     *knockTest
	reset     *resetTest
	// syn makes a Check's probes TCP, and ping echo requests.
	syn, ping bool
	// then, if set, is told who answered a Check when that ends. stamp is that of its reply.
	then  func(route.Addr)
	hop   route.Addr
	stamp packet.Stamp
	// serial changes when the job ends, which disowns its packets.
	serial uint64
	// found outlasts the job in its flights.
	found *route.Route
	// news holds a trace's replies that contradict the known route, in case it is given up.
	news []probe.Result
	// place is the job's index in Core.jobs. stirred and queued say that Core's other lists hold it.
	place                 int
	over, stirred, queued bool

	began, lastSent lease.Mono
	// first and at are the cluster's time at its first packet and its latest.
	first, at route.Time
	// patience is set if the destination's replies have been late before.
	patience time.Duration
	// sent includes the unsent packets, which the host refused.
	sent, unsent, replies uint16
	// awaiting says that a Check's latest packet is neither answered nor overdue.
	awaiting bool
}

func (j *job) wantsPacket() bool {
	switch {
	case j.over:
		return false
	case j.reflow != nil:
		return j.reflow.wanted > 0
	case j.tracer != nil:
		return len(j.tracer.wanted) > 0
	}
	return !j.awaiting && j.hasTTL()
}

// hasTTL reports whether a Check has a TTL left to try.
func (j *job) hasTTL() bool { return int(j.sent) < len(j.order.TTLs) && j.order.TTLs[j.sent] != 0 }

func (j *job) waitedOut(now lease.Mono, f *flight, usual time.Duration) bool {
	usual = max(usual, j.patience)
	switch {
	case j.tracer != nil && j.reflow == nil:
		return j.tracer.waitedOut(now, f, usual)
	case j.tracer == nil && j.sent > 1 && !j.hasTTL() && now-j.began < darkSpan:
		return false // silence to several packets is taken for a black hole, so it must last as long as a trace's
	}
	return now-f.sent >= usual
}

func (j *job) missed(f *flight) {
	switch j.awaiting = false; {
	case f.variant != 0:
		j.reflow.pending--
	case j.tracer != nil:
		j.tracer.hops[f.slot].pending--
		j.tracer.missedAt = max(j.tracer.missedAt, f.sent)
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

var noRoute route.Route

func (c *Core) start(now lease.Mono, o probe.Order) *job {
	j := takeSpare(&c.spareJobs)
	o.Shape = c.shapes.of(&o)
	*j = job{order: o, serial: j.serial, place: len(c.jobs), began: now, patience: c.slow[o.Dest]}
	c.jobs = append(c.jobs, j)
	if o.ID != selfTest {
		j.found = &noRoute
	}
	if o.Kind != probe.Check {
		j.found, c.tracing[o.Dest] = new(route.Route), nil
		j.tracer = takeSpare(&c.spareTracers)
		j.tracer.begin(o, c.cfg.GapLimit, &c.atlas)
		j.tracer.sight, j.tracer.firewall = &c.sight, c.aliases.firewall(o.Dest)
		c.sight.side(o.Dest).passage.expect(now, o.Dest, j.tracer.known)
		j.tracer.destRations = c.hosts.ration(j.tracer.known)
		j.tracer.byErrors, j.tracer.mayPing = c.sourceOf(j).Flow.Protocol == packet.UDP, c.mayKnock(j)
		if o.Purpose == probe.Discover {
			c.atlas.used = now
		} else if o.Purpose != probe.Request {
			j.tracer.skip = min(c.doorstep.shared(now, j.tracer.known), bits.TrailingZeros64(uint64(o.Afresh)))
		}
		j.tracer.plan()
		c.makeReady(j)
	}
	if c.cfg.Started != nil && o.ID != selfTest {
		c.cfg.Started(o)
	}
	return j
}

// aside starts a Check for j's sake, and stirs j when the last of those that are pending has ended.
func (c *Core) aside(now lease.Mono, j *job, o probe.Order, pending *int, read func(route.Addr)) *job {
	own, serial := c.start(now, o), j.serial
	*pending++
	own.then = func(hop route.Addr) {
		read(hop)
		if *pending--; *pending == 0 && j.serial == serial {
			c.stir(j)
		}
	}
	c.makeReady(own)
	return own
}

// launch takes the packet that j wants.
func (c *Core) launch(now lease.Mono, j *job) packet.Probe {
	j.sent++
	j.lastSent, j.at = now, c.holder.Now(now)
	j.first = cmp.Or(j.first, j.at)
	f := flight{dest: j.order.Dest, sent: now, at: j.at, job: j, serial: j.serial, found: j.found, nth: j.sent}
	f.tracked = j.order.ID != selfTest && !j.order.OneOff
	if f.apart = j.apart(); f.apart {
		f.found = nil
	}
	ping, syn := j.ping, j.syn
	switch {
	case j.reflow != nil:
		j.reflow.launch(&f)
	case j.tracer != nil:
		ping = j.tracer.launch(&f)
	default:
		f.slot, j.awaiting = min(j.order.TTLs[j.sent-1], route.MaxHops), true
		syn = syn || !ping && c.tcpOnly.reaches(now, f.dest, f.slot) && c.mayKnock(j)
	}
	f.own = (f.tracked || j.then != nil && !j.order.OneOff) && !ping && !syn
	f.syn, f.ping = f.own && c.sourceOf(j).Flow.Protocol == packet.TCP, ping
	return packet.Probe{Dest: f.dest, TTL: f.ttl(), ID: c.flights.add(f), Variant: f.variant, Ping: ping, Syn: syn, Shape: j.order.Shape}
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
	for i := 0; i < len(c.stirred); i++ { // one job's end may stir another
		j := c.stirred[i]
		if !j.over {
			c.advance(now, j)
		}
		j.stirred = false
		c.recycle(j)
	}
	c.stirred = c.stirred[:0]
}

func (c *Core) advance(now lease.Mono, j *job) {
	if t := j.tracer; t != nil && j.reflow == nil && t.plan() {
		if j.unsent > 0 {
			c.finish(j, probe.Result{})
			return
		}
		if j.replies < j.sent && !t.asKnown() && !c.sight.heardThrough(t.dest, j.began, t.silentAt()) {
			c.giveUp(j) // what it lacks may as well be the prober's own fault
			return
		}
		if !t.asKnown() && c.sight.side(t.dest).passage.mayBeRationed(j) {
			c.giveUp(j)
			return
		}
		if c.awaitsPing(now, j) || c.awaitsWitnesses(now, j) || c.awaitsSibling(now, j) || c.awaitsKnock(now, j) {
			return
		}
		if j.apart() {
			c.finishTrace(j, t.result())
			return
		}
		c.refusals.lend(t, now)
		c.aliases.learn(t.dest, &t.hops[t.last])
		c.hosts.learn(t)
		c.heedPings(t)
		if !c.sourceOf(j).Translated(t.dest) {
			c.finishTrace(j, t.result())
			return
		}
		j.reflow = c.forks.question(now, t)
	}
	switch {
	case j.reflow != nil && j.reflow.plan(now):
		c.finishTrace(j, j.reflow.trace)
	case j.wantsPacket():
		c.makeReady(j)
	case j.tracer == nil && !j.awaiting:
		c.finish(j, probe.Result{TTL: j.order.TTLs[j.sent-1]})
	}
}

func (c *Core) finishTrace(j *job, trace *route.Trace) {
	if !j.apart() {
		c.sight.side(j.order.Dest).passage.carry(trace, j.tracer.known, j.began)
		c.refusals.carry(trace, j.order.Dest, j.tracer.known, c.reviewed)
		c.refusals.noteEnd(j.order.Dest, trace.Route.Stop)
	}
	trace.At, *j.found = j.at, trace.Route
	c.finish(j, probe.Result{Trace: trace, Missed: j.tracer.missed(), Once: j.tracer.once(), Began: j.first})
}

func (c *Core) finish(j *job, r probe.Result) {
	// Silence that the host itself caused would pass for a black hole.
	side := c.sight.side(j.order.Dest)
	cut := side.cutOff(c.reviewed) || side.cutAt > j.began
	// A reply speaks for itself, whatever became of a Check's other packets.
	unsent := j.unsent > 0 && !r.Hop.Answers()
	if j.hop = r.Hop; j.order.ID == selfTest || cut && j.replies < j.sent && !r.Hop.Answers() {
		c.giveUp(j)
		return
	}
	if r.Unanswered = uint8(min(j.sent-min(j.replies+j.unsent, j.sent), math.MaxUint8)); unsent {
		r = probe.Result{Unsent: true} // the vantage point is still heard, so the shard must learn that this path is not
		c.outbox.results = append(c.outbox.results, j.news...)
	}
	r.Order, r.Dest, r.At = j.order.ID, j.order.Dest, j.at
	if j.order.AnswersRequest() {
		c.noteRequested(&r)
	}
	c.outbox.results = append(c.outbox.results, r)
	c.outbox.weigh(c.latest, j.order)
	c.end(j)
}

// abandon ends the jobs that match, without a result.
func (c *Core) abandon(match func(*job) bool) {
	for i := len(c.jobs) - 1; i >= 0; i-- {
		if match(c.jobs[i]) {
			c.giveUp(c.jobs[i])
		}
	}
}

// giveUp ends a job without a result. The replies that it had may be the only sign that the route has changed.
func (c *Core) giveUp(j *job) {
	c.outbox.results = append(c.outbox.results, j.news...)
	c.end(j)
}

func (c *Core) end(j *job) {
	last := c.jobs[len(c.jobs)-1]
	c.jobs[j.place], last.place = last, j.place
	c.jobs = c.jobs[:len(c.jobs)-1]
	if j.tracer != nil {
		c.spareTracers = append(c.spareTracers, j.tracer)
		c.release(j.order.Dest)
	}
	if j.serial++; j.then != nil {
		j.then(j.hop)
	}
	j.over, j.tracer, j.reflow, j.order.Known = true, nil, nil, nil
	c.recycle(j)
}

// recycle makes an ended job spare when the last list lets go of it.
func (c *Core) recycle(j *job) {
	if j.over && !j.stirred && !j.queued {
		c.spareJobs = append(c.spareJobs, j)
	}
}
