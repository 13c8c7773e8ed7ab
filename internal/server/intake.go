package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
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

// takeIn finds room for a request, or says why there is none. release must be called in either case.
func (c *class) takeIn(r *http.Request) (release func(), err error) {
	var held []func()
	release = func() {
		for _, give := range held {
			give()
		}
	}
	full := func(in *intake) error {
		_, _ = io.Copy(io.Discard, r.Body) // a client that is still sending would miss the refusal
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this server is at its limit of %d MiB of %s at once", in.size>>20, c.name))
	}
	admit := func(in *intake, size int64) error {
		give := in.admit(r, size)
		if give == nil {
			return full(in)
		}
		held = append(held, give)
		return nil
	}
	if framed(r) {
		r.Body = &oneMessage{ReadCloser: r.Body}
	}
	var body pieces
	if c.arrivals != nil {
		paying := &payingBody{ReadCloser: r.Body, free: c.arrivals.free}
		r.Body, held = paying, append(held, paying.release)
		if body, err = whole(r); errors.Is(err, errNoRoom) {
			paying.release()
			r.Body = paying.ReadCloser
			return release, full(c.arrivals)
		} else if err != nil {
			return release, err
		}
	}
	size, peeked := c.requestSize(r)
	defer peeked()
	if size > c.maxBytes {
		return release, invalid("once decompressed, the request is over the limit of %d bytes", c.maxBytes)
	}
	if err := admit(&c.intake, size); err != nil || c.decoded == nil {
		return release, err
	}
	if c.arrivals == nil {
		if body, err = whole(r); err != nil {
			return release, err
		}
	}
	weight := weigh(r, body, c.maxBytes)
	if weight > c.decoded.size {
		return release, invalid("the request has too many entries: it would take %d MiB once decoded, and the limit is %d; send it in parts", weight>>20, c.decoded.size>>20)
	}
	return release, admit(c.decoded, weight)
}

var errNoRoom = errors.New("there is no room for it")

// payingBody takes room for its bytes as they come. It does not wait, since two that did could wait for each other.
type payingBody struct {
	io.ReadCloser
	free       *semaphore.Weighted
	held, read int64
}

func (b *payingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); b.read > tinyRequest {
		if !b.free.TryAcquire(b.read - b.held) {
			return n, errNoRoom
		}
		b.held = b.read
	}
	return n, err
}

func (b *payingBody) release() {
	b.free.Release(b.held)
	b.held = 0
}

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

// requestSize returns a request's size once decompressed: the class's limit if that is not known, and more only if it is known to be more.
// Until the request is admitted, what was read to find out holds room among the class's peeks, which release gives back.
func (c *class) requestSize(r *http.Request) (size int64, release func()) {
	switch packed := compressed(r); {
	case r.Method == http.MethodGet && packed:
		return c.maxBytes, func() {}
	case r.Method == http.MethodGet:
		return int64(len(r.URL.RawQuery)), func() {}
	case r.ContentLength >= 0 && !packed:
		return r.ContentLength, func() {}
	}
	paying := &payingBody{ReadCloser: r.Body, free: c.peeks.free}
	head, size, err := readPieces(io.LimitReader(paying, peekBytes)) // the handler gets the same error, unless it is for room
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(new(slices.Clone(head)), r.Body), r.Body}
	if size == peekBytes || errors.Is(err, errNoRoom) {
		return c.maxBytes, paying.release
	}
	inflated, _ := io.Copy(io.Discard, messageIn(r, head, c.maxBytes+1))
	return max(size, inflated), paying.release
}
