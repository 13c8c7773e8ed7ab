// Package input opens the files that users bring, whatever their compression and text encoding.
package input

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Stdin is the file name that stands for standard input.
const Stdin = "-"

const bufferSize = 64 << 10

// Open opens a file, or standard input, and returns the name by which errors should call it.
func Open(path string) (file *os.File, name string, err error) {
	if path == Stdin {
		return os.Stdin, "standard input", nil
	}
	file, err = os.Open(path)
	return file, path, err
}

// Decompress returns the content of r, which may be plain, gzip, bzip2, zstd or xz.
func Decompress(r io.Reader) (*bufio.Reader, error) {
	in := bufio.NewReaderSize(r, bufferSize)
	head, err := in.Peek(6)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	starts := func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }
	switch {
	case starts("\x1f\x8b"):
		r, err = gzip.NewReader(in)
	case starts("BZh"):
		r, err = bzip2.NewReader(in), nil
	case starts("\x28\xb5\x2f\xfd"):
		// With a concurrency of one the decoder starts no goroutine, and so needs no closing.
		r, err = zstd.NewReader(in, zstd.WithDecoderConcurrency(1))
	case starts("\xfd7zXZ\x00"):
		r, err = newXZ(in)
	case starts("PK\x03\x04"):
		return nil, errors.New("this is a zip archive or a workbook: unpack it, or save it as CSV")
	default:
		return in, nil
	}
	if err != nil {
		return nil, fmt.Errorf("cannot decompress: %w", err)
	}
	return bufio.NewReaderSize(r, bufferSize), nil
}

// Text returns r as UTF-8, following and dropping a byte-order mark.
func Text(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}
