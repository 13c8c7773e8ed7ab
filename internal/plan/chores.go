package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

const (
	maxMismatches   = 48
	maxLessonTraces = 8
	// tracesPerProbe of the budget is the most that mismatches may start.
	tracesPerProbe = 0.015
	tidyEvery      = 2 * time.Second
	// doubtPatience leaves an event time to claim a doubted path before it is probed by itself.
	doubtPatience = 8 * time.Second
	refreezeEvery = 20 * time.Second
)

// mismatch is a path that disagreed with its stored route at a TTL, or somewhere if that is zero.
type mismatch struct {
	dest routeset.Dest
	ttl  uint8
}

// suspect queues a trace. If the queue is full nothing is lost: the shard keeps the doubt, and tidy comes back to it.
func (v *vantage) suspect(m mismatch) {
	if len(v.mismatches) == maxMismatches {
		pop(&v.mismatches)
	}
	v.mismatches = append(v.mismatches, m)
}

// nextMismatch paces the traces: in a large event's first seconds every other check disagrees, and tracing
// them all would only silence the routers on the detour.
func (p *Planner) nextMismatch(now route.Time, v *vantage) (task, bool) {
	every := time.Duration(float64(time.Second) / max(1, float64(v.budget)*tracesPerProbe))
	for len(v.mismatches) > 0 && v.nextTrace <= now {
		// The newest is likeliest to be a sign of something that is still going on.
		m := v.mismatches[len(v.mismatches)-1]
		v.mismatches = v.mismatches[:len(v.mismatches)-1]
		if v.busy[m.dest] == 0 && !p.outdated(v, m.dest) && p.mayRemap(now, v, m.dest) {
			v.nextTrace = max(v.nextTrace, now.Add(-time.Second/2)).Add(every)
			return p.traceTask(m.dest, m.ttl, probe.Triage), true
		}
	}
	return task{}, false
}

// tidy queues the work that no event is doing: doubted routes, and routes left behind by an undo.
func (p *Planner) tidy(now route.Time, v *vantage) {
	if now.Sub(v.tidied) < tidyEvery {
		return
	}
	// Open events can keep the chores waiting for minutes, and the paths that the tree lacks must not wait behind them.
	if p.refreeze(now, v); len(v.chores) > 0 {
		return
	}
	v.tidied = now
	limit := v.budget * int(tidyEvery/time.Second)
	wrong := v.Outdated().Clone()
	for d := range v.restoring {
		wrong.Add(uint32(d))
	}
	for _, x := range p.some(wrong, limit/4+1) {
		// An event traces the paths that it reports, but not one that it took over as traced from its round before.
		if d := routeset.Dest(x); p.owner(v, d) == nil || !p.outdated(v, d) {
			v.chores = append(v.chores, p.restoreTask(v, d))
		}
	}
	for d := range v.Doubted() {
		if len(v.chores) >= limit {
			break
		}
		if doubt, _ := v.Doubt(d); !p.outdated(v, d) && now.Sub(doubt.At) > doubtPatience {
			v.chores = append(v.chores, p.doubtTask(v, d, doubt))
		}
	}
}

func (p *Planner) nextChore(now route.Time, v *vantage, queue *[]task) (task, bool) {
	for len(*queue) > 0 {
		t := pop(queue)
		if v.busy[t.dest] == 0 && p.mayAim(now, t.responder) {
			return t, true
		}
	}
	return task{}, false
}

// doubtTask repeats the probe that disagreed. After an undo most agree again, which clears the doubt for one probe.
func (p *Planner) doubtTask(v *vantage, d routeset.Dest, doubt shard.Doubt) task {
	r, _ := v.Routes.Route(d, nil)
	return task{
		kind: probe.Check, purpose: probe.Routes, ttls: [3]uint8{uint8(doubt.TTL), uint8(doubt.TTL)},
		job: job{dest: d, responder: r.Expect(doubt.TTL), done: func(_ route.Time, f *shard.Finding) {
			if _, still := v.Doubt(d); f != nil && still {
				v.suspect(mismatch{d, uint8(doubt.TTL)})
			}
		}},
	}
}

// restoreTask traces a path that a closed event left with the wrong route.
func (p *Planner) restoreTask(v *vantage, d routeset.Dest) task {
	stored, _ := v.Routes.Route(d, nil)
	before := v.restoring[d]
	t := p.traceTask(d, 0, probe.Routes)
	if zones := route.Diff(stored, before); len(zones) == 1 && len(before.Hops) > 0 && !stored.Stop.Broken() {
		t = p.traceTask(d, tellingTTL(stored, before, zones[0]), probe.Routes)
		t.responder = before.At(int(t.ttls[0]))
	}
	t.done = func(_ route.Time, f *shard.Finding) {
		if f != nil && p.changeOf(v, f) == nil && p.rng.IntN(4) == 0 {
			delete(v.restoring, d) // a trace that tells nothing is tried a few times, not for ever
		}
	}
	return t
}

// refreeze has the tree rebuilt when paths are missing from it, or so many have left it that it misleads.
func (p *Planner) refreeze(now route.Time, v *vantage) {
	routed := int(v.Routes.Tracked().GetCardinality() - v.Routes.Unrouted().GetCardinality())
	missing, left := routed-v.tree.Paths(), int(v.Routes.Overlay().GetCardinality())
	since := now.Sub(max(v.frozen, p.start))
	grown := missing > v.tree.Paths()/4 || missing > 0 && since > refreezeEvery
	if len(p.decisions.Refreeze) > 0 {
		return // one at a time, since it holds up the log
	}
	if grown || left > routed/32+1000 && since > 30*refreezeEvery && len(v.restoring) == 0 && !p.crowded(v) {
		v.frozen = now
		p.decisions.Refreeze = append(p.decisions.Refreeze, v.Name)
	}
}

// crowded reports whether a large search is under way, which a new tree would set back.
func (p *Planner) crowded(v *vantage) bool {
	return slices.ContainsFunc(v.searches, func(s *search) bool { return s.paths > v.tree.Paths()/100 })
}

// tellingTTL returns a TTL in or after the zone at which both routes answer and differ, or zero.
func tellingTTL(prev, next route.Route, z route.Zone) uint8 {
	for ttl := z.OldAt + 1; ttl <= len(prev.Hops); ttl++ {
		if was, is := prev.At(ttl), next.Expect(ttl); was != is && was.Answers() && is.Answers() {
			return uint8(ttl)
		}
	}
	return 0
}
