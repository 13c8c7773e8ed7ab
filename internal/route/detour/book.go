package detour

import (
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/store/blob"
)

// most bounds the memory and the checkpoints of an event that is traced for long.
const most = 8192

// Recent detours are sealed once they take mostRecent bytes, or fewestSealed if the book is told to Shed.
const mostRecent, fewestSealed = 64 << 10, 2 << 10

// Book holds the detours of one round of an event. The zero value and nil are empty.
// Any number of goroutines may predict at once, while none adds.
type Book struct {
	// These hold size detours, with nothing for the collector to follow. Those of an event share most of their hops,
	// so sealed has the older ones in compressed runs.
	sealed, recent blob.Writer
	size           int
	// retracts says that some detour takes another back.
	retracts bool
	// Readers share the model, and the first that needs it builds it.
	building sync.Mutex
	built    atomic.Pointer[edition]
	// asked is set if the model has been needed since the last Shed.
	asked atomic.Bool
}

// edition is a model, with what has been worked out from it.
type edition struct {
	*model
	memo     memo
	excerpts excerpts
	// start is nil for a book that is small or full, or has not grown for a while.
	start atomic.Pointer[headStart]
	// aged is set by the first Shed.
	aged atomic.Bool
}

// Add records a detour, unless the book is full.
func (b *Book) Add(d Detour) {
	if b.Room() > 0 {
		b.Keep(d)
	}
}

// Keep records a detour that is already stored, though the book be full. Format 1 went on counting in a full one.
func (b *Book) Keep(d Detour) {
	b.size, b.retracts = b.size+1, b.retracts || d.Seen <= 0
	d.pack(&b.recent)
	b.seal(mostRecent)
}

func (b *Book) seal(least int) bool {
	if len(b.recent) < least {
		return false
	}
	var run blob.Writer
	run.Compressed(b.recent)
	b.sealed, b.recent = slices.Concat(b.sealed, run), nil
	return true
}

// Len returns the number of detours.
func (b *Book) Len() int {
	if b == nil {
		return 0
	}
	return b.size
}

// Room returns how many more detours the book will take.
func (b *Book) Room() int { return max(most-b.Len(), 0) }

// Clone returns a book that later additions to b leave alone. It takes no time.
func (b *Book) Clone() *Book {
	if b == nil {
		return &Book{}
	}
	c := &Book{sealed: b.sealed, recent: slices.Clip(b.recent), size: b.size, retracts: b.retracts}
	c.built.Store(b.built.Load())
	return c
}

// All returns a copy of the detours. Adding them to an empty Book makes one that predicts the same.
func (b *Book) All() (all []Detour) {
	if b == nil {
		return nil
	}
	for d := range b.first(b.size) {
		all = append(all, d.clone())
	}
	return all
}

// Earliest yields up to n of the first detours, each in the memory of the one before.
func (b *Book) Earliest(n int) iter.Seq[*Detour] { return b.first(min(n, b.Len())) }

// first yields the first n detours, each in the memory of the one before.
func (b *Book) first(n int) iter.Seq[*Detour] {
	return func(yield func(*Detour) bool) { b.from(&bookmark{}, 0, n)(yield) }
}

// bookmark is the start of a run, after so many runs and detours. It stays so as the book grows.
type bookmark struct{ runs, detours int }

// from is first, less those before lo. It begins to read at a bookmark, and leaves that at the last run that it read.
func (b *Book) from(at *bookmark, lo, n int) iter.Seq[*Detour] {
	return func(yield func(*Detour) bool) {
		var d Detour
		var in blob.Reader
		sealed, runs := blob.NewReader(b.sealed), at.runs
		for range runs {
			sealed.Uint()
			sealed.Bytes()
		}
		for i := at.detours; i < n; i++ {
			if !in.More() {
				if *at, runs = (bookmark{runs, i}), runs+1; sealed.More() {
					in = sealed.Compressed(blob.Trusted)
				} else {
					in = blob.NewReader(b.recent)
				}
			}
			if d.unpack(&in); i >= lo && !yield(&d) {
				return
			}
		}
	}
}

// model returns the map of the book's detours. It leaves out up to the newest ninth, so that it is seldom built again.
func (b *Book) model() *edition {
	if b == nil {
		return &edition{model: &model{}}
	}
	n := b.modelled()
	if !b.asked.Load() { // a write would take the line from every other reader's cache
		b.asked.Store(true)
	}
	if m := b.built.Load(); m != nil && m.size == n {
		return m
	}
	return b.build(b, n)
}

// modelled returns how many detours the model is to have.
func (b *Book) modelled() int {
	slack := max(bits.Len(uint(b.size))-4, 0)
	return b.size >> slack << slack
}

// build gives b a model of the first n detours of a book that has the same, unless it has one of as many or more.
func (b *Book) build(from *Book, n int) *edition {
	b.building.Lock()
	defer b.building.Unlock()
	m := b.built.Load()
	if m == nil || m.size < n {
		old, had := m, (*headStart)(nil)
		if m = (&edition{}); old != nil {
			had = old.start.Load()
			m.memo.succeed(&old.memo)
		}
		m.model, had = newModel(from, n, had)
		m.start.Store(had)
		b.built.Store(m)
	}
	return m
}

// quickBuild is how many detours are modelled in a millisecond or two.
const quickBuild = 256

// Unbuilt returns nil unless the next prediction would take long. Then it returns what does that work, during which detours may be added.
func (b *Book) Unbuilt() (build func()) {
	if b.Len() <= quickBuild {
		return nil
	}
	n := b.modelled()
	if m := b.built.Load(); m != nil && m.size == n {
		return nil
	}
	still := b.Clone()
	return func() { b.build(still, n) }
}

// Shed packs the book tighter, and frees the model unless that has been needed since the last call. A thousand minor events
// are open at any time, and nobody asks about most of them again. It counts as adding, and reports whether the stored form has changed.
func (b *Book) Shed() (repacked bool) {
	if !b.asked.Swap(false) {
		b.built.Store(nil)
	} else if m := b.built.Load(); m != nil {
		m.excerpts.clear()
		if m.memo.makeRoom(); m.aged.Swap(true) {
			m.start.Store(nil)
		}
	}
	return b.seal(fewestSealed)
}

// standing yields those of the first n detours that have not been taken back.
func (b *Book) standing(n int) iter.Seq[*Detour] {
	if !b.retracts {
		return b.first(n)
	}
	var kept []*Detour
	for d := range b.first(n) {
		if d.Seen > 0 {
			kept = append(kept, new(d.clone()))
		} else if at := slices.IndexFunc(kept, d.sameWay); at >= 0 && d.Seen < 0 {
			kept = slices.Delete(kept, at, at+1)
		}
	}
	return slices.Values(kept)
}
