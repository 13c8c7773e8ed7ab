package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
)

const (
	rowsPerFrame = 256 << 10 // bytes
	rowsPerBatch = 32 << 20  // bytes
)

// SendSnapshot writes a group's latest checkpoint and its rows.
func SendSnapshot(w io.Writer, view View, g roster.Group) error {
	rec, err := ReadReplica(view, g)
	if err != nil {
		return err
	}
	rows := Rows{g, rec.Generation}
	checkpoint, err := rows.ReadCheckpoint(view)
	if err != nil {
		return err
	}
	if checkpoint == nil {
		return fmt.Errorf("%v has no checkpoint", g)
	}
	reach, err := rows.ReadReach(view)
	if err != nil {
		return err
	}
	last, err := lastEntry(view, g, checkpoint.At)
	if err != nil {
		return err
	}
	if err := WriteFrame(w, Encode(snapshotHeader{*checkpoint, max(reach, last.Index)})); err != nil {
		return err
	}
	return rows.send(w, view)
}

type snapshotHeader struct {
	Checkpoint Checkpoint `cbor:"1,keyasint"`
	// Reach is no earlier than the last entry that wrote to the rows.
	Reach uint64 `cbor:"2,keyasint"`
}

// ReceiveSnapshot stores a snapshot in r, an unused generation. After an error, r should be deleted.
func (r Rows) ReceiveSnapshot(from io.Reader, disk Disk) (Checkpoint, error) {
	var header snapshotHeader
	if err := readRecord(from, &header); err != nil {
		return Checkpoint{}, err
	}
	if header.Checkpoint.Members == nil {
		return Checkpoint{}, errors.New("the snapshot names no members")
	}
	batch := disk.Batch()
	r.WriteReach(batch, header.Reach)
	if err := batch.Commit(false); err != nil {
		return Checkpoint{}, err
	}
	return header.Checkpoint, r.receive(from, disk, header.Checkpoint)
}

// send writes frames of keys and values, each after its length, and then an empty frame.
func (r Rows) send(w io.Writer, view View) error {
	var frame []byte
	var failed error
	prefix := r.key(rowsPart)
	err := view.Scan(prefix, r.key(endPart), func(key, value []byte) bool {
		frame = appendField(appendField(frame, key[len(prefix):]), value)
		if len(frame) >= rowsPerFrame {
			failed, frame = WriteFrame(w, frame), frame[:0]
		}
		return failed == nil
	})
	if err = errors.Join(err, failed); err == nil && len(frame) > 0 {
		err = WriteFrame(w, frame)
	}
	if err != nil {
		return err
	}
	return WriteFrame(w, nil)
}

func (r Rows) receive(from io.Reader, disk Disk, checkpoint Checkpoint) error {
	for more := true; more; {
		batch := disk.Bulk()
		r.WriteCheckpoint(batch, checkpoint)
		var err error
		more, err = receiveSome(from, r.Writer(batch))
		if err := errors.Join(err, batch.Commit(false)); err != nil {
			return err
		}
	}
	return nil
}

func receiveSome(from io.Reader, to *RowWriter) (more bool, err error) {
	for to.Bytes < rowsPerBatch {
		frame, err := ReadFrame(from)
		if len(frame) == 0 {
			return false, err
		}
		if err := setRows(to, frame); err != nil {
			return false, err
		}
	}
	return true, nil
}

func setRows(to kv.Writer, frame []byte) error {
	for len(frame) > 0 {
		key, rest, keyOK := cutField(frame)
		value, rest, valueOK := cutField(rest)
		if !keyOK || !valueOK {
			return errors.New("the data is damaged: a row is cut short")
		}
		to.Set(key, value)
		frame = rest
	}
	return nil
}

func appendField(to, field []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(field))), field...)
}

func cutField(data []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:size], data[n:][size:], true
}

func readRecord(r io.Reader, record any) error {
	frame, err := ReadFrame(r)
	if err != nil {
		return err
	}
	return codec.Unmarshal(frame, record)
}
