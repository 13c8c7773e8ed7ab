package site

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Part is one vantage point's paths at one site. They are its members, numbered in the order of their destinations.
type Part struct {
	*Holding
	report.Estimate
	q *Inquiry
	// ownStays counts the members that its own probes have found in place.
	ownStays int32
	// wrong is its part of the errors that the site expects.
	wrong float64
	yield yield

	marks   []mark
	groupOf []int32
	// next links the members of a group, and ends with -1.
	next   []int32
	groups []group

	// coarse says that its groups are by the shard's own classes.
	coarse bool

	// doubts counts the members that were unsure when it was last restated.
	doubts int
	// offHop are the members that the site's own TTL has shown to have moved, so that it can show their return.
	offHop roaring.Bitmap
	// guests are the members that only another event's detour brought here. They may never come back.
	guests roaring.Bitmap
	// refused are the members whose check was, until they are traced. passedOn says that a moved one's was not.
	refused  roaring.Bitmap
	passedOn bool

	// picks are the members to sample next, the most useful first.
	picks []pick
	// unclear members need a trace, and referred ones have differed at some other check.
	unclear, referred []int32
	// heavy are the members to verify first. The rest are gone round by a stride, and idle counts the steps since one needed a probe.
	heavy                []int32
	cursor, stride, idle int
}

// group is the members that nothing tells apart: they share a row and a class.
type group struct {
	row   *belief.Row
	class atlas.Class
	memo  belief.Memo
	// first is the head of its list. open counts the members that no probe has settled, and seen those that one showed to have moved.
	first, open, seen int32
	// ttl is that of the site's hop.
	ttl uint8
	judgement
}

// judgement is what is believed of a group's open members.
type judgement struct {
	chance   float32
	standing standing
	// tried says that its leg has had enough samples like it.
	tried bool
	// inherited says that an earlier leader reported it, on samples that this one may never hear of.
	// doubted says that it left some of them waiting for a probe.
	inherited, doubted bool
}

// standing is what the ledger is told of a group's open members.
type standing uint8

const (
	inferredStayed standing = iota
	inDoubt
	inferredMoved
)

// mark is what probes of one member have shown.
type mark uint8

const (
	unasked mark = iota
	// retry members were asked at a TTL that did not tell, and silent ones gave no usable reply twice.
	retry
	silent
	stayed
	// dark members have fallen silent, which only a trace can prove. The others that moved have their proof.
	dark
	checked
	traced
)

func (m mark) open() bool  { return m < stayed }
func (m mark) moved() bool { return m > stayed }

func (t *Part) find(d routeset.Dest) (int32, bool) {
	i, ok := slices.BinarySearch(t.Dests, d)
	return int32(i), ok
}

func (t *Part) group(i int32) *group { return &t.groups[t.groupOf[i]] }

func (t *Part) chance(i int32) float64 {
	if t.marks[i] == stayed {
		return 0
	}
	return float64(t.group(i).chance)
}

// set gives a member a mark.
func (t *Part) set(i int32, m mark) {
	g, was, d := t.group(i), t.marks[i], uint32(t.Dests[i])
	for _, c := range []struct {
		mark
		by int32
	}{{was, -1}, {m, 1}} {
		switch {
		case c.open():
			g.open += c.by
		case c.moved():
			g.seen += c.by
		default:
			t.ownStays += c.by
		}
	}
	t.marks[i] = m
	reported, unsure := m.moved() || m.open() && g.standing == inferredMoved, m.open() && g.standing == inDoubt
	changed := toggle(&t.Moved, d, reported)
	changed = toggle(&t.Unsure, d, unsure) || changed
	if unsure {
		t.NoteDoubt(t.Dests[i])
	}
	changed = toggle(&t.Mute, d, unsure && m == silent) || changed
	changed = toggle(&t.Silenced, d, m == silent) && len(t.v.Formers(t.Dests[i])) > 0 || changed
	// A proof goes to the ledger by itself.
	if changed && m < checked {
		t.Amend()
	}
}

func toggle(set *roaring.Bitmap, d uint32, in bool) bool {
	if in {
		return set.CheckedAdd(d)
	}
	return set.CheckedRemove(d)
}

// record takes in what a probe has shown of a member. A fair sample is shared, and so is any that was not expected.
func (t *Part) record(now route.Time, i int32, at route.Time, m mark, fair bool) {
	q, g, was := t.q, t.group(i), t.marks[i]
	if m < was && was.moved() || m == stayed && at < q.Restarted {
		return
	}
	surprise := m.moved() != (t.chance(i) > 0.5) || g.standing == inDoubt && g.seen == 0
	if t.set(i, m); m == checked && !t.untested.Contains(uint32(t.Dests[i])) {
		t.Prove(t.Dests[i])
	}
	if m == stayed {
		if t.TakeOver(t.Dests[i]) {
			t.Amend()
		}
		t.NoteAtSite(t.Dests[i])
		q.noteStay(now, t, i, at)
	}
	if m.open() || was.moved() || was == m {
		return
	}
	if q.stale = q.stale || g.standing != inferredMoved; m.moved() {
		t.e.NoteMoved(t.Dests[i])
	}
	if (fair || surprise) && !q.concluded {
		p := t.e.p
		q.count(g.row, t.Dests[i], at, m.moved(), fair)
		p.Outbox.Bulletin.Samples = append(p.Outbox.Bulletin.Samples, pool.Sample{
			Site: q.ID, Source: g.row.Source, Leg: g.row.Leg, Dest: p.Table.Addr(t.Dests[i]), At: at, Moved: m.moved(), Fair: fair,
		})
	}
}

