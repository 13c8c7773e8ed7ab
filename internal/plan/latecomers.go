package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A route may be stored after its site was gathered, though it was measured before the site moved: an import, or a trace
// that waited in a spool. Its path joins the site then, and is inferred and probed like the others.

// imports is what the planner has read of a vantage point's imports, which bring it no findings.
type imports struct {
	// count is the shard's at that time.
	count uint64
	read  route.Time
}

// readImports spaces its readings, since a large import comes in many entries.
func (p *Planner) readImports(now route.Time, v *vantage) {
	if v.imports.count == v.Imports() {
		return
	}
	// A path that has been removed starts afresh if it is added again.
	v.forgetDetours(func(d routeset.Dest, _ former) bool {
		measured, _ := v.Routes.Times(d)
		return measured == 0
	})
	if now.Sub(v.imports.read) < time.Second {
		return
	}
	v.imports = imports{v.Imports(), now}
	for _, a := range v.accounts { // their last paths may have been removed, or added again
		a.e.untold = a.e.untold || !a.reported.IsEmpty()
	}
	for _, e := range p.ended {
		e.noteImportedDetours(v)
	}
}

// importedOff returns the moves by which other tools have found a vantage point's paths off a site, since it began to move.
func (q *inquiry) importedOff(v *vantage) (moves []shard.ImportedMove) {
	p := q.e.p
	for _, m := range v.ImportedOff(q.Cell.Hop, q.Seen.Add(-earlySign)) {
		if len(v.detours[m.Dest]) == 0 && q.Cell.Admits(v.Name, p.table.Addr(m.Dest), p.atlas.Class(m.Dest).Origin) && q.Cell.Left(m.From, v.stored(m.Dest)) {
			moves = append(moves, m)
		}
	}
	return moves
}

// noteImportedDetours leaves the paths that only an import has on an undone event's detour like those that were traced there.
func (e *dossier) noteImportedDetours(v *vantage) {
	for _, q := range e.inquiries {
		for _, m := range q.importedOff(v) {
			if m.At <= e.Closed && len(v.detours[m.Dest]) == 0 {
				v.detours[m.Dest] = []former{{by: e, from: m.From, left: m.At}}
			}
		}
	}
}

// findImported adds the paths that imports have brought to the event's sites to the latecomers.
func (a *account) findImported() {
	p, paths := a.e.p, a.unlisted()
	for _, q := range a.e.inquiries {
		switch {
		case !q.Cell.Wide():
			for _, d := range q.dests() {
				if a.v.crosses(d, q.Cell.Hop) && q.Cell.Admits(a.v.Name, p.table.Addr(d), p.atlas.Class(d).Origin) {
					paths.Add(uint32(d))
				}
			}
		case q.Cell.Only == "" || q.Cell.Only == a.v.Name:
			paths.Or(a.v.Routes.Through(q.Cell.Hop))
		}
	}
	paths.AndNot(&a.covered)
	a.covered.Or(paths)
	a.latecomers = slices.AppendSeq(a.latecomers, routeset.Dests(paths))
}

// place makes members of the latecomers, unless a probe of ours has found them at a site since it began to move.
func (a *account) place(latecomers []routeset.Dest) {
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
			if r := v.believed(d, buf[:0]); r.Crosses(q.Cell.Hop) && q.Cell.Admits(v.Name, p.table.Addr(d), p.atlas.Class(d).Origin) {
				g.add(d, r)
			}
		}
		if p.work += uint64(len(latecomers)); len(g.members) > 0 {
			q.parts[v.Index], q.stale = g.enlarge(a, old), true
		}
		p.pause()
	}
}

// has reports whether a path is a member. The part may be nil.
func (t *part) has(d routeset.Dest) bool {
	if t == nil {
		return false
	}
	_, ok := t.find(d)
	return ok
}

// enlarge returns the part that takes over from old, which may be nil. Checks that are under way still refer to that.
func (g *gathering) enlarge(a *account, old *part) *part {
	q := g.q
	if old == nil {
		old = &part{account: a, q: q}
	}
	first := len(g.ways)
	for _, grp := range old.groups {
		g.ways = append(g.ways, way{grp.row, grp.ttl})
	}
	for i, d := range old.dests {
		g.members = append(g.members, uint64(d)<<32|uint64(first+int(old.groupOf[i])))
		if !q.concluded {
			q.legPaths[old.group(int32(i)).row.Leg]--
		}
	}
	q.paths, q.groups = q.paths-len(old.dests), q.groups-len(old.groups)
	old.drop()
	t := g.part(a)
	// A site that is no longer sampled judges no group again, so a new one waits for its own probes.
	for i := range t.groups {
		if grp := &t.groups[i]; grp.standing == inferredStayed && (!q.concluded || grp.chance >= doubtAt) {
			grp.standing = inDoubt
		}
	}
	for i, d := range old.dests {
		j, _ := t.find(d)
		t.group(j).judgement = old.group(int32(i)).judgement
		t.set(j, old.marks[i])
	}
	for _, i := range old.unclear {
		j, _ := t.find(old.dests[i])
		t.unclear = append(t.unclear, j)
	}
	t.offHop, t.guests, t.refused, t.passedOn = *old.offHop.Clone(), *old.guests.Clone(), *old.refused.Clone(), old.passedOn
	t.restate()
	return t
}

// drop takes a part out of its account.
func (t *part) drop() {
	t.v.doubting = slices.DeleteFunc(t.v.doubting, func(o *part) bool { return o == t })
	t.parts = slices.DeleteFunc(t.parts, func(o *part) bool { return o == t })
}
