package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// course is the routes that a path has lately had, oldest first. The last is its stored one.
// The history has them too, but applying an entry may not read that.
type course []leg

// leg is one route of a course as it was last measured, and how the path came onto it.
type leg struct {
	route route.Route
	at    route.Time
	began route.Time
	how   arrival
	// carried holds the TTLs that the trace which brought it did not measure.
	carried probe.TTLSet
	fate    FateKind
	// event is the one whose move this was, and closed when that round ended.
	event  event.ID
	closed route.Time
	// undone says that the round was undone with the path still stored on its detour.
	undone bool
	// overlaid says that the round was undone when the path had moved on, so that it will not come back to this route.
	overlaid bool
	// afterImport says that the leg before was last measured by another tool.
	afterImport bool
}

type arrival uint8

// The values are stored; add new ones at the end.
const (
	// changed legs came of a Change.
	changed arrival = iota
	// refined legs only fill in what the one before had missed.
	refined
	// replaced legs stand for the path's removal, or came of an import that contradicts no hop of the one before.
	replaced
	// imported legs came of an import that found another route. Its flow may not be the prober's, so only an event's sites show it to be a move.
	imported
)

// differs reports whether a trace, the prober's or another tool's, found another route than the one before.
func (how arrival) differs() bool { return how == changed || how == imported }

// foreign reports whether a leg came of no probe.
func (how arrival) foreign() bool { return how == replaced || how == imported }

const (
	// coursesKept outlasts the longest round, so that a flap's next one still finds the route before the last.
	coursesKept = event.SettleAfter + 5*time.Minute
	// longestCourse bounds the legs that are kept although no open event needs them.
	longestCourse = 12
)

// course returns a path's course. Its last leg has no time if the path has no route.
func (v *VantagePoint) course(d routeset.Dest) course {
	record := v.courses.get(d)
	return v.readCourse(d, record, make(course, 1, 1+min(len(record), 2)), func() []route.Addr { return nil }) // most paths have no record
}

// passingCourse is course in the shard's room, and so is good only until the next. It is not for readers.
func (v *VantagePoint) passingCourse(d routeset.Dest) course {
	room, used := v.room, 0
	return v.readCourse(d, v.courses.get(d), append(room.legs[:0], leg{}), func() []route.Addr {
		if used++; used > len(room.hops) {
			return nil
		}
		return room.hops[used-1][:0]
	})
}

// readCourse begins with one empty leg. buf gives the room for each route, or nil.
func (v *VantagePoint) readCourse(d routeset.Dest, record []byte, c course, buf func() []route.Addr) course {
	for in := blob.NewReader(record); in.More(); {
		c[len(c)-1].route, c[len(c)-1].at = v.readRouteInto(&in, d, buf()), route.Time(in.Int())
		next := leg{began: c[len(c)-1].at + route.Time(in.Int()), how: arrival(in.Uint()), fate: FateKind(in.Uint())}
		next.event, next.closed = event.ID(in.Uint()), route.Time(in.Int())
		flags := in.Uint()
		next.undone, next.overlaid, next.carried = flags&1 != 0, flags&2 != 0, probe.TTLSet(in.Uint())
		next.afterImport = flags&4 != 0
		c = append(c, next)
	}
	last := &c[len(c)-1]
	last.route, _ = v.Routes.Route(d, buf())
	last.at, _ = v.Routes.Times(d)
	return c
}

// firstLegEnded returns when the second leg of a course began, for far less than reading its routes costs.
func (v *VantagePoint) firstLegEnded(d routeset.Dest) route.Time {
	in := blob.NewReader(v.courses.get(d))
	in.Uint() // the route's ending
	for range in.Len() {
		in.Uint()
	}
	return route.Time(in.Int() + in.Int())
}

func (v *VantagePoint) setCourse(d routeset.Dest, c course) {
	w := v.draft()
	for i, next := range c[1:] {
		v.writeRoute(w, d, c[i].route)
		w.Int(int64(c[i].at))
		w.Int(int64(next.began - c[i].at))
		w.Uint(uint64(next.how))
		w.Uint(uint64(next.fate))
		w.Uint(uint64(next.event))
		w.Int(int64(next.closed))
		w.Uint(bitIf(next.undone, 1) | bitIf(next.overlaid, 2) | bitIf(next.afterImport, 4))
		w.Uint(uint64(next.carried))
	}
	v.courses.put(d, *w)
}

func (v *VantagePoint) writeRoute(w *blob.Writer, d routeset.Dest, r route.Route) {
	hops, ending := routeset.Split(r, v.table.Addr(d))
	w.Uint(uint64(ending))
	writeHops(w, v.table, hops)
}

func (v *VantagePoint) readRoute(in *blob.Reader, d routeset.Dest) route.Route {
	return v.readRouteInto(in, d, nil)
}

func (v *VantagePoint) readRouteInto(in *blob.Reader, d routeset.Dest, buf []route.Addr) route.Route {
	ending, n := routeset.Ending(in.Uint()), in.Len()
	return ending.Join(appendHops(slices.Grow(buf, n+1), in, v.table, n), v.table.Addr(d))
}

// find returns the index of the leg that began at a time, or less than one.
func (c course) find(began route.Time) int {
	return slices.IndexFunc(c, func(l leg) bool { return l.began == began })
}

// inForce returns the index of the leg that the path was on at a time.
func (c course) inForce(t route.Time) int {
	i := 0
	for i+1 < len(c) && c[i+1].began <= t {
		i++
	}
	return i
}

