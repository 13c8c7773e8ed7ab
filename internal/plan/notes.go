package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// notes holds what all vantage points have seen of origins and destinations.
// Policy moves destinations rather than subtrees, so one vantage point's verdict is the best guess for the others.
type notes struct {
	// origins is nil for an event of one origin.
	origins []rumour
	dests   map[routeset.Dest]rumour
	// suspects lists the origins that have moved or are near, in the order of the news.
	suspects []origin
	// moved lists those of them that have moved.
	moved      []origin
	movedDests int
	scouted    int
	read       int
	out        []event.Note
}

// rumour says whether any path was seen to move, and at what age of the event, plus one, the last was seen to stay.
type rumour struct {
	stayed uint16
	moved  bool
	// quiet says that an unlikely path stayed, which only this shard knows.
	quiet bool
	// near says that it lies behind an AS that moved paths have joined by a new link.
	near, suspect bool
}

// hearsay is a rumour as the second stage takes it.
type hearsay uint8

const (
	noWord hearsay = iota
	originStayed
	originMoved
	originSplit
	destStayed
	destMoved
	originQuiet
	originNear
	hearsays
)

// notesPerTally bounds what a shard adds to the catalog's log.
const notesPerTally = 400

// note passes on a verdict if it is news, given the chance that the path had by its route.
func (q *inquiry) note(s *search, d routeset.Dest, at route.Time, v verdict, chance float32) {
	if !q.p.uses(follow) || !q.admits(d) || q.private() {
		return
	}
	if v == stayed && chance < 0.15 {
		if q.event.Origin == 0 && s.roaming.active {
			q.rumour(q.p.origins.of[d]).quiet = true
		}
		return
	}
	word := q.word(d)
	known := v == moved && (word == originMoved || word == destMoved) || v == stayed && (word == originStayed || word == destStayed)
	if r := q.notes.dests[d]; known || r.moved && q.stands(r) || v.against(chance) < 0.02 && q.notes.movedDests >= scouts && q.event.Origin == 0 {
		return
	}
	n := event.Note{Dest: q.p.table.Addr(d), Moved: v == moved, Age: uint16(max(0, at.Sub(q.event.Began)/time.Second))}
	if len(q.notes.out) < notesPerTally {
		q.notes.out = append(q.notes.out, n)
	}
	q.hear(d, n)
}

// private reports whether the event lies in one vantage point's own network, and so says nothing of the others' paths.
func (q *inquiry) private() bool {
	for _, l := range q.event.Leads {
		if l.Only == "" {
			return false
		}
	}
	return len(q.event.Leads) > 0
}

func (q *inquiry) readNotes(now route.Time) {
	all := q.event.Notes
	for _, n := range all[min(q.notes.read, len(all)):] {
		if d, ok := q.p.table.DestOf(n.Dest); ok && int(d) < len(q.p.origins.of) {
			q.hear(d, n)
			q.touch(now)
		}
	}
	q.notes.read = len(all)
}

func (q *inquiry) hear(d routeset.Dest, n event.Note) {
	ns, o := &q.notes, q.p.origins.of[d]
	tell := func(r *rumour) {
		if r.moved = r.moved || n.Moved; !n.Moved {
			r.stayed = max(r.stayed, n.Age+1)
		}
	}
	r := ns.dests[d]
	news := n.Moved && !r.moved
	if tell(&r); ns.dests == nil {
		ns.dests = map[routeset.Dest]rumour{}
	}
	ns.dests[d] = r
	if q.event.Origin == 0 {
		if n.Moved && !q.rumour(o).moved {
			ns.moved = append(ns.moved, o)
		}
		tell(q.rumour(o))
	}
	if !news {
		return
	}
	if ns.movedDests++; q.event.Origin != 0 {
		q.scout([]routeset.Dest{d}, 1)
		q.scoutOrigin()
		return
	}
	// Scouts go to different origins, once there are some to choose from.
	if ns.scouted < scouts/4 || ns.scouted < scouts && !q.rumour(o).suspect {
		ns.scouted++
		q.scout([]routeset.Dest{d}, 1)
	}
	q.suspect(o)
}

func (q *inquiry) rumour(o origin) *rumour {
	if grow := len(q.p.origins.as) - len(q.notes.origins); grow > 0 {
		q.notes.origins = append(q.notes.origins, make([]rumour, grow)...)
	}
	return &q.notes.origins[o]
}

// suspect has an origin searched wherever the event roams.
func (q *inquiry) suspect(o origin) *rumour {
	r := q.rumour(o)
	if !r.suspect {
		r.suspect, q.notes.suspects = true, append(q.notes.suspects, o)
	}
	return r
}

// forgetNotes is for when the origins are numbered afresh.
func (q *inquiry) forgetNotes() {
	q.notes, q.entered = notes{}, nil
	clear(q.model.origins)
	for _, s := range q.searches {
		if s != nil {
			s.roaming.suspects, s.survey.done = 0, 0
		}
	}
}

// stands reports whether a rumour has a stay that was seen after routing had settled.
func (q *inquiry) stands(r rumour) bool {
	return r.stayed > 0 && q.event.Began+route.Time(r.stayed-1)*1000 >= q.settling.unsettled
}

// word returns the hearsay on a destination. That on its origin will do, unless it is of two minds.
func (q *inquiry) word(d routeset.Dest) hearsay {
	otherwise := noWord
	if o := q.p.origins.of[d]; int(o) < len(q.notes.origins) {
		switch r := q.notes.origins[o]; {
		case r.moved && q.stands(r):
			otherwise = originSplit
		case r.moved:
			return originMoved
		case q.stands(r):
			return originStayed
		case r.quiet || r.stayed > 0:
			return originQuiet
		case r.near:
			return originNear
		default:
			return noWord
		}
	}
	switch r := q.notes.dests[d]; {
	case r.moved:
		return destMoved
	case q.stands(r):
		return destStayed
	}
	return otherwise
}
