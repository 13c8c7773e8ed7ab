package server

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/wire"
)

// health answers 200 if check passes, and otherwise 503 with the reason, in a form that Connect clients can read.
func health(check func(context.Context) error) http.HandlerFunc {
	refusals := connect.NewErrorWriter()
	return func(w http.ResponseWriter, r *http.Request) {
		if err := check(r.Context()); err != nil {
			_ = refusals.Write(w, r, err) // the caller has gone
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// namingHolders tells a client that asked about a path where its shard is, if that is not here.
func (s *Server) namingHolders() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			res, err := next(ctx, req)
			if vp := link.VantagePointOf(req.Any()); vp != "" && err == nil {
				if holders := s.replicas.shards.At(s.ShardOf(route.VP(vp))).group.Holders(); holders != "" {
					res.Header().Set(link.HoldersHeader, holders)
				}
			}
			return res, err
		}
	}
}

// jsonCodec differs from Connect's own in two ways: it writes field names as the .proto files do,
// and it refuses a misspelt field, since a filter that is silently ignored gives a wrong answer.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(v any) ([]byte, error) { return wire.JSON.Marshal(v.(proto.Message)) }

func (jsonCodec) Unmarshal(data []byte, v any) error {
	if len(data) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, v.(proto.Message))
}
