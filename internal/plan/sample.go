package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/detour"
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
	// asked says that it has had a second probe.
	asked bool
}

// maxMisses in a row end a lane's turn, since the hops it needs have had their share.
const maxMisses = 6

func (s *search) nextCheck(now route.Time, picks *[]pick, purpose probe.Purpose) (task, bool) {
	for misses := 0; len(*picks) > 0 && misses < maxMisses; misses++ {
		pk := pop(picks)
		if x := uint32(pk.pos); s.seen[moved].Contains(x) && !s.unproven.Contains(x) && !s.passing.Contains(x) {
			continue
		}
		if purpose == probe.Verify {
			pk.wrong = 0
		}
		if t, ok := s.check(now, pk, purpose); ok {
			if now >= s.q.horizon() {
				s.passing.Remove(uint32(pk.pos))
			}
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
	sm := &sample{s: s, pick: pk, dest: d}
	if s.claim(now, d, pk.chance) {
		sm.score(moved)
		return task{}, false
	}
	if q.p.onTrial(s.v, d) {
		return task{}, false
	}
	var sure bool
	if sm.before, sure = q.before(s.v, d, nil); !sure {
		s.record(now, d, mute, look{at: now})
		return task{}, false
	}
	if pk.vet {
		if stay, stayed := s.stays[pk.pos]; stayed && !pk.poll && pk.wrong < q.notable() && !q.mayHide(sm.before, stay.ttl) {
			s.stays[pk.pos] = look{at: stay.at}
			return task{}, false
		}
		if !pk.poll && !q.mayVet(now, urgencyOf(pk.wrong), sm.before) {
			return task{}, false
		}
		if stay, stayed := s.stays[pk.pos]; stayed && !pk.poll && q.p.rng.IntN(2) == 0 {
			// Where routers ration their replies a trace may never hear them all, and trying again makes that worse.
			s.stays[pk.pos] = look{at: stay.at}
		}
		return sm.traceTask(0), true
	}
	if _, traced := s.before[d]; traced {
		sm.guess.Route, sm.guess.Found = s.v.Routes.Route(d, nil)
		sm.guess.Close = true
	} else if sm.guess = q.guess(sm.before, 0, route.Silent); s.seen[moved].Contains(uint32(pk.pos)) {
		sm.earlier, _ = s.v.Doubt(d)
	}
	ok := sm.aim(now)
	if sm.shot.best == 0 {
		s.record(now, d, mute, look{at: now})
	}
	return task{kind: probe.Check, purpose: purpose, ttls: sm.shot.ttls, job: job{dest: d, responder: sm.shot.responder, done: sm.checked}}, ok
}

// aim repeats the probe that gave the path its verdict, if there was one: only that shows plainly whether it still holds.
func (sm *sample) aim(now route.Time) (ok bool) {
	q, pk := sm.s.q, sm.pick
	ttl, responder := uint8(sm.earlier.TTL), sm.earlier.Hop
	if stay, stayed := sm.s.stays[pk.pos]; stayed && !pk.poll && !q.dark() && !sm.s.muted.Contains(uint32(pk.pos)) && q.power(sm.before.At(int(stay.ttl))) > 0.5 {
		ttl, responder = stay.ttl, sm.before.At(int(stay.ttl))
	}
	if was := sm.before.Expect(int(ttl)); !was.Answers() || was == sm.earlier.Hop || q.p.rations(sm.earlier.Hop) {
		sm.shot, ok = q.aim(now, sm.before, sm.guess, pk)
		return ok
	}
	sm.shot = shot{ttls: [3]uint8{ttl, ttl, ttl}, responder: responder, best: ttl}
	if ok = q.mayAim(now, urgencyOf(pk.wrong), responder); !ok && pk.poll {
		q.p.insist(responder)
	}
	return ok || pk.poll
}

// checked reads the reply. Whatever is not plain is settled by a trace.
func (sm *sample) checked(now route.Time, f *shard.Finding) {
	s, q := sm.s, sm.s.q
	if f == nil || s.closed {
		return
	}
	ttl, hop, chance := f.Result.TTL, f.Result.Hop, sm.pick.chance
	was := sm.before.Expect(int(ttl))
	before, traced := s.before[sm.dest]
	switch {
	case traced && !q.p.same(before, sm.before):
		// The event took the path while the probe was under way, so that was held against the wrong route.
	case !hop.Answers():
		sm.heardNothing(now, f)
	case traced && f.Verdict == shard.Confirmed:
		if hop != was {
			sm.settle(now, f, moved)
		}
	case hop == was && !traced && sm.earlier.TTL != int(ttl) && ttl != sm.shot.best && sm.weak(ttl):
		// The probe went by a prediction, which may be wrong, to a hop that moved paths often keep.
		sm.askAt(now, sm.shot.best)
	case hop == was && q.dark() && int(ttl) <= q.lastHole(sm.before)+1:
	case hop == was && !traced && !sm.pick.poll && !sm.asked && !q.dark() && sm.hasSurer(was):
		// A few such stays would discredit a failure, and a detour may well rejoin the route before this hop.
		sm.askAt(now, q.surest(sm.before))
	case hop == was && s.has(sm.dest, moved) && sm.mayHaveHealed(now):
		sm.trace(0)
	case hop == was:
		if sm.settle(now, f, stayed); traced {
			sm.learn(ttl)
		}
	case !traced && q.admits(sm.dest) && q.empty(was) && !sm.before.Crosses(hop) && !sm.othersInvolved():
		if sm.settle(now, f, moved); !sm.explains(ttl, hop) && q.p.rng.IntN(8) == 0 {
			sm.learn(ttl)
		}
	case q.minor(now) && chance < 0.3 && f.Verdict == shard.Unknown && !traced:
		sm.settle(now, f, mute) // a balancer's other choice, which is not worth a trace
	case sm.behindBalancer(ttl) && (!sm.explains(ttl, hop) || q.p.state.Varies(was)) || q.p.state.Varies(hop) || f.Verdict == shard.Unknown && sm.before.Crosses(hop) || !q.admits(sm.dest):
		sm.trace(0)
	case sm.explains(ttl, hop) && chance >= 0.02 && (q.size() > leadFloor || chance >= 0.3 || traced):
		if sm.settleIfSteady(now, f); f.Verdict == shard.Mismatch && traced || chance < 0.3 && q.p.uses(learnRates) && q.p.rng.IntN(4) == 0 {
			sm.learn(ttl)
		}
	case traced || sm.earlier.TTL != 0:
		// It has moved on, perhaps for another reason, which says nothing about an undo.
		sm.learn(ttl)
	case chance >= 0.3 && !q.dark() && (q.power(was) >= 0.5 || chance >= 0.9) && !sm.othersInvolved() && q.letDown < 0.25 && q.size() > leadFloor:
		// A stale import would answer so too, but is far less likely. A small event can afford to make sure.
		if sm.settleIfSteady(now, f); q.p.uses(learnRates) && q.p.rng.IntN(8) == 0 {
			sm.learn(ttl)
		}
	default:
		sm.trace(ttl)
	}
}

// hasSurer reports whether a likely path has a hop that tells more than the one at which it seems to have stayed.
func (sm *sample) hasSurer(heard route.Addr) bool {
	q := sm.s.q
	surest := sm.before.At(int(q.surest(sm.before)))
	return q.power(surest) > q.power(heard) && (sm.pick.chance > 0.9 || q.failed(surest) && !q.failed(heard))
}

// heardNothing handles a check that no hop answered. That is no proof of a move, but may be good grounds for inferring one.
func (sm *sample) heardNothing(now route.Time, f *shard.Finding) {
	s, d := sm.s, sm.dest
	switch {
	case sm.hushed():
		proven := s.has(d, moved) && !s.unproven.Contains(uint32(sm.pick.pos))
		if sm.settle(now, f, moved); !proven {
			s.hush(d)
		}
		if sm.pick.chance < 0.3 && s.q.p.rng.IntN(4) == 0 {
			sm.learn(0)
		}
	case sm.pick.poll:
	case (sm.pick.chance < 0.9 || s.has(d, stayed)) && !s.q.p.rations(sm.shot.responder):
		sm.trace(0)
	default:
		s.muted.Add(uint32(sm.pick.pos))
		sm.settle(now, f, mute)
	}
}

// hushed reports whether hops that answer freely were all silent, just where the event would make them so.
func (sm *sample) hushed() bool {
	q, p := sm.s.q, sm.s.q.p
	if !q.admits(sm.dest) {
		return false
	}
	if q.dark() {
		return (sm.shot.behindHole || sm.guess.Route.Stop == route.Dark) && sm.pick.chance > 0.01
	}
	// After an undo the old hops run out of replies in their turn.
	if sm.pick.poll || sm.pick.chance < 0.3 || !p.uses(infer) || q.frail() && !q.emptied(sm.before.At(int(sm.shot.ttls[0]))) || !sm.guess.Found || sm.guess.Route.Stop == route.Dark {
		return false
	}
	return !slices.ContainsFunc(sm.shot.ttls[:], func(ttl uint8) bool {
		next := sm.guess.Route.Expect(int(ttl))
		return ttl != 0 && (p.rations(sm.before.At(int(ttl))) || next.Answers() && !p.rations(next))
	})
}

// mayHaveHealed reports whether what showed the path to have moved may have been a passing loop or black hole.
// The hops behind one answer again once routers have converged, on a detour too, so only a trace can show a return.
func (sm *sample) mayHaveHealed(now route.Time) bool {
	q, stop := sm.s.q, sm.guess.Route.Stop
	return stop == route.Loop || q.converging(now) && !q.dark() && (stop.Broken() || !sm.guess.Found)
}

// behindBalancer reports whether the path's packets go different ways before a TTL, so that any reply may come from there.
func (sm *sample) behindBalancer(ttl uint8) bool {
	return sm.pick.chance < 0.9 && slices.ContainsFunc(sm.before.Hops[:min(int(ttl), len(sm.before.Hops))], sm.s.q.p.state.Varies)
}

// weak reports whether finding a hop still in place leaves too much room for a move.
func (sm *sample) weak(ttl uint8) bool {
	slack := float32(0.15)
	if sm.pick.chance > 0.3 {
		slack = 0.05
	}
	return sm.shot.powers[slices.Index(sm.shot.ttls[:], ttl)]+slack < sm.shot.most
}

// othersInvolved reports whether another event may have moved the path.
func (sm *sample) othersInvolved() bool {
	q, v := sm.s.q, sm.s.v
	o := q.p.owner(v, sm.dest)
	return o != nil && o != q || q.eclipsed(v) || slices.ContainsFunc(q.p.inquiries.large, func(o *inquiry) bool {
		return o != q && o.live && o.existing(v) != nil && o.existing(v).likelihood(sm.dest) > 0.05
	})
}

// explains reports whether a reply is one that this event is known to cause.
func (sm *sample) explains(ttl uint8, hop route.Addr) bool {
	q := sm.s.q
	return sm.guess.Found && sm.guess.Route.Expect(int(ttl)) == hop || sm.earlier.TTL == int(ttl) && sm.earlier.Hop == hop ||
		sm.pick.chance >= 0.1 && q.hops[hop].joined > 0 && !q.eclipsed(sm.s.v) && !sm.before.Crosses(hop) && q.power(sm.before.Expect(int(ttl))) >= 0.5
}

func (sm *sample) settle(now route.Time, f *shard.Finding, v verdict) {
	if v < mute && f.Result.Trace == nil && sm.guess.Found && sm.s.has(sm.dest, moved+stayed-v) {
		sm.s.q.distrust(now, path{sm.s.v, sm.dest}, sm.before, sm.guess.Route)
	}
	sm.score(v)
	q, r := sm.s.q, &f.Result
	partial := r.Trace == nil && !q.dark() && q.power(r.Hop) < telling
	sm.s.record(now, sm.dest, v, look{at: r.At, ttl: r.TTL, vague: !sm.explains(r.TTL, r.Hop), partial: partial})
}

// score tells the second stage how a pick turned out.
func (sm *sample) score(v verdict) {
	q, pk := sm.s.q, &sm.pick
	if v >= mute || !pk.graded {
		return
	}
	q.belief.learn(pk.cell, pk.epoch, v)
	if pk.graded = false; v.against(pk.chance) > 0.02 || q.belief.tried&(q.belief.tried-1) == 0 {
		q.touch(q.p.state.Now())
	}
}

// heardAll reports whether a trace that found no change heard from every hop that the event makes paths leave.
// If one was silent, it may have been the detour's.
func heardAll(t *route.Trace, before route.Route, q *inquiry) bool {
	if t == nil || t.Mixed || !heardFrom(t, route.Addr.Answers) {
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

// askAt probes again, at a hop where a move is surer to show.
func (sm *sample) askAt(now route.Time, best uint8) {
	v := sm.s.v
	sm.asked, sm.shot = true, shot{ttls: [3]uint8{best, best}, responder: sm.before.At(int(best)), best: best}
	if len(v.urgent) < maxMismatches && sm.s.q.mayAim(now, pressing, sm.shot.responder) {
		v.urgent = append(v.urgent, task{kind: probe.Check, purpose: probe.Reach, ttls: sm.shot.ttls, job: job{dest: sm.dest, done: sm.checked}})
	}
}

// learn has the path traced for what its route can teach; the verdict does not wait for it.
func (sm *sample) learn(ttl uint8) {
	if s := sm.s; len(s.v.lessons) < maxLessonTraces {
		t := s.q.p.traceTask(sm.dest, ttl, probe.Routes)
		t.via = s.q
		s.v.lessons = append(s.v.lessons, t)
	}
}

// trace has the path traced, and takes the verdict from that.
func (sm *sample) trace(ttl uint8) {
	if v := sm.s.v; len(v.urgent) < maxMismatches/4 {
		v.urgent = append(v.urgent, sm.traceTask(ttl))
	}
}

func (sm *sample) traceTask(ttl uint8) task {
	s, q, p := sm.s, sm.s.q, sm.s.q.p
	t := p.traceTask(sm.dest, ttl, probe.Reach)
	t.via = q
	t.done = func(now route.Time, f *shard.Finding) {
		if f == nil || s.closed {
			return
		}
		is, _ := s.v.Routes.Route(sm.dest, nil)
		switch {
		case q.traced(s.v, sm.dest) && f.Verdict == shard.Confirmed && heardFrom(f.Result.Trace, func(h route.Addr) bool { return !sm.before.Crosses(h) }):
			sm.settle(now, f, moved)
		case q.traced(s.v, sm.dest) || s.claim(now, sm.dest, sm.pick.chance):
			if sm.score(moved); is.Stop.Broken() {
				q.panel.saw(s.v, sm.dest, moved, f.Result.At)
			}
		case p.triage.latest[path{s.v, sm.dest}] != nil && p.triage.latest[path{s.v, sm.dest}].unsteady:
			sm.settle(now, f, mute)
		case !p.same(sm.before, is) && is.Stop != route.Dark:
			sm.settle(now, f, elsewhere)
		case q.dark() && f.Result.Trace.Route.Stop == route.Dark && sm.before.Stop != route.Dark && q.lastHole(sm.before) == len(f.Result.Trace.Route.Hops)-1:
			// The shard takes the loss of nothing but a balancer's hops for no change.
			sm.settle(now, f, moved)
			s.hush(sm.dest)
		case !heardAll(f.Result.Trace, sm.before, q) || is.Stop == route.Dark || s.v.doubts(sm.dest):
			sm.settle(now, f, mute)
		default:
			sm.settle(now, f, stayed)
		}
	}
	return t
}
