package site

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// place makes members of the latecomers, unless a probe of ours has found them at a site since it began to move.
func (a *Holding) place(latecomers []routeset.Dest) {
	p, v := a.e.p, a.v
	var buf [route.MaxHops + 1]route.Addr
	for _, q := range a.e.inquiries {
		if v.Index >= len(q.parts) {
			continue
		}
		g, old := &gathering{q: q, v: v}, q.part(v)
		for _, d := range latecomers {
			measured, _ := v.Routes.Times(d)
			if old.has(d) || measured >= q.Seen && v.Routes.Source(d) == routeset.Probed {
				continue
			}
			if r := v.Believed(d, buf[:0]); r.Crosses(q.Cell.Hop) && q.Cell.Admits(v.Name, p.Table.Addr(d), p.Atlas.Class(d).Origin) {
				g.add(d, r)
			}
		}
		if p.Worked(uint64(len(latecomers))); len(g.members) > 0 {
			q.parts[v.Index], q.stale = g.enlarge(a, old), true
		}
		p.Pause()
	}
}

// enlarge returns the part that takes over from old, which may be nil. Checks that are under way still refer to that.
func (g *gathering) enlarge(a *Holding, old *Part) *Part {
	q := g.q
	if old == nil {
		old = q.newPart(a)
	}
	first := len(g.ways)
	for _, grp := range old.groups {
		g.ways = append(g.ways, way{grp.row, grp.ttl})
	}
	for i, d := range old.Dests {
		g.members = append(g.members, uint64(d)<<32|uint64(first+int(old.groupOf[i])))
		if !q.concluded {
			q.legPaths[old.group(int32(i)).row.Leg]--
		}
	}
	q.paths, q.groups = q.paths-len(old.Dests), q.groups-len(old.groups)
	old.drop()
	t := g.part(a)
	// A site that is no longer sampled judges no group again, so a new one waits for its own probes.
	for i := range t.groups {
		if grp := &t.groups[i]; grp.standing == inferredStayed && (!q.concluded || grp.chance >= doubtAt) {
			grp.standing = inDoubt
		}
	}
	for i, d := range old.Dests {
		j, _ := t.find(d)
		t.group(j).judgement = old.group(int32(i)).judgement
		t.set(j, old.marks[i])
	}
	for _, i := range old.unclear {
		j, _ := t.find(old.Dests[i])
		t.unclear = append(t.unclear, j)
	}
	t.offHop, t.guests, t.refused, t.passedOn = *old.offHop.Clone(), *old.guests.Clone(), *old.refused.Clone(), old.passedOn
	t.restate()
	for k, s := range q.stays {
		if s.Part == old {
			j, _ := t.find(old.Dests[s.member])
			q.stays[k].Part, q.stays[k].member = t, j
		}
	}
	return t
}
