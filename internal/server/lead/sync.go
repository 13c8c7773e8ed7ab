package lead

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Prober is what a leader knows of the process that holds a vantage point's lease.
type Prober struct {
	// Limit, which is the budget that its own configuration allows or zero, Sent, Problem and About are as it last reported them.
	Limit   int
	Sent    probe.Spending
	Problem string
	About   probe.About
	// Withheld is its latest SyncRequest.Withheld.
	Withheld  int
	Discovery Discovery
	// Rival is when another process last asked for the lease and was refused.
	Rival route.Time
	// Excused is the last time at which no result could be expected: it was new, paused or without paths.
	Excused route.Time

	warden  *lease.Warden
	adopted bool
	// inherited is set once it is adopted.
	inherited inheritance
	// tracing is the SyncRequest.Inherited of the latest call that left no result behind.
	tracing []route.Addr
	// unanswered is that call's SyncRequest.Unanswered, and the like orders that it has been given since. It is replaced and never modified.
	unanswered []probe.OrderID
	// call is the holder's latest. It takes orders only from the reply to that one.
	call uint64
	// want and inHand wait for the planner, and orders for a reply.
	want    *want
	inHand  []route.Addr
	orders  []probe.Order
	ordered lease.Mono

	oneOffs        oneOffs
	oneOffsOrdered probe.OrderID
}

// Rate returns how much of a budget it can send just now. Its orders and its recheck bound go by that.
func (p Prober) Rate(budget int) int { return max(budget-max(p.Withheld, 0), min(budget, 1)) }

// ordersKeep is how long orders wait for their prober to call.
const ordersKeep = time.Second

// fewExclusions fit in a packet or two.
const fewExclusions = 100

// Probers returns what is known of the probers that have called in this term. Anyone may call it.
func (l *Leader) Probers() map[route.VP]Prober {
	l.tray.Lock()
	defer l.tray.Unlock()
	all := map[route.VP]Prober{}
	for vp, p := range l.tray.probers {
		all[vp] = Prober{Limit: p.Limit, Sent: p.Sent, Problem: p.Problem, About: p.About, Withheld: p.Withheld, Discovery: p.Discovery, Rival: p.Rival, Excused: p.Excused}
	}
	return all
}

// Open starts a round. Each call must have passed Check.
func (l *Leader) Open(now Now, calls []*probe.SyncRequest) *Round {
	t := &l.tray
	t.Lock()
	defer t.Unlock()
	e := &shard.Entry{Now: now.Time, Decisions: t.decisions, Excluded: l.exclusions()}
	t.decisions = nil
	e.Recalled, _ = l.state.Recall() // a history that cannot be read is tried again, and its readers get the error
	var urgent bool
	e.Watermark, urgent = l.watermark(now)
	r := &Round{calls: calls, epochs: make([]probe.Epoch, len(calls))}
	for i, call := range calls {
		r.epochs[i] = l.admit(now, call, e)
	}
	l.follow(e)
	// Even a call that changes nothing waits for an entry: its commit shows that this leader still leads.
	if len(calls) > 0 || e.Decisions != nil || urgent || e.Edits != nil || e.AddVPs != nil || e.Lost != 0 || e.FirstCommon != nil || e.Excluded != nil || e.Recalled != nil {
		r.Entry = e
	}
	return r
}

// Stored passes on what came of a round's entry. The planner's loop must not see the entry applied before this.
func (l *Leader) Stored(r *Round, out shard.Outcome) {
	t := &l.tray
	t.Lock()
	defer t.Unlock()
	if len(out.Findings) > 0 {
		t.findings = append(t.findings, out.Findings)
	}
	t.uncommitted = t.uncommitted && r.Entry.Decisions == nil
}

