package site

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// auditsPerSecond of a site's verifying checks, in all shards, are fair samples too.
const auditsPerSecond = 400

// SampleLanes adds the samples, the checks that verify, and the traces for lessons.
func (a *Holding) SampleLanes(now route.Time, lanes []spend.Lane) []spend.Lane {
	parts := a.parts
	if a.calm {
		parts = nil
	}
	a.calm = true
	for _, t := range parts {
		if !t.resting && len(t.picks)+len(t.referred) > 0 {
			u := pace.Idle
			if len(t.picks) > 0 && t.presses() {
				a.v.Press(now, t.isBacklog(now), float64(t.picks[0].worth)*t.yield.perProbe())
				u = pace.Pressing
			}
			lanes = append(lanes, spend.Samples(t.sampleWorth, func() (spend.Task, bool) { return t.nextSample(now, u) }))
		}
	}
	a.testSwaps(now)
	for _, t := range parts {
		if t.resting {
			continue
		}
		learning := len(t.unclear) > 0 || len(t.q.tells.all) < enoughLessons && now.Sub(t.q.Seen) < term.Converging && t.q.Cell.Wide()
		t.resting = !learning && t.idle >= len(t.Dests) && len(t.picks)+len(t.referred) == 0
		a.calm = a.calm && t.resting
		if t.idle < len(t.Dests) && t.q.assessed != 0 && !t.e.p.Behind(now) {
			weight := float64(spend.VerifyWeight)
			if t.q.model.Hashed() {
				weight = spend.LearnWeight
			} else if a.v.IsPressed(now) {
				weight /= 8
			}
			if t.q.Dark {
				weight *= 2 * spend.PerTrace
			}
			next := func() (spend.Task, bool) { return t.nextVerification(now) }
			// A part that can be verified within two minutes is, and so is one that nothing else can settle.
			if !t.q.model.Hashed() && (len(t.Dests) > 90*a.v.Budget() || now.Sub(t.q.Seen) > term.Pursuit || a.v.IsPressed(now) && len(t.Dests) > 2*a.v.Budget()) {
				next = a.v.Rest(now, next)
			}
			lanes = append(lanes, spend.Lane{Weight: weight, Next: next})
		}
		if learning {
			next := a.v.ForLessons(now, func() (spend.Task, bool) { return t.nextLesson(now) })
			lane := spend.Lane{Weight: spend.SuspectWeight * spend.PerTrace, Next: next}
			if len(t.q.tells.all) >= fewLessons {
				lane.Next = a.v.Rest(now, next)
			} else if t.isBacklog(now) {
				lane = spend.Samples(func() float64 { return 1 }, next) // they open other TTLs to its samples
			}
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// needsProbe reports whether a member should have a probe of its own, now that samples have done what they can.
func (t *Part) needsProbe(i int32) bool {
	g, m := t.group(i), t.marks[i]
	if t.q.Dark && (m == dark || m < silent && g.standing == inferredMoved) {
		return true
	}
	return m < silent && (g.standing == inferredMoved || t.probesAll() || g.chance >= doubtAt/4 && t.probesPossible())
}

// probesAll reports whether it has so few paths that they are quicker to probe than to reason about.
func (t *Part) probesAll() bool {
	return len(t.Dests) <= t.v.Budget()/4 || len(t.Dests) <= 8*t.v.Budget() && len(t.picks) == 0 && t.q.assessed.Sub(t.q.Seen) > term.Converging/4 && t.q.model.Rate() > doubtAt/4
}

// probesPossible reports whether samples can do no more for the paths that may well have moved.
func (t *Part) probesPossible() bool { return len(t.picks) == 0 || t.q.model.Hashed() }

// needsNone reports whether its last assessment has left no member that could need a probe now. It says nothing once one has been opened again.
func (t *Part) needsNone() bool {
	return t.counted && !t.q.Dark && t.inferred == 0 && (t.possible == 0 || !t.probesPossible()) && !t.probesAll()
}

func (t *Part) nextVerification(now route.Time) (spend.Task, bool) {
	if !t.verifying.allows(now, routineWork) {
		return spend.Task{}, false
	}
	if t.needsNone() {
		if t.possible == 0 {
			t.idle = len(t.Dests)
		}
		return spend.Task{}, false
	}
	q := t.q
	// The paths in doubt come before those that are reported already.
	doubting := t.doubts > 0 && !t.Unsure.IsEmpty() && (q.model.Hashed() || t.Unsure.GetCardinality() > t.Mute.GetCardinality())
	if doubting {
		if job, ok := t.verifyDoubt(now); ok {
			return job, true
		}
	}
	for steps, refused := 0, 0; steps < 512 && refused < spend.Refusals && t.idle < len(t.Dests) && t.verifying.allows(now, routineWork); steps++ {
		t.cursor = (t.cursor + t.stride) % len(t.Dests)
		i := int32(t.cursor)
		if len(t.heavy) > 0 && q.assessed.Sub(q.Seen) > time.Second {
			i = t.heavy[0]
		}
		if !t.needsProbe(i) || !t.v.Wanted(t.Dests[i]) {
			if t.idle++; t.group(i).standing == inDoubt && t.marks[i] < silent && len(t.picks) > 0 {
				t.idle = 0
			}
			if len(t.heavy) > 0 && i == t.heavy[0] {
				t.heavy, t.idle = t.heavy[1:], 0
			}
			continue
		}
		if t.idle = 0; doubting && t.group(i).standing == inferredMoved && steps%16 != 15 || t.v.IsBusy(t.Dests[i]) {
			if len(t.heavy) > 0 && i == t.heavy[0] {
				t.heavy = t.heavy[1:]
			}
			continue
		}
		job, ok := t.verify(now, i)
		if t.verifying.note(now, routineWork, ok); ok {
			return job, true
		}
		refused++
	}
	return spend.Task{}, false
}

// verifyDoubt draws one of the paths in doubt, if they are so few that going round all members would seldom meet one.
func (t *Part) verifyDoubt(now route.Time) (spend.Task, bool) {
	const few, draws = 16, 3
	if !t.probesPossible() || few*t.Unsure.GetCardinality() > uint64(len(t.Dests)) {
		return spend.Task{}, false
	}
	for range draws {
		if i, _ := t.find(term.Some(t.e.p.rng, &t.Unsure)); t.needsProbe(i) && t.v.MayProbe(t.Dests[i]) {
			job, ok := t.verify(now, i)
			t.verifying.note(now, routineWork, ok)
			return job, ok
		}
	}
	return spend.Task{}, false
}

func (t *Part) verify(now route.Time, i int32) (spend.Task, bool) {
	q, g := t.q, t.group(i)
	if q.Dark && (t.marks[i] == dark || g.standing == inferredMoved) && (g.tried || t.marks[i] == dark) {
		return t.trace(now, i, pace.Idle, probe.Verify)
	}
	aim := toLearn
	// A sample is fair only if a stay would have shown, and whether it counts is settled before the reply is known.
	fair := (!g.tried || t.e.p.rng.IntN(32) == 0) && spend.Allow(&q.audited, now, auditsPerSecond*q.share()+2)
	if g.standing == inferredMoved && !fair {
		aim = toVerify
	}
	if aim == toVerify && t.e.large() {
		// Until traces have shown the detour, nobody can say where its checks would end.
		if len(q.tells.all) < fewLessons && now.Sub(q.Seen) < term.Converging/8 {
			return spend.Task{}, false
		}
		if x, aimed := t.aimByRoute(now, i); x != nil {
			return x.task(probe.Verify, false, nil), true
		} else if aimed {
			return spend.Task{}, false
		}
	}
	x, ok := t.ask(now, i, aim, pace.Idle)
	if !ok {
		return spend.Task{}, false
	}
	return x.task(probe.Verify, fair, nil), true
}

// trace remaps a member around the site's hop.
func (t *Part) trace(now route.Time, i int32, u pace.Urgency, purpose probe.Purpose) (spend.Task, bool) {
	q, p, ttl := t.q, t.e.p, int(t.group(i).ttl)
	booking := spend.Booking{Forecast: &t.e.traces}
	if u < pace.Urgent && !p.spend.Fits(now, u, booking) {
		return spend.Task{}, false
	}
	r, _ := t.v.Routes.Route(t.Dests[i], p.scratch.was[:0])
	hops := p.scratch.guess[:0]
	for k := -nearest - 2; k < offsets && k < -nearest+4; k++ {
		if at := ttl + nearest + k; k < -nearest || q.Cell.Past && at == ttl {
			hops = append(hops, r.At(at))
		} else if len(q.tells.all) > 0 {
			hops = append(hops, q.tells.responder(q.tells.all[p.rng.IntN(len(q.tells.all))], r, at, k))
		}
	}
	// A remap asks the hops at the edge of a change twice.
	if !p.spend.Book(now, u, q.rate()/2, hops...) {
		return spend.Task{}, false
	}
	guessed := q.model.Source(t.group(i).row) == predicted
	if r.At(ttl) != q.Cell.Hop || t.Foreign(t.Dests[i]) {
		ttl = 0
	}
	job := spend.TraceTask(t.Dests[i], ttl, purpose)
	job.Booking = booking
	job.Done = func(now route.Time, f *shard.Finding) {
		switch {
		case f == nil || t.lapsed() || t.marks[i] == traced:
		case guessed && t.marks[i].open() && f.Verdict == shard.Confirmed && t.mayGoHome(i):
			t.set(i, silent)
		case guessed && t.marks[i].open():
			// Its route before was never measured. It is taken to have crossed the hop if it now goes the way of those that did.
			m := stayed
			if slices.ContainsFunc(f.Result.Trace.Route.Hops, func(h route.Addr) bool { return 2*q.tells.joined[h] > q.tells.traces }) {
				m = checked
			}
			t.record(now, i, f.Result.At, m, true)
		case f.Verdict == shard.Confirmed && q.Cell.Holds(f.Result.Trace.Route) && t.marks[i] != checked && !t.e.Ebbing(now):
			t.set(i, retry)
			if details := f.Result.Trace.Details; len(details) >= int(t.group(i).ttl) && !details[t.group(i).ttl-1].Carried {
				t.record(now, i, f.Result.At, stayed, false)
			}
		case t.marks[i] == dark:
			t.set(i, checked) // it is not traced again and again
		case t.marks[i].open():
			t.set(i, silent)
		}
	}
	return job, true
}

// nextLesson traces a member whose checks told nothing, or else a moved one, while the site has few traces.
func (t *Part) nextLesson(now route.Time) (spend.Task, bool) {
	q, p := t.q, t.e.p
	for len(t.unclear) > 0 {
		i := t.unclear[0]
		if t.marks[i] != silent || !t.v.MayProbe(t.Dests[i]) || t.group(i).standing == inferredMoved && len(t.unclear) > 8 {
			term.Pop(&t.unclear)
			continue
		}
		job, ok := t.trace(now, i, pace.Pressing, probe.Verify)
		if ok {
			term.Pop(&t.unclear)
		}
		return job, ok
	}
	if len(q.tells.all) >= enoughLessons || t.Moved.IsEmpty() || q.taught > now {
		return spend.Task{}, false
	}
	if i, ok := t.find(term.Some(p.rng, &t.Moved)); ok && t.marks[i] != traced && t.v.MayProbe(t.Dests[i]) && !t.Foreign(t.Dests[i]) {
		// The first few traces open other TTLs to the samples. The rest can wait.
		spend.Allow(&q.taught, now, min(enoughLessons/3*q.share()+0.3, float64(t.v.Budget()*len(p.scene.Vantages()))/float64(20+8*len(q.tells.all))))
		return t.trace(now, i, pace.Urgent, probe.Verify)
	}
	return spend.Task{}, false
}
