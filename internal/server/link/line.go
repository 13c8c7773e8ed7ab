package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/blob"
)

// A line is one long request to Sync's path. Its body carries a prober's calls, and that of its response their answers.
// A call on it takes a server one read and one write. If anything is amiss the line ends, and an ordinary call says why.

const (
	lineType = "application/vnd.changewatch.line"
	// lineLife lets a renewed certificate come into use.
	lineLife = 10 * time.Minute
	// A frame begins with its length.
	lengthSize = 4
	mostReply  = 1 << 30
)

// Syncer answers a prober's call.
type Syncer = func(context.Context, *probe.SyncRequest) (*probe.SyncReply, error)

// HandleSync serves Sync, singly and on lines. Guards are whatever stands before mux: they judge each call on a line as if it had come alone.
func HandleSync(mux *http.ServeMux, maxBytes int, guards func(http.Handler) http.Handler, f Syncer) {
	single := Sync.handler(maxBytes, func(ctx context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
		reply, err := f(ctx, req)
		if err == nil {
			reply.Line = true
		}
		return reply, err
	})
	guard := guards(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusOK) }))
	mux.HandleFunc(string(Sync), func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Type") == lineType {
			serveLine(w, r, maxBytes, guard, f)
		} else {
			single.ServeHTTP(w, r)
		}
	})
}

// verdict takes the guards' answer.
type verdict struct {
	header http.Header
	status int
}

func (v *verdict) Header() http.Header         { return v.header }
func (v *verdict) WriteHeader(status int)      { v.status = status }
func (v *verdict) Write(p []byte) (int, error) { return len(p), nil }

func serveLine(w http.ResponseWriter, r *http.Request, maxBytes int, guard http.Handler, f Syncer) {
	control, extent := http.NewResponseController(w), w.Header().Get(ExtentHeader)
	if control.EnableFullDuplex() != nil || control.Flush() != nil {
		return
	}
	call, judged := r.Clone(r.Context()), &verdict{header: http.Header{}}
	call.Body = http.NoBody
	for {
		in, err := readFrame(r.Body, maxBytes)
		if err != nil {
			return
		}
		call.Header.Set(ClockHeader, strconv.FormatInt(in.Int(), 10))
		judged.status = 0
		if guard.ServeHTTP(judged, call); judged.status != http.StatusOK || judged.header.Get(ExtentHeader) != extent {
			return
		}
		req := unpackRequest(&in)
		if in.End() != nil {
			return
		}
		out := newFrame()
		if reply, err := f(r.Context(), req); err != nil {
			packRefusal(&out, err)
		} else if out.Uint(0); packReply(&out, reply) != nil {
			return
		}
		if writeFrame(w, out) != nil || control.Flush() != nil {
			return
		}
	}
}

func packRefusal(w *blob.Writer, err error) {
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok {
		refusal = connect.NewError(connect.CodeUnavailable, err)
	}
	w.Uint(uint64(refusal.Code()))
	w.Bytes([]byte(refusal.Message()))
	w.Bytes([]byte(leaderIn(err)))
}

func newFrame() blob.Writer { return make(blob.Writer, lengthSize, 1<<10) }

func writeFrame(w io.Writer, frame []byte) error {
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthSize))
	_, err := w.Write(frame)
	return err
}

func readFrame(r io.Reader, maxBytes int) (blob.Reader, error) {
	var length [lengthSize]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return blob.Reader{}, err
	}
	size := int64(binary.BigEndian.Uint32(length[:]))
	if size > int64(maxBytes) {
		return blob.Reader{}, fmt.Errorf("a frame has %d bytes, and the limit is %d", size, maxBytes)
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(r, frame)
	return blob.NewReader(frame), err
}

// line is a prober's end of one.
type line struct {
	server string
	life   context.Context
	close  context.CancelFunc
	// open is set once calls and answers are.
	open    atomic.Bool
	calls   io.Writer
	answers io.ReadCloser
}

// newLine opens one in the background, so that no call waits for that. It ends with ctx at the latest.
func newLine(ctx context.Context, n *Net, server string) *line {
	l := &line{server: server}
	l.life, l.close = context.WithTimeout(ctx, lineLife)
	go func() {
		defer time.AfterFunc(syncTimeout, l.close).Stop()
		if l.connect(n) != nil {
			l.close()
		}
	}()
	return l
}

func (l *line) connect(n *Net) error {
	body, calls := io.Pipe()
	context.AfterFunc(l.life, func() { body.CloseWithError(l.life.Err()) })
	req, err := http.NewRequestWithContext(l.life, http.MethodPost, n.URL(l.server, string(Sync)), body)
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", lineType)
	req.Close = true // or a server that refuses would first wait for the body to end
	res, err := n.Do(req)
	if err != nil {
		return err
	}
	if context.AfterFunc(l.life, func() { _ = res.Body.Close() }); res.StatusCode != http.StatusOK {
		return errors.New(res.Status)
	}
	l.calls, l.answers = calls, res.Body
	l.open.Store(true)
	return nil
}

// call returns a wire error if the server refused. It tells heard whenever more of the answer has come.
func (l *line) call(ctx context.Context, req *probe.SyncRequest, heard func()) (*probe.SyncReply, error) {
	defer context.AfterFunc(ctx, l.close)()
	out := newFrame()
	out.Int(time.Now().UnixMilli())
	if err := packRequest(&out, req); err != nil {
		return nil, err
	}
	if err := writeFrame(l.calls, out); err != nil {
		return nil, err
	}
	in, err := readFrame(progressing{l.answers, heard}, mostReply)
	if err != nil {
		return nil, err
	}
	if code := connect.Code(in.Uint()); code != 0 {
		refusal := connect.NewWireError(code, errors.New(string(in.Bytes())))
		refusal.Meta().Set(leaderHeader, string(in.Bytes()))
		return nil, refusal
	}
	reply := unpackReply(&in)
	return reply, in.End()
}
