package spend

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Adopt keeps off the paths that the prober is still measuring for an earlier leader.
func (v *Prober) Adopt(now route.Time, inHand []route.Addr) {
	for _, addr := range inHand {
		if d, ok := v.p.Table.DestOf(addr); ok {
			// No result will carry this id, so the hold ends by expiring: early, as most are checks. Inherit holds traces for longer.
			v.inHandUntil = now.Add(2 * time.Second)
			v.track(v.inHandUntil.Add(-JobLife), Job{Dest: d})
		}
	}
}

// MayBeInHand reports whether a path is busy while such holds last.
func (v *Prober) MayBeInHand(now route.Time, d routeset.Dest) bool {
	return now <= v.inHandUntil && v.IsBusy(d)
}

// Inherit names all the paths that it has yet to finish tracing for earlier leaders. They are busy until a call leaves them out.
func (v *Prober) Inherit(tracing []route.Addr) {
	for _, d := range v.earlier.ToArray() {
		v.release(routeset.Dest(d))
	}
	v.earlier.Clear()
	for _, addr := range tracing {
		if d, ok := v.p.Table.DestOf(addr); ok && v.earlier.CheckedAdd(uint32(d)) {
			v.busy[d]++
		}
	}
}

// Inherited reports whether a path is one of those.
func (v *Prober) Inherited(d routeset.Dest) bool { return v.earlier.Contains(uint32(d)) }

// repeats reports whether a task would trace such a path again. It may have been queued before the prober said so.
func (v *Prober) repeats(t Task) bool {
	return t.Kind != probe.Check && v.earlier.Contains(uint32(t.Dest))
}
