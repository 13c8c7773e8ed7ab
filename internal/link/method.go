package link

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/codec"
)

// Method is a call between Changewatch's own processes, named by its URL path. It is Connect with CBOR bodies.
type Method[Req, Res any] string

// Handle serves the method with f. It refuses a request of more than maxBytes.
func (m Method[Req, Res]) Handle(mux *http.ServeMux, maxBytes int, f func(context.Context, *Req) (*Res, error)) {
	mux.Handle(string(m), connect.NewUnaryHandlerSimple(string(m), f,
		connect.WithCodec(cborCodec{}), connect.WithReadMaxBytes(maxBytes), connect.WithCompression("gzip", nil, nil)))
}

// Call calls the method at one server, once.
func (m Method[Req, Res]) Call(ctx context.Context, n *Net, server string, req *Req) (*Res, error) {
	c := connect.NewClient[Req, Res](n, n.URL(server, string(m)), connect.WithCodec(cborCodec{}))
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
