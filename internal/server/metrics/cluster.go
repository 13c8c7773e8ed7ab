package metrics

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
)

// scrapeWait is within Prometheus's own default of 10 s.
const scrapeWait = 5 * time.Second

// Server is what the figures are read from.
type Server interface {
	GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error)
	ListVantagePoints(context.Context, *api.ListVantagePointsRequest) (*api.ListVantagePointsResponse, error)
	ListAlerts(context.Context, *api.ListAlertsRequest) (*api.ListAlertsResponse, error)
	GetQuality(context.Context, *api.GetQualityRequest) (*api.GetQualityResponse, error)
	Node() *replica.Node
}

// cluster is a prometheus.Collector. It describes nothing beforehand, which Prometheus calls unchecked.
type cluster struct{ Server }

func (cluster) Describe(chan<- *prometheus.Desc) {}

// Collect leaves out the cluster's figures while this server cannot vouch for them: a gap is better than a wrong line.
func (c cluster) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeWait)
	defer cancel()
	s := sink(out)
	s.replication(c.Node())
	status, _ := c.GetStatus(ctx, &api.GetStatusRequest{})
	s.server(status)
	if !status.GetReady() {
		return
	}
	s.totals(status)
	if list, err := c.ListVantagePoints(ctx, &api.ListVantagePointsRequest{}); err == nil {
		for _, vp := range list.GetVantagePoints() {
			s.vantagePoint(vp, list.GetAsOf())
		}
	}
	if list, err := c.ListAlerts(ctx, &api.ListAlertsRequest{}); err == nil {
		s.alerts(list)
	}
	c.quality(ctx, s)
}

type sink chan<- prometheus.Metric

// descriptions holds one for each name. Making one for each of a large cluster's series took a quarter of a scrape.
var descriptions sync.Map

// put takes labels as a name, its value, and so on. A metric has the same labels' names each time.
func (s sink) put(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	every := func(from int) (some []string) {
		for i := from; i < len(labels); i += 2 {
			some = append(some, labels[i])
		}
		return some
	}
	desc, known := descriptions.Load(name)
	if !known {
		desc, _ = descriptions.LoadOrStore(name, prometheus.NewDesc("changewatch_"+name, help, every(0), nil))
	}
	s <- prometheus.MustNewConstMetric(desc.(*prometheus.Desc), kind, value, every(1)...)
}

func (s sink) gauge(name, help string, value float64, labels ...string) {
	s.put(prometheus.GaugeValue, name, help, value, labels...)
}

func (s sink) replication(node *replica.Node) {
	status := node.Status()
	s.gauge("disk_bytes", "The size of this server's data.", float64(node.DiskBytes()))
	s.put(prometheus.CounterValue, "replication_received_bytes_total", "What other servers have sent this one for Raft, snapshots apart.", float64(node.ReceivedBytes()))
	s.gauge("groups_moving", "Raft groups that are not yet on the servers they should be.", float64(status.Moving))
	for _, g := range status.Groups {
		group := []string{"group", g.ID.String()}
		s.gauge("group_leading", "1 if this server leads the Raft group.", one(g.Leader == status.Name), group...)
		s.gauge("group_term", "The group's Raft term, which rises at each election.", float64(g.Term), group...)
		s.gauge("group_unapplied_entries", "Entries that this server knows are committed, and has yet to apply.", float64(g.Commit-min(g.Applied, g.Commit)), group...)
	}
}

func (s sink) server(status *api.GetStatusResponse) {
	s.gauge("build_info", "Always 1.", 1, "version", status.GetVersion())
	s.gauge("ready", "1 if this server can give a current answer about every shard.", one(status.GetReady()))
	for _, server := range status.GetServers() {
		s.gauge("server_reachable", "1 if that server answers this one.", one(server.GetReachable()), "server", server.GetAddress())
	}
	for _, shard := range status.GetShards() {
		s.gauge("shard_available", "1 if this server can read the shard.", one(shard.GetAvailable()), "shard", strconv.Itoa(int(shard.GetIndex())))
	}
}

func (s sink) totals(status *api.GetStatusResponse) {
	s.gauge("paused", "1 if all probing is paused.", one(status.GetPaused()))
	s.gauge("open_events", "Routing events that are open.", float64(status.GetOpenEvents()))
	s.gauge("paths", "Paths that are tracked.", float64(status.GetPaths()))
	s.gauge("unrouted_paths", "Paths whose route is still to be discovered.", float64(status.GetUnroutedPaths()))
	s.gauge("recheck_bound_seconds", "The time within which every path is checked again.", status.GetRecheckBoundS())
}

func (s sink) vantagePoint(vp *api.VantagePoint, now *timestamppb.Timestamp) {
	name := []string{"vp", vp.GetName()}
	s.gauge("vp_online", "1 if the vantage point's prober was heard in the last 10 seconds.", one(vp.GetOnline()), name...)
	s.gauge("vp_paused", "1 if it is paused.", one(vp.GetPaused()), name...)
	s.gauge("vp_troubled", "1 if status names a problem with it, such as being heard but delivering no results.", one(vp.GetProblem() != ""), name...)
	s.gauge("vp_budget", "The probes a second that it may send.", float64(vp.GetBudget()), name...)
	s.gauge("vp_paths", "The paths that it tracks.", float64(vp.GetPaths()), name...)
	if vp.GetResultAt() != nil {
		s.gauge("vp_result_age_seconds", "The time since its last result.", age(vp.GetResultAt(), now), name...)
	}
	if vp.GetProbes() == 0 { // a new leader has not heard the count yet, and a zero would read as a restart
		return
	}
	for purpose, probes := range vp.GetProbesByPurpose() {
		s.put(prometheus.CounterValue, "vp_probes_total", "Packets that its prober has sent.", float64(probes), "vp", vp.GetName(), "purpose", purpose)
	}
}

func (s sink) alerts(list *api.ListAlertsResponse) {
	firing := 0.0
	for _, a := range list.GetAlerts() {
		firing += one(a.GetClosedAt() == nil)
	}
	s.gauge("alerts_firing", "Alerts about routing events that are firing.", firing)
	for _, b := range list.GetBacklogs() {
		s.gauge("receiver_backlog_age_seconds", "How long the oldest notice has waited for a webhook to accept it.",
			age(b.GetOldest(), list.GetAsOf()), "receiver", b.GetReceiver())
	}
	for _, b := range list.GetGivenUp() {
		s.gauge("receiver_given_up", "Notices that a receiver never accepted, and that were lately given up.", float64(b.GetNotices()), "receiver", b.GetReceiver())
	}
}

func age(t, now *timestamppb.Timestamp) float64 {
	if t == nil {
		return 0
	}
	return max(now.AsTime().Sub(t.AsTime()).Seconds(), 0)
}
