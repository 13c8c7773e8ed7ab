package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// sample is a check of one path against the route it had before the event.
type sample struct {
	s      *search
	pick   pick
	dest   routeset.Dest
	before route.Route
	guess  detour.Guess
	shot   shot
	// earlier is the reply that last showed it moved, if there was one.
	earlier shard.Doubt
}

// maxMisses in a row end a lane's turn, since the hops it needs have had their share.
const maxMisses = 8

func (s *search) nextCheck(now route.Time, picks *[]pick, purpose probe.Purpose) (task, bool) {
	for misses := 0; len(*picks) > 0 && misses < maxMisses; misses++ {
		pk := pop(picks)
		if t, ok := s.check(now, pk, purpose); ok {
			return t, true
		}
	}
	return task{}, false
}

// check prepares a sample, unless the path cannot be probed now.
func (s *search) check(now route.Time, pk pick, purpose probe.Purpose) (task, bool) {
	q, d := s.q, s.tree.Dest(pk.pos)
	if s.v.busy[d] > 0 || q.p.excluded(q.p.table.Addr(d)) {
		return task{}, false
	}
	s.reclaim(now, d)
	s.takeIn(now, pk.pos)
	before, sure := q.before(s.v, d, nil)
	if o := q.p.owner(s.v, d); o != nil && o != q && !o.traced(s.v, d) {
		// A prediction that no longer crosses a lead may have been learnt from paths that this event has moved.
		sure = sure && slices.ContainsFunc(before.Hops, func(h route.Addr) bool { return q.leads[h] && q.power(h) > 0.5 })
	}
	if !sure {
		s.record(now, d, now, mute, nil)
		return task{}, false
	}
	sm := &sample{s: s, pick: pk, dest: d, before: before}
	if pk.vet && pk.poll {
		return sm.traceTask(0), true
	}
	if pk.vet {
		// If it has moved after all, that is no sign of late convergence.
		s.review.traces++
		for _, b := range s.byAge {
			if b != nil {
				b.Remove(uint32(pk.pos))
			}
		}
		return sm.traceTask(0), true
	}
	if s.seen[moved].Contains(uint32(pk.pos)) {
		sm.earlier, _ = s.v.Doubt(d)
	}
	if _, traced := s.before[d]; traced {
		sm.guess.Route, sm.guess.Found = s.v.Routes.Route(d, nil)
		sm.guess.Close, sm.earlier = true, shard.Doubt{}
	} else {
		sm.guess = q.guess(before, 0, route.Silent)
	}
	var ok bool
	if ttl := uint8(sm.earlier.TTL); ttl != 0 && before.Expect(int(ttl)).Answers() && before.Expect(int(ttl)) != sm.earlier.Hop {
		sm.shot = shot{ttls: [3]uint8{ttl, ttl, ttl}, responder: sm.earlier.Hop, best: ttl}
		if ok = q.p.mayAim(now, sm.earlier.Hop); !ok && pk.poll {
			q.p.insist(sm.earlier.Hop)
			ok = true
		}
	} else if sm.shot, ok = q.aim(now, before, sm.guess, pk.chance); sm.shot.best == 0 {
		s.record(now, d, now, mute, nil)
		return task{}, false
	}
	return task{kind: probe.Check, purpose: purpose, ttls: sm.shot.ttls, job: job{dest: d, responder: sm.shot.responder, done: sm.checked}}, ok
}

