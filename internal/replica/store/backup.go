package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// restoredTerms is added to a group's term when it is restored. Orders are numbered by term,
// and probers may still hold results for those that the old cluster gave after the backup.
const restoredTerms = 1 << 20

// Reasons why a group cannot be backed up. Nothing of it has then been written.
var (
	ErrNoCopy    = errors.New("this server has no copy of it")
	ErrRowsAhead = errors.New("this server has received a snapshot of it, but not yet the entries that make that whole")
)

// backupHeader opens one group's part of a backup.
type backupHeader struct {
	Group roster.Group `cbor:"1,keyasint"`
	Term  uint64       `cbor:"2,keyasint"`
}

// Backup writes the group's exact state after entry applied: its rows, and the entries since their checkpoint.
// No later entry may have been applied to the view. Any more entries follow those.
func (r Rows) Backup(w io.Writer, view View, applied Position, more ...[]byte) error {
	next, err := r.firstUnsaved(view)
	if err != nil {
		return err
	}
	if reach, err := r.ReadReach(view); err != nil || applied.Index < reach {
		return cmp.Or(err, ErrRowsAhead)
	}
	if err := WriteFrame(w, Encode(backupHeader{r.Group, applied.Term})); err != nil {
		return err
	}
	if err := r.send(w, view); err != nil {
		return err
	}
	var failed error
	err = ScanEntries(view, r.Group, next, applied.Index+1, func(e *pb.Entry) bool {
		next++
		if ForMachine(e) {
			failed = WriteFrame(w, e.GetData())
		}
		return failed == nil
	})
	if err := errors.Join(err, failed); err != nil {
		return err
	}
	if next <= applied.Index {
		return fmt.Errorf("%v was being replaced by a snapshot: try again", r.Group)
	}
	return writeLast(w, more)
}

// firstUnsaved returns the index of the first entry that the rows' checkpoint lacks.
func (r Rows) firstUnsaved(view View) (uint64, error) {
	checkpoint, err := r.ReadCheckpoint(view)
	if checkpoint == nil {
		return Origin.Index + 1, err
	}
	return checkpoint.At.Index + 1, nil
}

// lastEntry returns the end of a log that reaches at least to from.
func lastEntry(view View, g roster.Group, from Position) (last Position, err error) {
	last = from
	err = ScanEntries(view, g, from.Index+1, math.MaxUint64, func(e *pb.Entry) bool {
		last = Position{e.GetTerm(), e.GetIndex()}
		return true
	})
	return last, err
}

// BackupAfresh writes a group that has no rows, and only the entries given.
func BackupAfresh(w io.Writer, g roster.Group, entries ...[]byte) error {
	return writeLast(w, slices.Concat([][]byte{Encode(backupHeader{g, Origin.Term}), nil}, entries))
}

// writeLast writes frames, and the empty one that ends a group.
func writeLast(w io.Writer, frames [][]byte) error {
	for _, frame := range frames {
		if err := WriteFrame(w, frame); err != nil {
			return err
		}
	}
	return WriteFrame(w, nil)
}

// ForMachine reports whether e is for the group's machine, and not for Raft itself.
func ForMachine(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 }

// Restore stores what Backup wrote as the start of group g in a new cluster.
// It lies beyond the Origin, so servers that start empty are sent a snapshot.
func Restore(from io.Reader, disk Disk, g roster.Group, members *roster.Members) error {
	var header backupHeader
	if err := readRecord(from, &header); err != nil {
		return err
	}
	if header.Group != g {
		return fmt.Errorf("found %v where %v should be", header.Group, g)
	}
	base := Position{Term: header.Term + restoredTerms, Index: Origin.Index + 1}
	if err := (Rows{Group: g}).receive(from, disk, Checkpoint{At: base, Members: members}); err != nil {
		return err
	}
	for last := base.Index; ; last++ {
		data, err := ReadFrame(from)
		if err != nil {
			return err
		}
		batch := disk.Batch()
		if len(data) == 0 {
			Replica{Base: base}.Write(batch, g)
			Ballot{Term: base.Term, Commit: last}.Write(batch, g)
			return batch.Commit(true)
		}
		WriteEntry(batch, g, &pb.Entry{Term: new(base.Term), Index: new(last + 1), Data: data})
		if err := batch.Commit(false); err != nil {
			return err
		}
	}
}
