package limit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

const (
	// tinyRequest bytes need no room: the limit on calls bounds those.
	tinyRequest = 4 << 10
	// multiplexedWait is short, since a body that waits unread holds up the other calls on its connection.
	multiplexedWait = time.Second
)

// intake bounds the bytes of the requests in hand. Once decoded, they take ten times as much or more.
type intake struct {
	size int64
	free *semaphore.Weighted
}

func newIntake(size int64) intake { return intake{size, semaphore.NewWeighted(size)} }

// takeIn reads a request whole and finds room for it, or says why there is none. release must be called in either case.
// cut must make a read of the body fail.
func (c *class) takeIn(r *http.Request, cut func()) (release func(), err error) {
	var held []func()
	release = func() {
		for _, give := range held {
			give()
		}
	}
	admit := func(in *intake, size int64) error {
		if size <= tinyRequest {
			return nil
		}
		ctx, cancel := patience(r)
		defer cancel()
		if in.free.Acquire(ctx, size) != nil {
			return c.full(in.size)
		}
		held = append(held, func() { in.free.Release(size) })
		return nil
	}
	if framed(r) {
		r.Body = &oneMessage{ReadCloser: r.Body}
	}
	if r.Method != http.MethodGet && r.ContentLength >= 0 && r.ContentLength <= tinyRequest && !compressed(r) && c.decoded == nil {
		return release, nil
	}
	coming := &arrival{ReadCloser: r.Body, all: c.arrivals, class: c, cut: cut, patience: func() (context.Context, context.CancelFunc) { return patience(r) }}
	defer coming.release()
	r.Body = coming
	body, err := whole(r)
	if errors.Is(err, errNoRoom) {
		coming.release()
		_, _ = io.Copy(io.Discard, coming.ReadCloser) // a client that is still sending would miss the refusal
		return release, c.full(c.arrivals.size)
	} else if err != nil {
		return release, err
	}
	size := c.requestSize(r, body)
	if size > c.maxBytes {
		return release, invalid("once decompressed, the request is over the limit of %d bytes", c.maxBytes)
	}
	if err := admit(&c.intake, size); err != nil || c.decoded == nil {
		return release, err
	}
	weight := weigh(r, body, c.maxBytes)
	if weight > c.decoded.size {
		return release, invalid("the request has too many entries: it would take %d MiB once decoded, and the limit is %d; send it in parts", weight>>20, c.decoded.size>>20)
	}
	return release, admit(c.decoded, weight)
}

func (c *class) full(size int64) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this server is at its limit of %d MiB of %s at once", size>>20, c.name))
}

// patience bounds a request's wait for room.
func patience(r *http.Request) (context.Context, context.CancelFunc) {
	if r.ProtoMajor > 1 {
		return context.WithTimeout(r.Context(), multiplexedWait)
	}
	return context.WithTimeout(r.Context(), StallTimeout)
}

// requestSize returns a whole request's size once decompressed, or the class's limit if that is not known.
func (c *class) requestSize(r *http.Request, body pieces) int64 {
	switch packed := compressed(r); {
	case r.Method == http.MethodGet && packed:
		return c.maxBytes
	case r.Method == http.MethodGet:
		return int64(len(r.URL.RawQuery)) + r.ContentLength
	case !packed:
		return r.ContentLength
	}
	inflated, _ := io.Copy(io.Discard, messageIn(r, body, c.maxBytes+1))
	return max(r.ContentLength, inflated)
}
