package blob

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxInflated bounds what one value can grow to.
const maxInflated = 1 << 30

// The options are constant and valid, so there is no error.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxInflated))
)

var packings = sync.Pool{New: func() any { return new([]byte) }}

// Compressed appends b compressed and with a checksum. Data of one kind compresses best, so tables go in by column.
func (w *Writer) Compressed(b []byte) {
	packed := packings.Get().(*[]byte)
	defer packings.Put(packed)
	*packed = compressor.EncodeAll(b, (*packed)[:0])
	w.Len(len(b))
	w.Bytes(*packed)
}

// Compressed reads what Writer.Compressed wrote, which must be less than limit bytes.
func (r *Reader) Compressed(limit int) Reader {
	size := r.Below(limit)
	data, err := decompressor.DecodeAll(r.Bytes(), make([]byte, 0, size))
	r.Fail(err)
	if r.err != nil {
		return Reader{err: r.err}
	}
	return Reader{data: data}
}

// Finish takes over the errors of columns that should have been read to their ends.
func (r *Reader) Finish(columns ...*Reader) {
	for _, c := range columns {
		r.Fail(c.End())
	}
}

// Trusted is the limit for data that we stored ourselves.
const Trusted = maxInflated
