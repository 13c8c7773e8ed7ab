package rival

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// The gap between a shard's probes at a hop doubles with each silence, and shrinks by a part in recovery with each reply.
// So a router that rations its replies leaves about one probe in twenty unanswered.
const (
	shortestGap, longestGap = 10 * time.Millisecond, 4 * time.Second
	recovery                = 32
)

// backoff holds the hops that have lately left probes unanswered. Without it a zone's probes silence its routers,
// and the silence looks like more change.
type backoff map[route.Addr]*pace

type pace struct {
	gap time.Duration
	// free is when it may be probed next, and slowed when the gap last grew.
	free, slowed route.Time
}

// book takes a hop's next turn if that has come, and otherwise returns when it will.
func (b backoff) book(now route.Time, hop route.Addr) (at route.Time, ok bool) {
	p := b[hop]
	if p == nil {
		return now, true
	}
	if p.free > now {
		return p.free, false
	}
	p.free = max(p.free, now.Add(-sortEvery)).Add(p.gap)
	return now, true
}

func (b backoff) silent(now route.Time, hop route.Addr) {
	if b[hop] == nil {
		b[hop] = &pace{gap: shortestGap}
	}
	// The probes that were under way together tell of one shortage.
	if p := b[hop]; now.Sub(p.slowed) > sortEvery {
		p.gap, p.slowed = min(2*p.gap, longestGap), now
	}
}

func (b backoff) answered(hop route.Addr) {
	if p := b[hop]; p != nil {
		if p.gap -= p.gap / recovery; p.gap < shortestGap {
			delete(b, hop)
		}
	}
}

// short returns the hops of a route whose silence a trace should not take for a black hole.
func (b backoff) short(now route.Time, r route.Route) (ttls probe.TTLSet) {
	for i, hop := range r.Hops {
		if p := b[hop]; p != nil && now.Sub(p.slowed) < 2*longestGap {
			ttls.Add(i + 1)
		}
	}
	return ttls
}
