package input

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/ulikunitz/xz"
)

// footerSize is that of an xz stream's footer: a checksum of the next six bytes, those, and "YZ".
const footerSize = 12

// wholeXZ reports a file that stops between two blocks, which the xz reader takes for its end.
type wholeXZ struct {
	io.Reader
	file *ending
}

func newXZ(r io.Reader) (io.Reader, error) {
	file := &ending{Reader: r}
	content, err := xz.NewReader(file)
	return wholeXZ{content, file}, err
}

func (w wholeXZ) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if errors.Is(err, io.EOF) && !isFooter(w.file.last) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func isFooter(b []byte) bool {
	return len(b) == footerSize && string(b[10:]) == "YZ" && binary.LittleEndian.Uint32(b) == crc32.ChecksumIEEE(b[4:10])
}

// ending remembers the last bytes read, but for the zeros that may pad a stream.
type ending struct {
	io.Reader
	last  []byte
	zeros int
}

func (e *ending) Read(p []byte) (int, error) {
	n, err := e.Reader.Read(p)
	data := bytes.TrimRight(p[:n], "\x00")
	if len(data) > 0 {
		e.last = append(append(e.last, make([]byte, e.zeros)...), data[max(0, len(data)-footerSize):]...)
		e.last, e.zeros = e.last[:copy(e.last, e.last[max(0, len(e.last)-footerSize):])], 0
	}
	e.zeros = min(e.zeros+n-len(data), footerSize)
	return n, err
}
