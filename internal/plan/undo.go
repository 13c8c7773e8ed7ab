package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

const (
	panelSize = 24
	recruits  = 3
	// After a path returns anywhere, every shard polls its whole panel each pollEvery, for stirFor.
	pollEvery = time.Second
	stirFor   = 5 * time.Second
)

// panel is a random sample of the moved paths that is probed again and again to notice the undo.
// It keeps the members that have returned, so its count is the share of the event that is undone.
type panel struct {
	members []*member
	// drawn holds the reported paths that were last picked at random, until they have been probed.
	drawn []path
	// lately counts those that were found back, among about the last five.
	lately float32
	paths  int
	// polled is when all were last polled.
	polled, next route.Time
	// stirred is when a moved path was last seen back, and away when one was last seen not to be.
	stirred, away route.Time
}

type member struct {
	v       *vantage
	dest    routeset.Dest
	verdict verdict
	at      route.Time
	// misses counts the polls since the last that told anything.
	misses int
}

// A member is traced after checksPerTrace polls that told nothing, and no longer counts after maxPollMisses.
const (
	checksPerTrace = 2
	maxPollMisses  = 6
)

// saw takes in a verdict on a path, whatever it was probed for.
func (pn *panel) saw(v *vantage, d routeset.Dest, is verdict, at route.Time) {
	if is == moved {
		pn.away = max(pn.away, at)
	}
	if i := slices.Index(pn.drawn, path{v, d}); i >= 0 {
		pn.drawn = slices.Delete(pn.drawn, i, i+1)
		pn.admit(&member{v: v, dest: d, verdict: is, at: at})
	}
	for _, m := range pn.members {
		if m.dest == d && m.v == v && at >= m.at {
			m.verdict, m.at, m.misses = is, at, 0
		}
	}
}

// offer takes a path that has been seen to move, if there is room. The search dwells on odd paths, some of which
// have moved for other reasons and will not return with the rest.
func (pn *panel) offer(v *vantage, d routeset.Dest) {
	if len(pn.members) < panelSize && !pn.has(v, d) {
		pn.members = append(pn.members, &member{v: v, dest: d})
	}
}

// admit puts a fairly drawn path in place of the oldest member. One that is found back joins too, since the undo may have
// come while the shard had no leader. But it may also have been inferred wrongly, so it takes several to stir the panel.
func (pn *panel) admit(m *member) {
	if pn.lately *= 0.8; m.verdict == stayed {
		pn.lately++
	}
	if !pn.has(m.v, m.dest) && (m.verdict == moved || pn.lately > 3) {
		pn.members = append(pn.members[max(len(pn.members)+1-panelSize, 0):], m)
	}
	if m.verdict == stayed && pn.lately > 3 {
		pn.stirred = max(pn.stirred, m.at)
	}
}

func (pn *panel) has(v *vantage, d routeset.Dest) bool {
	return slices.ContainsFunc(pn.members, func(m *member) bool { return m.v == v && m.dest == d })
}

// count returns how many members are back and away, while the whole panel is being polled.
// One that has not been heard of yet counts as away.
func (pn *panel) count(now route.Time) (back, away int) {
	if now.Sub(pn.polled) > 3*pollEvery {
		return 0, 0
	}
	for _, m := range pn.members {
		switch {
		case m.verdict == stayed:
			back++
		case m.misses < maxPollMisses && !m.v.offline:
			away++
		}
	}
	return back, away
}

func (q *inquiry) stirring(now route.Time) bool {
	return now.Sub(max(q.panel.stirred, q.event.Stirred)) < stirFor
}

// turning reports whether an undo seems to be under way, with its own passing routes.
func (q *inquiry) turning(now route.Time) bool {
	back, _ := q.panel.count(now)
	return q.stirring(now) && back >= 2
}

// ebbing reports whether so many paths have returned that only the panel is worth probing.
func (q *inquiry) ebbing(now route.Time) bool {
	back, away := q.panel.count(now)
	return q.stirring(now) && !q.converging(now) && back >= 3 && back > away/2
}

