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
	// resting says that it has nothing to probe until it is stirred. An event can have hundreds of parts at a vantage point,
	// so that and its least and greatest destination come first, where one read of memory finds them.
	resting  bool
	from, to routeset.Dest

	*Holding
	report.Estimate
	q *Inquiry
	// ownStays counts the members that its own probes have found in place.
	ownStays int32
	// wrong is its part of the errors that the site expects.
	wrong float64
	yield yield
	// judgedBy is what held when all its groups were last judged, and owed says that they are to be again.
	judgedBy grounds
	owed     bool

	marks   []mark
	groupOf []int32
	groups  []group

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
	// inferred counts the open members that were reported when it was last assessed, and possible the others that may well have moved.
	inferred, possible  int32
	counted             bool
	sampling, verifying patience
}

// group is the members that nothing tells apart: they share a row and a class.
type group struct {
	row   belief.Row
	class atlas.Class
	memo  belief.Memo
	// Its members lie from low to top, among the others of their origin. Those above high are not sampled again.
	low, high, top int32
	// open counts the members that no probe has settled, and seen those that one showed to have moved.
	open, seen int32
	// ttl is that of the site's hop.
	ttl uint8
	judgement
}

// judgement is what is believed of a group's open members.
type judgement struct {
	chance float32
	// errs is the errors that each adds to the site's, and worth what a sample would put right.
	errs, worth float32
	standing    standing
	// tried says that its leg has had enough samples like it.
	tried bool
	// unsampled says that its origin has had none, and elsewhere that another of the event's sites reports it.
	unsampled, elsewhere bool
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
	if d < t.from || d > t.to {
		return 0, false
	}
	i, ok := slices.BinarySearch(t.Dests, d)
	return int32(i), ok
}

func (t *Part) group(i int32) *group { return &t.groups[t.groupOf[i]] }

// below returns the member of a group that comes before one, or -1.
func (t *Part) below(g *group, i int32) int32 {
	at := t.groupOf[i]
	for i--; i >= g.low; i-- {
		if t.groupOf[i] == at {
			return i
		}
	}
	return -1
}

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
	t.marks[i], t.counted = m, t.counted && (was < silent || m >= silent)
	changed := t.state(i)
	if m.open() && g.standing == inDoubt {
		t.NoteDoubt(t.Dests[i])
	}
	changed = toggle(&t.Silenced, d, m == silent) && len(t.v.Formers(t.Dests[i])) > 0 || changed
	// A proof goes to the ledger by itself.
	if changed && m < checked {
		t.Amend()
	}
}

// state puts a member in the bitmaps that its mark and its group call for, and reports whether any has changed.
func (t *Part) state(i int32) bool {
	m, standing, d := t.marks[i], t.group(i).standing, uint32(t.Dests[i])
	unsure := m.open() && standing == inDoubt
	changed := toggle(&t.Moved, d, m.moved() || m.open() && standing == inferredMoved)
	changed = toggle(&t.Unsure, d, unsure) || changed
	return toggle(&t.Mute, d, unsure && m == silent) || changed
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
			Site: q.ID, Source: q.model.Source(g.row), Leg: q.model.Leg(g.row), Dest: p.Table.Addr(t.Dests[i]), At: at, Moved: m.moved(), Fair: fair,
		})
	}
}

// fellows yields the event's other parts in which a member is still open, with its number in each.
func (t *Part) fellows(i int32) iter.Seq2[*Part, int32] {
	return func(yield func(*Part, int32) bool) {
		for _, o := range t.parts {
			if d := t.Dests[i]; o == t || d < o.from || d > o.to || o.q.Dark != t.q.Dark || o.q.assessed == 0 {
				continue
			}
			if j, ok := o.find(t.Dests[i]); ok && o.marks[j].open() && o.q.model.Source(o.group(j).row) > sprayed && !yield(o, j) {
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

// stir has the part looked at with the next orders.
func (t *Part) stir() {
	t.resting, t.calm = false, false
	t.Rouse()
}

// revisit has all its members gone through again.
func (t *Part) revisit() { t.idle, t.resting, t.calm = 0, false, false }

func (t *Part) forgetStays() {
	for i, m := range t.marks {
		if m == stayed || m == silent {
			t.set(int32(i), unasked)
		}
	}
	t.revisit()
	t.Rouse()
}

// restate fills the bitmaps again after groups have changed their standing.
func (t *Part) restate() {
	s := &t.e.p.scratch
	s.moved, s.unsure, s.mute = s.moved[:0], s.unsure[:0], s.mute[:0]
	for i, m := range t.marks {
		switch d, standing := t.Dests[i], t.group(int32(i)).standing; {
		case m.moved() || m.open() && standing == inferredMoved:
			s.moved = append(s.moved, d)
		case m.open() && standing == inDoubt:
			if s.unsure = append(s.unsure, d); m == silent {
				s.mute = append(s.mute, d)
			}
		}
	}
	t.Moved, t.Unsure, t.Mute = *routeset.Bitmap(s.moved), *routeset.Bitmap(s.unsure), *routeset.Bitmap(s.mute)
	t.restated()
}

// restateGroups is restate for when only some have.
func (t *Part) restateGroups(changed []*group) {
	reach := 0
	for _, g := range changed {
		reach += 32*int(g.open) + int(g.top-g.low)/4
	}
	if reach > len(t.marks) {
		t.restate()
		return
	}
	for _, g := range changed {
		for i := g.top; i >= 0; i = t.below(g, i) {
			t.state(i)
		}
	}
	t.restated()
}

func (t *Part) restated() {
	t.doubts = int(t.Unsure.GetCardinality())
	t.revisit()
	t.Restated(&t.Estimate)
	t.e.p.Worked(uint64(len(t.marks) / 4))
}

// before returns the route that a member had when the site was found. If that was only predicted, it has just the site's hop.
func (t *Part) before(i int32) route.Route { return t.beforeIn(i, nil) }

// beforeIn is before, and may build the route in buf.
func (t *Part) beforeIn(i int32, buf []route.Addr) route.Route {
	d, ttl, cell := t.Dests[i], int(t.group(i).ttl), t.q.Cell
	fits := func(r route.Route) bool { return r.At(ttl) == cell.Hop && cell.Holds(r) }
	// The detour of a traced path may fit as well, as when a tunnel grows.
	if r, _ := t.v.Routes.Route(d, buf); fits(r) && (!cell.Past || !t.IsTraced(d)) {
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
	if pos, planted := t.v.Routes.Tree().Pos(d); planted {
		if r := t.v.Routes.Tree().Route(pos, buf); fits(r) {
			return r
		}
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
	t.from, t.to = t.Dests[0], t.Dests[len(t.Dests)-1]
	t.parts, t.calm = append(t.parts, t), false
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
