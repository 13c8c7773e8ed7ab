// Package blob reads and writes the compact binary values in which routes are stored and shipped.
// They are runs of varints, for data too large or too numerous to spend a CBOR header on each number.
package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// Writer is a value being written.
type Writer []byte

// Uint appends v.
func (w *Writer) Uint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Int appends v, which is short if it is near zero.
func (w *Writer) Int(v int64) { *w = binary.AppendVarint(*w, v) }

// Len appends the length of a list.
func (w *Writer) Len(n int) { w.Uint(uint64(n)) }

// Bytes appends b after its length.
func (w *Writer) Bytes(b []byte) {
	w.Len(len(b))
	*w = append(*w, b...)
}

// mapped begins every IPv4 address.
var mapped = [12]byte{10: 0xff, 0xff}

// Addr appends a in 1, 5 or 17 bytes.
func (w *Writer) Addr(a route.Addr) {
	switch {
	case !a.Answers():
		w.Bytes(nil)
	case [12]byte(a[:]) == mapped:
		w.Bytes(a[12:])
	default:
		w.Bytes(a[:])
	}
}

// Bitmap appends b in roaring's portable format.
func (w *Writer) Bitmap(b *roaring.Bitmap) {
	size := int(b.GetSerializedSizeInBytes())
	w.Len(size)
	data := bytes.NewBuffer(slices.Grow(*w, size))
	_, _ = b.WriteTo(data) // writing to memory cannot fail
	*w = data.Bytes()
}

// Reader reads a value. After an error every read returns zero, so one look at Err or End is enough.
type Reader struct {
	data []byte
	err  error
}

var errShort = errors.New("the data is cut short")

// NewReader returns a reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail records the first error.
func (r *Reader) Fail(err error) {
	if r.err == nil && err != nil {
		r.data, r.err = nil, err
	}
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// End returns the first error, or an error if data is left over.
func (r *Reader) End() error {
	if len(r.data) > 0 {
		return fmt.Errorf("%d bytes are left over", len(r.data))
	}
	return r.err
}

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.data)
	if n <= 0 {
		r.Fail(errShort)
		return 0
	}
	r.data = r.data[n:]
	return v
}

// Below reads a number that must be less than limit.
func (r *Reader) Below(limit int) int {
	v := r.Uint()
	if v >= uint64(max(limit, 0)) {
		r.Fail(fmt.Errorf("found %d where a number below %d belongs", v, limit))
		return 0
	}
	return int(v)
}

// Int reads a signed number.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Len reads the length of a list. Every item takes a byte at least, which bounds what bad data can allocate.
func (r *Reader) Len() int {
	n := r.Uint()
	if n > uint64(len(r.data)) {
		r.Fail(errShort)
		return 0
	}
	return int(n)
}

// Bytes reads a run of bytes, without copying it.
func (r *Reader) Bytes() []byte {
	n := r.Len()
	b := r.data[:n:n]
	r.data = r.data[n:]
	return b
}

// Addr reads an address.
func (r *Reader) Addr() (a route.Addr) {
	if len(r.data) > 4 && r.data[0] == 4 { // as nearly all are
		*(*[12]byte)(a[:]), *(*[4]byte)(a[12:]), r.data = mapped, [4]byte(r.data[1:]), r.data[5:]
		return a
	}
	r.Fail(a.UnmarshalBinary(r.Bytes()))
	return a
}

// Bitmap reads a bitmap.
func (r *Reader) Bitmap() *roaring.Bitmap {
	b := roaring.New()
	r.Fail(b.UnmarshalBinary(r.Bytes()))
	return b
}

// Bool appends v.
func (w *Writer) Bool(v bool) {
	if v {
		w.Uint(1)
	} else {
		w.Uint(0)
	}
}

// Bool reads what Writer.Bool wrote.
func (r *Reader) Bool() bool { return r.Below(2) == 1 }

// More reports whether anything is left to read.
func (r *Reader) More() bool { return len(r.data) > 0 }

// Rest returns what is left to read, without copying it.
func (r *Reader) Rest() []byte { return r.data }
