package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/auth/gate"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/succession"
	"changewatch.dev/changewatch/internal/server/wanted"
)

// A server whose cluster is not the live one must not pass for it. This file alone says what it still serves.

// servedUpTo returns the worst role in which a path is served. One that nobody listed is only for the live cluster.
func servedUpTo(path string) succession.Role {
	switch {
	case path == api.ChangewatchGetStatusProcedure, path == api.ChangewatchBackupProcedure, // to see why, and to save what it took
		path == "/healthz", path == gate.MetricsPath, strings.HasPrefix(path, gate.ProfilesPath), // about the process
		path == "/", strings.HasPrefix(path, "/assets/"), // the page's own files
		amongServers(path): // its servers stay a cluster, or there would be no backup
		return succession.Replaced
	case gate.OnlyReads(path), path == "/readyz", path == link.QuorumPath:
		return succession.Copy
	}
	return succession.Sole
}

func amongServers(path string) bool {
	return strings.HasPrefix(path, "/replica/") || strings.HasPrefix(path, "/peer/")
}

// role returns this server's and, unless that is Sole, what to tell an operator.
func (s *Server) role() (succession.Role, string) {
	if why := s.outgrown(); why != "" {
		return succession.Replaced, why
	}
	return s.succession.Role()
}

// refusalBeyond says why this server's role is worse than some, or returns nil.
func (s *Server) refusalBeyond(worst succession.Role) error {
	if role, why := s.role(); role > worst {
		return unavailable("%s", why)
	}
	return nil
}

// byStanding judges a request as it comes, and a write again before it is logged.
func (s *Server) byStanding(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	unlooked := func() bool { return s.Node().Source().Cluster != 0 && !s.succession.Looked() }
	mayWrite := func(ctx context.Context) error {
		return cmp.Or(holdWhile(ctx, unlooked), s.refusalBeyond(succession.Sole))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !amongServers(r.URL.Path) {
			s.tradeExtents(w, r)
		}
		worst := servedUpTo(r.URL.Path)
		refusal := s.refusalBeyond(worst)
		if worst == succession.Sole {
			refusal, r = mayWrite(r.Context()), r.WithContext(wanted.While(r.Context(), mayWrite))
		}
		if refusal != nil {
			_ = refusals.Write(w, r, refusal) // the caller has gone
			return
		}
		next.ServeHTTP(w, r)
	})
}

// mayAcknowledge is a leader's own check, since the server that passed a call on may not have been told.
// Nor may one that has only just started: if the others were waiting for it, it is elected at once.
func (s *Server) mayAcknowledge(ctx context.Context) error {
	return cmp.Or(holdWhile(ctx, func() bool { return !s.succession.Listened() }), s.refusalBeyond(succession.Copy))
}

// stillStanding judges each answer as it leaves, which ends the streams that were open.
type stillStanding struct{ *Server }

func (s stillStanding) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if refusal := s.refusalBeyond(servedUpTo(req.Spec().Procedure)); refusal != nil {
			return nil, refusal
		}
		return res, err
	}
}

func (s stillStanding) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, standingStream{conn, s.Server})
	}
}

func (stillStanding) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type standingStream struct {
	connect.StreamingHandlerConn
	server *Server
}

func (c standingStream) Send(msg any) error {
	if err := c.server.refusalBeyond(servedUpTo(c.Spec().Procedure)); err != nil {
		return err
	}
	return c.StreamingHandlerConn.Send(msg)
}
