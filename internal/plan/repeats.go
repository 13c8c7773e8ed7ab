package plan

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// needs returns how many other paths must have moved. One stale import in fifty is soon taken for another.
func (t *trial) needs() int {
	if t.changes[0].imported {
		return 3
	}
	return 1
}

// spreads reports whether enough other paths have moved. Stale imports that share a detour are neighbours in the tree,
// so a few among many that stayed do not count.
func (t *trial) spreads() bool {
	if t.wide() {
		return t.moved >= t.needs()
	}
	return t.moved-t.foreignMoved >= t.needs()
}

// count notes what became of a sibling, if it goes to another origin AS.
func (t *trial) count(p *Planner, d routeset.Dest, hasMoved bool) {
	switch {
	case p.origins.asOf(d) == p.origins.asOf(t.changes[0].key.Dest):
	case hasMoved:
		t.foreignMoved++
	default:
		t.foreignStayed++
	}
}

// wide reports whether paths to other origin ASes have moved alike.
func (t *trial) wide() bool { return t.foreignMoved > min(t.foreignStayed, 2) }

// size estimates how many of the shard's paths have moved.
func (t *trial) size(p *Planner) int {
	sure := t.drawnMoved
	if !t.wide() {
		sure = max(sure-1, 0)
	}
	return t.moved + sure*p.load(t.zone.Left()[0])/max(t.drawn, 1)
}

// rest lets the routers' rations refill, and then asks a few more times. If the old hop had run out of replies,
// a balancer's two ways would have looked like the new one alone.
func (p *Planner) rest(now route.Time, t *trial) {
	switch {
	case t.waiting > 0:
	case t.resting == 0:
		t.resting = now
	case now.Sub(t.resting) >= time.Second:
		t.rested, t.steady = true, steadyReplies-6
		p.askAgain(t)
	}
}

// askAgain repeats the probe that tells the two routes apart.
func (p *Planner) askAgain(t *trial) {
	ch := t.changes[0]
	if ch.new.Stop == route.Dark && !t.zone.Join.Answers() {
		p.askDark(t)
		return
	}
	ttl := tellingTTL(ch.old, ch.new, t.zone)
	if ttl == 0 {
		// With no hop to tell them by, ask the old one a few times: any reply is a return.
		ttl = uint8(slices.Index(ch.old.Hops, t.zone.Left()[0]) + 1)
	}
	want, weight := ch.new.Expect(int(ttl)), 1
	if !want.Answers() {
		weight = 3
	}
	for range max((steadyReplies-t.steady+weight-1)/weight+1, 4) {
		t.check(ch.v, ch.key.Dest, ttl, func(f *shard.Finding) {
			hop := f.Result.Hop
			t.silences += int(f.Result.Unanswered)
			onNew := hop == want || hop.Answers() && ch.new.Crosses(hop) && hop != ch.old.Expect(int(ttl))
			if !onNew && !hop.Answers() {
				return
			}
			t.repeats = append(t.repeats, repeat{f.Result.At, hop, onNew})
			if t.steady += weight; !onNew {
				t.steady = 0
			}
		})
	}
}

func (t *trial) wavered() bool {
	return slices.ContainsFunc(t.repeats, func(r repeat) bool { return !r.onNew })
}

// flaps counts the first switch of the replies, and each one back to a hop that was heard before.
// Converging routers may pass through several hops, but only a balancer keeps coming back.
func (t *trial) flaps() int {
	slices.SortStableFunc(t.repeats, func(a, b repeat) int { return cmp.Compare(a.at, b.at) })
	n := 0
	for i, r := range t.repeats {
		heard := func(o repeat) bool { return o.hop == r.hop }
		if i > 0 && !heard(t.repeats[i-1]) && (n == 0 || slices.ContainsFunc(t.repeats[:i], heard)) {
			n++
		}
	}
	return n
}

func (p *Planner) balancing(t *trial) {
	ch := t.changes[0]
	hops := slices.Concat(t.zone.Old, t.zone.New)
	for _, r := range t.repeats {
		if !ch.old.Crosses(r.hop) && !ch.new.Crosses(r.hop) {
			hops = append(hops, r.hop)
		}
	}
	p.decisions.Varying = append(p.decisions.Varying, slices.DeleteFunc(hops, func(h route.Addr) bool { return !h.Answers() })...)
	for _, c := range t.changes {
		if c.placed, c.unsteady = true, true; !t.alone {
			p.fate(c.key, shard.Balancing, 0)
		}
	}
	t.changes = t.changes[:1]
}

// distrust has a path that went to and fro tested for a balancer, once for each hop. The watch skips
// the paths that an event reports, so nothing else would notice that the event is made of such flips.
func (q *inquiry) distrust(now route.Time, pa path, prev, next route.Route) {
	zones := q.p.zones(prev, next)
	if len(zones) == 0 || len(zones[0].Left()) == 0 || q.distrusted[zones[0].Left()[0]] || q.turning(now) {
		return
	}
	q.distrusted[zones[0].Left()[0]] = true
	q.p.seekBalancer(now, &change{v: pa.v, key: shard.ChangeKey{VP: pa.v.Name, Dest: pa.dest}, old: prev, new: next})
}

// noteOthers follows up the TTLs at which a trace heard several routers. So does one that runs while routers converge,
// and a hop that is wrongly taken for a balancer hides real changes. So that TTL is asked again, and must keep switching.
func (p *Planner) noteOthers(v *vantage, d routeset.Dest, trace *route.Trace) {
	for i, detail := range trace.Details {
		if len(detail.Others) == 0 || p.state.Varies(detail.Others[0]) || !p.triage.variedBefore(trace.At, trace.Route.Hops[i], detail.Others[0]) {
			continue
		}
		t := &trial{}
		for range steadyReplies {
			t.check(v, d, uint8(i+1), func(f *shard.Finding) {
				if f.Result.Hop.Answers() {
					t.repeats = append(t.repeats, repeat{at: f.Result.At, hop: f.Result.Hop})
				}
				if t.waiting > 0 || t.flaps() < steadyReplies/4 {
					return
				}
				for _, r := range t.repeats {
					p.decisions.Varying = append(p.decisions.Varying, r.hop)
				}
			})
		}
	}
}

// variedBefore reports whether two hops were last seen to take turns some seconds ago, and so are worth asking again.
func (t *triage) variedBefore(at route.Time, a, b route.Addr) bool {
	if b.Compare(a) < 0 {
		a = b
	}
	last, seen := t.varied[a]
	if seen && at.Sub(last) < 3*time.Second {
		return false
	}
	if t.varied == nil {
		t.varied = map[route.Addr]route.Time{}
	}
	t.varied[a] = at
	return seen
}
