package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Remains is what the disk of a server that is not running holds of one group.
type Remains struct {
	// Last is the end of its log. All of that counts, since any entry may have been acknowledged.
	Last Position
	// Saved is its checkpoint's entry. Its rows have what that and all earlier ones wrote.
	Saved Position
	// LogOnly is set if the rows cannot be read, but the log was never cut and so makes them again.
	LogOnly bool

	view *patched
	rows Rows
}

// ReadRemains fails unless the group's log can be read, and reaches as far as its rows do.
func ReadRemains(view View, g roster.Group) (*Remains, error) {
	rec, err := ReadReplica(view, g)
	if err != nil {
		return nil, err
	}
	r := &Remains{view: &patched{View: view}, rows: Rows{g, rec.Generation}, Saved: rec.Base}
	if checkpoint, _ := r.rows.ReadCheckpoint(view); checkpoint != nil { // if it cannot be read, the whole log may do
		r.Saved = checkpoint.At
	}
	if r.Last, err = lastEntry(view, g, r.Saved); err != nil || r.Last == Origin {
		return nil, cmp.Or(err, ErrNoCopy)
	}
	if r.LogOnly = rec.Base == Origin && !readable(view, r.rows.key(checkpointPart), r.rows.key(endPart)); r.LogOnly {
		r.view.patches = []patch{{lo: r.rows.key(checkpointPart), hi: r.rows.key(endPart)}}
	}
	if reach, err := r.rows.ReadReach(r.view); err != nil || r.Last.Index < reach {
		return nil, cmp.Or(err, ErrRowsAhead)
	}
	return r, nil
}

// Backup is Rows.Backup. After an error, part may have been written.
func (r *Remains) Backup(w io.Writer, more ...[]byte) error {
	return r.rows.Backup(w, r.view, r.Last, more...)
}

// FatalEntry is an entry at which a machine panicked. A server that does so has acknowledged nothing from there on.
type FatalEntry struct {
	// Before is the entry before it.
	Before Position
	Cause  any
}

func (f *FatalEntry) Error() string {
	return fmt.Sprintf("a bug keeps entry %d from being applied, so the log is of use only up to there: %v", f.Before.Index+1, f.Cause)
}

// Replay brings a machine to the state that Backup writes, and changes no row. Its error may be a FatalEntry.
func (r *Remains) Replay(m kv.Machine) error {
	next, err := r.rows.firstUnsaved(r.view)
	if err != nil {
		return err
	}
	failed, before := m.Load(r.rows.Reader(r.view)), Position{Term: r.Saved.Term, Index: next - 1}
	err = ScanEntries(r.view, r.rows.Group, next, r.Last.Index+1, func(e *pb.Entry) bool {
		if failed == nil && ForMachine(e) {
			failed = tryEntry(m, e, before)
		}
		before = Position{e.GetTerm(), e.GetIndex()}
		return failed == nil
	})
	return errors.Join(err, failed)
}

func tryEntry(m kv.Machine, e *pb.Entry, before Position) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = &FatalEntry{before, cause}
		}
	}()
	_, err = m.Apply(e.GetData(), discard{})
	return err
}

type discard struct{}

func (discard) Set(_, _ []byte)         {}
func (discard) Delete([]byte)           {}
func (discard) DeleteRange(_, _ []byte) {}

// Readable reports whether the machine's rows with lo <= key < hi can be read.
func (r *Remains) Readable(lo, hi []byte) bool { return readable(r.rows.Reader(r.view), lo, hi) }

func readable(from kv.Reader, lo, hi []byte) bool {
	return from.Scan(lo, hi, func(_, _ []byte) bool { return true }) == nil
}

// Replace takes the machine's rows with lo <= key < hi from other remains, or does without them if those are nil.
// Calls must be in the order of the keys.
func (r *Remains) Replace(lo, hi []byte, other *Remains) {
	prefix := r.rows.key(rowsPart)
	p := patch{lo: slices.Concat(prefix, lo), hi: slices.Concat(prefix, hi), prefix: prefix}
	if other != nil {
		p.from = other.rows.Reader(other.view)
	}
	r.view.patches = append(r.view.patches, p)
}

// patched is a view in which some ranges, which are in order and apart, are replaced.
type patched struct {
	View
	patches []patch
}

// patch is empty if from is nil. The keys of that lack the prefix.
type patch struct {
	lo, hi, prefix []byte
	from           kv.Reader
}

func (v *patched) Get(key []byte) ([]byte, error) {
	i := slices.IndexFunc(v.patches, func(p patch) bool { return bytes.Compare(p.lo, key) <= 0 && bytes.Compare(key, p.hi) < 0 })
	if i < 0 {
		return v.View.Get(key)
	}
	if p := v.patches[i]; p.from != nil {
		return p.from.Get(key[len(p.prefix):])
	}
	return nil, nil
}

func (v *patched) Scan(lo, hi []byte, visit func(key, value []byte) bool) (err error) {
	more := true
	scan := func(from kv.Reader, prefix, lo, hi []byte) {
		if from == nil || !more || err != nil {
			return
		}
		err = from.Scan(lo[len(prefix):], hi[len(prefix):], func(key, value []byte) bool {
			if prefix != nil {
				key = slices.Concat(prefix, key)
			}
			more = visit(key, value)
			return more
		})
	}
	for _, p := range v.patches {
		if begin, end := max(string(lo), string(p.lo)), min(string(hi), string(p.hi)); begin < end {
			scan(v.View, nil, lo, []byte(begin))
			scan(p.from, p.prefix, []byte(begin), []byte(end))
			lo = []byte(end)
		}
	}
	scan(v.View, nil, lo, hi)
	return err
}

// FindRoster returns a roster from some checkpoint, for a disk whose Server record is lost. It is nil if none can be read.
func FindRoster(view View, groups int) *roster.Roster {
	for g := range roster.Group(groups) {
		rec, _ := ReadReplica(view, g) // the first generation is the likeliest
		if checkpoint, _ := (Rows{g, rec.Generation}).ReadCheckpoint(view); checkpoint != nil && checkpoint.Members.Roster != nil {
			return checkpoint.Members.Roster
		}
	}
	return nil
}