// extendCourse keeps the route that a trace has replaced, if a move may need it.
func (a *applier) extendCourse(vp *VantagePoint, d routeset.Dest, t storedTrace) {
	next := leg{began: t.At, how: changed, fate: AwaitsFate}
	switch {
	case t.imported && !alike(t.held.Route, t.adopted.Route) && (a.now.Sub(t.At) < coursesKept || vp.courses.has(d) || vp.inOpenEvent(d)):
		next = leg{began: t.At, how: imported}
	case t.imported && (vp.courses.has(d) || vp.inOpenEvent(d)):
		next = leg{began: t.At, how: replaced}
	case !t.imported && len(t.moved) == 0 && vp.inOpenEvent(d):
		next = leg{began: t.At, how: refined}
	case len(t.moved) == 0:
		if vp.courses.has(d) { // its last leg has another route now
			vp.changeIndex.note(d, vp.course(d))
		}
		return
	}
	vp.changeIndex.note(d, course{{route: t.held.Route}, {route: t.adopted.Route, how: next.how}})
	next.carried = suspicion{}.on(t.adopted.Route).ttls &^ agreeing(t.adopted.Route, t.Trace)
	a.addLeg(vp, d, t.held, next)
}

// datedByImport reports whether a leg was last measured by another tool, whoever had found its route.
func (v *VantagePoint) datedByImport(d routeset.Dest, c course, i int) bool {
	if i+1 < len(c) {
		return c[i+1].afterImport
	}
	return v.Routes.Source(d) != routeset.Probed
}

func (a *applier) addLeg(v *VantagePoint, d routeset.Dest, held *sample, next leg) {
	next.afterImport = held.source != routeset.Probed && a.Follows(roster.SecondVersion)
	c := v.passingCourse(d)
	c[len(c)-1].route, c[len(c)-1].at = held.Route, held.At
	if c = append(c, next); len(c) > longestCourse {
		c = v.needed(d, c, c[len(c)-longestCourse].began)
	}
	v.setCourse(d, c)
}

// needed drops the legs that had ended by a time, unless an open event's old route is among them.
func (v *VantagePoint) needed(d routeset.Dest, c course, t route.Time) course {
	first := c.inForce(t)
	for l := range v.ledgersOf(d) {
		if acc := l.account(v); acc.held(d) {
			first = min(first, l.oldLeg(c, acc.proof(d)))
		}
	}
	return c[first:]
}

// sweepCursor is how far the shard has come in dropping old legs, and when it is to start again.
type sweepCursor struct {
	_    struct{} `cbor:",toarray"`
	VP   int
	Dest routeset.Dest
	Due  route.Time
}

const (
	sweepEvery  = 5 * time.Minute
	sweptAtOnce = 512
)

// tidy drops some old legs and, after the last, whatever else has expired. A path in doubt keeps its own, since its stored route may be a stale detour.
func (a *applier) tidy() {
	cur, room := &a.sweep, sweptAtOnce
	for ; a.now >= cur.Due && cur.VP < len(a.vps); cur.VP, cur.Dest = cur.VP+1, 0 {
		vp := a.vps[cur.VP]
		if cur.Dest == 0 {
			vp.changeIndex.beginSweep(a.now)
		}
		for next := vp.courses.paths.NextValue(uint32(cur.Dest)); next >= 0; next = vp.courses.paths.NextValue(uint32(next + 1)) {
			if cur.Dest, room = routeset.Dest(next), room-1; room < 0 {
				return
			}
			if d := cur.Dest; vp.firstLegEnded(d) <= a.now.Add(-coursesKept) && !vp.suspicions.has(d) && !vp.awaitsFreezing(d) {
				c := vp.course(d)
				if rest := vp.needed(d, c, a.now.Add(-coursesKept)); len(rest) < len(c) {
					vp.setCourse(d, rest)
				}
			}
			if vp.changeIndex.renewing {
				vp.changeIndex.note(cur.Dest, vp.course(cur.Dest))
			}
		}
		vp.changeIndex.endSweep()
	}
	if a.now >= cur.Due {
		for _, vp := range a.vps {
			vp.foldBatches(a.now)
			vp.homecomings.forget(a.now)
			vp.markClaims()
		}
		a.forgetStrays()
		a.forgetStirs()
		for _, hops := range [...]map[SeenHop]route.Time{a.varying, a.lost} {
			maps.DeleteFunc(hops, func(_ SeenHop, until route.Time) bool { return until <= a.now })
		}
		a.remarkVarying()
		*cur = sweepCursor{Due: a.now.Add(sweepEvery)}
	}
}

// endCourses keeps the routes of paths that are about to be removed, where a move may need them.
func (a *applier) endCourses(vp *VantagePoint, paths *roaring.Bitmap) {
	if a.format1 {
		return
	}
	kept := roaring.And(paths, &vp.courses.paths)
	for _, l := range vp.ledgers {
		kept.Or(roaring.And(paths, l.account(vp).all()))
	}
	for d := range routeset.Dests(kept) {
		if held := currentOf(vp, d); held != nil {
			a.addLeg(vp, d, held, leg{began: max(a.now, held.At+1), how: replaced})
		}
	}
}

// MayHaveMoved reports whether a path may have had another route at a recent time. A trace of ours that found the same one since is no reason.
func (v *VantagePoint) MayHaveMoved(d routeset.Dest, since route.Time) bool {
	if measured, _ := v.Routes.Times(d); measured <= since {
		return false
	}
	return v.Routes.Source(d) != routeset.Probed ||
		v.courses.has(d) && slices.ContainsFunc(v.course(d)[1:], func(g leg) bool { return g.began > since && g.how != refined })
}
