package plan

import (
	"cmp"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// DefaultHopCap matches the rate at which a Junos routing engine answers by default.
const DefaultHopCap = 1000

// Silence cuts a hop's allowance and a reply raises it, so it settles where about one probe in twelve is lost.
// Ordinary loss stays well below that and leaves the allowance at the cap.
const (
	cutOnSilence = 0.88
	raiseOnReply = 1.011
	// recovery is how much of it comes back each second by itself, for hops that are seldom asked.
	recovery     = 0.005
	minAllowance = 2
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
	// allowance is in probes a second; zero stands for the limit.
	allowance float32
	// debt is the probes sent that the allowance has not yet paid off.
	debt float32
	at   uint32
}

func (t *throttle) bucket(id routeset.HopID) *bucket {
	if grow := int(id) + 1 - len(t.buckets); grow > 0 {
		t.buckets = append(t.buckets, make([]bucket, grow)...)
	}
	b := &t.buckets[id]
	if b.allowance == 0 {
		b.allowance = t.limit
	}
	return b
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
	b := t.bucket(id)
	at := max(uint32(max(now-t.start, 0)), b.at)
	b.allowance = min(t.limit, b.allowance*(1+recovery*float32(at-b.at)/1000))
	b.debt, b.at = max(0, b.debt-b.allowance*float32(at-b.at)/1000), at
	return b.debt <= b.allowance*burst*float32(u)
}

func (t *throttle) learn(id routeset.HopID, answered bool) {
	switch b := t.bucket(id); {
	case !t.adapt:
	case answered:
		b.allowance = min(t.limit, b.allowance*raiseOnReply+0.01)
	default:
		b.allowance = max(min(minAllowance, t.limit), b.allowance*cutOnSilence)
	}
}

// mayAim spends one probe of the allowance of each hop, or of none.
func (p *Planner) mayAim(now route.Time, hops ...route.Addr) bool {
	return p.spend(now, routine, 1, hops...)
}

// mayAim is for an event's probes.
func (q *inquiry) mayAim(now route.Time, u urgency, hops ...route.Addr) bool {
	return q.p.spend(now, u, q.fare, hops...)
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
		p.throttle.bucket(id).debt += fare
	}
	return true
}

// insist spends a probe that cannot wait, and has the others at that hop make up for it.
func (p *Planner) insist(hop route.Addr) {
	if id, ok := p.table.HopID(hop); ok && hop.Answers() {
		p.throttle.bucket(id).debt++
	}
}

// share returns the part of the cap that a hop is still allowed.
func (t *throttle) share(id routeset.HopID) float32 { return t.bucket(id).allowance / t.limit }

// rations reports whether the hop has lately left more probes unanswered than loss explains.
func (t *throttle) rations(now route.Time, id routeset.HopID) bool {
	t.free(now, id, routine)
	return t.share(id) < 0.72
}

func (p *Planner) rations(hop route.Addr) bool {
	id, ok := p.table.HopID(hop)
	return ok && p.throttle.rations(p.state.Now(), id)
}

// noteReply learns from a check which hops are alive and which ration their replies.
func (p *Planner) noteReply(v *vantage, f *shard.Finding, responder route.Addr) {
	r := &f.Result
	if id, ok := p.table.HopID(r.Hop); ok && r.Hop.Answers() {
		p.links.markSeen(id)
		p.throttle.learn(id, true)
	}
	if r.Unanswered == 0 {
		return
	}
	id, _ := p.table.HopID(responder)
	id = cmp.Or(id, *v.aimOf(r.Order))
	// If nothing answered at all, it may be a black hole rather than this hop's doing.
	if id != 0 && (r.Hop.Answers() || responder.Answers() && !v.crosses(f.Dest, responder) || p.throttle.share(id) < 0.9) {
		p.throttle.learn(id, false)
	}
}
