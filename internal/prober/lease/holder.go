package lease

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// MaxAnchorDelay is the slowest round trip from which alone a prober first sets its clock. A slower one needs a second reply.
const MaxAnchorDelay = time.Second

// MaxAhead is how far past the cluster's clock a prober's may be, and still be taken for the same.
const MaxAhead = time.Minute

// Holder is a prober's side of the protocol: whether it may send, under which policy, and what time it is.
type Holder struct {
	vp      route.VP
	process probe.Process
	limit   int
	// parts is how many probers divide the budget, or zero.
	parts int

	call     uint64
	asked    Mono
	awaiting bool

	epoch       probe.Epoch
	term        probe.Term
	from, until Mono
	policy      probe.Policy

	// offset is the cluster's time less the monotonic clock's; shown is the latest time handed out.
	offset   time.Duration
	anchored bool
	shown    route.Time
	// slow is the epoch that a slow reply offered, and slowOffset the least offset that this proved.
	slow       probe.Epoch
	slowOffset time.Duration
}

// NewHolder starts without a lease. limit is the prober's own cap on probes a second, or zero.
func NewHolder(vp route.VP, p probe.Process, limit int) *Holder {
	return &Holder{vp: vp, process: p, limit: limit}
}

// Request starts a call, and gives up on any earlier one. The caller adds its results and backlog.
func (h *Holder) Request(now Mono) probe.SyncRequest {
	h.call++
	h.asked, h.awaiting = now, true
	return probe.SyncRequest{
		Version: probe.Version, VP: h.vp, Process: h.process, Call: h.call,
		Epoch: h.epoch, Term: h.term, PolicyVersion: h.policy.Version, Limit: h.ownLimit(), Now: h.Now(now), Brief: true, Lapsed: !h.Held(now),
	}
}

// Accept takes in a reply, and reports whether its orders may be queued. They may not if it is late or repeated,
// comes from a deposed leader, or grants no lease. Its acknowledgements are true in any case.
func (h *Holder) Accept(now Mono, r *probe.SyncReply) bool {
	if !h.awaiting || r.Nonce != h.process.Nonce || r.Call != h.call {
		return false
	}
	h.awaiting = false
	switch {
	case r.Epoch == 0:
		h.until = 0
		return false
	case r.Epoch < h.epoch, r.Epoch == h.epoch && r.Term < h.term:
		return false
	case r.Epoch > h.epoch:
		// The clock lags by the time that the reply took to come back. A slow call has mostly waited for a disk, before that.
		if now-h.asked > MaxAnchorDelay && r.Epoch != h.slow {
			h.slow, h.slowOffset = r.Epoch, r.Now.Sub(0)-now
			return false
		}
		h.epoch, h.from = r.Epoch, now+Quiet
		h.offset, h.anchored = h.slowOffset, r.Epoch == h.slow
		h.policy = probe.Policy{}
		if h.shown.Sub(r.Now) > MaxAhead { // that was another cluster's time, as before a restore
			h.shown = 0
		}
	}
	h.term, h.until = r.Term, h.asked+Duration
	h.anchor(now, r.Now)
	if r.Policy != nil && r.Policy.Version > h.policy.Version {
		h.policy = *r.Policy
	}
	if r.Amended != nil {
		excluded := h.policy.Excluded
		h.policy = *r.Amended
		h.policy.Excluded = excluded
	}
	if r.PolicyOutdated {
		h.policy.Version = 0
	}
	return now < h.until
}

// anchor moves the offset no more than it must to agree that the leader's clock read t during the call.
func (h *Holder) anchor(now Mono, t route.Time) {
	read := t.Sub(0)
	least, most := read-now, read+time.Millisecond-h.asked
	if !h.anchored {
		h.offset, h.anchored = least, true
	}
	h.offset = min(max(h.offset, least), most)
}

// MaySend must be asked before each packet, with the clock read afresh.
func (h *Holder) MaySend(now Mono) bool {
	return h.Held(now) && now >= h.from && h.policy.Version != 0 && !h.policy.Paused
}

// Held reports whether the lease is running, though the prober may still be paused or waiting out Quiet.
func (h *Holder) Held(now Mono) bool { return h.epoch != 0 && now < h.until }

// Now returns the cluster's time, or zero before the first lease. It steps back only with a new lease, from beyond MaxAhead.
func (h *Holder) Now(now Mono) route.Time {
	if h.anchored {
		h.shown = max(h.shown, route.Time(0).Add(now+h.offset))
	}
	return h.shown
}

// Epoch names new batches. It stays as it was when the lease runs out, and is zero before the first lease.
func (h *Holder) Epoch() probe.Epoch { return h.epoch }

// Policy returns the policy in force. Its Version is zero until one has come.
func (h *Holder) Policy() probe.Policy { return h.policy }

// Budget returns the probes a second in force.
func (h *Holder) Budget() int { return h.policy.Allowance(h.ownLimit()) }

// Divide leaves it one of so many equal parts of the budget. The leader takes that for the prober's own cap.
func (h *Holder) Divide(parts int) { h.parts = parts }

func (h *Holder) ownLimit() int {
	if h.parts <= 1 {
		return h.limit
	}
	return max(h.policy.Allowance(h.limit)/h.parts, 1)
}
