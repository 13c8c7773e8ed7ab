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
	if t.outvoted && (t.drawnMoved < 3 || t.drawnMoved < t.drawn) {
		return false
	}
	if t.hushed() && t.rounds > 1 && t.moved-t.foreignMoved < 2*t.needs()+t.kinStayed {
		return false
	}
	if t.wide() {
		return t.moved >= t.needs()
	}
	return t.moved-t.foreignMoved >= t.needs()
}

// count notes what became of a sibling, if it goes to another origin AS.
func (t *trial) count(p *Planner, d routeset.Dest, hasMoved bool) {
	switch {
	case p.origins.asOf(d) == p.origins.asOf(t.changes[0].key.Dest):
		if !hasMoved {
			t.kinStayed++
		}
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

// If a balancer's old hop has run out of replies, only the new one is heard, with silence in between. A new hop that
// has run out is silent for the rest of its second instead. So silence among replies counts against a trial, and
// silence alone does not.
const (
	silenceWeight = 3
	// shortRound is few enough probes to fit in a small ration, and to tell those two apart.
	shortRound = 6
	// maxSilences ends a trial, since asking on would only keep the routers silent.
	maxSilences = 4 * steadyReplies
)

// proven reports whether the path keeps to its new route, even if the rest of a round goes unanswered.
func (t *trial) proven() bool {
	return (t.steady >= steadyReplies+silenceWeight*t.repeating || t.swamped) && !t.wavered() && !t.recanted
}

// noteSwamped lets other paths stand in for the repeats, if the new hop is so short of replies that whole rounds go
// unanswered. So it is on the detour of a large failure, whose old hop then answers for no path at all.
func (p *Planner) noteSwamped(t *trial) {
	if t.voids > 1 && 2*t.voids > t.muffled && t.stayed == 0 && len(t.tells) > 0 {
		old := t.first().was
		id, _ := p.table.HopID(old)
		t.swamped = t.swamped || p.links.wasSeen(id) && int(p.bucketOf(old).deserted)+len(t.repeats) >= steadyReplies
	}
}

// tell is a TTL that tells two routes apart, with the hop of each.
type tell struct {
	ttl     uint8
	was, is route.Addr
}

// tellsOf returns those of a zone: the first, and then from the far end.
// The last is often one router on both sides, so that its ration favours neither.
func tellsOf(ch *change, z route.Zone) (tells []tell) {
	first := int(tellingTTL(ch.old, ch.new, z))
	add := func(ttl int) {
		if was, is := ch.old.Expect(ttl), ch.new.Expect(ttl); was != is && was.Answers() && is.Answers() {
			tells = append(tells, tell{uint8(ttl), was, is})
		}
	}
	if first == 0 {
		return nil
	}
	add(first)
	for ttl := z.OldAt + max(len(z.Old), len(z.New)) + 1; ttl > first; ttl-- {
		add(ttl)
	}
	return tells
}

// askAgain repeats a probe that tells the two routes apart. After silence it tries another TTL.
func (p *Planner) askAgain(t *trial) {
	switch {
	case t.dark():
		p.askDark(t)
	case len(t.tells) == 0:
		p.askOldHop(t)
	default:
		t.askRound(t.tells[t.muffled%len(t.tells)])
	}
}

// askSoon does so once the routers' rations have had time to refill.
func (p *Planner) askSoon(now route.Time, t *trial) {
	if t.muffled == t.rested || t.muffled < len(t.tells) || now.Sub(t.lastAsked) >= time.Second {
		t.rested, t.lastAsked = t.muffled, now
		p.askAgain(t)
	}
}

func (t *trial) askRound(at tell) {
	ch, n := t.changes[0], max(steadyReplies-t.steady+1, 4)
	if t.muffled >= len(t.tells) || t.alone {
		n = min(n, shortRound)
	}
	asked, heard, silent := n, 0, 0
	t.repeating += n
	for range n {
		t.ask(ch.v, ch.key.Dest, [3]uint8{at.ttl}, at.is, func(f *shard.Finding) {
			if f == nil || !f.Result.Hop.Answers() {
				silent++
			} else if hop := f.Result.Hop; at == t.tells[0] || hop == at.was || hop == at.is {
				// Further on, a stranger is a balancer on the new route.
				heard, t.repeating = heard+1, t.repeating-1
				t.heard(repeat{f.Result.At, at.ttl, hop, hop == at.is || ch.new.Crosses(hop) && hop != at.was}, 1)
			}
			if n--; n > 0 {
				return
			}
			if t.repeating -= asked - heard; heard > 0 {
				// A ration may end in mid-round, so one round can do little harm to those before.
				t.steady = max(t.steady-min(silenceWeight*silent, heard+2), 0)
			} else {
				t.voids++
			}
			if t.silences += silent; 4*silent > heard {
				t.muffled++
			}
		})
	}
}

// askOldHop is for two routes that no hop tells apart. The old one is asked a few times, and any reply is a return.
func (p *Planner) askOldHop(t *trial) {
	const tries = 3
	ch, old := t.changes[0], t.zone.Left()[0]
	ttl := uint8(slices.Index(ch.old.Hops, old) + 1)
	want := ch.new.Expect(int(ttl))
	if !want.Answers() && p.rations(old) {
		t.silences = maxSilences
		return
	}
	for range max((steadyReplies-t.steady)/tries+1, 4) {
		t.check(ch.v, ch.key.Dest, ttl, func(f *shard.Finding) {
			hop := f.Result.Hop
			if onNew := hop == want || hop.Answers() && ch.new.Crosses(hop) && hop != old; onNew || hop.Answers() {
				t.heard(repeat{f.Result.At, ttl, hop, onNew}, max(int(f.Result.Unanswered), 1))
			}
		})
	}
}

func (t *trial) heard(r repeat, weight int) {
	t.repeats = append(t.repeats, r)
	if t.steady += weight; !r.onNew {
		t.steady = 0
	}
}

func (t *trial) wavered() bool {
	return slices.ContainsFunc(t.repeats, func(r repeat) bool { return !r.onNew })
}

// flaps counts the first switch of the replies, and each one back to a hop that was heard before.
// Converging routers may pass through several hops, but only a balancer keeps coming back.
func (t *trial) flaps() int {
	slices.SortStableFunc(t.repeats, func(a, b repeat) int { return cmp.Or(cmp.Compare(a.ttl, b.ttl), cmp.Compare(a.at, b.at)) })
	n, from := 0, 0
	for i, r := range t.repeats {
		heard := func(o repeat) bool { return o.hop == r.hop }
		if r.ttl != t.repeats[from].ttl {
			from = i
		}
		if i > from && !heard(t.repeats[i-1]) && (n == 0 || slices.ContainsFunc(t.repeats[from:i], heard)) {
			n++
		}
	}
	return n
}

// passBalancer moves a trial on to another TTL if its replies keep switching, but never back to the old route.
// That is a balancer at the start of the new one, and the path may have moved all the same.
func (p *Planner) passBalancer(t *trial) {
	old := func(r repeat) bool { return t.changes[0].old.Crosses(r.hop) }
	if t.over || t.waiting > 0 || len(t.tells) < 2 || t.passed || t.flaps() < balancerFlaps || slices.ContainsFunc(t.repeats, old) {
		return
	}
	for _, r := range t.repeats {
		p.decisions.Varying = append(p.decisions.Varying, r.hop)
	}
	t.passed, t.tells, t.repeats, t.steady = true, t.tells[1:], nil, steadyReplies/2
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
		if c.unsteady = true; !t.alone {
			c.placed = true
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
		if len(detail.Others) == 0 || p.state.Varies(detail.Others[0]) || !p.triage.dueToVary(trace.At, trace.Route.Hops[i], detail.Others[0]) {
			continue
		}
		p.askOthers(&trial{}, path{v, d}, uint8(i+1))
	}
}

// askOthers asks a few at a time, since a router that is short of replies shows nothing however often it is asked.
func (p *Planner) askOthers(t *trial, pa path, ttl uint8) {
	for range shortRound {
		t.ask(pa.v, pa.dest, [3]uint8{ttl}, route.Silent, func(f *shard.Finding) {
			if f != nil && f.Result.Hop.Answers() {
				t.repeats = append(t.repeats, repeat{at: f.Result.At, hop: f.Result.Hop})
			} else {
				t.silences++
			}
			switch {
			case t.waiting > 0:
			case t.flaps() >= steadyReplies/4:
				for _, r := range t.repeats {
					p.decisions.Varying = append(p.decisions.Varying, r.hop)
				}
			case len(t.repeats) < steadyReplies && t.silences < shortRound:
				p.askOthers(t, pa, ttl)
			}
		})
	}
}

// dueToVary reports whether two hops that took turns have not been asked about for some seconds.
func (t *triage) dueToVary(at route.Time, a, b route.Addr) bool {
	if b.Compare(a) < 0 {
		a = b
	}
	if last, seen := t.varied[a]; seen && at.Sub(last) < 3*time.Second {
		return false
	}
	if t.varied == nil {
		t.varied = map[route.Addr]route.Time{}
	}
	t.varied[a] = at
	return true
}
