package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// MaxFrame bounds one frame, and so one log entry or row.
const MaxFrame = 1 << 30

// eagerFrame is the largest frame for which memory is taken on the word of its header.
const eagerFrame = 16 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WriteFrame writes data with its length and checksum.
func WriteFrame(w io.Writer, data []byte) error {
	if len(data) > MaxFrame {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", len(data), MaxFrame)
	}
	var header [8]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(data)))
	binary.BigEndian.PutUint32(header[4:], checksum(header[:4], data))
	if _, err := w.Write(header[:]); err != nil {
		return err
	}
	_, err := w.Write(data)
	return err
}

// ReadFrame reads what WriteFrame wrote.
func ReadFrame(r io.Reader) ([]byte, error) {
	var header [8]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, cutShort(err)
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > MaxFrame {
		return nil, errors.New("the data is damaged: impossible length")
	}
	data := make([]byte, min(size, eagerFrame))
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, cutShort(err)
	}
	if size > eagerFrame {
		all := bytes.NewBuffer(data)
		if _, err := io.CopyN(all, r, size-eagerFrame); err != nil {
			return nil, cutShort(err)
		}
		data = all.Bytes()
	}
	if checksum(header[:4], data) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errors.New("the data is damaged: wrong checksum")
	}
	return data, nil
}

// HasFrame reports whether ReadFrame would return without waiting.
func HasFrame(r *bufio.Reader) bool {
	header, _ := r.Peek(min(r.Buffered(), 8)) // what is buffered is there
	return len(header) == 8 && int64(r.Buffered()-8) >= int64(binary.BigEndian.Uint32(header))
}

// checksum covers the length too, so that a run of zeros is not an empty frame.
func checksum(length, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(length, castagnoli), castagnoli, data)
}

func cutShort(err error) error { return fmt.Errorf("the data ends early: %w", err) }
