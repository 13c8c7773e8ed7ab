// Package gate decides who may make each request of a server, and keeps the record of tokens and enrolled probers.
package gate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/descriptorpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/auth/enrol"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/logs"
	"changewatch.dev/changewatch/internal/server/wanted"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// MetricsPath is where Prometheus scrapes a server.
const MetricsPath = "/metrics"

// ProfilesPath is the prefix under which an admin gets Go's profiles of a server.
const ProfilesPath = "/debug/pprof/"

// Host is the server that a Gate stands before.
type Host interface {
	// ReadCatalog reads the catalog once it is up to date, and returns when that was.
	ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error)
	// LastHeard returns when a vantage point's prober last was.
	LastHeard(context.Context, route.VP) (route.Time, error)
	// Commit may fail although the entry was applied.
	Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error)
	// Fence returns once each earlier write has been applied, or never will be.
	Fence(context.Context) error
}

// Local is what the server knows without asking the others.
type Local interface {
	Catalog(read func(*catalog.State))
	Now() route.Time
	// Lineage changes at a restore, which ends all earlier credentials: a backup cannot know which were revoked after it.
	Lineage() (lineage uint64, known bool)
}

// Gate implements api.AccessHandler. With no key it admits anyone on this machine, and refuses those calls.
type Gate struct {
	key   *auth.Key
	host  Host
	local Local
	log   *slog.Logger
	// tokenKeys and proberKeys are followed by a name.
	tokenKeys, proberKeys string
	// confirmed is when the local catalog was last known to be up to date.
	confirmed atomic.Pointer[time.Time]
	// peeked holds the records that calls were last judged by, decoded.
	peeked sync.Map
	// silences holds a silence for each vantage point whose standing token has found one.
	silences sync.Map
}

// New returns a Gate. The key may be nil.
func New(key *auth.Key, host Host, local Local, log *slog.Logger) *Gate {
	g := &Gate{key: key, host: host, local: local, log: log}
	if key != nil {
		g.tokenKeys, g.proberKeys = recordKeys(key, "token"), recordKeys(key, "prober")
	}
	return g
}

// Mount serves the calls that hand out and take back credentials.
func (g *Gate) Mount(mux *http.ServeMux, options ...connect.HandlerOption) {
	const maxBytes = 1 << 20
	mux.Handle(api.NewAccessHandler(g, append(options, connect.WithReadMaxBytes(maxBytes), connect.WithInterceptors(g.Interceptor()))...))
	if g.key != nil {
		enrol.Join.Handle(mux, maxBytes, g.join)
		enrol.Renew.Handle(mux, maxBytes, g.renew)
	}
}

// need is what a request must bring.
type need uint8

const (
	needServer need = iota // so a path that nobody listed is closed
	needProber
	// needEnrolment is needProber by the latest record. A prober that is renewed drops its join token.
	needEnrolment
	needJoin
	needAdmin
	needOperator
	needRead
	// needSight is needRead for what must work without a quorum, and so goes by what this server last knew.
	needSight
	needNothing
)

var needs = func() map[string]need {
	all := map[string]need{
		"/": needNothing, "/healthz": needNothing, "/readyz": needNothing, link.QuorumPath: needNothing,
		string(link.Sync): needProber, string(link.Leader): needProber,
		string(enrol.Renew): needEnrolment, string(enrol.Join): needJoin,
	}
	methods := api.File_changewatch_v1_service_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method, need := methods.Get(i), needAdmin
		if method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS {
			need = needRead
		}
		all["/"+api.ChangewatchName+"/"+string(method.Name())] = need
	}
	all[api.ChangewatchGetStatusProcedure], all[MetricsPath] = needSight, needSight
	for _, path := range []string{api.ChangewatchTraceProcedure, api.ChangewatchHintProcedure, api.ChangewatchSetWindowProcedure, api.ChangewatchEndWindowProcedure} {
		all[path] = needOperator
	}
	return all
}()