// checked reads the reply. Whatever is not plain is settled by a trace.
func (sm *sample) checked(now route.Time, f *shard.Finding) {
	s, q := sm.s, sm.s.q
	if f == nil || s.closed {
		return
	}
	ttl, hop := f.Result.TTL, f.Result.Hop
	was := sm.before.Expect(int(ttl))
	before, traced := s.before[sm.dest]
	switch {
	case traced && !q.p.same(before, sm.before):
		// The event took the path while the probe was under way, so that was held against the wrong route.
	case !hop.Answers():
		if sm.hushed() {
			proven := s.has(sm.dest, moved) && !s.hushed.Contains(uint32(sm.pick.pos))
			if sm.settle(now, f, moved); !proven {
				s.hush(sm.dest)
			}
		} else if !sm.pick.poll && !q.p.rations(sm.shot.responder) {
			sm.trace(0)
		} else if sm.pick.chance < 0.9 && !sm.pick.poll {
			sm.settle(now, f, mute)
		}
	case traced && f.Verdict == shard.Confirmed:
		if hop != was {
			sm.settle(now, f, moved)
		}
	case hop == was && !traced && sm.earlier.TTL != int(ttl) && ttl != sm.shot.best && sm.weak(was):
		// The probe went by a prediction, which may be wrong, to a hop that moved paths often keep.
		sm.askBest(now)
	case hop == was && s.has(sm.dest, moved) && sm.mayHaveHealed(now):
		sm.trace(0)
	case hop == was:
		sm.settle(now, f, stayed)
		if traced {
			sm.learn(ttl)
		}
	case sm.behindBalancer(ttl) && !sm.atCause() && !sm.explains(ttl, hop):
		sm.settle(now, f, mute)
	case q.p.state.Varies(hop) || f.Verdict == shard.Unknown && sm.before.Crosses(hop):
		sm.trace(0)
	case sm.explains(ttl, hop):
		sm.settle(now, f, moved)
		if f.Verdict == shard.Mismatch && traced || sm.pick.chance < 0.5 && q.p.uses(learnRates) && q.p.rng.IntN(4) == 0 {
			sm.learn(ttl)
		}
	case traced || sm.earlier.TTL != 0:
		// It has moved on, perhaps for another reason, which says nothing about an undo.
		sm.learn(ttl)
	case sm.pick.chance < 0.9 && ttl != sm.shot.best && sm.shot.most >= 0.9 && !sm.othersInvolved():
		// Far from the cause, a stale import would answer so too.
		sm.askBest(now)
	case sm.pick.chance >= 0.3 && q.power(was) >= 0.5 && !sm.othersInvolved():
		sm.settle(now, f, moved)
		if q.p.uses(learnRates) && q.p.rng.IntN(16) == 0 {
			sm.learn(ttl)
		}
	default:
		sm.trace(ttl)
	}
}

// mayHaveHealed reports whether what showed the path to have moved may have been a passing loop or black hole.
// The hops behind one answer again once routers have converged, on a detour too, so only a trace can show a return.
func (sm *sample) mayHaveHealed(now route.Time) bool {
	q, stop := sm.s.q, sm.guess.Route.Stop
	return stop == route.Loop || q.converging(now) && (stop.Broken() || !sm.guess.Found)
}

// behindBalancer reports whether the path's packets go different ways before a TTL, so that any reply may come from there.
func (sm *sample) behindBalancer(ttl uint8) bool {
	return slices.ContainsFunc(sm.before.Hops[:min(int(ttl), len(sm.before.Hops))], sm.s.q.p.state.Varies) && sm.pick.chance < 0.9
}

// atCause reports whether the path crossed a hop of the event's main cause.
func (sm *sample) atCause() bool {
	causes := sm.s.q.event.Causes
	return len(causes) > 0 && slices.ContainsFunc(causes[0], func(m event.Mark) bool { return !m.Joined && m.Hop.Answers() && sm.before.Crosses(m.Hop) })
}

// weak reports whether finding a hop still in place leaves too much room for a move.
func (sm *sample) weak(hop route.Addr) bool {
	power := sm.s.q.power(hop)
	if sm.pick.chance > 0.3 {
		return power+0.05 < sm.shot.most
	}
	return power+0.15 < sm.shot.most
}

// hushed reports whether hops that answer freely were all silent, just where the predicted route has hops that do not.
// That is no proof of a move, but good grounds for inferring one.
func (sm *sample) hushed() bool {
	p := sm.s.q.p
	if sm.s.q.dark() && sm.s.has(sm.dest, mute) && sm.s.suspicion(sm.pick.pos) > 0.7 {
		return true
	}
	if sm.s.q.dark() && (sm.guess.Route.Stop == route.Dark || sm.s.q.behindHole(sm.before, sm.shot)) && sm.pick.chance > 0.02 {
		return sm.pick.chance > 0.6 || !slices.ContainsFunc(sm.shot.ttls[:], func(ttl uint8) bool { return ttl != 0 && p.rations(sm.before.At(int(ttl))) })
	}
	if sm.pick.poll || sm.s.has(sm.dest, stayed) {
		return false // after an undo the old hops run out of replies in their turn
	}
	if g := sm.s.groupOf(sm.pick.pos); g == nil || g.pool.sig == 0 || g.pool.moved+g.pool.found <= g.pool.stayed || sm.guess.Route.Stop == route.Dark {
		return false
	}
	return p.uses(infer) && sm.guess.Found && !sm.s.seen[moved].Contains(uint32(sm.pick.pos)) && !slices.ContainsFunc(sm.shot.ttls[:], func(ttl uint8) bool {
		next := sm.guess.Route.Expect(int(ttl))
		return ttl != 0 && (p.rations(sm.before.At(int(ttl))) || next.Answers() && !p.rations(next))
	})
}

// behindHole reports whether a shot is aimed at two hops or more, all beyond one at which the event's routes break off.
func (q *inquiry) behindHole(r route.Route, sh shot) bool {
	last := slices.IndexFunc(r.Hops, q.endsAt)
	return last >= 0 && sh.ttls[0] != sh.ttls[1] && !slices.ContainsFunc(sh.ttls[:], func(ttl uint8) bool { return ttl != 0 && int(ttl) <= last+1 })
}

