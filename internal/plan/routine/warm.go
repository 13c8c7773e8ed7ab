package routine

import (
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// One by one, each path that is probed would wait for memory some twenty times. So those that are likely to come next are
// brought into the processor's cache together. That changes nothing.

// warmth is room for that. Its sum and address only keep the compiler from dropping the reads.
type warmth struct {
	paths []routeset.Want
	hops  []routeset.HopID
	sum   int
	addr  route.Addr
}

// warmWatch is for so many checks of the watch.
func (v *Beat) warmWatch(checks int) {
	w, owed := &v.p.warmth, max(int(v.turnsOwed), 0)
	checks = min(max(checks-owed, 0), spend.InStep)
	w.hops = w.hops[:0]
	for _, c := range v.deck[:min(len(v.deck), int(float64(checks)*(1-TurnShare-recentShare/2)+0.5))] {
		w.hops, w.addr = append(w.hops, c.Hop), v.p.Table.Addr(c.Dest)
		w.sum += v.Claimed(c.Dest)
	}
	v.p.spend.WarmWatch(w.hops)
	w.paths = w.paths[:0]
	for d := range v.turn.Coming(min(owed, spend.InStep) + int(float64(checks)*TurnShare+0.5)) {
		v.toWarm(d)
	}
	routeset.Warm(w.paths)
}

// warmPaths is for some whose routes are about to be read.
func (v *Beat) warmPaths(dests []routeset.Dest) {
	w := &v.p.warmth
	w.paths = w.paths[:0]
	for _, d := range dests {
		v.toWarm(d)
	}
	routeset.Warm(w.paths)
}

func (v *Beat) toWarm(d routeset.Dest) {
	w := &v.p.warmth
	w.paths, w.addr = append(w.paths, routeset.Want{Set: v.Routes, Dest: d}), v.p.Table.Addr(d)
	w.sum += v.Claimed(d)
}
