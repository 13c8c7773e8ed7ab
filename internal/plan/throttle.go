package plan

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// DefaultHopCap matches the rate at which a Junos routing engine answers by default.
const DefaultHopCap = 1000

// Silence cuts the trust in a hop and a reply raises it, so it falls where more than one probe in twelve is lost.
// Ordinary loss stays well below that.
const (
	cutOnSilence = 0.88
	raiseOnReply = 1.011
	minTrust     = 0.03
	// recovery is how much of it comes back each second by itself, for hops that are seldom asked.
	recovery = 0.005
	// Below rationing, a hop is taken to ration its replies. Below measured, each silence sets its allowance to a little
	// under the rate at which it has answered this shard. Those rates add up to its ration, whatever other shards
	// and its other addresses get.
	rationing, measured = 0.72, 0.55
	margin              = 0.8
	minAllowance        = 0.25
	// Each reply then adds growth to the allowance, to find out whether there is room again.
	growth = 0.06
	// rateSpan is the seconds over which replies are averaged.
	rateSpan = 1.5
	// burst is how many seconds of allowance may be spent at once.
	burst = 0.5
)

// throttle rations the probes that this shard aims at each hop.
type throttle struct {
	limit   float32
	adapt   bool
	start   route.Time
	buckets []bucket
}

type bucket struct {
	// trust is from 0 to 1. allowance and replies are by the second.
	trust, allowance, replies float32
	// debt is the probes sent that the allowance has not yet paid off.
	debt float32
	// at is when those were worked out, and quiet when silence may next be awaited here, in milliseconds from the start.
	at, quiet uint32
	// deserted counts the paths that were seen to have left the hop since it last answered.
	deserted uint8
}

func (b *bucket) desert() { b.deserted = min(b.deserted, steadyReplies) + 1 }

func (t *throttle) since(now route.Time) uint32 { return uint32(max(now-t.start, 0)) }

// bucket returns a hop's bucket, brought up to date.
func (t *throttle) bucket(now route.Time, id routeset.HopID) *bucket {
	if grow := int(id) + 1 - len(t.buckets); grow > 0 {
		t.buckets = append(t.buckets, make([]bucket, grow)...)
	}
	b := &t.buckets[id]
	if b.trust == 0 {
		b.trust, b.allowance = 1, t.limit
	}
	if at := t.since(now); at > b.at {
		span := float32(at-b.at) / 1000
		b.trust = min(1, b.trust*(1+recovery*span))
		b.allow(t.limit, b.allowance*(1+recovery*span))
		b.debt, b.replies, b.at = max(0, b.debt-b.allowance*span), b.replies/(1+span/rateSpan), at
	}
	return b
}

func (b *bucket) allow(limit, rate float32) {
	if b.allowance = limit * b.trust; b.trust < measured {
		b.allowance = min(limit*measured, max(minAllowance, rate))
	}
}

// urgency is how much of a hop's burst a probe may use. So when a hop is in demand, the probes that teach most get it.
type urgency float32

const (
	routine  urgency = 0.3
	useful   urgency = 0.65
	pressing urgency = 1
)

// urgencyOf returns the urgency of probing a path, given the chance that what is said of it is wrong.
func urgencyOf(wrong float32) urgency {
	switch {
	case wrong >= 0.08:
		return pressing
	case wrong >= 0.005:
		return useful
	}
	return routine
}

// free reports whether another probe may be aimed at the hop.
func (t *throttle) free(now route.Time, id routeset.HopID, u urgency) bool {
	b := t.bucket(now, id)
	return b.debt <= b.allowance*burst*float32(u)
}

func (t *throttle) learn(now route.Time, id routeset.HopID, answered bool) {
	switch b := t.bucket(now, id); {
	case answered:
		b.trust, b.replies, b.deserted = min(1, b.trust*raiseOnReply), b.replies+1/rateSpan, 0
		b.allow(t.limit, b.allowance+growth)
	case t.adapt:
		b.trust = max(minTrust, b.trust*cutOnSilence)
		b.allow(t.limit, min(b.allowance, max(margin*b.replies, b.allowance/2)))
	}
}

