package server

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// marks ties every cursor and page token to the cluster that gave it out. They hold counters,
// which a restored or refounded cluster uses again for other things, and so does a shard after a loss.
type marks struct{ replicas *replicas }

// markSign is in no mark, though it may be in a token.
const markSign = "~"

func cutMark(marked string) (token, mark string) {
	if i := strings.LastIndex(marked, markSign); i >= 0 {
		return marked[:i], marked[i+1:]
	}
	return marked, ""
}

func (m marks) own() string {
	id, _ := m.replicas.node.Cluster()
	if id == 0 {
		return ""
	}
	for _, loss := range m.replicas.node.Losses() {
		id += loss.Members.Index
	}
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

var errOldMark = invalid("the page token or cursor is from another cluster, or from before this one was restored or accepted a loss: start again without it")

// take checks and removes a request's mark. It returns the mark under which the answer is begun, which is "" if the cluster is not known yet.
func (m marks) take(ctx context.Context, request any) (begun string, err error) {
	marked, set := tokenOf(request)
	if marked == "" {
		return m.own(), nil
	}
	token, mark := cutMark(marked)
	if mark == "" || mark != m.own() {
		// This server may not have found its cluster yet, or be left over from another.
		if _, err := m.replicas.FreshCatalog(ctx); err != nil {
			return "", err
		}
	}
	if mark != m.own() {
		return "", errOldMark
	}
	set(token)
	return mark, nil
}

// add marks an answer's token, unless the answer may have been read partly before a loss and partly after it.
// A caller that had a token is refused for good when it asks again.
func (m marks) add(answer any, begun *string) error {
	token, set := tokenOf(answer)
	if set == nil {
		return nil
	}
	mark := m.own()
	if *begun = cmp.Or(*begun, mark); *begun != mark {
		return unavailable("a shard's loss was accepted during this call: ask again")
	}
	if token != "" {
		set(token + markSign + mark)
	}
	return nil
}

func (m marks) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		begun, err := m.take(ctx, req.Any())
		if err != nil {
			return nil, err
		}
		res, err := next(ctx, req)
		if err != nil {
			return nil, err
		}
		return res, m.add(res.Any(), &begun)
	}
}

func (m marks) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, &markedStream{StreamingHandlerConn: conn, ctx: ctx, marks: m})
	}
}

func (marks) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type markedStream struct {
	connect.StreamingHandlerConn
	ctx   context.Context
	marks marks
	begun string
}

func (s *markedStream) Receive(request any) (err error) {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	s.begun, err = s.marks.take(s.ctx, request)
	return err
}

func (s *markedStream) Send(answer any) error {
	if err := s.marks.add(answer, &s.begun); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(answer)
}
