package lead

import (
	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// Prober is what a leader knows of the process that holds a vantage point's lease.
type Prober struct {
	// Budget is the probes a second in force, and Sent and Problem are as it last reported them.
	Budget  int
	Sent    probe.Spending
	Problem string
	// Rival is when another process last asked for the lease and was refused.
	Rival route.Time

	warden  *lease.Warden
	adopted bool
	// call is the holder's latest. It takes orders only from the reply to that one.
	call uint64
}

// Prober returns what is known of a vantage point's prober, if one has called in this term.
func (l *Leader) Prober(vp route.VP) (Prober, bool) {
	if p := l.probers[vp]; p != nil {
		return *p, true
	}
	return Prober{}, false
}

// admit adds a call's effects to e, and returns the epoch that the caller will hold once e commits.
func (l *Leader) admit(now Now, call *probe.SyncRequest, e *shard.Entry) probe.Epoch {
	record := &lease.Record{}
	if vp := l.state.VP(call.VP); vp != nil {
		record = &vp.Lease
	}
	p := l.probers[call.VP]
	if p == nil {
		p = &Prober{warden: lease.NewWarden(call.VP, record, l.since)}
		l.probers[call.VP] = p
	}
	epoch, grant := p.warden.Ask(now.Mono, now.Time, call.Process)
	if grant != nil {
		e.Grants, p.call = append(e.Grants, *grant), 0
	}
	// Results are stored whoever holds the lease now: they were measured under it.
	for _, b := range call.Batches {
		if !record.Has(b.ID()) {
			e.Saves = append(e.Saves, shard.Save{VP: call.VP, Batch: b})
		}
	}
	if epoch == 0 {
		p.Rival = now.Time
		return 0
	}
	p.call = max(p.call, call.Call)
	// If all servers were down and their wall clocks are behind, only the probers know how much time has passed.
	// Theirs cannot step back, so it would stand still until ours caught up.
	if !p.adopted && call.Epoch == epoch && call.Now.Sub(e.Now) > lease.MaxAnchorDelay {
		e.Now = call.Now
	}
	// A call may have waited long in a socket, so it vouches only for the moment when it was made,
	// and only once the prober has set its clock by this leader's.
	if call.Now != 0 && call.Term == l.cfg.Term {
		e.Heard = append(e.Heard, shard.Heard{VP: call.VP, At: min(call.Now, e.Now)})
	}
	return epoch
}

func (l *Leader) reply(now route.Time, call *probe.SyncRequest, epoch probe.Epoch) probe.SyncReply {
	r := probe.SyncReply{Nonce: call.Process.Nonce, Call: call.Call, Term: l.cfg.Term, Now: now}
	vp := l.state.VP(call.VP)
	for _, b := range call.Batches {
		if vp.Lease.Has(b.ID()) {
			r.Acked = append(r.Acked, b.ID())
		}
	}
	// A later call of the same round may have taken the lease over.
	if epoch == 0 || epoch != vp.Lease.Epoch {
		return r
	}
	r.Epoch = epoch
	policy := l.rules.Policy(call.VP, l.cfg.Budget)
	if call.Epoch != epoch || call.PolicyVersion < policy.Version {
		r.Policy = &policy
	}
	p := l.probers[call.VP]
	if call.Call < p.call {
		return r
	}
	p.Budget, p.Sent, p.Problem = policy.Allowance(call.Limit), call.Sent, call.Problem

	// Plan only on everything that the prober has measured, and knowing everything that it is about to.
	// Having seen this term, it takes no more orders from an earlier leader.
	if !p.adopted && call.Term == l.cfg.Term && call.InHand != nil && !call.More {
		l.planner.Adopt(now, vp, call.InHand.Dests)
		p.adopted = true
	}
	r.WantInHand = !p.adopted
	if p.adopted && call.Epoch == epoch && !policy.Paused && call.Problem == "" && !call.More {
		r.Orders = l.planner.Orders(now, vp, p.Budget, call.Backlog)
	}
	return r
}