// endsAt reports whether a hop is the last that is heard on some of a black hole's routes.
func (q *inquiry) endsAt(hop route.Addr) bool {
	return hop.Answers() && (slices.Contains(q.ends, event.End{Hop: hop}) || (event.Marks{{Hop: hop, Joined: true}}).Fit(q.event.Causes) > event.NoFit)
}

func (sm *sample) othersInvolved() bool {
	o := sm.s.q.p.owner(sm.s.v, sm.dest)
	return o != nil && o != sm.s.q
}

// explains reports whether a reply is one that this event is known to cause.
func (sm *sample) explains(ttl uint8, hop route.Addr) bool {
	q := sm.s.q
	return sm.guess.Found && sm.guess.Route.Expect(int(ttl)) == hop || sm.earlier.TTL == int(ttl) && sm.earlier.Hop == hop ||
		!q.firm && q.hops[hop].joined > 0 && !sm.before.Crosses(hop) && q.power(sm.before.Expect(int(ttl))) >= 0.5
}

func (sm *sample) settle(now route.Time, f *shard.Finding, v verdict) {
	if v < mute && f.Result.Trace == nil && sm.guess.Found && sm.s.has(sm.dest, moved+stayed-v) {
		sm.s.q.distrust(now, path{sm.s.v, sm.dest}, sm.before, sm.guess.Route)
	}
	if sm.pick.vet && !sm.pick.poll {
		sm.s.vetted(sm.pick.pos, v)
	}
	sm.s.record(now, sm.dest, f.Result.At, v, &sm.pick)
}

// heardAll reports whether a trace that found no change heard from every hop that the event makes paths leave.
// If one was silent, it may have been the detour's.
func heardAll(t *route.Trace, before route.Route, q *inquiry) bool {
	if t == nil || t.Mixed {
		return false
	}
	for i, h := range before.Hops {
		measured := t.Route.At(i+1) == h && (i >= len(t.Details) || !t.Details[i].Carried)
		if h.Answers() && !measured && q.power(h) >= 0.5 {
			return false
		}
	}
	return true
}

// askBest probes again, at the hop where a move is surest to show.
func (sm *sample) askBest(now route.Time) {
	v, best := sm.s.v, sm.shot.best
	sm.shot = shot{ttls: [3]uint8{best, best}, responder: sm.before.At(int(best)), best: best}
	if len(v.urgent) < maxMismatches && sm.s.q.p.mayAim(now, sm.shot.responder) {
		v.urgent = append(v.urgent, task{kind: probe.Check, purpose: probe.Reach, ttls: sm.shot.ttls, job: job{dest: sm.dest, done: sm.checked}})
	}
}

// learn has the path traced for what its route can teach; the verdict does not wait for it.
func (sm *sample) learn(ttl uint8) {
	if v := sm.s.v; len(v.chores) < maxMismatches {
		t := sm.s.q.p.traceTask(sm.dest, ttl, probe.Routes)
		t.via = sm.s.q
		v.chores = append(v.chores, t)
	}
}

// trace has the path traced, and takes the verdict from that.
func (sm *sample) trace(ttl uint8) {
	if v := sm.s.v; len(v.urgent) < maxMismatches/8 {
		v.urgent = append(v.urgent, sm.traceTask(ttl))
	}
}

func (sm *sample) traceTask(ttl uint8) task {
	s, p := sm.s, sm.s.q.p
	t := p.traceTask(sm.dest, ttl, probe.Reach)
	t.via = s.q
	unknown := !s.has(sm.dest, moved)
	t.done = func(now route.Time, f *shard.Finding) {
		if f == nil || s.closed {
			return
		}
		is, _ := s.v.Routes.Route(sm.dest, nil)
		_, traced := s.before[sm.dest]
		switch trace := f.Result.Trace; {
		case traced:
			if g := s.groupOf(sm.pick.pos); unknown && g != nil && !sm.pick.steered(g.pool) {
				// The event took the trace for a path that it ran into, but it was picked, and so counts as a sample.
				s.found.Remove(uint32(sm.pick.pos))
			}
			hushed := s.hushed.Contains(uint32(sm.pick.pos))
			if sm.settle(now, f, moved); hushed && is.Stop == route.Dark {
				s.hushed.Add(uint32(sm.pick.pos))
			}
		case !p.same(sm.before, is) && is.Stop != route.Dark:
			sm.settle(now, f, elsewhere)
		case !heardAll(trace, sm.before, s.q) || is.Stop == route.Dark || s.v.doubts(sm.dest):
			sm.settle(now, f, mute)
		default:
			sm.settle(now, f, stayed)
		}
	}
	return t
}
