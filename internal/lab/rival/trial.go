package rival

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A trial checks firstSiblings other paths, and if any has changed, moreSiblings. It passes at neededHits,
	// where one that took the same detour counts twice.
	firstSiblings, moreSiblings, neededHits = 4, 8, 6
	// neighbours is how many destinations on either side of a path's own may be its siblings.
	neighbours = 12
	// An imported route is taken to be stale if its new side is stored rare times as often as its old.
	rare = 3
	// repeats is how often it asks the changed hop again. A balancer of two passes once in a thousand.
	repeats = 10
	// trialLife leaves time to give every change its fate before the ledger's deadline.
	trialLife = 15 * time.Second
	// stepLife is how long a trial waits for checks, some of which may be at a vantage point that has just gone.
	stepLife = 5 * time.Second
)

// trial finds out whether a change zone has moved other paths too. Most are only stale imports.
type trial struct {
	zone
	v *vantage
	// sampled is when it last asked for checks.
	began, sampled route.Time
	// of is set if it leaves a lead of an event by an unknown detour. Then it only has to be no balancer's doing.
	of *inquiry
	// changes holds the first, and those that left the same hops while it ran.
	changes []*shard.Change
	// waiting counts its checks under way, and tried the siblings that it has had checked.
	waiting, tried, hits int
	// gone counts the siblings that had been traced off the zone already.
	gone     int
	siblings []path
	second   bool
	// witnesses are the first path and the siblings that seem to have changed.
	witnesses []witness
	// varying holds the hops that answered the same repeats, and sawOld says that an old hop answered any.
	varying []route.Addr
	sawOld  bool
	// passed is set once it has been sent to the pool.
	passed bool
}

// witness is a path that has left the hop at a TTL.
type witness struct {
	path
	ttl int
	hop route.Addr
}

type path struct {
	v    *vantage
	dest routeset.Dest
}

// judge gives a change its fate, or a trial.
func (p *planner) judge(c *shard.Change) {
	v := p.vantage(p.state.VP(c.Key.VP))
	if !c.OldImported {
		v.noteChanged(c.Key.Dest)
	}
	var unexplained []zone
	fate := shard.Fate{Change: c.Key}
	for _, z := range c.Zones {
		own := zoneOf(z)
		if q := p.returnedFrom(v, c, own); q != nil {
			fate.Kind, fate.Event = shard.Undo, q.ID
		} else if q := p.explains(own); q != nil {
			fate.Kind, fate.Event = shard.InEvent, q.ID
			if p.fansOut && !q.reports(p, v, c.Key.Dest) {
				p.traceWhole(q, v, c.Key.Dest)
			}
			p.found(q, v, c.Key.Dest)
			p.extend(q, own)
			q.noteDetour(c, z)
		} else if len(own.Left) > 0 {
			unexplained = append(unexplained, own)
		}
	}
	switch {
	case fate.Kind != shard.NoFate:
		p.decisions.Fates = append(p.decisions.Fates, fate)
	case len(unexplained) == 0 || p.now.Sub(c.Key.At) > trialLife:
		p.dismiss(c, shard.NotSpreading)
	default:
		p.try(v, c, unexplained[0])
	}
}

func (p *planner) dismiss(c *shard.Change, kind shard.FateKind) {
	if kind == shard.NotSpreading && c.OldImported {
		kind = shard.Correction
	}
	p.decisions.Fates = append(p.decisions.Fates, shard.Fate{Change: c.Key, Kind: kind})
}

func (p *planner) try(v *vantage, c *shard.Change, z zone) {
	for _, hop := range z.Left {
		if t := p.trialAt[hop]; t != nil {
			t.changes = append(t.changes, c)
			return
		}
	}
	t := &trial{zone: z, v: v, began: p.now, changes: []*shard.Change{c}}
	ttl := aim(c.Old, z.Left)
	t.of, t.witnesses = p.owner(z), []witness{{path{v, c.Key.Dest}, ttl, c.Old.At(ttl)}}
	already := p.findSiblings(t, path{v, c.Key.Dest})
	if n := len(t.siblings) + t.gone; n < 2 && t.of == nil || c.OldImported && already > rare*n {
		p.dismiss(c, shard.NotSpreading)
		return
	}
	for _, hop := range z.Left {
		p.trialAt[hop] = t
	}
	p.trials = append(p.trials, t)
	if t.of == nil {
		p.sample(t, firstSiblings)
	} else {
		p.repeat(t)
	}
}

// findSiblings looks at the paths to the same destination and, from the same place, to the nearest addresses. It keeps those
// that cross the zone's old side or have just left it, and returns how many were stored as taking its new side all along.
func (p *planner) findSiblings(t *trial, first path) (already int) {
	z, lately := t.zone, p.departed[t.Left[0]]
	lately = lately[sort.Search(len(lately), func(i int) bool { return p.now.Sub(lately[i].at) < trialLife }):]
	var all []path
	for _, v := range p.vantages {
		all = append(all, path{v, first.dest})
	}
	for d := max(int(first.dest)-neighbours, 0); d < min(int(first.dest)+neighbours+1, p.state.Table().Dests()); d++ {
		all = append(all, path{first.v, routeset.Dest(d)})
	}
	for _, i := range p.random.Perm(len(all)) {
		switch r := p.stored(all[i].v, all[i].dest); {
		case all[i] == first:
		case overlap(r.Hops, z.Left) && !all[i].v.offline:
			t.siblings = append(t.siblings, all[i])
		case slices.ContainsFunc(lately, func(d departure) bool { return d.path == all[i] }):
			t.gone, t.hits = t.gone+1, t.hits+2
		case r.Crosses(z.Branch) && overlap(r.Hops, z.Joined):
			already++
		}
	}
	return already
}