// mayAim spends one probe of the allowance of each hop, or of none.
func (p *Planner) mayAim(now route.Time, hops ...route.Addr) bool {
	return p.spend(now, routine, 1, hops...)
}

// thrift is how many times less of a hop's allowance a minor event gets. Its paths end
// behind a few routers that nobody has asked much before, and it is over before their rations could be learnt.
const thrift = 10

// minor reports whether an event is small, and can be expected to stay so.
func (q *inquiry) minor(now route.Time) bool {
	return q.size() < leadFloor && (q.event.Origin != 0 || now > q.horizon())
}

// dozing reports, most of the time, whether a minor event is old and shows no sign of an undo. Hundreds of
// those are open at once, and their polls can wait for a trace.
func (q *inquiry) dozing(now route.Time) bool {
	return q.minor(now) && now.Sub(q.event.Began) > 3*memory && !q.stirring(now) && q.p.rng.IntN(4) > 0
}

// mayAim is for an event's probes.
func (q *inquiry) mayAim(now route.Time, u urgency, hops ...route.Addr) bool {
	fare := q.fare
	if q.minor(now) {
		fare *= thrift
	}
	return q.p.spend(now, u, fare, hops...)
}

// mayVet is for a full trace, which can do without the hops that ration their replies unless the event is about them.
func (q *inquiry) mayVet(now route.Time, u urgency, r route.Route) bool {
	var buf [route.MaxHops]route.Addr
	hops := slices.DeleteFunc(append(buf[:0], r.Hops...), func(h route.Addr) bool { return q.p.rations(h) && !q.hinges(h) })
	return q.mayAim(now, u, hops...)
}

// hinges reports whether a trace must hear a hop to show that a path stayed.
func (q *inquiry) hinges(hop route.Addr) bool { return q.power(hop) >= 0.5 }

// mayRemap holds a trace back if the hop that disagreed is short of replies, since the trace would ask it several times.
func (p *Planner) mayRemap(now route.Time, v *vantage, d routeset.Dest) bool {
	const probes = 4
	doubt, _ := v.Doubt(d)
	return !p.rations(doubt.Hop) || p.spend(now, pressing, probes, doubt.Hop)
}

// evenPart of the cap is shared evenly between the shards. For an event's probes, the rest follows its paths.
const evenPart = 0.4

// fare returns what a probe costs of this shard's even share of the cap, given each shard's part in an event.
// Often one vantage point holds nearly all of it, and an even share would leave most of its budget unused.
func (p *Planner) fare(loads []int) float32 {
	// Until all have been heard from, each is taken to hold some.
	own, all := leadFloor, leadFloor*p.cfg.Shards
	for shard, load := range loads {
		if all += load; shard == p.cfg.Shard {
			own += load
		}
	}
	return 1 / (evenPart + (1-evenPart)*float32(p.cfg.Shards)*float32(own)/float32(all))
}

func (p *Planner) spend(now route.Time, u urgency, fare float32, hops ...route.Addr) bool {
	var buf [route.MaxHops]routeset.HopID
	ids := buf[:0]
	for _, h := range hops {
		if id, ok := p.table.HopID(h); ok && h.Answers() {
			if !p.throttle.free(now, id, u) {
				return false
			}
			ids = append(ids, id)
		}
	}
	for _, id := range ids {
		p.throttle.bucket(now, id).debt += fare
	}
	return true
}

// insist spends a probe that cannot wait, and has the others at that hop make up for it.
func (p *Planner) insist(hop route.Addr) { p.bucketOf(hop).debt++ }

// bucketOf returns a hop's bucket, or a blank one if no route has had the hop.
func (p *Planner) bucketOf(hop route.Addr) *bucket {
	if id, ok := p.table.HopID(hop); ok && hop.Answers() {
		return p.throttle.bucket(p.state.Now(), id)
	}
	return &bucket{trust: 1}
}

