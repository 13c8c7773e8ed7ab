package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

const (
	panelSize = 24
	// After a path returns anywhere, every shard polls its whole panel each pollEvery, for stirFor.
	pollEvery = time.Second
	stirFor   = 5 * time.Second
)

// panel is a random sample of the moved paths that is probed again and again to notice the undo.
// It keeps the members that have returned, so its count is the share of the event that is undone.
type panel struct {
	members []*member
	offered int
	paths   int
	next    route.Time
	stirred route.Time
}

type member struct {
	v       *vantage
	dest    routeset.Dest
	verdict verdict
	at      route.Time
}

// offer gives a newly moved path a chance to join. Late ones get more than their share, because the first may be passing states.
func (pn *panel) offer(p *Planner, v *vantage, d routeset.Dest) {
	pn.offered++
	switch i := p.rng.IntN(min(pn.offered, 20*panelSize)); {
	case slices.ContainsFunc(pn.members, func(m *member) bool { return m.v == v && m.dest == d }):
	case len(pn.members) < panelSize:
		pn.members = append(pn.members, &member{v: v, dest: d})
	case i < panelSize:
		pn.members[i] = &member{v: v, dest: d}
	}
}

// count returns how many members were just seen back and away, if any is back.
func (pn *panel) count(now route.Time) (back, away int) {
	polled := 0
	for _, m := range pn.members {
		switch {
		case now.Sub(m.at) > 3*pollEvery:
			continue
		case m.verdict == stayed:
			back++
		default:
			away++
		}
		polled++
	}
	if 3*polled <= len(pn.members) {
		return 0, 0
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

func (q *inquiry) watchForUndo(now route.Time) {
	pn := &q.panel
	if q.stirring(now) {
		pn.next = min(pn.next, now.Add(pollEvery))
	}
	if now < pn.next || len(pn.members) == 0 {
		return
	}
	if q.stirring(now) {
		pn.next = now.Add(pollEvery)
		for _, m := range pn.members {
			q.poll(now, m)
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
	q.recruit()
}

// recruit refills the panel from a random vantage point's moved paths.
func (q *inquiry) recruit() {
	s := q.searches[q.p.rng.IntN(len(q.searches))]
	if s == nil || s.v.offline || len(q.panel.members) == panelSize {
		return
	}
	for _, x := range q.p.some(&s.seen[moved], 4) {
		q.panel.offer(q.p, s.v, s.tree.Dest(routeset.Pos(x)))
	}
}

func (q *inquiry) poll(now route.Time, m *member) {
	s := q.search(m.v)
	pos, ok := s.tree.Pos(m.dest)
	if !ok || len(m.v.urgent) > m.v.budget {
		return
	}
	t, ok := s.check(now, pick{pos: pos, chance: 0.85}, probe.Reach, func(now route.Time, v verdict) {
		if v < mute {
			m.verdict, m.at = v, now
		}
	})
	if ok {
		m.v.urgent = append(m.v.urgent, t)
	}
}