// OnlyReads reports whether a path is that of a call of the API which changes nothing.
func OnlyReads(path string) bool {
	return needs[path] == needRead || path == api.AccessListCredentialsProcedure
}

func needOf(path string) need {
	// The mux redirects a path with dots in it, so none of these prefixes can lead elsewhere.
	switch {
	case strings.HasPrefix(path, "/assets/"):
		return needNothing
	case strings.HasPrefix(path, "/"+api.AccessName+"/"), strings.HasPrefix(path, ProfilesPath):
		return needAdmin
	}
	return needs[path]
}

// caller is who made a request: a token's holder, a prober, or neither.
type caller struct {
	token  auth.Claims
	prober *prober
}

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	c, _ := ctx.Value(callerKey{}).(caller)
	return c
}

// Wrap lets through only the requests that their sender may make.
func (g *Gate) Wrap(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		need := needOf(r.URL.Path)
		who, err := g.admit(r, need)
		if err != nil {
			if connect.CodeOf(err) != connect.CodeUnavailable {
				g.log.Warn("refused a request", "from", r.RemoteAddr, "path", r.URL.Path, "error", err)
			}
			_ = refusals.Write(w, r, err) // the caller has gone
			return
		}
		if who == (caller{}) {
			next.ServeHTTP(w, r)
			return
		}
		ctx := context.WithValue(r.Context(), callerKey{}, who)
		if who.prober == nil {
			var stop func()
			ctx, stop = g.whileValid(ctx, who.token)
			defer stop()
			ctx = wanted.While(ctx, func(ctx context.Context) error { return g.still(ctx, true) })
		}
		if need == needAdmin || need == needOperator {
			g.log.InfoContext(logs.Keep(r.Context()), "admin call", "call", r.URL.Path, "token", who.token.Name, "from", r.RemoteAddr)
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (g *Gate) admit(r *http.Request, need need) (who caller, err error) {
	switch {
	case g.key == nil:
		err = fromThisMachine(r, need)
	case need == needNothing:
	case need == needServer:
		if cert := certificateOf(r); cert == nil || !auth.IsServer(cert) {
			err = denied("there is no such page or call, or it is only for the cluster's servers")
		}
	case need == needProber:
		who.prober, err = g.admitProber(r, forProbers)
	case need == needEnrolment:
		who.prober, err = g.admitProber(r, forWrites)
	default:
		who.token, err = g.admitToken(r, need)
	}
	return who, err
}

var origins = http.NewCrossOriginProtection()

// fromThisMachine keeps a web page on another site from using its visitor's browser to reach a server on loopback.
func fromThisMachine(r *http.Request, need need) error {
	// A site that has pointed its own name at 127.0.0.1 is of the same origin, but must send that name.
	if !auth.Loopback(r.Host) {
		return denied("a server with no cluster key answers only to localhost or a loopback address")
	}
	// A link may lead to the page. Anything else is held to the rule for writes, reads included.
	write := *r
	write.Method = http.MethodPost
	if need != needNothing && origins.Check(&write) != nil {
		return denied("a page on another site may not call this server")
	}
	return nil
}

// Sync is a server's handler for link.Sync.
type Sync = func(context.Context, *probe.SyncRequest) (*probe.SyncReply, error)

// OwnOnly holds a prober to the vantage point in its certificate.
func (g *Gate) OwnOnly(next Sync) Sync {
	if g.key == nil {
		return next
	}
	return func(ctx context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
		if own := callerOf(ctx).prober.vp; req.VP != own {
			return nil, denied("the prober of %q may not speak for %q", own, req.VP)
		}
		return next(ctx, req)
	}
}

var errNoKey = connect.NewError(connect.CodeFailedPrecondition,
	errors.New("this cluster has no key, so it is on loopback and takes no credentials: see `changewatch init`"))

func denied(format string, args ...any) error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf(format, args...))
}

func unknown(format string, args ...any) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}
