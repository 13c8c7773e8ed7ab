package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Ballot is Raft's hard state.
type Ballot struct {
	_                  struct{} `cbor:",toarray"`
	Term, Vote, Commit uint64
}

// ReadBallot returns a group's hard state.
func ReadBallot(r kv.Reader, g roster.Group) (Ballot, error) {
	b, err := read[Ballot](r, groupKey('h', g))
	if b == nil {
		return Ballot{Term: Origin.Term, Commit: Origin.Index}, err
	}
	return *b, nil
}

// Write stores b.
func (b Ballot) Write(w kv.Writer, g roster.Group) { w.Set(groupKey('h', g), Encode(b)) }

// entryHeader is the length of the term and type that precede an entry's data.
const entryHeader = 9

func entryKey(g roster.Group, index uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey('l', g), index)
}

// WriteEntry stores one log entry.
func WriteEntry(w kv.Writer, g roster.Group, e *pb.Entry) {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, entryHeader+len(e.GetData())), e.GetTerm())
	w.Set(entryKey(g, e.GetIndex()), append(append(value, byte(e.GetType())), e.GetData()...))
}

// DeleteEntries deletes the entries with lo <= index < hi.
func DeleteEntries(w kv.Writer, g roster.Group, lo, hi uint64) {
	w.DeleteRange(entryKey(g, lo), entryKey(g, hi))
}

// ScanEntries visits the stored entries with lo <= index < hi until visit returns false.
// It fails if there is a gap before one of them.
func ScanEntries(r kv.Reader, g roster.Group, lo, hi uint64, visit func(*pb.Entry) bool) error {
	var damage error
	err := r.Scan(entryKey(g, lo), entryKey(g, hi), func(key, value []byte) bool {
		if !bytes.Equal(key, entryKey(g, lo)) || len(value) < entryHeader {
			damage = fmt.Errorf("%v: log entry %d is missing or damaged", g, lo)
			return false
		}
		e := &pb.Entry{
			Index: new(lo),
			Term:  new(binary.BigEndian.Uint64(value)),
			Type:  pb.EntryType(value[entryHeader-1]).Enum(),
			Data:  bytes.Clone(value[entryHeader:]),
		}
		lo++
		return visit(e)
	})
	return errors.Join(err, damage)
}
