// Package metrics describes a server and its cluster to Prometheus.
// Most figures are read from the public API at each scrape, so they cannot disagree with `changewatch status`.
package metrics

import (
	"context"
	"net/http"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Metrics is one server's set.
type Metrics struct {
	registry *prometheus.Registry
	calls    *prometheus.CounterVec
	peers    *prometheus.CounterVec
	panics   *prometheus.CounterVec
	latency  *prometheus.HistogramVec
	waited   prometheus.Histogram
	held     prometheus.Histogram
	planned  *prometheus.HistogramVec
	inForce  prometheus.Gauge
}

var seconds = []float64{.001, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10}

// New returns the metrics of a server.
func New(s Server, more ...prometheus.Collector) *Metrics {
	m := &Metrics{
		registry: prometheus.NewRegistry(),
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "changewatch_calls_total", Help: "Calls from clients and probers that this server has answered, streams apart.",
		}, []string{"method", "code"}),
		peers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "changewatch_peer_calls_total", Help: "Calls that this server has made of other servers, Raft apart.",
		}, []string{"method"}),
		panics: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "changewatch_panics_total", Help: "Times that a bug ended a planner or the pool, which then started again.",
		}, []string{"part"}),
		latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "changewatch_call_duration_seconds", Help: "How long those calls took. For Sync it is the time to save a prober's results.",
			Buckets: seconds,
		}, []string{"method"}),
		waited: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "changewatch_lock_wait_seconds", Help: "How long each log entry waited for the planner and readers to let go of its group.", Buckets: seconds,
		}),
		held: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "changewatch_lock_held_seconds", Help: "How long each log entry, checkpoint or load kept them out.", Buckets: seconds,
		}),
		planned: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "changewatch_planner_gap_seconds", Help: "The time between a shard's decisions, or its calls to the pool. Events are found late if these take seconds.", Buckets: seconds,
		}, []string{"work"}),
		inForce: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "changewatch_config_in_force", Help: "1 if the last reload succeeded, and its lists have reached the cluster.",
		}),
	}
	m.inForce.Set(1)
	m.panics.WithLabelValues("planner") // a series that begins at 1 shows no increase
	m.panics.WithLabelValues("pool")
	m.registry.MustRegister(more...)
	m.registry.MustRegister(m.calls, m.peers, m.panics, m.latency, m.waited, m.held, m.planned, m.inForce, cluster{s},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// CoreWait returns the gauge of how busy the server is.
func CoreWait(wait func() time.Duration) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "changewatch_core_wait_seconds", Help: "How long work has lately waited for a core. Imports and reads are held back while it is long.",
	}, func() float64 { return wait().Seconds() })
}

// Handler serves a scrape.
func (m *Metrics) Handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

// ConfigInForce records whether the configuration file has taken effect.
func (m *Metrics) ConfigInForce(ok bool) { m.inForce.Set(one(ok)) }

// Locked times one change to a shard or the catalog.
func (m *Metrics) Locked(waited, held time.Duration) {
	m.waited.Observe(waited.Seconds())
	m.held.Observe(held.Seconds())
}

// PlannerGaps returns a function to call each time that one planner does some work.
func (m *Metrics) PlannerGaps(work string) func() {
	gaps, last := m.planned.WithLabelValues(work), time.Now()
	return func() {
		now := time.Now()
		gaps.Observe(now.Sub(last).Seconds())
		last = now
	}
}

// Panicked counts the end of a planner or a pool.
func (m *Metrics) Panicked(part string) { m.panics.WithLabelValues(part).Inc() }

// CalledPeer counts a call to another server, under the last part of its URL path.
func (m *Metrics) CalledPeer(procedure string) { m.peers.WithLabelValues(path.Base(procedure)).Inc() }

// Interceptor counts and times unary calls.
func (m *Metrics) Interceptor() connect.Interceptor {
	return connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			return Timed(m, req.Spec().Procedure, next)(ctx, req)
		}
	})
}

// Timed counts and times the calls of one handler, under the last part of its URL path.
func Timed[Req, Res any](m *Metrics, procedure string, next func(context.Context, Req) (Res, error)) func(context.Context, Req) (Res, error) {
	method := path.Base(procedure)
	return func(ctx context.Context, req Req) (Res, error) {
		began, code := time.Now(), "ok"
		res, err := next(ctx, req)
		if ctx.Err() != nil { // such as a read that another server answered first
			code = connect.CodeCanceled.String()
		} else if err != nil {
			code = connect.CodeOf(err).String()
		}
		m.calls.WithLabelValues(method, code).Inc()
		m.latency.WithLabelValues(method).Observe(time.Since(began).Seconds())
		return res, err
	}
}

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
