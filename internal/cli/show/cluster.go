package show

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
)

// Status writes the state of the cluster.
func Status(w io.Writer, s *api.GetStatusResponse) {
	t := newTable(w)
	t.row("Cluster", either(s.GetReady(), "ready", "NOT READY")+", as seen by "+s.GetServer())
	t.row("Probing", either(s.GetPaused(), "PAUSED", "on")+", strategy "+s.GetStrategy())
	// The totals leave out the shards that did not answer, and would read as lost data.
	if slices.ContainsFunc(s.GetShards(), func(shard *api.Shard) bool { return !shard.GetAvailable() }) {
		t.row("Paths", "not known until every shard answers")
	} else {
		totals(t, s)
	}
	t.row("Shards", voters(s))
	t.row("Cluster version", clusterVersion(s))
	if from := s.GetResumedFrom(); from != nil {
		t.row("Resumed", fmt.Sprintf("from data last written at %s, %s, after every server had stopped", from.AsTime().Format(time.RFC3339), ago(from, s.GetAsOf())))
	}
	for _, shard := range s.GetShards() {
		if at := shard.GetLossAcceptedAt(); at != nil {
			t.row("Accepted loss", fmt.Sprintf("shard %d, %s; answers about earlier times may lack its paths", shard.GetIndex(), ago(at, s.GetAsOf())))
		}
	}
	for _, p := range s.GetProblems() {
		t.row("Problem", p)
	}
	t.Flush()
	fmt.Fprintln(w)
	Servers(w, s)
}

// clusterVersion also says whom an upgrade waits for.
func clusterVersion(s *api.GetStatusResponse) string {
	now, next := s.GetClusterVersion(), s.GetClusterVersion()
	var awaited []string
	for _, server := range s.GetServers() {
		if next = max(next, server.GetLatestClusterVersion()); server.GetLatestClusterVersion() <= now || !server.GetCaughtUp() {
			awaited = append(awaited, server.GetAddress())
		}
	}
	if next == now || awaited == nil {
		return fmt.Sprint(now)
	}
	return fmt.Sprintf("%d; %d begins once the new release is up on %s too", now, next, strings.Join(awaited, ", "))
}

// voters says how many servers vote in the shards now, which may not be how many should.
func voters(s *api.GetStatusResponse) string {
	shards := map[int]int{}
	for _, shard := range s.GetShards() {
		shards[len(shard.GetReplicas())]++
	}
	all := len(s.GetShards())
	switch {
	case shards[0] == all:
		return fmt.Sprintf("%d, on servers that this one has yet to hear of", all)
	case s.GetReplicas() == 0 && shards[len(s.GetServers())] == all:
		return fmt.Sprintf("%d, each on every server", all)
	}
	var parts []string
	for _, n := range slices.Sorted(maps.Keys(shards)) {
		parts = append(parts, either(shards[n] == all, "each", Number(shards[n]))+" on "+Count(n, "server"))
	}
	return fmt.Sprintf("%d%s %s; saved data survives the loss of a minority of those", all, either(len(parts) == 1, ",", ":"), strings.Join(parts, " and "))
}

func totals(t table, s *api.GetStatusResponse) {
	seconds := func(n float64) string { return span(time.Duration(n * float64(time.Second))) }
	t.row("Vantage points", fmt.Sprintf("%d of %d online", s.GetVantagePointsOnline(), s.GetVantagePoints()))
	t.row("Paths", Number(s.GetPaths()))
	if s.GetUnroutedPaths() > 0 {
		// The last few may never get a route, so a short wait is not promised.
		done := 100 * (s.GetPaths() - min(s.GetUnroutedPaths(), s.GetPaths())) / max(s.GetPaths(), 1)
		t.row("Discovery", Count(s.GetUnroutedPaths(), "path")+" to go"+
			either(s.GetDiscoveryLeftS() < 60, "", fmt.Sprintf(", about %s; %d%% done", seconds(s.GetDiscoveryLeftS()), done)))
	}
	if s.GetRecheckBoundS() > 0 {
		t.row("Every path checked", "within "+seconds(s.GetRecheckBoundS())+
			either(s.GetPaused() || s.GetVantagePointsOnline() < s.GetVantagePoints(), ", but only while its vantage point probes", ""))
	}
	if r := s.GetWatchlist(); r != nil {
		t.row("Watchlist", reservation(r))
	}
	open := Number(s.GetOpenEvents())
	if n := s.GetOpenBackgroundEvents(); n > 0 {
		open += ", " + Number(n) + " of them background"
	}
	t.row("Open events", open)
}

// Servers writes the servers, with the shards that each holds and leads.
func Servers(w io.Writer, s *api.GetStatusResponse) {
	t := newTable(w, "SERVER", "STATE", "VERSION", "HOLDS", "LEADS")
	for _, server := range s.GetServers() {
		holds, leads := 0, 0
		for _, shard := range s.GetShards() {
			if slices.Contains(shard.GetReplicas(), server.GetAddress()) {
				holds++
			}
			if shard.GetLeader() == server.GetAddress() {
				leads++
			}
		}
		state := either(server.GetReachable(), either(server.GetCaughtUp(), "up", "catching up"), "unreachable") + either(server.GetLeaving(), ", leaving", "")
		t.row(server.GetAddress(), state, dash(server.GetVersion()), holds, leads)
	}
	t.Flush()
	footer(w, s.GetAsOf())
}

// VantagePoints writes the list of vantage points.
func VantagePoints(w io.Writer, list *api.ListVantagePointsResponse) {
	t := newTable(w, "NAME", "STATE", "HEARD", "LAST RESULT", "BUDGET", "PATHS", "SHARD", "VERSION", "SOURCE", "PACKETS", "LABELS", "PROBLEM")
	for _, vp := range list.GetVantagePoints() {
		state := either(vp.GetOnline(), "online", "offline") + either(vp.GetPaused(), ", paused", "")
		t.row(vp.GetName(), state, ago(vp.GetHeardAt(), list.GetAsOf()), ago(vp.GetResultAt(), list.GetAsOf()),
			fmt.Sprint(vp.GetBudget(), either(vp.GetBudgetSharedBy() > 1, fmt.Sprintf(" (1 of %d parts)", vp.GetBudgetSharedBy()), "")), Number(vp.GetPaths()), vp.GetShard(), dash(vp.GetVersion()), dash(strings.Join(vp.GetSources(), " ")), dash(vp.GetPackets()), labels(vp.GetLabels()), vp.GetProblem())
	}
	t.Flush()
	footer(w, list.GetAsOf())
}

func either(cond bool, yes, no string) string {
	if cond {
		return yes
	}
	return no
}
