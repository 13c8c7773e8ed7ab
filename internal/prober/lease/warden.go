package lease

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Warden is a leader's view of one vantage point's lease, including the grants it has proposed.
// It is right for as long as all of that leader's proposals commit in order.
type Warden struct {
	latest Grant
	// renewed is no earlier than the making of any request that renewed the lease.
	renewed Mono
}

// NewWarden starts from the record as it stands once the leader has applied all of its predecessors' entries.
// Any of those may have renewed the lease a moment ago.
func NewWarden(vp route.VP, r *Record, now Mono) *Warden {
	return &Warden{latest: Grant{VP: vp, Epoch: r.Epoch, Process: r.Holder}, renewed: now}
}

// Ask decides on a request from p. It returns the epoch that p holds, or zero, and a grant if that epoch is new.
// The prober must be told only after an entry proposed later than this call, with the grant in it, has committed.
func (w *Warden) Ask(now Mono, at route.Time, p probe.Process) (probe.Epoch, *Grant) {
	if w.latest.Epoch != 0 && w.latest.Process == p {
		w.renewed = now
		return w.latest.Epoch, nil
	}
	dead := p.Seat != "" && p.Seat == w.latest.Process.Seat
	if w.latest.Epoch != 0 && !dead && now-w.renewed < Duration+slack {
		return 0, nil
	}
	// Epochs follow the clock so that a spool left from an earlier cluster cannot share a name with new batches.
	grant := Grant{VP: w.latest.VP, Epoch: max(w.latest.Epoch+1, probe.Epoch(max(at, 0))), Process: p}
	w.latest, w.renewed = grant, now
	return grant.Epoch, &grant
}
