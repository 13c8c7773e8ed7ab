package shard

import (
	"cmp"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// sites says where an event moves paths. Its slices are in order, and are never modified.
type sites struct {
	// left holds the hops that paths leave, and holes those after which they break off.
	left, holes []route.Addr
}

func hasAddr(sorted []route.Addr, hop route.Addr) bool {
	_, ok := slices.BinarySearchFunc(sorted, hop, route.Addr.Compare)
	return ok
}

func withAddrs(sorted, more []route.Addr) []route.Addr {
	more = slices.DeleteFunc(slices.Clone(more), func(hop route.Addr) bool { return !hop.Answers() || hasAddr(sorted, hop) })
	if len(more) == 0 {
		return sorted
	}
	more = append(more, sorted...)
	slices.SortFunc(more, route.Addr.Compare)
	return slices.Compact(more)
}

func (s *sites) add(left, holes []route.Addr) {
	s.left, s.holes = withAddrs(s.left, left), withAddrs(s.holes, holes)
}

func (s sites) empty() bool { return len(s.left)+len(s.holes) == 0 }

// HasSite reports whether a round, which may be nil, is known to move paths off a hop, or else just past it.
func (l *EventLedger) HasSite(hop route.Addr, past bool) bool {
	return l != nil && (past && hasAddr(l.sites.holes, hop) || !past && hasAddr(l.sites.left, hop))
}

// undoneIncident reports whether a round was undone, and was no background event.
func (l *EventLedger) undoneIncident() bool { return l.ClosedAs == event.Undone && !l.background }

// unsettles reports whether a round that ends so at a time leaves its detours in doubt. An incident that settles early was
// dropped as the echo of some undo, and nothing has shown that its routes last.
func (l *EventLedger) unsettles(status event.Status, at route.Time) bool {
	return status == event.Undone && !l.unseen || status == event.Settled && !l.background && !l.format1 && at.Sub(l.began) < event.SettleAfter
}

// unsettled is unsettles for a round that has closed.
func (l *EventLedger) unsettled() bool { return l.unsettles(l.ClosedAs, l.ClosedAt) }

// gatherUndone must follow any change to which undone incidents are in memory.
func (s *State) gatherUndone() {
	s.undone = sites{}
	for _, l := range s.closed {
		if l.undoneIncident() {
			s.undone.add(l.sites.left, l.sites.holes)
		}
	}
}

func (s sites) write(w *blob.Writer) {
	w.Addrs(s.left)
	w.Addrs(s.holes)
}

func readSites(in *blob.Reader) sites { return sites{in.Addrs(), in.Addrs()} }

// leftBy reports whether a change took a route off one of the hops, or cut it short after one of the holes.
func (s sites) leftBy(old, next route.Route) bool {
	for hop, hole := range leftHops(old, next) {
		if hole && hasAddr(s.holes, hop) || !hole && hasAddr(s.left, hop) {
			return true
		}
	}
	return false
}

// outOfReach reports whether a guess at a route stops short of all the hops that the measured one could have left.
// The event cannot have moved the path from there: the guess is of routers converging as it began.
func (s sites) outOfReach(guess, measured route.Route) bool {
	return guess.Stop != measured.Stop && slices.ContainsFunc(s.left, measured.Crosses) && !slices.ContainsFunc(s.left, guess.Crosses)
}

// leftHops visits the answering hops of old that next lacks and, marked as such, those that come just before one.
func leftHops(old, next route.Route) iter.Seq2[route.Addr, bool] {
	return func(yield func(route.Addr, bool) bool) {
		var before route.Addr
		for _, hop := range old.Hops {
			if !hop.Answers() {
				continue
			}
			if !next.Crosses(hop) && (!yield(hop, false) || before.Answers() && !yield(before, true)) {
				return
			}
			before = hop
		}
	}
}

// listDetoured gives a round that is undone the other paths that may be stored on its detours, whatever the planner made of
// their changes. An incident moves paths that cross none of its sites, so it gets all that changed lately.
// A background event gets those that left its sites, and those to its destinations, which each vantage point may lose at another hop.
func (s *State) listDetoured(l *EventLedger) {
	dests := l.ownDests()
	for _, vp := range s.vps {
		var paths *roaring.Bitmap
		if l.background {
			paths = roaring.Or(l.leavers(vp, s.now.Add(-coursesKept)), roaring.And(dests, &vp.courses.paths))
		} else {
			paths = vp.courses.paths.Clone()
		}
		if !paths.IsEmpty() {
			l.enrol(vp).keepInMind(paths)
		}
	}
}

// ownDests returns the destinations of the paths that a background event reports. An incident has none: it may move any path.
func (l *EventLedger) ownDests() *roaring.Bitmap {
	dests := roaring.New()
	for _, acc := range l.accounts {
		if l.background {
			dests.Or(acc.In(ledger.Changed, ledger.InferredChanged))
		}
	}
	return dests
}

// reportsDest reports whether the round reports some vantage point's path to a destination.
func (l *EventLedger) reportsDest(d routeset.Dest) bool {
	return slices.ContainsFunc(l.accounts, func(acc *account) bool { return acc.State(d).Reported() })
}

// leavers returns the paths that were traced leaving the round's sites after a time.
func (l *EventLedger) leavers(vp *VantagePoint, after route.Time) *roaring.Bitmap {
	found := roaring.New()
	for _, hop := range slices.Concat(l.sites.left, l.sites.holes) {
		for d, c := range vp.leaving(hop, func(d routeset.Dest) bool { return found.Contains(uint32(d)) }) {
			if l.firstChange(c, after) != 0 {
				found.Add(uint32(d))
			}
		}
	}
	return found
}

// onset is the time of the first probe that can have shown a move of the event, in any round of a flap.
func (l *EventLedger) onset() route.Time { return cmp.Or(l.firstBegan, l.began).Add(-EarlySighting) }

// firstChange returns the index of a course's first leg after a time that the event may have caused, or zero. That is any change
// during an incident, or one that left the sites at any time, since an event may go unnoticed for long.
func (l *EventLedger) firstChange(c course, after route.Time) int {
	for i := c.inForce(after) + 1; i < len(c); i++ {
		during := !l.background && c[i].began >= l.onset()
		if c[i].how.differs() && (during || l.sites.leftBy(c[i-1].route, c[i].route)) {
			return i
		}
	}
	return 0
}