// outlasted reports whether the event has been seen to go on after a time, so that what stayed then was no sign of its undo.
func (q *inquiry) outlasted(now, at route.Time) bool {
	switch since := now.Sub(at); {
	case since > 6*stirFor:
		return true
	case now < q.horizon() && q.panel.away.Sub(at) > pollEvery/2 && q.hasEmptyLead():
		// The paths that return meanwhile were only caught in loops while routers converged.
		return true
	case q.turning(now) && !q.converging(now), q.stirring(now) && since < stirFor:
		return false
	}
	return q.panel.away.Sub(at) > pollEvery
}

func (q *inquiry) watchForUndo(now route.Time) {
	pn := &q.panel
	back, away := pn.count(now)
	// Once many are back it is watched to the end, however long the last routers take.
	stirring := q.stirring(now) || back > away/2 && now.Sub(max(pn.stirred, q.event.Stirred)) < 4*stirFor
	if stirring {
		pn.next = min(pn.next, now.Add(pollEvery))
	}
	if now < pn.next || len(pn.members) == 0 && pn.paths == 0 {
		return
	}
	if stirring {
		pn.polled, pn.next = now, now.Add(pollEvery)
		if now > q.horizon() {
			q.recruit(now, true)
		}
		for _, m := range pn.members {
			if m.verdict != stayed || now.Sub(m.at) >= 2*pollEvery {
				q.poll(now, m)
			}
		}
		return
	}
	// Members that came back while the others stayed away were never really part of it.
	pn.members = slices.DeleteFunc(pn.members, func(m *member) bool { return m.verdict == stayed || m.v.offline })
	every := min(max(now.Sub(q.event.Began)/60, time.Second), 15*time.Second)
	if q.event.Paths > 10_000 {
		every = time.Second / 2
	}
	pn.next = now.Add(every)
	if len(pn.members) > 0 {
		q.poll(now, pn.members[q.p.rng.IntN(len(pn.members))])
	}
	q.recruit(now, false)
}

// recruit draws a few of all the reported paths for the panel, and probes those that are only inferred or may be back.
func (q *inquiry) recruit(now route.Time, stirring bool) {
	pn := &q.panel
	pn.drawn = pn.drawn[max(len(pn.drawn)-panelSize, 0):]
	for range recruits {
		s, pos, ok := q.anyReported()
		if !ok || s.v.offline {
			continue
		}
		d := s.tree.Dest(pos)
		if m := (&member{v: s.v, dest: d}); s.seen[moved].Contains(uint32(pos)) && !stirring {
			pn.admit(m)
		} else if !pn.has(s.v, d) {
			pn.drawn = append(pn.drawn, path{s.v, d})
			q.poll(now, m)
		}
	}
}

// anyReported picks one of the paths that this shard reports, each as likely as any other.
func (q *inquiry) anyReported() (*search, routeset.Pos, bool) {
	nth := uint64(q.p.rng.IntN(max(q.panel.paths, 1)))
	for _, s := range q.searches {
		if s == nil {
			continue
		}
		for _, state := range [...]ledger.State{ledger.Changed, ledger.InferredChanged} {
			shown := s.shows(state)
			if n := shown.GetCardinality(); nth >= n {
				nth -= n
				continue
			}
			x, _ := shown.Select(uint32(nth))
			return s, routeset.Pos(x), true
		}
	}
	return nil, 0, false
}

func (q *inquiry) poll(now route.Time, m *member) {
	s := q.search(m.v)
	pos, ok := s.tree.Pos(m.dest)
	if !ok || len(m.v.urgent) > m.v.budget || m.misses == checksPerTrace && q.dozing(now) {
		return
	}
	if m.v.busy[m.dest] == 0 {
		m.misses++
	}
	t, ok := s.check(now, pick{pos: pos, chance: 0.85, wrong: 0.15, poll: true, vet: m.misses%(checksPerTrace+1) == 0}, probe.Reach)
	if ok {
		m.v.urgent = append(m.v.urgent, t)
	}
}
