package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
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
			reply.Line, reply.Dense = true, true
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
	var packer packer
	var frames frames
	for body := bufio.NewReader(r.Body); ; {
		in, err := frames.read(body, maxBytes)
		if err != nil {
			return
		}
		call.Header.Set(ClockHeader, strconv.FormatInt(in.Int(), 10))
		judged.status = 0
		if guard.ServeHTTP(judged, call); judged.status != http.StatusOK || judged.header.Get(ExtentHeader) != extent {
			return
		}
		req := packer.unpackRequest(&in)
		if in.End() != nil {
			return
		}
		out := frames.begin()
		if reply, err := f(r.Context(), req); err != nil {
			packRefusal(out, err)
		} else if out.Uint(0); packer.packReply(out, reply) != nil {
			return
		}
		if frames.write(w) != nil || control.Flush() != nil {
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

// frames reads and writes them in one buffer, so each is good only until the next.
type frames struct{ buf blob.Writer }

// keptFrame is the largest buffer that outlives its frame.
const keptFrame = 16 << 10

// resize returns a buffer of that size.
func (f *frames) resize(size int) []byte {
	if cap(f.buf) > keptFrame {
		f.buf = nil
	}
	f.buf = slices.Grow(f.buf[:0], size)[:size]
	return f.buf
}

// begin starts the frame that write sends.
func (f *frames) begin() *blob.Writer {
	f.resize(lengthSize)
	return &f.buf
}

func (f *frames) write(w io.Writer) error {
	binary.BigEndian.PutUint32(f.buf, uint32(len(f.buf)-lengthSize))
	_, err := w.Write(f.buf)
	return err
}

func (f *frames) read(r io.Reader, maxBytes int) (blob.Reader, error) {
	if _, err := io.ReadFull(r, f.resize(lengthSize)); err != nil {
		return blob.Reader{}, err
	}
	size := int64(binary.BigEndian.Uint32(f.buf))
	if size > int64(maxBytes) {
		return blob.Reader{}, fmt.Errorf("a frame has %d bytes, and the limit is %d", size, maxBytes)
	}
	_, err := io.ReadFull(r, f.resize(int(size)))
	return blob.NewReader(f.buf), err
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
	packer  packer
	frames  frames
}

// newLine opens one in the background, so that no call waits for that. It ends with ctx at the latest.
func newLine(ctx context.Context, n *Net, server string, dense bool) *line {
	l := &line{server: server, packer: packer{dense: dense}}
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
	out := l.frames.begin()
	out.Int(time.Now().UnixMilli())
	if err := l.packer.packRequest(out, req); err != nil {
		return nil, err
	}
	if err := l.frames.write(l.calls); err != nil {
		return nil, err
	}
	in, err := l.frames.read(progressing{l.answers, heard}, mostReply)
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
