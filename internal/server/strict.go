package server

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"changewatch.dev/changewatch/internal/server/link"
)

// strict refuses a binary request that has a field which this release lacks, as jsonCodec does in JSON.
// The field may be a selector, and without it the call would be about everything.
type strict struct{}

// avowingStrict spares each client the call with which it would otherwise find that out.
func avowingStrict(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(link.StrictHeader, "1")
		next.ServeHTTP(w, r)
	})
}

func (strict) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := understood(req.Any().(proto.Message).ProtoReflect()); err != nil {
			return nil, err
		}
		return next(ctx, req)
	}
}

func (strict) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (strict) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error { return next(ctx, strictConn{conn}) }
}

type strictConn struct{ connect.StreamingHandlerConn }

func (c strictConn) Receive(req any) error {
	if err := c.StreamingHandlerConn.Receive(req); err != nil {
		return err
	}
	return understood(req.(proto.Message).ProtoReflect())
}

func understood(m protoreflect.Message) (err error) {
	if unknown := m.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return invalid("this server's release, %s, does not know field %d of %s: upgrade the servers first", Version(), number, m.Descriptor().Name())
	}
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && err == nil; i++ {
		switch f := fields.Get(i); {
		case f.Message() == nil || f.IsMap() || !m.Has(f): // the maps of requests hold only text
		case f.IsList():
			for j, list := 0, m.Get(f).List(); j < list.Len() && err == nil; j++ {
				err = understood(list.Get(j).Message())
			}
		default:
			err = understood(m.Get(f).Message())
		}
	}
	return err
}
