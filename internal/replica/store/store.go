// Package store lays out one server's Raft logs, checkpoints and rows in one ordered key space:
//
//	n                          the Server record
//	g group                    a Replica record
//	h group                    Raft's term, vote and commit index
//	l group index              a log entry
//	r group generation 0       the Checkpoint record of that generation
//	r group generation 0 a     the last entry that may have written the rows which its snapshot brought
//	r group generation 1 key   a machine's row
//	z n, z g group             spares of those records, for a salvage
//
// A snapshot arrives in a new generation, so that one small write puts it in place.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Format is the version of all that a disk or a backup holds, the machines' rows and entries included.
// This layout is the same in every one so far, and each machine reads its own earlier rows.
const Format = 3

// CheckFormat refuses what a later release stored.
func CheckFormat(what string, format int) error {
	if format < 1 || format > Format {
		return fmt.Errorf("the %s has format %d, and this build reads formats 1 to %d", what, format, Format)
	}
	return nil
}

// Disk is an ordered key-value store. A crash keeps the batches up to some point
// at or after the last one that was synced.
type Disk interface {
	kv.Reader
	Batch() Batch
	// Bulk is like Batch, for a write so large that others must not queue behind it.
	Bulk() Batch
	View() View
}

// Batch is a set of changes that take effect together. It must be committed exactly once.
type Batch interface {
	kv.Writer
	Commit(sync bool) error
}

// View is a Disk as it was at one moment.
type View interface {
	kv.Reader
	Close()
}

// Position names a log entry.
type Position struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Origin is the position of the empty state that every group starts from.
var Origin = Position{Term: 1, Index: 1}

// Generation names one copy of a group's rows.
type Generation uint64

// Incarnation names one run of one server. A later run has a greater Number.
type Incarnation struct {
	_      struct{} `cbor:",toarray"`
	Server roster.ID
	Number uint64
}

// Server is what a disk says about its owner.
type Server struct {
	Format       int             `cbor:"1,keyasint"`
	Name         string          `cbor:"2,keyasint"`
	Genesis      *roster.Genesis `cbor:"3,keyasint"`
	Incarnations []Incarnation   `cbor:"4,keyasint"`
	// Restoring is set until a backup has been restored in full.
	Restoring bool  `cbor:"5,keyasint,omitempty"`
	Alone     Alone `cbor:"6,keyasint"`
	// Seal is set from a clean stop until the next start.
	Seal *Seal `cbor:"7,keyasint,omitempty"`
	// Version is the latest cluster version by whose rules anything on the disk may have been written.
	Version int `cbor:"8,keyasint,omitempty"`
}

// Seal says that a disk has all that one run of its server promised.
type Seal struct {
	Run uint64 `cbor:"1,keyasint"`
	// Witnesses are the servers that were up when it ended.
	Witnesses []roster.ID `cbor:"2,keyasint,omitempty"`
	// Since are the runs that have had the disk since, each of which stopped cleanly before it was whole.
	Since []uint64 `cbor:"3,keyasint,omitempty"`
}

// ErrRestoring refuses a directory that has only part of a backup.
var ErrRestoring = errors.New("a restore into this directory did not finish: delete it and restore again")

// Alone lists the latest runs in which a server took itself for the whole cluster.
type Alone struct {
	// Runs are numbers of incarnations, oldest first.
	Runs []uint64 `cbor:"1,keyasint,omitempty"`
	// Members is the index of the catalog's configuration in the last of them.
	Members uint64 `cbor:"2,keyasint,omitempty"`
	// Forked is set once the server has found that its logs are not the cluster's.
	Forked bool `cbor:"3,keyasint,omitempty"`
}

// Replica is the slowly changing state of one group on one server.
type Replica struct {
	Generation Generation `cbor:"1,keyasint"`
	// Base is the entry before the first one in the log.
	Base Position `cbor:"2,keyasint"`
	// Known is the newest configuration heard of, which may be ahead of the log.
	Known *roster.Members `cbor:"3,keyasint"`
	// DroppedAt is the index of the configuration under which this server gave up its copy.
	DroppedAt uint64 `cbor:"4,keyasint,omitempty"`
}

// Checkpoint says which entry a generation's checkpoint reflects.
type Checkpoint struct {
	At      Position        `cbor:"1,keyasint"`
	Members *roster.Members `cbor:"2,keyasint"`
	// Descent is the same at replicas whose rows stem from one leader's. It is zero before the fourth cluster version, and in a cluster that began at that.
	Descent uint64 `cbor:"3,keyasint,omitempty"`
}

var serverKey = []byte{'n'}

func groupKey(kind byte, g roster.Group) []byte {
	return binary.BigEndian.AppendUint16([]byte{kind}, uint16(g))
}

// PartEnd returns the end of the part that a key is in, or nil for the last. Each shard's log is a part, and so are its rows.
// The catalog's are in the parts of the records.
func PartEnd(key []byte) []byte {
	if len(key) >= len(groupKey('l', 0)) && (key[0] == 'l' || key[0] == 'r') {
		return groupKey(key[0], roster.Group(binary.BigEndian.Uint16(key[1:]))+1)
	}
	for _, end := range [][]byte{groupKey('l', roster.Catalog+1), groupKey('r', roster.Catalog+1)} {
		if bytes.Compare(key, end) < 0 {
			return end
		}
	}
	return nil
}

// ReadServer returns the disk's Server record, or nil if the disk is empty.
func ReadServer(r kv.Reader) (*Server, error) {
	s, err := read[Server](r, serverKey)
	if s == nil {
		return nil, err
	}
	if s.Restoring {
		return nil, ErrRestoring
	}
	return s, CheckFormat("data", s.Format)
}

// Write stores s.
func (s Server) Write(w kv.Writer) {
	s.Format = Format
	setTwice(w, serverKey, Encode(s))
}

// ReadReplica returns a group's record. A group that has none is at its Origin.
func ReadReplica(r kv.Reader, g roster.Group) (Replica, error) {
	rec, err := read[Replica](r, groupKey('g', g))
	if rec == nil {
		return Replica{Base: Origin}, err
	}
	return *rec, nil
}

// Write stores rec.
func (rec Replica) Write(w kv.Writer, g roster.Group) { setTwice(w, groupKey('g', g), Encode(rec)) }

// Encode encodes a record of plain fields, which cannot fail.
func Encode(record any) []byte {
	data, err := codec.Marshal(record)
	if err != nil {
		panic(err)
	}
	return data
}

func read[T any](r kv.Reader, key []byte) (*T, error) {
	data, err := r.Get(key)
	if data == nil || err != nil {
		return nil, err
	}
	record := new(T)
	if err := codec.Unmarshal(data, record); err != nil {
		return nil, fmt.Errorf("record %q is damaged: %w", key, err)
	}
	return record, nil
}
