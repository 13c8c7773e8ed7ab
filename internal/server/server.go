// Package server runs one member of a cluster. It gives sockets, goroutines and a clock to the packages that
// decide: it keeps the replicas, leads the shards that elect it, and serves clients, probers and its peers on one port.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/oncall"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/growing"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/admit"
	"changewatch.dev/changewatch/internal/server/auth/gate"
	"changewatch.dev/changewatch/internal/server/feed"
	"changewatch.dev/changewatch/internal/server/fit"
	"changewatch.dev/changewatch/internal/server/jsonlines"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/limit"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/metrics"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/room"
	"changewatch.dev/changewatch/internal/server/succession"
	"changewatch.dev/changewatch/internal/server/wanted"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/web"
)

// maxSyncRequest is the bytes of a prober's call, and maxBudget its probes a second. docs/api.md states both.
const maxSyncRequest, maxBudget = 16 << 20, 100_000

// Server is one member of a cluster. Its methods include the whole public API.
type Server struct {
	*query.Service
	*oncall.Desk
	cfg      Config
	listener net.Listener
	mux      *http.ServeMux
	peers    *link.Net
	replicas *replicas
	leaders  growing.List[*leader]
	// unstarted holds those whose work has yet to begin.
	unstarted chan *leader
	// offices counts the terms in which it has led a shard.
	offices atomic.Int64
	// offers holds the writes that are being passed on to a leader, by id.
	offers sync.Map
	// debriefing is used only in a restored cluster.
	debriefing debriefing
	succession *succession.Watch
	extents    extents
	// rosterChanges have a line of their own, since one may wait long for the one before.
	catalogWrites, rosterChanges line
	// pool and adder are set while this server leads the catalog.
	pool  atomic.Pointer[lead.Pool]
	adder atomic.Pointer[lead.Adder]
	// mirror serves the shards that it leads.
	mirror lead.Mirror
	// planners bounds those that run at once to half of the cores. They all get the same news together, and
	// Go looks for what has come from the network only on an idle core.
	planners chan struct{}
	// metering keeps the shards' meters, which are all read at once, to one core.
	metering sync.Mutex
	limits   limit.Limits
	door     *admit.Door
	gate     *gate.Gate
	feeds    *feed.Feeds
	metrics  *metrics.Metrics
	started  route.Time
}

var _ api.ChangewatchHandler = (*Server)(nil)

// Open listens, and opens the data directory. Nothing is served until Run, which must follow.
func Open(cfg Config) (*Server, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg, listener: cfg.Listener, mux: http.NewServeMux(), peers: link.New(cfg.peerTLS, cfg.Dial), limits: limit.New(), door: admit.New(0)}
	s.unstarted = make(chan *leader, replica.MaxShards)
	s.started = route.TimeOf(time.Now())
	s.planners = make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)
	s.Desk = oncall.New(s, func(read func(*catalog.State)) { s.replicas.Catalog(read) }, cfg.Log)
	if err := s.SetAlerts(cfg.Alerts); err != nil {
		return nil, err
	}
	if s.listener == nil {
		if s.listener, err = net.Listen("tcp", cfg.Listen); err != nil {
			return nil, err
		}
	}
	if s.feeds, err = feed.Open(cfg.Feeds, s, cfg.Log); err != nil {
		return nil, errors.Join(err, s.listener.Close())
	}
	s.metrics = metrics.New(s, append(s.feeds.Collectors(), metrics.CoreWait(s.door.Wait))...)
	if s.replicas, err = openReplicas(cfg, s.peers, s.metrics.Locked, s.addShard); err != nil {
		s.feeds.Close()
		closing := s.listener.Close()
		if replica.IsDamage(err) {
			s.ownUpToDamage()
		}
		return nil, errors.Join(err, closing)
	}
	s.succession = s.watchSuccession()
	if err := s.succession.Recall(); err != nil {
		s.feeds.Close()
		return nil, errors.Join(err, s.replicas.close(), s.listener.Close())
	}
	s.Service = query.New(s.replicas)
	s.Sieve = s.SieveUnreachable
	s.Places = s.Desk
	s.routes()
	return s, nil
}

func (s *Server) addShard(sh *shardReplica) {
	l := newLeader(s, sh)
	s.door.AddShard()
	s.leaders.Add(l)
	s.unstarted <- l
}

// runShards does the work of every shard, from when it is added until ctx ends.
func (s *Server) runShards(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case l := <-s.unstarted:
			workers.Go(s.replicas.onceTimed(ctx, l.run))
			workers.Go(func() {
				watchHorizon(ctx, func(ctx context.Context) (route.Time, error) { return s.replicas.FreshShard(ctx, l.shard.index) })
			})
		}
	}
}

// Handle serves more on the server's port. Call it before Run.
func (s *Server) Handle(pattern string, h http.Handler) { s.mux.Handle(pattern, h) }

// Node gives access to the state of replication.
func (s *Server) Node() *replica.Node { return s.replicas.node }

// Metrics gives access to what Prometheus is told.
func (s *Server) Metrics() *metrics.Metrics { return s.metrics }