// sample checks up to n more siblings.
func (p *planner) sample(t *trial, n int) {
	for t.sampled = p.now; n > 0 && t.tried < len(t.siblings); n, t.tried = n-1, t.tried+1 {
		next := t.siblings[t.tried]
		r := p.stored(next.v, next.dest)
		if ttl := aim(r, t.Left); ttl > 0 {
			p.checkSibling(t, witness{next, ttl, r.At(ttl)}, check(next.dest, r, ttl, probe.Triage))
		}
	}
}

func (p *planner) checkSibling(t *trial, w witness, c task) {
	v := w.v
	t.waiting++
	c.then = func(f *shard.Finding) {
		alike := f != nil && f.Verdict == shard.Mismatch && slices.Contains(t.Joined, f.Result.Hop)
		if f != nil && f.Verdict == shard.Mismatch {
			t.witnesses = append(t.witnesses, w)
		}
		if alike {
			t.hits += 2
		}
		if alike || f == nil || f.Verdict == shard.Confirmed {
			t.waiting--
			return
		}
		trace := following(f, probe.Triage)
		trace.then = func(f *shard.Finding) {
			if t.waiting--; f != nil && f.Change != nil {
				t.hits += t.likeness(f.Change.Zones)
			}
		}
		p.trace(v, &v.first, trace)
	}
	v.first = append(v.first, c)
}

func (t *trial) likeness(zones []route.Zone) int {
	i := slices.IndexFunc(zones, func(z route.Zone) bool { return overlap(z.Left(), t.Left) })
	switch {
	case i < 0:
		return 0
	case slices.Equal(zones[i].Joined(), t.Joined):
		return 2
	}
	return 1
}

// repeat asks again and again for an old hop, on the first path and on a sibling that seemed to have changed.
// A router that balances packet by packet gives several answers, and a hop that was only silent comes back.
func (p *planner) repeat(t *trial) {
	t.sampled = p.now
	for _, w := range t.witnesses[:min(len(t.witnesses), 2)] {
		first := route.Silent
		for range repeats {
			t.waiting++
			w.v.first = append(w.v.first, task{dest: w.dest, purpose: probe.Triage, ttls: [3]uint8{uint8(w.ttl)}, then: func(f *shard.Finding) {
				if t.waiting--; f == nil || !f.Result.Hop.Answers() {
					return
				}
				first, t.sawOld = cmp.Or(first, f.Result.Hop), t.sawOld || f.Result.Hop == w.hop
				if f.Result.Hop != first {
					t.varying = append(t.varying, first, f.Result.Hop)
				}
			}})
		}
	}
}

func (p *planner) endTrials() {
	p.trials = slices.DeleteFunc(p.trials, func(t *trial) bool {
		over := p.advance(t)
		for i := 0; over && i < len(t.Left); i++ {
			delete(p.trialAt, t.Left[i])
		}
		return over
	})
}

// advance reports whether a trial is over.
func (p *planner) advance(t *trial) bool {
	fate := shard.NotSpreading
	switch {
	case p.explains(t.zone) != nil:
		p.unjudged = append(p.unjudged, t.changes...)
		return true
	case p.now.Sub(t.began) > trialLife:
	case t.of == nil && !t.passed && p.reversesAny(t.zone): // the paths that return would pass for its siblings
	case t.waiting > 0 && p.now.Sub(t.sampled) < stepLife || t.passed:
		return false
	case len(t.varying) > 0:
		fate = shard.Balancing
		p.decisions.Varying = slices.Concat(p.decisions.Varying, t.varying)
	case t.of != nil && !t.sawOld:
		p.report.Sightings, t.passed = append(p.report.Sightings, sighting{zone: t.zone, Of: t.of.ID}), true
		t.of.noteJoined(t.zone)
		return false
	case t.hits > 0 && !t.second:
		t.second = true
		p.sample(t, moreSiblings)
		p.repeat(t)
		return false
	case t.of == nil && t.hits >= min(neededHits, 2*(t.tried+t.gone)) && !t.sawOld:
		c := t.changes[0]
		t.passed, t.Tried = true, true
		p.report.Sightings = append(p.report.Sightings, sighting{zone: t.zone, Example: event.Sighting{
			VP: c.Key.VP, Dest: p.state.Table().Addr(c.Key.Dest), At: c.Key.At, Old: c.Old, New: c.New,
		}})
		return false
	}
	for _, c := range t.changes {
		p.dismiss(c, fate)
	}
	return true
}
