package lease

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Warden is a leader's view of one vantage point's lease, including the grants it has proposed.
// It is right for as long as all of that leader's proposals commit in order.
type Warden struct {
	latest  Grant
	term    probe.Term
	restore uint64
	// renewed is no earlier than the making of any request that renewed the lease.
	renewed Mono
	// granted is when the holder got it. One from before this leader counts as having lasted.
	granted Mono
	relief  relief
}

// NewWarden starts from the record as it stands once the leader has applied all of its predecessors' entries.
// Any of those may have renewed the lease a moment ago. The leader has that term, and restore is as in Grant.
func NewWarden(vp route.VP, r *Record, now Mono, term probe.Term, restore uint64) *Warden {
	return &Warden{latest: Grant{VP: vp, Epoch: r.Epoch, Process: r.Holder, Restore: r.Restore}, term: term, restore: restore, renewed: now, granted: now - firstPatience}
}

// Ask decides on a request. It returns the epoch that the caller holds, or zero, and a grant if that epoch is new.
// The prober must be told only after an entry proposed later than this call, with the grant in it, has committed.
//
// A prober ignores epochs, terms and policies below those that it has seen, until it gets a higher epoch.
// So it is given one whenever what it has seen may come from another history than this cluster's.
func (w *Warden) Ask(now Mono, at route.Time, call *probe.SyncRequest) (probe.Epoch, *Grant) {
	p, held := call.Process, w.latest.Epoch
	var free bool
	switch {
	case w.latest.Restore != w.restore: // the record is a backup's, and anyone may have had the lease since
	case held != 0 && w.latest.Process == p:
		if free = call.Epoch > held || call.Epoch == held && call.Term > w.term; !free {
			if w.relief.due(now, call.Measuring() && !call.Lapsed && call.Epoch == held) {
				return 0, nil
			}
			w.renewed = now
			return held, nil
		}
	case held != 0 && p.Seat != "" && p.Seat == w.latest.Process.Seat: // its holder is dead
		if w.relief.forfeits(now, w.renewed-w.granted) {
			return 0, nil
		}
		free = true
	default:
		free = held == 0
		if call.Problem == "" {
			w.relief.offeredUntil = now + offerLasts
		}
	}
	if !free && now-w.renewed < Duration+slack {
		return 0, nil
	}
	// Epochs follow the clock so that a spool left from an earlier cluster cannot share a name with new batches.
	grant := Grant{VP: w.latest.VP, Epoch: max(held+1, call.Epoch+1, probe.Epoch(max(at, 0))), Process: p, Restore: w.restore}
	w.latest, w.granted, w.renewed = grant, now, now
	w.relief.handOver(now)
	return grant.Epoch, &grant
}

// Inherited reports whether the latest grant is from before a restore, so that a refusal means no rival.
func (w *Warden) Inherited() bool { return w.latest.Restore != w.restore }
