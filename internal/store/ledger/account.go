package ledger

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// maxListed is the most paths that an account keeps in a list. Most accounts hold a handful,
// and a bitmap costs some 200 bytes before it holds any.
const maxListed = 64

// Account gives each path exactly one state. The zero value is empty, and so, for reading, is nil.
type Account struct {
	// Version is that of the latest Move that changed anything.
	Version uint64
	// PendingSince is when the account last went from no pending paths to some. It is zero while there are none.
	PendingSince route.Time

	listed []line // in order; unused once there are books
	books  *books
}

// line is a path's destination above its state.
type line uint64

func newLine(d routeset.Dest, s State) line { return line(d)<<8 | line(s) }
func (l line) dest() routeset.Dest          { return routeset.Dest(l >> 8) }
func (l line) state() State                 { return State(l) }

// books is the form of a large account.
type books struct {
	paths  [States]roaring.Bitmap
	counts Counts
	trail  trail
}

// State returns the state of one path.
func (a *Account) State(d routeset.Dest) State {
	if a == nil {
		return None
	}
	if a.books == nil {
		if i, ok := a.find(d); ok {
			return a.listed[i].state()
		}
		return None
	}
	for s := Pending; s < States; s++ {
		if a.books.has(s, d) {
			return s
		}
	}
	return None
}

// Reports reports whether a path is in a Reported state, for less than State costs.
func (a *Account) Reports(d routeset.Dest) bool {
	if a == nil || a.books == nil {
		return a.State(d).Reported()
	}
	return a.books.has(InferredChanged, d) || a.books.has(Changed, d)
}

func (b *books) has(s State, d routeset.Dest) bool {
	return b.counts[s] > 0 && b.paths[s].Contains(uint32(d))
}

func (a *Account) find(d routeset.Dest) (int, bool) {
	i, _ := slices.BinarySearch(a.listed, newLine(d, None))
	return i, i < len(a.listed) && a.listed[i].dest() == d
}

// Paths returns the paths in one state. The result is read-only, and good until the next Move.
func (a *Account) Paths(s State) *roaring.Bitmap {
	if a != nil && a.books != nil {
		return &a.books.paths[s]
	}
	return a.In(s)
}

// In returns the paths in any of the states, or all paths if none is given. The caller owns the result.
func (a *Account) In(states ...State) *roaring.Bitmap {
	paths := roaring.New()
	if a == nil {
		return paths
	}
	wanted := func(s State) bool { return len(states) == 0 || slices.Contains(states, s) }
	for _, l := range a.listed {
		if wanted(l.state()) {
			paths.Add(uint32(l.dest()))
		}
	}
	for s := Pending; a.books != nil && s < States; s++ {
		if wanted(s) {
			paths.Or(&a.books.paths[s])
		}
	}
	return paths
}

// ReportsAny reports whether any of the paths is in a Reported state.
func (a *Account) ReportsAny(paths *roaring.Bitmap) bool {
	switch {
	case a == nil:
		return false
	case a.books != nil:
		return a.books.paths[Changed].Intersects(paths) || a.books.paths[InferredChanged].Intersects(paths)
	}
	return slices.ContainsFunc(a.listed, func(l line) bool { return l.state().Reported() && paths.Contains(uint32(l.dest())) })
}

// Count returns the number of paths in one state.
func (a *Account) Count(s State) int { return a.Counts()[s] }

// Counts returns the number of paths in each state.
func (a *Account) Counts() (counts Counts) {
	if a == nil {
		return counts
	}
	if a.books != nil {
		return a.books.counts
	}
	for _, l := range a.listed {
		counts[l.state()]++
	}
	return counts
}

// Move gives the paths a state, or takes them out with None. Versions must not go down.
func (a *Account) Move(paths *roaring.Bitmap, to State, version uint64, now route.Time) {
	if a.books == nil && len(a.listed)+int(paths.GetCardinality()) > maxListed {
		a.openBooks()
	}
	var changed bool
	if a.books == nil {
		changed = a.moveListed(paths, to)
	} else {
		changed = a.books.move(paths, to, version)
	}
	if changed {
		a.Version = version
	}
	if a.Count(Pending) == 0 {
		a.PendingSince = 0
	} else if a.PendingSince == 0 {
		a.PendingSince = now
	}
}

func (a *Account) moveListed(paths *roaring.Bitmap, to State) (changed bool) {
	for d := range routeset.Dests(paths) {
		switch i, found := a.find(d); {
		case found && to == None:
			a.listed = slices.Delete(a.listed, i, i+1)
		case found && a.listed[i].state() != to:
			a.listed[i] = newLine(d, to)
		case !found && to != None:
			a.listed = slices.Insert(a.listed, i, newLine(d, to))
		default:
			continue
		}
		changed = true
	}
	return changed
}

func (a *Account) openBooks() {
	a.books = &books{counts: a.Counts(), trail: trail{floor: a.Version}}
	for _, l := range a.listed {
		a.books.paths[l.state()].Add(uint32(l.dest()))
	}
	a.listed = nil
}

func (b *books) move(paths *roaring.Bitmap, to State, version uint64) (changed bool) {
	moving := roaring.AndNot(paths, &b.paths[to])
	before := b.counts
	for s := Pending; s < States; s++ {
		switch {
		case s == to:
			b.paths[s].Or(moving)
		case b.counts[s] > 0 && b.paths[s].Intersects(moving):
			b.paths[s].AndNot(moving)
		default:
			continue
		}
		b.counts[s] = int(b.paths[s].GetCardinality())
	}
	if b.counts == before {
		return false
	}
	b.trail.record(moving, version, b.counts.Total())
	return true
}
