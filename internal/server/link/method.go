package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/store/codec"
)

// Method is a call between Changewatch's own processes, named by its URL path. It is Connect with CBOR bodies.
type Method[Req, Res any] string

// Handle serves the method with f. It refuses a request of more than maxBytes.
func (m Method[Req, Res]) Handle(mux *http.ServeMux, maxBytes int, f func(context.Context, *Req) (*Res, error)) {
	mux.Handle(string(m), m.handler(maxBytes, f))
}

func (m Method[Req, Res]) handler(maxBytes int, f func(context.Context, *Req) (*Res, error)) http.Handler {
	return connect.NewUnaryHandlerSimple(string(m), f, connect.WithCodec(cborCodec{}), connect.WithReadMaxBytes(maxBytes), connect.WithCompression("gzip", nil, nil))
}

// Call calls the method at one server. It calls again only if the Net's way there is cut and another is found.
func (m Method[Req, Res]) Call(ctx context.Context, n *Net, server string, req *Req) (*Res, error) {
	if n.Way == nil {
		return m.call(ctx, n, n.URL(server, ""), req)
	}
	for {
		relay, open := n.Way(server)
		call, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(open, cancel)
		res, err := m.call(call, n, cmp.Or(relay, n.URL(server, "")), req)
		stop()
		cancel()
		if err == nil || open.Err() == nil || ctx.Err() != nil {
			return res, err
		}
		if relay, _ := n.Way(server); relay == "" {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s: %w", server, context.Cause(open)))
		}
	}
}

func (m Method[Req, Res]) call(ctx context.Context, n *Net, base string, req *Req) (*Res, error) {
	if n.Calling != nil {
		n.Calling(string(m))
	}
	url := base + string(m)
	kept, _ := n.clients.Load(url)
	c, ok := kept.(*connect.Client[Req, Res])
	if !ok {
		c = connect.NewClient[Req, Res](n, url, connect.WithCodec(cborCodec{}))
		n.clients.Store(url, c)
	}
	res, err := c.CallUnary(ctx, connect.NewRequest(req))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}

type cborCodec struct{}

func (cborCodec) Name() string                       { return "cbor" }
func (cborCodec) Marshal(v any) ([]byte, error)      { return codec.Marshal(v) }
func (cborCodec) Unmarshal(data []byte, v any) error { return codec.Unmarshal(data, v) }

const leaderHeader = "Changewatch-Leader"

// NotLeader refuses a call that only a leader can take. It names the leader's address, if that is known.
func NotLeader(leader string) error {
	err := connect.NewError(connect.CodeUnavailable, errors.New("this server does not lead that shard"))
	err.Meta().Set(leaderHeader, leader)
	return err
}

// leaderIn returns the address that a NotLeader error names, or "".
func leaderIn(err error) string {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		return refusal.Meta().Get(leaderHeader)
	}
	return ""
}

// HoldersHeader comes with the answer to a read about one path that had to be passed on. It lists the servers that hold its shard.
const HoldersHeader = "Changewatch-Holders"

// VantagePointOf returns the vantage point that a request of the public API is about, or "" if it is not about one.
func VantagePointOf(request any) string {
	if r, ok := request.(interface{ GetVantagePoint() string }); ok {
		return r.GetVantagePoint()
	}
	return ""
}
