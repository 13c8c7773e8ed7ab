package site

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// place makes members of the first latecomers, unless a probe of ours has found them at a site since it began to move.
// It reads each route once, however many sites the event has.
func (a *Holding) place(latecomers *roaring.Bitmap, hasTime func() bool) {
	const betweenPauses = 1024
	p, v, arrivals := a.e.p, a.v, map[*Inquiry]*gathering{}
	var buf [route.MaxHops + 1]route.Addr
	// A part is made anew for its latecomers, which is not worth doing for a handful of many.
	var least, read, next uint64
	for _, t := range a.parts {
		least += uint64(len(t.Dests)) / 8
	}
	for d := range routeset.Dests(latecomers) {
		measured, _ := v.Routes.Times(d)
		r := v.Believed(d, buf[:0])
		for i, hop := range r.Hops {
			for q := range p.InquiriesAt(hop) {
				if q.e != a.e || v.Index >= len(q.parts) || q.part(v).has(d) || slices.Contains(r.Hops[:i], hop) ||
					measured >= q.Seen && v.Routes.Source(d) == routeset.Probed || !q.Cell.Admits(v.Name, p.Table.Addr(d), p.Atlas.Class(d).Origin) {
					continue
				}
				if arrivals[q] == nil {
					arrivals[q] = &gathering{q: q, v: v}
				}
				arrivals[q].add(d, r)
				p.Worked(20)
			}
		}
		p.Worked(4)
		if read, next = read+1, uint64(d)+1; read%betweenPauses == 0 {
			if p.Pause(); read >= least && !hasTime() {
				break
			}
		}
	}
	latecomers.RemoveRange(0, next)
	for _, q := range a.e.inquiries {
		if g := arrivals[q]; g != nil && len(g.members) > 0 {
			q.parts[v.Index], q.stale = g.enlarge(a, q.part(v)), true
			p.Worked(uint64(2 * len(g.members)))
			p.Pause()
		}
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
		q.model.CountPaths(old.group(int32(i)).row, -1)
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
