package event

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Book holds the latest snapshots of the events that are in memory.
type Book struct {
	version uint64
	lastID  ID
	// Both hold the same events.
	byID, byVersion []*Event
}

// NewBook returns a Book that carries on from a stored one. It keeps events, which must be in order of ID.
func NewBook(version uint64, lastID ID, events []*Event) *Book {
	byVersion := slices.SortedFunc(slices.Values(events), func(a, b *Event) int { return cmp.Compare(a.Version, b.Version) })
	return &Book{version: version, lastID: lastID, byID: events, byVersion: byVersion}
}

// Version goes up with every change to any event or total.
func (b *Book) Version() uint64 { return b.version }

// LastID is the highest that any event may have had.
func (b *Book) LastID() ID { return b.lastID }

// SkipTo takes the IDs up to one as used.
func (b *Book) SkipTo(id ID) { b.lastID = max(b.lastID, id) }

// Put stores copies of the snapshots of one decision, each with the next version.
func (b *Book) Put(snapshots ...*Event) {
	joined := map[ID]bool{}
	for _, e := range snapshots {
		joined[e.Into] = true
	}
	for _, snapshot := range snapshots {
		e := *snapshot
		e.Version, e.Revised, e.Shown, e.Total = b.version+1, b.version+1, 0, nil
		if e.Opened != 0 {
			e.Shown = e.Version
		}
		if last := b.Get(e.ID); last != nil {
			e.Causes = last.Causes // its round of format 1 is read by them
			e.Placings = last.Placings
			sameEnd := last.Status == e.Status || last.Status.Live() && e.Status.Live()
			if e.Total = last.Total; sameEnd && last.Round == e.Round && len(last.Leads) == len(e.Leads) && !joined[e.ID] {
				e.Revised = last.Revised
			}
			if last.Round == e.Round && last.Opened != 0 {
				e.Shown = last.Shown
			}
		}
		b.Adopt(&e)
	}
}

// Adopt stores a snapshot as it is. Its version must be above the Book's.
func (b *Book) Adopt(e *Event) {
	b.version, b.lastID = e.Version, max(b.lastID, e.ID)
	if i, ok := b.find(e.ID); ok {
		at := b.after(b.byID[i].Version - 1)
		b.byID[i], b.byVersion = e, slices.Delete(b.byVersion, at, at+1)
	} else {
		b.byID = slices.Insert(b.byID, i, e)
	}
	b.byVersion = append(b.byVersion, e)
}

// SetTotal gives an event a total.
func (b *Book) SetTotal(t Total) {
	if i, ok := b.find(t.Event); ok {
		b.version++
		e := *b.byID[i]
		t.Version, e.Total = b.version, &t
		b.byID[i], b.byVersion[b.after(e.Version-1)] = &e, &e
	}
}

// Pick returns the events that are picked, oldest first.
func (b *Book) Pick(picked func(*Event) bool) (events []*Event) {
	for _, e := range b.byID {
		if picked(e) {
			events = append(events, e)
		}
	}
	return events
}

// Get returns an event if it is in memory, as all are that some shard may still be working on. Otherwise it returns nil.
func (b *Book) Get(id ID) *Event {
	if i, ok := b.find(id); ok {
		return b.byID[i]
	}
	return nil
}

// All returns every event, oldest first.
func (b *Book) All() []*Event { return slices.Clone(b.byID) }

// Since returns the events that changed after a version, oldest first.
func (b *Book) Since(version uint64) []*Event {
	return slices.SortedFunc(slices.Values(b.byVersion[b.after(version):]), func(a, b *Event) int { return cmp.Compare(a.ID, b.ID) })
}

// Recent returns the events that are live, or closed so lately that they may yet happen again.
func (b *Book) Recent(now route.Time) []*Event {
	return b.Pick(func(e *Event) bool { return e.Closed == 0 || now.Sub(e.Closed) <= SettleAfter })
}

// Remove takes out the events that are picked, and returns them oldest first.
func (b *Book) Remove(picked func(*Event) bool) (removed []*Event) {
	if removed = b.Pick(picked); len(removed) > 0 {
		b.byID, b.byVersion = slices.DeleteFunc(b.byID, picked), slices.DeleteFunc(b.byVersion, picked)
	}
	return removed
}

// Prune forgets the events that closed before a time.
func (b *Book) Prune(before route.Time) {
	b.Remove(func(e *Event) bool { return e.Closed != 0 && e.Closed < before })
}

func (b *Book) find(id ID) (int, bool) {
	return slices.BinarySearchFunc(b.byID, id, func(e *Event, id ID) int { return cmp.Compare(e.ID, id) })
}

// after returns the place of the first event that changed after a version.
func (b *Book) after(version uint64) int {
	i, _ := slices.BinarySearchFunc(b.byVersion, version+1, func(e *Event, v uint64) int { return cmp.Compare(e.Version, v) })
	return i
}
