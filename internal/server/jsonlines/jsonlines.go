// Package jsonlines serves the streams of events and paths as plain JSON lines, for programs that have no Connect client.
//
// It only translates a request and its answer, so credentials and limits apply as they do to the call itself.
package jsonlines

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"changewatch.dev/changewatch/api"
)

type stream struct {
	procedure string
	request   protoreflect.MessageType
}

// streams holds them by where they are served.
var streams = map[string]stream{
	"/events":     {api.ChangewatchWatchEventsProcedure, (&api.WatchEventsRequest{}).ProtoReflect().Type()},
	"/paths":      {api.ChangewatchStreamPathsProcedure, (&api.ListPathsRequest{}).ProtoReflect().Type()},
	"/membership": {api.ChangewatchFollowMembershipProcedure, (&api.MembershipRequest{}).ProtoReflect().Type()},
}

// Wrap adds them to a handler that serves the API.
func Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s, served := streams[r.URL.Path]
		if !served {
			next.ServeHTTP(w, r)
			return
		}
		if r.Method != http.MethodGet {
			w.Header().Set("Allow", http.MethodGet)
			w.WriteHeader(http.StatusMethodNotAllowed)
			return
		}
		out := &lines{ResponseWriter: w, hidden: http.Header{}}
		message, err := requestOf(s.request, r.URL.RawQuery)
		if err != nil {
			out.refuse(connect.NewError(connect.CodeInvalidArgument, err))
			return
		}
		body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		call := r.Clone(r.Context())
		call.Method, call.URL = http.MethodPost, &url.URL{Path: s.procedure}
		call.Body, call.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		call.Header.Set("Content-Type", "application/connect+json")
		call.Header.Del("Connect-Accept-Encoding")
		call.Header.Del("Connect-Content-Encoding")
		next.ServeHTTP(out, call)
	})
}

// A message of a Connect stream follows a byte of flags and four of length.
const prefixSize, endOfStream = 5, 2

// lines writes each message of a Connect stream as a line.
type lines struct {
	http.ResponseWriter
	hidden  http.Header
	pending []byte
	begun   bool
}

func (l *lines) Header() http.Header         { return l.hidden }
func (l *lines) WriteHeader(int)             {}
func (l *lines) Unwrap() http.ResponseWriter { return l.ResponseWriter }

// Flush waits for the first line, so that a refusal can still have a status of its own.
func (l *lines) Flush() {
	if l.begun {
		_ = http.NewResponseController(l.ResponseWriter).Flush() // the next write fails too
	}
}

func (l *lines) Write(p []byte) (int, error) {
	for l.pending = append(l.pending, p...); len(l.pending) >= prefixSize; {
		end := prefixSize + int(binary.BigEndian.Uint32(l.pending[1:]))
		if end > len(l.pending) {
			break
		}
		if err := l.line(l.pending[0]&endOfStream != 0, l.pending[prefixSize:end]); err != nil {
			return 0, err
		}
		l.pending = l.pending[end:]
	}
	return len(p), nil
}

func (l *lines) line(last bool, message []byte) error {
	var end struct {
		Error struct {
			Code    connect.Code
			Message string
		}
	}
	if last && !l.begun && json.Unmarshal(message, &end) == nil {
		l.refuse(connect.NewError(cmp.Or(end.Error.Code, connect.CodeUnavailable), errors.New(end.Error.Message)))
		return nil
	}
	if !l.begun {
		l.ResponseWriter.Header().Set("Content-Type", "application/x-ndjson")
		l.ResponseWriter.Header().Set("Cache-Control", "no-store")
	}
	var text bytes.Buffer
	err := json.Compact(&text, message)
	if l.begun = true; err == nil && text.String() != "{}" {
		_, err = l.ResponseWriter.Write(append(text.Bytes(), '\n'))
	}
	return err
}

// refuse answers as a plain call would.
func (l *lines) refuse(err error) {
	_ = connect.NewErrorWriter().Write(l.ResponseWriter, &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {"application/json"}}}, err) // the caller has gone
}
