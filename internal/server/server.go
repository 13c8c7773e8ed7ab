// Package server runs one member of a cluster. It gives sockets, goroutines and a clock to the packages that
// decide: it keeps the replicas, leads the shards that elect it, and serves clients, probers and its peers on one port.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/auth/gate"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/link"
	"changewatch.dev/changewatch/internal/metrics"
	"changewatch.dev/changewatch/internal/oncall"
	"changewatch.dev/changewatch/internal/query"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/web"
)

// Server is one member of a cluster. Its methods include the whole public API.
type Server struct {
	*query.Service
	*oncall.Desk
	cfg      Config
	listener net.Listener
	mux      *http.ServeMux
	peers    *link.Net
	replicas *replicas
	leaders  []*leader
	// deciders bounds the planners that decide at once to a quarter of the cores. The rest are for results and reads.
	deciders chan struct{}
	limits   limits
	gate     *gate.Gate
	metrics  *metrics.Metrics
}

var _ api.ChangewatchHandler = (*Server)(nil)

// Open listens, and opens the data directory. Nothing is served until Run, which must follow.
func Open(cfg Config) (*Server, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg, listener: cfg.Listener, mux: http.NewServeMux(), peers: link.New(cfg.peerTLS, cfg.Dial), limits: newLimits()}
	s.deciders = make(chan struct{}, (runtime.GOMAXPROCS(0)+3)/4)
	s.Desk = oncall.New(s, func(read func(*catalog.State)) { s.replicas.Catalog(read) }, cfg.Log)
	if err := s.SetAlerts(cfg.Alerts); err != nil {
		return nil, err
	}
	if s.listener == nil {
		if s.listener, err = net.Listen("tcp", cfg.Listen); err != nil {
			return nil, err
		}
	}
	if s.replicas, err = openReplicas(cfg, s.peers); err != nil {
		return nil, errors.Join(err, s.listener.Close())
	}
	s.Service = query.New(s.replicas)
	for _, sh := range s.replicas.shards {
		s.leaders = append(s.leaders, newLeader(s, sh))
	}
	s.routes()
	return s, nil
}

// Handle serves more on the server's port. Call it before Run.
func (s *Server) Handle(pattern string, h http.Handler) { s.mux.Handle(pattern, h) }

// Node gives access to the state of replication.
func (s *Server) Node() *replica.Node { return s.replicas.node }

// Metrics gives access to what Prometheus is told.
func (s *Server) Metrics() *metrics.Metrics { return s.metrics }

func (s *Server) routes() {
	s.metrics = metrics.New(s)
	s.gate = gate.New(s.cfg.key, s, s.replicas, s.cfg.Log)
	json := connect.WithHandlerOptions(connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	path, public := api.NewChangewatchHandler(s, connect.WithInterceptors(s.metrics.Interceptor(), s.Annotations()),
		json, connect.WithReadMaxBytes(maxBulkRequest), connect.WithCompressMinBytes(4<<10))
	s.mux.Handle(path, s.limits.guard(public))
	s.gate.Mount(s.mux, json)
	s.mux.Handle("GET "+gate.MetricsPath, s.metrics.Handler())
	s.mux.Handle(replica.Path+"v1/", s.replicas.node.Handler())
	link.Sync.Handle(s.mux, maxSyncRequest, metrics.Timed(s.metrics, string(link.Sync), s.gate.OwnOnly(s.sync)))
	// Every call between servers has its protocol's version in its path.
	for _, path := range []string{replica.Path, PeerPath} {
		s.mux.Handle(path, health(func(context.Context) error {
			return refused("%s runs release %s, which speaks only version 1 of the protocol between servers", s.cfg.Advertise, Version())
		}))
	}
	link.Leader.Handle(s.mux, maxRequest, s.leaderOf)
	s.peerRoutes()
	web.Mount(s.mux)
	s.mux.HandleFunc("GET /healthz", health(func(context.Context) error { return nil }))
	s.mux.HandleFunc("GET /readyz", health(s.Ready))
	s.mux.HandleFunc("GET "+link.QuorumPath, health(func(ctx context.Context) error {
		_, err := s.replicas.FreshCatalog(ctx)
		return err
	}))
}

// Run serves until ctx ends, and then hands over what it leads and closes the data directory.
// It returns early, with the cause, if the disk fails.
func (s *Server) Run(ctx context.Context) error {
	// The work outlives ctx, so that probers are served until their shards have new leaders.
	work, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	for _, l := range s.leaders {
		workers.Go(func() { l.run(work) })
		workers.Go(func() { s.replicas.watchHorizon(work, l.shard.index) })
	}
	workers.Go(func() { s.keepHouse(work) })
	workers.Go(func() { s.Attend(work) })

	web, served := s.httpServer(work), make(chan error, 1)
	workers.Go(func() {
		if s.cfg.listenTLS != nil {
			served <- web.ServeTLS(s.listener, "", "")
		} else {
			served <- web.Serve(s.listener)
		}
	})
	s.cfg.Log.Info("serving", "address", s.cfg.Advertise, "version", Version(), "strategy", s.cfg.Strategy)

	var err error
	select {
	case <-ctx.Done():
	case err = <-served:
	case <-s.replicas.node.Failed():
		err = s.replicas.node.Err()
	}
	if closing := s.replicas.close(); err == nil {
		err = closing
	}
	stopWork()
	err = errors.Join(err, web.Close())
	workers.Wait()
	s.peers.CloseIdleConnections()
	return err
}

func (s *Server) httpServer(ctx context.Context) *http.Server {
	web := &http.Server{
		Handler: s.gate.Wrap(s.mux), TLSConfig: s.cfg.listenTLS, HTTP2: replica.HTTP2(), Protocols: new(http.Protocols),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(s.cfg.Log.Handler(), slog.LevelDebug),
	}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(true)
	return web
}
