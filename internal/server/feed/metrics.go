package feed

import "github.com/prometheus/client_golang/prometheus"

// outcome is what became of a message or a hint.
type outcome string

const (
	// Of messages.
	used      outcome = "used"
	ignored   outcome = "ignored"
	unmatched outcome = "unmatched"
	flooded   outcome = "flooded"
	malformed outcome = "malformed"
	refused   outcome = "refused"

	// Of hints.
	sent    outcome = "sent"
	merged  outcome = "merged"
	dropped outcome = "dropped"
	failed  outcome = "failed"
)

type metrics struct {
	messages, hints *prometheus.CounterVec
	sessions        *prometheus.GaugeVec
}

func newMetrics() metrics {
	return metrics{
		messages: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "changewatch_feed_messages_total", Help: "Messages from routers, and connections that were refused, by what became of them.",
		}, []string{"feed", "outcome"}),
		hints: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "changewatch_feed_hints_total", Help: "Hints made of those messages, by what became of them.",
		}, []string{"outcome"}),
		sessions: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "changewatch_feed_sessions", Help: "Connections from routers.",
		}, []string{"feed"}),
	}
}

func (m metrics) message(feed string, o outcome) { m.messages.WithLabelValues(feed, string(o)).Inc() }

func (m metrics) hint(o outcome, n int) { m.hints.WithLabelValues(string(o)).Add(float64(n)) }

// Collectors returns the feeds' metrics.
func (f *Feeds) Collectors() []prometheus.Collector {
	return []prometheus.Collector{f.metrics.messages, f.metrics.hints, f.metrics.sessions}
}