// fellows yields the event's other parts in which a member is still open, with its number in each.
func (t *Part) fellows(i int32) iter.Seq2[*Part, int32] {
	return func(yield func(*Part, int32) bool) {
		for _, o := range t.parts {
			if o == t || o.q.Dark != t.q.Dark || o.q.assessed == 0 {
				continue
			}
			if j, ok := o.find(t.Dests[i]); ok && o.marks[j].open() && o.group(j).row.Source > sprayed && !yield(o, j) {
				return
			}
		}
	}
}

// deepest returns the part whose hop lies farthest along a member's route. One probe there speaks for the others too.
func (t *Part) deepest(i int32) (*Part, int32) {
	deepest, at := t, i
	for o, j := range t.fellows(i) {
		if o.marks[j] == unasked && o.group(j).ttl > deepest.group(at).ttl {
			deepest, at = o, j
		}
	}
	return deepest, at
}

// share records a sample in the event's other parts that it speaks for. It is fair only in the part that drew it:
// the paths that a busy hop shares with an emptied link have all moved, and say nothing of its others.
func (t *Part) share(now route.Time, i int32, at route.Time, m mark, drawnBy *Part) {
	for o, j := range t.fellows(i) {
		if m.moved() || o.group(j).ttl <= t.group(i).ttl && !o.q.failed() {
			o.record(now, j, at, m, o == drawnBy)
		}
	}
}

func (t *Part) forgetStays() {
	for i, m := range t.marks {
		if m == stayed || m == silent {
			t.set(int32(i), unasked)
		}
	}
	t.idle = 0
	t.Rouse()
}

// restate fills the bitmaps again after groups have changed their standing.
func (t *Part) restate() {
	var moved, unsure, mute []uint32
	for i, m := range t.marks {
		switch d, s := uint32(t.Dests[i]), t.group(int32(i)).standing; {
		case m.moved() || m.open() && s == inferredMoved:
			moved = append(moved, d)
		case m.open() && s == inDoubt:
			if unsure = append(unsure, d); m == silent {
				mute = append(mute, d)
			}
		}
	}
	t.Moved, t.Unsure, t.Mute, t.doubts = *roaring.BitmapOf(moved...), *roaring.BitmapOf(unsure...), *roaring.BitmapOf(mute...), len(unsure)
	t.idle = 0
	t.Restated(&t.Estimate)
	t.e.p.Worked(uint64(len(t.marks) / 4))
}

// before returns the route that a member had when the site was found. If that was only predicted, it has just the site's hop.
func (t *Part) before(i int32) route.Route {
	d, ttl, cell := t.Dests[i], int(t.group(i).ttl), t.q.Cell
	fits := func(r route.Route) bool { return r.At(ttl) == cell.Hop && cell.Holds(r) }
	// The detour of a traced path may fit as well, as when a tunnel grows.
	if r, _ := t.v.Routes.Route(d, nil); fits(r) && (!cell.Past || !t.IsTraced(d)) {
		return r
	}
	for _, was := range t.v.Formers(d) {
		if fits(was.From) {
			return was.From
		}
	}
	// One that has been traced back is on no detour, and the tree may have been rebuilt while it was.
	if l := t.e.Ledger(); l != nil && cell.Past && t.IsTraced(d) {
		if r := t.e.p.State.Before(l, t.v.VantagePoint, d); fits(r) {
			return r
		}
	}
	if pos, planted := t.v.Routes.Tree().Pos(d); planted && fits(t.v.Routes.Tree().Route(pos, nil)) {
		return t.v.Routes.Tree().Route(pos, nil)
	}
	hops := make([]route.Addr, ttl)
	hops[ttl-1] = cell.Hop
	return route.Route{Hops: hops}
}

// has reports whether a path is a member. The part may be nil.
func (t *Part) has(d routeset.Dest) bool {
	if t == nil {
		return false
	}
	_, ok := t.find(d)
	return ok
}

// newPart returns one that has no members, and is not the account's yet.
func (q *Inquiry) newPart(a *Holding) *Part {
	return &Part{Holding: a, q: q, Estimate: report.Estimate{Site: q.Site, Assessed: q.assessed != 0}}
}

// join makes a part its account's.
func (t *Part) join() {
	t.parts = append(t.parts, t)
	t.AddEstimate(&t.Estimate)
}

// drop takes a part out of its account.
func (t *Part) drop() {
	t.DropEstimate(&t.Estimate)
	t.parts = slices.DeleteFunc(t.parts, func(o *Part) bool { return o == t })
}

// lapsed reports whether a reply to one of its checks comes too late. A part that has been replaced does not follow its site to another event.
func (t *Part) lapsed() bool { return t.e.Over() || t.e != t.q.e }

// OffHop returns the members that the site's own TTL has shown to have moved. They are read-only.
func (t *Part) OffHop() *roaring.Bitmap { return &t.offHop }

// Inquiry returns the one that the part belongs to.
func (t *Part) Inquiry() *Inquiry { return t.q }