// Acknowledge returns a reply for each call of a round that has been Stored, and asks the planner for their orders.
func (l *Leader) Acknowledge(now Now, r *Round) []probe.SyncReply {
	l.tray.Lock()
	defer l.tray.Unlock()
	replies := make([]probe.SyncReply, len(r.calls))
	for i, call := range r.calls {
		var takes bool
		if replies[i], takes = l.reply(now, call, r.epochs[i]); takes {
			r.takers = append(r.takers, i)
		}
	}
	return replies
}

// Planned reports whether the planner has made the orders that a round asked for.
func (l *Leader) Planned(r *Round) bool {
	l.tray.Lock()
	defer l.tray.Unlock()
	return !slices.ContainsFunc(r.takers, func(i int) bool { return l.tray.probers[r.calls[i].VP].want != nil })
}

// Deliver adds to a round's replies the orders that are ready.
func (l *Leader) Deliver(r *Round, replies []probe.SyncReply) {
	l.tray.Lock()
	defer l.tray.Unlock()
	for _, i := range r.takers {
		p := l.tray.probers[r.calls[i].VP]
		for k := range p.orders {
			if o := &p.orders[k]; o.AnswersRequest() {
				p.unanswered = append(slices.Clip(p.unanswered), o.ID)
			}
		}
		// An exclusion may have come since they were made.
		replies[i].Orders, p.orders = slices.DeleteFunc(append(p.orders, replies[i].Orders...), func(o probe.Order) bool { return l.tray.news.rules.Excludes(o.Dest) }), nil
		for k := 0; k < len(replies[i].Orders) && l.tray.news.watchlist != nil; k++ {
			if o := &replies[i].Orders[k]; o.Shape == nil {
				o.Shape = l.tray.news.watchlist.Shape(o.Dest)
			}
		}
	}
}

// admit adds a call's effects to e, and returns the epoch that the caller will hold once e commits.
func (l *Leader) admit(now Now, call *probe.SyncRequest, e *shard.Entry) probe.Epoch {
	record := &lease.Record{}
	if vp := l.state.VP(call.VP); vp != nil {
		record = &vp.Lease
	}
	// Results from under a lease that this shard never gave are for another cluster, of which this may be the lost forerunner.
	if l.adrift(now) && (call.Epoch > record.Epoch || slices.ContainsFunc(call.Batches, func(b probe.Batch) bool { return b.Epoch > record.Epoch })) {
		return 0
	}
	p := l.tray.probers[call.VP]
	if p == nil {
		p = &Prober{warden: lease.NewWarden(call.VP, record, l.since, l.cfg.Term, l.cfg.Restore)}
		l.tray.probers[call.VP] = p
	}
	epoch, grant := p.warden.Ask(now.Mono, now.Time, call)
	if grant != nil {
		e.Grants, p.call = append(e.Grants, *grant), 0
	}
	// Results are stored whoever holds the lease now: they were measured under it.
	for _, b := range call.Batches {
		// Only the holder's clock can vouch for a time ahead of ours. The rest wait until it has a lease, and so has set its clock.
		if (epoch == 0 || call.Epoch != epoch) && slices.ContainsFunc(b.Results, func(r probe.Result) bool { return r.At.Sub(now.Time) > maxAhead }) {
			break
		}
		if !record.Has(b.ID()) {
			e.Saves = append(e.Saves, shard.Save{VP: call.VP, Batch: withoutOneOffs(b)})
		}
	}
	if epoch == 0 {
		if !p.warden.Inherited() {
			p.Rival = now.Time
		}
		return 0
	}
	p.call = max(p.call, call.Call)
	// If all servers were down and their wall clocks are behind, only the probers know how much time has passed.
	// Theirs cannot step back, so it would stand still until ours caught up.
	// With a new lease it does step back from beyond MaxAhead.
	if !p.adopted && (call.Epoch == epoch || call.Now.Sub(now.Time) <= lease.MaxAhead) {
		e.Now = max(e.Now, call.Now)
	}
	e.Heard = l.hear(e.Heard, e.Now, call)
	return epoch
}