func (s *Server) routes() {
	s.peers.Calling = s.metrics.CalledPeer
	s.gate = gate.New(s.cfg.key, s, s.replicas, s.cfg.Log)
	json := connect.WithHandlerOptions(connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	interceptors := connect.WithInterceptors(s.metrics.Interceptor(), s.gate.Interceptor(), stillStanding{s}, strict{}, s.door, retryable{}, marks{s.replicas}, room.Interceptor{}, s.fencing(), s.namingHolders(), fit.Interceptor{}, s.Interceptor())
	path, public := api.NewChangewatchHandler(s, interceptors,
		json, s.limits.Option(), connect.WithCompressMinBytes(4<<10))
	s.mux.Handle(path, s.limits.Guard(room.New().Wrap(public)))
	s.gate.Mount(s.mux, json, connect.WithInterceptors(stillStanding{s}, strict{}, s.fencing()))
	s.mux.Handle("GET "+gate.MetricsPath, s.metrics.Handler())
	s.mux.HandleFunc("GET "+gate.ProfilesPath, pprof.Index)
	s.mux.HandleFunc("GET "+gate.ProfilesPath+"profile", pprof.Profile)
	s.mux.HandleFunc("GET "+gate.ProfilesPath+"trace", pprof.Trace)
	s.mux.Handle(replica.Path, s.replicas.node.Handler())
	link.HandleSync(s.mux, maxSyncRequest, s.guarded, metrics.Timed(s.metrics, string(link.Sync), s.gate.OwnOnly(s.serveProber)))
	// Every call between servers has its protocol's version in its path.
	for _, path := range []string{"/replica/", "/peer/"} {
		s.mux.Handle(path, health(func(context.Context) error {
			return refused("%s runs release %s, which speaks only version %s %s: stop every server, then start the new release on all of them",
				s.cfg.Advertise, Version(), replica.Protocol, replica.OtherProtocol)
		}))
	}
	link.Leader.Handle(s.mux, limit.MaxRequest, s.leaderOf)
	s.peerRoutes()
	web.Mount(s.mux)
	s.mux.HandleFunc("GET /healthz", health(func(context.Context) error { return nil }))
	s.mux.HandleFunc("GET /readyz", health(s.Ready))
	s.mux.HandleFunc("GET "+link.QuorumPath, health(func(ctx context.Context) error {
		_, err := s.replicas.FreshCatalog(ctx)
		return err
	}))
}

// guarded lets through only the requests that this server may answer.
func (s *Server) guarded(next http.Handler) http.Handler {
	return s.replicas.hearCallers(s.gate.Wrap(s.byStanding(next)))
}

// Run serves until ctx ends, and then hands over what it leads and closes the data directory.
// It returns early, with the cause, if the disk fails.
func (s *Server) Run(ctx context.Context) error {
	// The work outlives ctx, so that probers are served until their shards have new leaders.
	work, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	workers.Go(func() { s.runShards(work) })
	workers.Go(func() { watchHorizon(work, s.replicas.FreshCatalog) })
	workers.Go(s.replicas.onceTimed(work, s.keepPool))
	workers.Go(s.replicas.onceTimed(work, s.standBy))
	workers.Go(func() { s.keepCounting(work) })
	workers.Go(s.replicas.onceTimed(work, s.keepHouse))
	workers.Go(func() { s.replicas.keepTime(work) })
	workers.Go(func() { s.succession.Run(work) })
	workers.Go(s.replicas.onceTimed(work, func(ctx context.Context) { s.succession.WhileSole(ctx, s.Attend) }))
	workers.Go(s.replicas.onceTimed(work, func(ctx context.Context) { s.Gauge(ctx, s) }))
	workers.Go(func() { s.respellPeers(work) })
	workers.Go(func() { s.feeds.Run(work) })
	workers.Go(func() { s.feeds.RunBGPLS(work, s.cfg.Advertise, s) })
	workers.Go(func() { s.door.Run(work) })

	web, served := httpServer(work, s.cfg, withGrownStack(avowingStrict(s.guarded(s.mux)))), make(chan error, 1)
	workers.Go(func() {
		if s.cfg.listenTLS != nil {
			served <- web.ServeTLS(wanted.Listener(s.listener), "", "")
		} else {
			served <- web.Serve(wanted.Listener(s.listener))
		}
	})
	s.cfg.Log.Info("serving", "address", s.cfg.Advertise, "version", Version(), "strategy", lead.NameOf(s.cfg.Strategy))

	var err error
	select {
	case <-ctx.Done():
	case err = <-served:
	case <-s.replicas.node.Failed():
		err = s.replicas.node.Err()
	}
	return s.stopWithin(func() error {
		if closing := s.replicas.close(); err == nil {
			err = closing
		}
		// In the other order, the calls in hand would be answered as if their callers had cancelled them.
		err = errors.Join(err, web.Close())
		stopWork()
		workers.Wait()
		s.peers.CloseIdleConnections()
		return err
	})
}

func httpServer(ctx context.Context, cfg Config, handler http.Handler) *http.Server {
	web := &http.Server{
		Handler: limit.DroppingStalled(wanted.Handler(jsonlines.Wrap(handler))), ConnContext: wanted.ConnContext, TLSConfig: cfg.listenTLS, HTTP2: replica.HTTP2(), Protocols: new(http.Protocols),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	// A reader that pauses answers no pings. Peers and the Go client end a dead connection sooner, from their side.
	web.HTTP2.SendPingTimeout, web.HTTP2.PingTimeout = limit.StallTimeout, limit.StallTimeout
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(true)
	return web
}