// trust returns how far a hop is trusted to answer, from 0 to 1.
func (p *Planner) trust(id routeset.HopID) float32 { return p.throttle.bucket(p.state.Now(), id).trust }

// rations reports whether the hop has lately left more probes unanswered than loss explains.
func (p *Planner) rations(hop route.Addr) bool { return p.bucketOf(hop).trust < rationing }

// noteReply learns from a check which hops are alive and which ration their replies.
func (p *Planner) noteReply(now route.Time, v *vantage, f *shard.Finding, responder route.Addr) {
	r := &f.Result
	if id, ok := p.table.HopID(r.Hop); ok && r.Hop.Answers() {
		p.links.seen.add(id)
		v.heard.add(id)
		p.throttle.learn(now, id, true)
	}
	if f.Verdict == shard.Mismatch {
		var buf [route.MaxHops]route.Addr
		stored, _ := v.Routes.Route(f.Dest, buf[:0])
		p.bucketOf(stored.Expect(int(r.TTL))).desert()
	}
	if r.Unanswered == 0 {
		return
	}
	id, _ := p.table.HopID(responder)
	id = cmp.Or(id, *v.aimOf(r.Order))
	// If nothing answered at all, it may be a black hole rather than this hop's doing.
	if id != 0 && (r.Hop.Answers() || responder.Answers() && !v.crosses(f.Dest, responder) || p.trust(id) < 0.9) {
		p.throttle.learn(now, id, false)
	}
	if id != 0 && r.Unanswered > 1 && f.Verdict == shard.Confirmed {
		p.throttle.learn(now, id, false)
	}
}

// noteTrace learns the same from each hop that a trace asked, up to the last that answered.
func (p *Planner) noteTrace(now route.Time, v *vantage, f *shard.Finding) {
	var buf [route.MaxHops]route.Addr
	trace := f.Result.Trace
	stored, _ := v.Routes.Route(f.Dest, buf[:0])
	for i, hop := range trace.Route.Hops {
		heard := hop.Answers() && (i >= len(trace.Details) || !trace.Details[i].Carried)
		if !hop.Answers() && f.Verdict != shard.Late {
			hop = stored.At(i + 1)
		}
		id, ok := p.table.HopID(hop)
		if !ok || !hop.Answers() {
			continue
		}
		if heard {
			p.throttle.learn(now, id, true)
		}
		if f.Result.Missed.Has(i + 1) {
			p.throttle.learn(now, id, false)
		}
	}
}

// spare keeps an order off the hops that ration their replies, as far as it can do without them.
// A trace asks them only within their allowance, and a check does not ask them a second time.
func (p *Planner) spare(now route.Time, v *vantage, j job, o *probe.Order) {
	if o.Kind != probe.Check {
		p.spareHops(now, j.via, o)
		return
	}
	var buf [route.MaxHops]route.Addr
	r, _ := v.Routes.Route(j.dest, buf[:0])
	kept := [3]uint8{o.TTLs[0]}
	n := 1
	for _, ttl := range o.TTLs[1:] {
		hop := r.Expect(int(ttl))
		if ttl == o.TTLs[0] {
			hop = cmp.Or(j.responder, hop)
		}
		if ttl != 0 && !p.rations(hop) {
			kept[n], n = ttl, n+1
		}
	}
	o.TTLs = kept
}

func (p *Planner) spareHops(now route.Time, via *inquiry, o *probe.Order) {
	if o.Known == nil || o.Purpose == probe.Request {
		return
	}
	serves := via != nil && via.live
	minor := serves && via.minor(now)
	for i, hop := range o.Known.Hops {
		if !p.rations(hop) {
			continue
		}
		if minor {
			o.Tries = 2 // where one router is short of replies, those that the shard has not met yet may well be too
		}
		needed := o.Kind == probe.Trace && (serves && via.hinges(hop) || !minor && p.spend(now, routine, 1, hop))
		if !needed {
			o.Spare.Add(i + 1)
		}
	}
}
