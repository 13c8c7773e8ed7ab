package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// notes holds what all vantage points have seen of origins and destinations.
// Policy moves destinations rather than subtrees, so one vantage point's verdict is the best guess for the others.
type notes struct {
	origins map[origin]rumour
	dests   map[routeset.Dest]rumour
	read    int
	out     []event.Note
}

// rumour says whether any path was seen to move, and in which age, plus one, a path was last seen to stay after that.
type rumour struct {
	moved  bool
	stayed uint8
	// dests counts an origin's destinations with a note of their own, up to a few.
	dests uint8
	// near says that it lies behind an AS that moved paths have joined by a new link.
	near bool
}

// hearsay is a rumour as the belief tables take it.
type hearsay uint8

const (
	noWord hearsay = iota
	originStayed
	originMoved
	originSplit
	destStayed
	destMoved
	// originNear origins lie behind an AS that moved paths have joined.
	originNear
	hearsays
)

// worthTelling reports whether a move in a pool is likely to help find others. Where a failed link explains
// a pool, its origins are only passed on until it is clear that nothing else moved with them.
func (q *inquiry) worthTelling(pl *pool) bool {
	suspects := q.suspects()
	return pl.stayed > 0 || pl.evidence() < 12 || suspects.rate()*float64(suspects.stayed+suspects.moved) > 2 && suspects.rate() > 0.004
}

// note passes on a verdict, if it is news.
func (q *inquiry) note(d routeset.Dest, at route.Time, v verdict) {
	if !q.p.uses(follow) || int(d) >= len(q.p.origins.of) {
		return
	}
	if len(q.event.Leads) > 0 && !slices.ContainsFunc(q.event.Leads, func(l event.Lead) bool { return l.Only == "" }) {
		return // what happens on one vantage point's own network says nothing of the others' paths
	}
	o := q.p.origins.of[d]
	n := event.Note{AS: q.p.origins.as[o], Moved: v == moved, Age: uint16(max(0, at.Sub(q.event.Began)/time.Second))}
	r := q.notes.origins[o]
	// One destination can move by itself, so it takes a second, or a wide event, to implicate a large origin.
	alone := !r.moved && q.origins() < 8 && len(q.p.origins.dests[o]) > 4 && (r.dests < 2 || !n.Moved)
	if n.AS == 0 || alone || q.word(r) == originSplit {
		n.AS, n.Dest, r = 0, q.p.table.Addr(d), q.notes.dests[d]
	}
	if word := q.word(r); word == originSplit || n.Moved && word == originMoved || !n.Moved && word == originStayed {
		return
	}
	q.notes.out = append(q.notes.out, n)
	q.hear(n, nil)
}

func (q *inquiry) readNotes(now route.Time) {
	all := q.event.Notes
	if q.notes.read >= len(all) {
		return
	}
	var suspects []routeset.Dest
	for _, n := range all[q.notes.read:] {
		q.hear(n, &suspects)
	}
	q.notes.read = len(all)
	q.touch(now)
	positions := q.p.scratch.positions
	for _, v := range q.p.vantages {
		q.p.pause()
		positions = positions[:0]
		for _, d := range suspects {
			if pos, ok := v.tree.Pos(d); ok {
				positions = append(positions, uint32(pos))
			}
		}
		if len(positions) > 0 {
			q.search(v).widen(roaring.BitmapOf(positions...))
		}
	}
	q.p.scratch.positions = positions
}

// hear takes in a note, and adds the destinations that it makes suspect.
func (q *inquiry) hear(n event.Note, suspects *[]routeset.Dest) {
	q.notes.prepare()
	after := func(r rumour) rumour {
		age := uint8(q.ageOf(q.event.Began.Add(time.Duration(n.Age)*time.Second))) + 1
		if !n.Moved {
			r.stayed = max(r.stayed, age)
		}
		r.moved = r.moved || n.Moved
		return r
	}
	var dests []routeset.Dest
	if o, ok := q.p.origins.byAS[n.AS]; ok {
		q.notes.origins[o], dests = after(q.notes.origins[o]), q.p.origins.dests[o]
	} else if d, ok := q.p.table.DestOf(n.Dest); ok && int(d) < len(q.p.origins.of) {
		o := q.p.origins.of[d]
		if r := q.notes.origins[o]; r.dests == 0 || r.dests < 4 && n.Moved && !q.notes.dests[d].moved {
			r.dests++
			q.notes.origins[o] = r
		}
		q.notes.dests[d], dests = after(q.notes.dests[d]), []routeset.Dest{d}
	}
	if n.Moved && suspects != nil {
		*suspects = append(*suspects, dests...)
	}
}

func (n *notes) prepare() {
	if n.origins == nil {
		n.origins, n.dests = map[origin]rumour{}, map[routeset.Dest]rumour{}
	}
}

// An event of manyOrigins is no single origin's doing. Only one of maxMovedOrigins gives a pattern to infer from.
const (
	manyOrigins     = 3
	maxMovedOrigins = 8
)

func (q *inquiry) noteOrigin(d routeset.Dest) {
	if of := q.p.origins.of; len(q.movedOrigins) < maxMovedOrigins && int(d) < len(of) && !slices.Contains(q.movedOrigins, of[d]) {
		q.movedOrigins = append(q.movedOrigins, of[d])
	}
}

// origins returns how many origins there is word of.
func (q *inquiry) origins() int { return len(q.notes.origins) }

func (q *inquiry) forgetNotes() { q.notes, q.movedOrigins, q.behind = notes{}, nil, nil }

// word reads a rumour, leaving out a stay that was seen while routing had not settled.
func (q *inquiry) word(r rumour) hearsay {
	stay := r.stayed > 0 && q.ageEnd(int(r.stayed)-1) > q.ages.voidUntil
	switch {
	case r.moved && stay:
		return originSplit
	case r.moved:
		return originMoved
	case stay:
		return originStayed
	case r.near:
		return originNear
	}
	return noWord
}
