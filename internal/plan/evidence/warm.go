package evidence

import (
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// warmth is room for Warm. Its sum only keeps the compiler from dropping the reads.
type warmth struct {
	hops  []route.Addr
	paths []routeset.Want
	trees []*routeset.Tree
	sum   uint32
}

// WarmHop makes a hop quick to find in the trees of all vantage points.
func (p *Reader) WarmHop(id routeset.HopID) {
	w := &p.warmth
	for _, v := range p.vantages {
		w.trees = append(w.trees, v.Routes.Tree())
	}
	routeset.WarmHop(w.trees, id)
	clear(w.trees)
	w.trees = w.trees[:0]
}

// Warm brings into the processor's cache what reading some findings will need, so that the waits for memory overlap.
func (p *Reader) Warm(findings []shard.Finding) {
	w := &p.warmth
	w.hops, w.paths = w.hops[:0], w.paths[:0]
	for i := range findings {
		f := &findings[i]
		if t := f.Result.Trace; t != nil {
			w.hops = append(w.hops, t.Route.Hops...)
		} else {
			w.hops = append(w.hops, f.Result.Hop)
		}
		// A check that agrees at once needs no route.
		if f.Result.Trace != nil || f.Verdict != shard.Confirmed || f.Result.Unanswered > 0 {
			w.paths = append(w.paths, routeset.Want{Set: f.VP.Routes, Dest: f.Dest})
		}
	}
	routeset.Warm(w.paths)
	clear(w.paths)
	for rest := w.hops; len(rest) > 0; rest = rest[min(len(rest), spend.InStep):] {
		ids := p.spend.WarmReplies(rest[:min(len(rest), spend.InStep)])
		for i := 0; i < len(ids) && len(p.hearings) > 0; i++ {
			w.sum += p.hearings[min(int(ids[i]), len(p.hearings)-1)].last
		}
	}
}
