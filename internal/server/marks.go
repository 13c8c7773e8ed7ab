package server

import (
	"context"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// marks ties every cursor and page token to the cluster that gave it out. They hold counters,
// which a restored or refounded cluster uses again for other things.
type marks struct{ replicas *replicas }

// markSign is in no token.
const markSign = "~"

func (m marks) own() string {
	id, _ := m.replicas.node.Cluster()
	return strconv.FormatUint(id, 36)
}

// tokenOf finds a message's cursor or page token, if it has one that is set.
func tokenOf(message any) (token string, set func(string)) {
	if p, ok := message.(proto.Message); ok {
		m := p.ProtoReflect()
		for _, name := range [...]protoreflect.Name{"cursor", "page_token", "next_page_token"} {
			if field := m.Descriptor().Fields().ByName(name); field != nil {
				return m.Get(field).String(), func(token string) { m.Set(field, protoreflect.ValueOfString(token)) }
			}
		}
	}
	return "", nil
}

func (m marks) add(answer any) {
	if token, set := tokenOf(answer); token != "" {
		set(token + markSign + m.own())
	}
}

// take checks and removes a request's mark.
func (m marks) take(ctx context.Context, request any) error {
	marked, set := tokenOf(request)
	if marked == "" {
		return nil
	}
	token, mark, _ := strings.Cut(marked, markSign)
	if mark != m.own() {
		// This server may not have found its cluster yet, or be left over from another.
		if _, err := m.replicas.FreshCatalog(ctx); err != nil {
			return err
		}
	}
	if mark != m.own() {
		return invalid("the page token or cursor is from another cluster, or from before this one was restored: start again without it")
	}
	set(token)
	return nil
}

func (m marks) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := m.take(ctx, req.Any()); err != nil {
			return nil, err
		}
		res, err := next(ctx, req)
		if err == nil {
			m.add(res.Any())
		}
		return res, err
	}
}

func (m marks) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, markedStream{conn, ctx, m})
	}
}

func (marks) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type markedStream struct {
	connect.StreamingHandlerConn
	ctx   context.Context
	marks marks
}

func (s markedStream) Receive(request any) error {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return s.marks.take(s.ctx, request)
}

func (s markedStream) Send(answer any) error {
	s.marks.add(answer)
	return s.StreamingHandlerConn.Send(answer)
}
