package limit

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"
)

// frameHeader is the flags and length that come before a message in gRPC and in streams.
const frameHeader = 5

func framed(r *http.Request) bool {
	kind := strings.ToLower(r.Header.Get("Content-Type"))
	return strings.Contains(kind, "/grpc") || strings.Contains(kind, "/connect+")
}

// compressed goes by every protocol's header, lest one be given to hide another.
func compressed(r *http.Request) bool {
	encodings := []string{r.Header.Get("Content-Encoding"), r.Header.Get("Connect-Content-Encoding"), r.Header.Get("Grpc-Encoding")}
	if r.Method == http.MethodGet {
		encodings = append(encodings, r.URL.Query().Get("compression"))
	}
	return slices.ContainsFunc(encodings, func(encoding string) bool { return encoding != "" && encoding != "identity" })
}

var errSecondMessage = errors.New("the request has more than one message")

// oneMessage fails where a framed body goes on after its first message. Every call takes one,
// and the handler would inflate and decode a second, for which no room was found, before refusing it.
type oneMessage struct {
	io.ReadCloser
	header []byte
	read   int64
}

func (b *oneMessage) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.header = append(b.header, p[:min(n, frameHeader-len(b.header))]...)
	if b.read += int64(n); len(b.header) == frameHeader {
		if extra := b.read - frameHeader - int64(binary.BigEndian.Uint32(b.header[1:])); extra > 0 {
			return n - int(min(extra, int64(n))), errSecondMessage
		}
	}
	return n, err
}

// pieces is what has arrived of a body. It is never copied to grow, and is freed as it is read.
type pieces = net.Buffers

// readPieces takes little more memory than the bytes that come.
func readPieces(from io.Reader) (body pieces, size int64, err error) {
	for err == nil {
		piece, n := make([]byte, min(max(size/8, 512), 256<<10)), 0
		for n < len(piece) && err == nil {
			var more int
			more, err = from.Read(piece[n:])
			n += more
		}
		body, size = append(body, piece[:n]), size+int64(n)
	}
	if err == io.EOF {
		err = nil
	}
	return body, size, err
}

// whole reads a request's body, and leaves it to be read again.
func whole(r *http.Request) (pieces, error) {
	body, size, err := readPieces(r.Body)
	if over, long := errors.AsType[*http.MaxBytesError](err); long {
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is over the limit of %d bytes", over.Limit))
	} else if errors.Is(err, errSecondMessage) {
		return nil, invalid("%w", err)
	} else if err != nil {
		return nil, unavailable("the request did not arrive whole: %w", err)
	}
	r.Body, r.ContentLength = io.NopCloser(new(slices.Clone(body))), size
	return body, nil
}

// messageIn returns a reader of the message that a body begins with, inflated if need be, and cut off after most bytes.
// The handler reports any damage.
func messageIn(r *http.Request, body pieces, most int64) io.Reader {
	message := bufio.NewReaderSize(new(slices.Clone(body)), 512)
	if framed(r) {
		_, _ = message.Discard(frameHeader)
	}
	if magic, _ := message.Peek(2); compressed(r) && bytes.Equal(magic, []byte{0x1f, 0x8b}) {
		if plain, err := gzip.NewReader(message); err == nil {
			return io.LimitReader(plain, most)
		}
	}
	return io.LimitReader(message, most)
}
