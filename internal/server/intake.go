package server

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// tinyRequest bytes need no room: the limit on calls bounds those.
	tinyRequest = 4 << 10
	// peekBytes of a request are read to learn its size, if its header does not give that.
	peekBytes = 64 << 10
	// multiplexedWait is short, since a body that waits unread holds up the other calls on its connection.
	multiplexedWait = time.Second
)

// intake bounds the bytes of the requests in hand. Once decoded, they take ten times as much or more.
type intake struct {
	size int64
	free *semaphore.Weighted
}

func newIntake(size int64) intake { return intake{size, semaphore.NewWeighted(size)} }

// admit waits a while for room for a request, and returns how to give it back, or nil.
func (in intake) admit(r *http.Request, size int64) (release func()) {
	if size <= tinyRequest {
		return func() {}
	}
	wait := stallTimeout
	if r.ProtoMajor > 1 {
		wait = multiplexedWait
	}
	ctx, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	if in.free.Acquire(ctx, size) != nil {
		return nil
	}
	body := &measuredBody{ReadCloser: r.Body, free: in.free, held: size}
	if r.ContentLength < 0 && !compressed(r) {
		r.Body = body
	}
	return func() { in.free.Release(body.held) }
}

// measuredBody gives back, at its end, the room that it turned out not to need.
type measuredBody struct {
	io.ReadCloser
	free       *semaphore.Weighted
	held, read int64
}

func (b *measuredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); err == io.EOF && b.read < b.held {
		b.free.Release(b.held - b.read)
		b.held = b.read
	}
	return n, err
}

func compressed(r *http.Request) bool {
	encoding := cmp.Or(r.Header.Get("Content-Encoding"), r.Header.Get("Connect-Content-Encoding"), r.Header.Get("Grpc-Encoding"))
	if r.Method == http.MethodGet {
		encoding = r.URL.Query().Get("compression")
	}
	return encoding != "" && encoding != "identity"
}

// requestSize returns a request's size once decompressed: most if that is not known, and more only if it is known to be more.
func requestSize(r *http.Request, most int64) int64 {
	switch packed := compressed(r); {
	case r.Method == http.MethodGet && packed:
		return most
	case r.Method == http.MethodGet:
		return int64(len(r.URL.RawQuery))
	case r.ContentLength >= 0 && !packed:
		return r.ContentLength
	}
	head, _ := io.ReadAll(io.LimitReader(r.Body, peekBytes)) // the handler gets the same error
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(head), r.Body), r.Body}
	size := int64(len(head))
	if size == peekBytes {
		return most
	}
	// In a stream, a few bytes come before the message.
	if at := bytes.Index(head, []byte{0x1f, 0x8b}); at >= 0 && compressed(r) {
		if plain, err := gzip.NewReader(bytes.NewReader(head[at:])); err == nil {
			inflated, _ := io.CopyN(io.Discard, plain, most+1) // the handler reports any damage
			size = max(size, inflated)
		}
	}
	return size
}
