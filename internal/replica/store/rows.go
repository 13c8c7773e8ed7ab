package store

import (
	"encoding/binary"
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Rows names one generation of one group's rows.
type Rows struct {
	Group      roster.Group
	Generation Generation
}

const (
	checkpointPart byte = iota
	rowsPart
	endPart
)

func (r Rows) key(part byte) []byte {
	return append(binary.BigEndian.AppendUint64(groupKey('r', r.Group), uint64(r.Generation)), part)
}

// ReadCheckpoint returns the rows' Checkpoint record, or nil if they have none.
func (r Rows) ReadCheckpoint(from kv.Reader) (*Checkpoint, error) {
	return read[Checkpoint](from, r.key(checkpointPart))
}

// WriteCheckpoint stores the record. It belongs in one batch with the machine's checkpoint.
func (r Rows) WriteCheckpoint(w kv.Writer, c Checkpoint) { w.Set(r.key(checkpointPart), Encode(c)) }

// A snapshot's rows are newer than its checkpoint. They agree with the state only once the log has been applied up to their reach.
func (r Rows) reachKey() []byte { return append(r.key(checkpointPart), 'a') }

// ReadReach returns the index of the last entry that may have written to the rows before they came here, or zero.
func (r Rows) ReadReach(from kv.Reader) (index uint64, err error) {
	reach, err := read[uint64](from, r.reachKey())
	if reach == nil {
		return 0, err
	}
	return *reach, nil
}

// WriteReach stores that index.
func (r Rows) WriteReach(w kv.Writer, index uint64) { w.Set(r.reachKey(), Encode(index)) }

// Delete deletes the generation.
func (r Rows) Delete(w kv.Writer) { w.DeleteRange(r.key(checkpointPart), r.key(endPart)) }

// DeleteOthers deletes the group's other generations, which a crash may have left.
func (r Rows) DeleteOthers(w kv.Writer) {
	w.DeleteRange(groupKey('r', r.Group), r.key(checkpointPart))
	w.DeleteRange(r.key(endPart), groupKey('r', r.Group+1))
}

// Reader shows a machine its rows.
func (r Rows) Reader(from kv.Reader) kv.Reader { return rowReader{from, r.key(rowsPart)} }

// Writer lets a machine change its rows.
func (r Rows) Writer(to kv.Writer) *RowWriter { return &RowWriter{to: to, prefix: r.key(rowsPart)} }

type rowReader struct {
	from   kv.Reader
	prefix []byte
}

func (r rowReader) Get(key []byte) ([]byte, error) { return r.from.Get(slices.Concat(r.prefix, key)) }

func (r rowReader) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	return r.from.Scan(slices.Concat(r.prefix, lo), slices.Concat(r.prefix, hi), func(key, value []byte) bool {
		return visit(key[len(r.prefix):], value)
	})
}

// RowWriter is a kv.Writer for one generation.
type RowWriter struct {
	to          kv.Writer
	prefix, buf []byte
	// Bytes is the size of the rows set so far.
	Bytes int
}

func (w *RowWriter) full(key []byte) []byte {
	w.buf = append(append(w.buf[:0], w.prefix...), key...)
	return w.buf
}

// Set implements kv.Writer.
func (w *RowWriter) Set(key, value []byte) {
	w.Bytes += len(key) + len(value)
	w.to.Set(w.full(key), value)
}

// Delete implements kv.Writer.
func (w *RowWriter) Delete(key []byte) { w.to.Delete(w.full(key)) }

// DeleteRange implements kv.Writer.
func (w *RowWriter) DeleteRange(lo, hi []byte) {
	w.to.DeleteRange(w.full(lo), slices.Concat(w.prefix, hi))
}
