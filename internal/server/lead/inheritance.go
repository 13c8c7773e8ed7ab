package lead

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// inheritedFor is the least wait for an earlier leader's orders. A prober names only the traces that take longer.
const inheritedFor = 4 * time.Second

// inheritance is what a prober was doing for earlier leaders when this one adopted it.
type inheritance struct {
	at        route.Time
	dests     []route.Addr
	requested map[route.Addr][]probe.Requested
}

func inherit(now route.Time, h *probe.InHand) inheritance {
	in := inheritance{now, h.Dests, map[route.Addr][]probe.Requested{}}
	for _, r := range h.Requested {
		in.requested[r.Dest] = append(in.requested[r.Dest], r)
	}
	return in
}

// holds reports whether any order of an earlier leader for a destination may still be in hand.
func (p *Prober) holds(now route.Time, dest route.Addr) bool {
	return slices.Contains(p.tracing, dest) || now.Sub(p.inherited.at) < inheritedFor && slices.Contains(p.inherited.dests, dest)
}

// observe notes the results that have been stored.
func (in *inheritance) observe(now route.Time, batches []probe.Batch) {
	if now.Sub(in.at) > probe.RequestWait {
		*in = inheritance{}
		return
	}
	for _, b := range batches {
		for _, result := range b.Results {
			requested := in.requested[result.Dest]
			if i := slices.IndexFunc(requested, func(r probe.Requested) bool { return r.Order == result.Order }); i >= 0 {
				requested[i].Ended, requested[i].Unsent = result.At, result.Unsent
			}
		}
	}
}

// inheritedProgress follows a request that began under an earlier leader, unless this one must order its trace.
func (l *Leader) inheritedProgress(now route.Time, path requestedPath, since probe.OrderID) (progress Progress, inherited bool) {
	if progress.Since = since; since == 0 || since.Term() >= l.cfg.Term {
		return progress, false
	}
	l.tray.Lock()
	defer l.tray.Unlock()
	p := l.tray.probers[path.vp]
	if p == nil || !p.adopted {
		return progress, true
	}
	for _, r := range p.inherited.requested[path.dest] {
		if r.Order < since || r.Order.Term() != since.Term() {
			continue
		}
		if inherited = inherited || r.Ended != 0 || p.holds(now, path.dest); r.Ended > progress.Ended {
			progress.Ended, progress.Unsent = r.Ended, r.Unsent
		}
	}
	return progress, inherited
}
