package link

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// In HTTP/2 a short call takes four packets, and passes through four of the server's goroutines. In HTTP/1 it takes two, and one.
// So a caller that makes many keeps some connections in HTTP/1 as well. No call waits for one: if none is free it goes in HTTP/2.

const (
	// Another connection is opened once so many calls have been answered without one within missedSpan.
	missedCalls, missedSpan = 8, time.Second
	mostShortcuts           = 32
	// shortcutIdle closes a connection before a firewall might forget it. HTTP/1 has no pings to show that.
	shortcutIdle = 2 * time.Second
	// shortcutRest is how long none is opened after a call has lost one. A client that gives up many would spend its time on handshakes.
	shortcutRest = time.Second
	// outrunFor is how long an outrun call is still awaited, since giving it up loses its connection.
	outrunFor = time.Second
)

// ErrOutrun is the cause for ending a call's context when another server has answered. Such a call may take a moment to return.
var ErrOutrun = errors.New("another server has answered")

// isShort reports whether a request is small, and has one answer.
func isShort(req *http.Request) bool {
	return req.ContentLength > 0 && req.ContentLength <= frameSize && !strings.HasPrefix(req.Header.Get("Content-Type"), "application/connect+")
}

// shortcuts are the connections to one server.
type shortcuts struct {
	server string
	dialer *http.Transport

	mu      sync.Mutex
	open    []*shortcut
	dialing bool
	// missed counts calls from since, which is in the future during a rest.
	missed int
	since  time.Time
}

type shortcut struct {
	*http.ClientConn
	idle *time.Timer
}

func (s *shortcuts) roundTrip(req *http.Request, otherwise http.RoundTripper) (*http.Response, error) {
	conn := s.take()
	if conn == nil {
		res, err := otherwise.RoundTrip(req)
		if err == nil {
			s.miss()
		}
		return res, err
	}
	caller := req.Context()
	ctx, giveUp := context.WithCancelCause(context.WithoutCancel(caller))
	stop := context.AfterFunc(caller, func() {
		if cause := context.Cause(caller); errors.Is(cause, ErrOutrun) {
			time.AfterFunc(outrunFor, func() { giveUp(cause) })
		} else {
			giveUp(cause)
		}
	})
	done := func() {
		stop()
		giveUp(nil)
		if conn.idle.Reset(shortcutIdle); conn.Err() != nil {
			s.rest()
		}
	}
	res, err := conn.RoundTrip(req.WithContext(ctx))
	if err != nil {
		_ = conn.Close() // it never fails
		done()
		return nil, err
	}
	res.Body = closing{res.Body, done}
	return res, nil
}

type closing struct {
	io.ReadCloser
	done func()
}

func (c closing) Close() error {
	defer c.done()
	return c.ReadCloser.Close()
}

// take reserves the oldest that is free, so that those which are not needed fall idle.
func (s *shortcuts) take() *shortcut {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.open {
		if conn.Available() > 0 && conn.Reserve() == nil {
			return conn
		}
	}
	return nil
}

func (s *shortcuts) miss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch age := time.Since(s.since); {
	case age < 0:
		return
	case age > missedSpan:
		s.since, s.missed = time.Now(), 0
	}
	s.open = slices.DeleteFunc(s.open, func(conn *shortcut) bool { return conn.Err() != nil })
	if s.missed++; s.missed >= missedCalls && !s.dialing && len(s.open) < mostShortcuts {
		s.missed, s.dialing = 0, true
		go s.dial()
	}
}

func (s *shortcuts) dial() {
	conn, err := s.dialer.NewClientConn(context.Background(), "https", s.server) // the transport has its limits
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.dialing = false; {
	case err != nil:
		s.since = time.Now().Add(shortcutRest)
	case time.Since(s.since) < 0:
		_ = conn.Close()
	default:
		s.open = append(s.open, &shortcut{conn, time.AfterFunc(shortcutIdle, func() { closeIfIdle(conn) })})
	}
}

// rest closes those that are idle. What has broken one may have broken all.
func (s *shortcuts) rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since, s.missed = time.Now().Add(shortcutRest), 0
	for _, conn := range s.open {
		closeIfIdle(conn.ClientConn)
	}
}

func closeIfIdle(conn *http.ClientConn) {
	if conn.Reserve() == nil {
		_ = conn.Close()
	}
}