// reply also reports whether the caller may be given orders.
func (l *Leader) reply(now Now, call *probe.SyncRequest, epoch probe.Epoch) (probe.SyncReply, bool) {
	r := probe.SyncReply{Nonce: call.Process.Nonce, Call: call.Call, Term: l.cfg.Term, Now: now.Time}
	vp := l.state.VP(call.VP)
	for _, b := range call.Batches {
		if vp != nil && vp.Lease.Has(b.ID()) {
			r.Acked = append(r.Acked, b.ID())
		}
	}
	// A later call of the same round may have taken the lease over.
	// Without a lease a prober stops at once, and its results are still saved.
	if epoch == 0 || epoch != vp.Lease.Epoch || l.adrift(now) {
		return r, false
	}
	r.Epoch = epoch
	policy := l.tray.news.rules.Policy(call.VP, l.cfg.Budget)
	l.tell(&r, policy, call)
	r.Unwatched = l.unwatched(vp)
	p := l.tray.probers[call.VP]
	r.List = l.state.Edited() + 1 + uint64(l.tray.news.watchlist.ShapeStamp())<<32
	r.Unplanned = !p.adopted || p.want != nil && now.Mono-p.ordered > probe.UnplannedAfter/2
	p.inherited.observe(now.Time, call.Batches)
	if p.oneOffs.observe(call.Batches); call.Call < p.call {
		return r, false
	}
	p.Limit, p.Sent, p.About, p.Problem = call.Limit, call.Sent, call.About, cmp.Or(call.Problem, call.Warning, noSource[l.sourceless(call)])
	if p.Withheld = call.Withheld; policy.Paused || vp.Routes.Tracked().IsEmpty() || p.Excused == 0 && vp.LastResult == 0 {
		p.Excused = now.Time
	}
	p.Discovery.note(now.Time, vp.Routes.Unrouted().GetCardinality(), policy.Paused)

	// Plan only on everything that the prober has measured, and knowing everything that it is about to.
	// Having seen this term, it takes no more orders from an earlier leader.
	if !p.adopted && call.Term == l.cfg.Term && call.InHand != nil && !call.More {
		p.adopted, p.inHand = true, call.InHand.Dests
		p.inherited = inherit(now.Time, call.InHand)
	}
	if !call.More {
		p.tracing, p.unanswered = call.Inherited, call.Unanswered
	}
	r.WantInHand = !p.adopted
	if !p.adopted || call.Epoch != epoch || policy.Paused || call.Problem != "" || call.More {
		return r, false
	}
	l.ask(now, p, want{vp, p.Rate(policy.Allowance(call.Limit)), call.Backlog})
	r.Orders = l.orderOneOff(now.Time, p, policy.Allowance(call.Limit))
	return r, true
}

// tell adds to a reply what a prober lacks of its policy. A long list is slow to come, so it goes only to a prober that holds
// its lease and sends nothing: one that is probing must stop at once, and one that asks for a lease refuses a slow one.
func (l *Leader) tell(r *probe.SyncReply, policy probe.Policy, call *probe.SyncRequest) {
	switch granted := call.Epoch != r.Epoch; {
	case !granted && call.PolicyVersion >= policy.Version:
	case len(policy.Excluded) <= fewExclusions, !granted && call.PolicyVersion == 0:
		r.Policy = new(policy)
	case granted:
	case call.PolicyVersion < l.tray.news.rules.ExcludedVersion:
		r.PolicyOutdated = true
	default:
		policy.Excluded = nil
		r.Amended = new(policy)
	}
}

// ask has the planner top up a prober's work, counting the orders that it is about to be given.
func (l *Leader) ask(now Now, p *Prober, w want) {
	if now.Mono-p.ordered > ordersKeep {
		p.orders = nil
	}
	for _, o := range p.orders {
		if o.Purpose == probe.Watch {
			w.backlog.Watch += o.Cost()
		} else {
			w.backlog.Other += o.Cost()
		}
	}
	if p.want == nil {
		l.tray.hungry = append(l.tray.hungry, p)
	}
	p.want = &w
}
