package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/succession"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// statusWait is how long status waits for any one part. It must answer when the cluster does not.
	statusWait = time.Second
	// idleAfter is how long a prober that is heard may deliver nothing before that is a problem.
	idleAfter = 30 * time.Second
)

// leadership is what only the leader of a shard knows, for all that one server leads.
type leadership struct {
	Version string                   `cbor:"1,keyasint"`
	Ready   bool                     `cbor:"2,keyasint,omitempty"`
	Work    map[int]uint64           `cbor:"3,keyasint,omitempty"`
	Probers map[route.VP]lead.Prober `cbor:"4,keyasint,omitempty"`
	// LatestVersion, Unlisted and Removed are as in replica.Status.
	LatestVersion int        `cbor:"17,keyasint"`
	Unlisted      bool       `cbor:"14,keyasint,omitempty"`
	Removed       []string   `cbor:"16,keyasint,omitempty"`
	Started       route.Time `cbor:"15,keyasint,omitempty"`
	Advice        string     `cbor:"18,keyasint,omitempty"`
	// Name is the address that it advertises.
	Name string `cbor:"19,keyasint,omitempty"`
	// Founders are the servers with which it would found a cluster after a wipe. Servers of 0.4.0 do not say.
	Founders []string `cbor:"30,keyasint,omitempty"`
	// Resumed is the time of the latest entry that it has from before it Began, by its wall clock. Nor do they say those.
	Resumed route.Time `cbor:"31,keyasint,omitempty"`
	Began   route.Time `cbor:"32,keyasint,omitempty"`
}

func (s *Server) leadershipHere(_ context.Context, _ *struct{}) (*leadership, error) {
	node := s.Node().Status()
	res := &leadership{Version: Version(), Ready: node.Ready, Unlisted: node.Unlisted, Removed: node.Removed, Work: map[int]uint64{}, Probers: map[route.VP]lead.Prober{}}
	res.Founders, res.Resumed, res.Began = s.cfg.founders(node), route.Time(s.replicas.resumed.Load()), s.replicas.began
	res.LatestVersion, res.Started, res.Advice, res.Name = node.LatestVersion, s.started, node.Advice, s.cfg.Advertise
	for _, l := range s.leaders.All() {
		if ld := l.current.Load(); ld != nil {
			res.Work[l.shard.index] = ld.Work()
			maps.Copy(res.Probers, ld.Probers())
		}
	}
	return res, nil
}

// survey is what could be learnt of the cluster in a short while.
type survey struct {
	node replica.Status
	asOf route.Time
	// refusal is why some part could not be read. Then the catalog may be old, and some of censuses are nil.
	refusal error
	rules   *catalog.Rules
	// shapes says that the watchlist gives some destinations other packets.
	shapes   bool
	censuses []*query.Census
	// servers lacks those that did not answer.
	servers map[string]*leadership
}

// survey reads the catalog and every shard.
func (s *Server) survey(ctx context.Context, wait time.Duration) *survey {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	v := &survey{node: s.Node().Status(), servers: map[string]*leadership{}}
	v.censuses = make([]*query.Census, len(v.node.Groups)-1)
	var group errgroup.Group
	group.Go(func() (err error) {
		v.asOf, err = s.replicas.FreshCatalog(ctx)
		return err
	})
	for _, shards := range s.replicas.byCall(len(v.censuses)) {
		group.Go(func() error {
			// Reads of a copy that lags go to its leader, but this server is not ready until its own would do.
			if sh := s.replicas.shards.At(shards[0]); sh.group.Hosted() && !sh.group.Serves() {
				if _, err := sh.fresh(ctx); err != nil {
					return err
				}
			}
			censuses, err := s.Census(ctx, shards...)
			for i, c := range censuses {
				v.censuses[shards[i]] = c
			}
			return err
		})
	}
	if v.refusal = group.Wait(); len(v.censuses) != s.replicas.Shards() {
		return s.survey(ctx, wait)
	}
	s.replicas.Catalog(func(c *catalog.State) { v.rules, v.shapes = c.Rules(), c.Watchlist().HasShapes() })
	v.asOf = cmp.Or(v.asOf, s.replicas.Now())
	for _, c := range v.censuses {
		if c != nil {
			v.asOf = min(v.asOf, c.AsOf)
		}
	}
	return v
}

// askServers adds what the leaders know.
func (s *Server) askServers(ctx context.Context, v *survey) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	answers := make([]*leadership, len(v.node.Servers))
	var asking sync.WaitGroup
	for i, server := range v.node.Servers {
		if server.Name == s.cfg.Advertise {
			asking.Go(func() { answers[i], _ = s.leadershipHere(ctx, nil) })
		} else if server.Up {
			asking.Go(func() { answers[i], _ = askLeadership.Call(ctx, s.peers, server.Name, &struct{}{}) })
		}
	}
	asking.Wait()
	for i, answer := range answers {
		if answer != nil {
			v.servers[v.node.Servers[i].Name] = answer
		}
	}
}

// Ready returns nil if this server can give a current answer about every shard, and otherwise says why not.
func (s *Server) Ready(ctx context.Context) error {
	if status := s.Node().Status(); !status.Ready {
		return unavailable("%s", status.Advice)
	}
	if refusal := s.survey(ctx, statusWait).refusal; refusal != nil || !s.replicas.clock.Outdated() {
		return refusal
	}
	return unavailable("this server has been off, and waits a few seconds for a caller to confirm its clock")
}

// GetStatus describes the cluster, as far as this server can see it.
func (s *Server) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	v := s.survey(ctx, statusWait)
	s.askServers(ctx, v)
	res := &api.GetStatusResponse{
		AsOf: wire.Stamp(v.asOf), Server: s.cfg.Advertise, Version: Version(), Ready: v.node.Ready && v.refusal == nil,
		Strategy: lead.NameOf(s.cfg.Strategy), Replicas: uint32(v.node.Replicas), Paused: v.rules.Paused, ClusterVersion: uint32(v.node.Version),
	}
	if role, why := s.role(); role != succession.Sole {
		res.Problems, res.Ready = append(res.Problems, why), res.Ready && role != succession.Replaced
	}
	if v.node.Advice != "" {
		res.Problems = append(res.Problems, v.node.Advice)
	} else if v.refusal != nil {
		res.Problems = append(res.Problems, v.refusal.Error())
	}
	s.replicas.Catalog(func(c *catalog.State) {
		for _, e := range c.Events().All() {
			if e.Status == event.Open {
				if res.OpenEvents++; e.Background {
					res.OpenBackgroundEvents++
				}
			}
		}
	})
	res.Problems = append(res.Problems, recoveredRules(v.rules, v.asOf)...)
	res.ResumedFrom = wire.Stamp(v.resumedFrom())
	v.describeServers(res)
	v.describeShards(res)
	res.Problems = append(res.Problems, s.crowdedShard(v.censuses)...)
	vps := s.vantagePoints(v)
	v.summarise(vps, res)
	s.describeWatchlist(ctx, vps, res)
	s.describeTopology(res)
	return res, nil
}

// resumedFrom returns when the data was last written, if every server that answers has started since, and otherwise zero.
// They cannot tell a power cut from disks that have all gone back, but an operator can.
func (v *survey) resumedFrom() (last route.Time) {
	for _, server := range v.servers {
		last = max(last, server.Resumed)
	}
	for _, server := range v.servers {
		if server.Began <= last {
			return 0
		}
	}
	return last
}

func (v *survey) describeServers(res *api.GetStatusResponse) {
	for _, server := range v.node.Servers {
		out := &api.Server{Address: server.Name, Leaving: server.Leaving}
		if answer := v.servers[server.Name]; answer != nil {
			out.Reachable, out.Version, out.CaughtUp = true, answer.Version, answer.Ready
			out.StartedAt, out.LatestClusterVersion = wire.Stamp(answer.Started), uint32(answer.LatestVersion)
			if !answer.Ready && v.node.Ready && !server.Leaving {
				res.Problems = append(res.Problems, strings.TrimSpace(fmt.Sprintf("Server %s is not ready. %s", server.Name, answer.Advice)))
			}
			if answer.Unlisted && !server.Leaving {
				res.Problems = append(res.Problems, fmt.Sprintf("Server %s has too few of the members in its peers. Add the rest and restart it, "+
					"or with a lost or old disk it may take itself for the whole cluster.", server.Name))
			}
			if len(answer.Removed) > 0 && !server.Leaving {
				res.Problems = append(res.Problems, fmt.Sprintf("Server %s has removed servers in its peers: %s. Take them out, "+
					"or it may wait for them after a restart.", server.Name, strings.Join(answer.Removed, ", ")))
			}
		} else {
			res.Problems = append(res.Problems, fmt.Sprintf("Server %s does not answer.", server.Name))
		}
		res.Servers = append(res.Servers, out)
	}
}

func (v *survey) describeShards(res *api.GetStatusResponse) {
	if short := v.node.ShortOfVoters(); short != "" {
		res.Problems = append(res.Problems, short)
	}
	for i, census := range v.censuses {
		group := v.node.Groups[replica.Shard(i)]
		out := &api.Shard{Index: uint32(i), Leader: group.Leader, Replicas: group.Voters, Lost: group.Lost, Available: census != nil}
		if leader := v.servers[group.Leader]; leader != nil {
			out.Work = leader.Work[i]
		}
		res.Shards = append(res.Shards, out)
	}
	for _, loss := range v.node.Losses {
		res.Shards[loss.Group-replica.Shard(0)].LossAcceptedAt = wire.Stamp(loss.At)
	}
}

// summarise adds up the vantage points.
func (v *survey) summarise(vps []*api.VantagePoint, res *api.GetStatusResponse) {
	const mostNamed = 5
	troubled := 0
	for _, vp := range vps {
		sh := res.Shards[vp.GetShard()]
		sh.VantagePoints, sh.Paths = sh.VantagePoints+1, sh.Paths+uint64(vp.GetPaths())
		res.VantagePoints++
		res.Paths, res.UnroutedPaths = res.Paths+uint64(vp.GetPaths()), res.UnroutedPaths+uint64(vp.GetUnroutedPaths())
		if vp.GetOnline() {
			res.VantagePointsOnline++
		}
		prober, unrouted := v.probersOf(int(vp.GetShard()))[route.VP(vp.GetName())], int(vp.GetUnroutedPaths())
		rate := prober.Rate(int(vp.GetBudget()))
		res.DiscoveryLeftS = max(res.DiscoveryLeftS, prober.Discovery.Left(unrouted, plan.DiscoveryTime(int(vp.GetPaths()), unrouted, rate)).Seconds())
		if res.GetStrategy() == lead.OwnStrategy {
			res.RecheckBoundS = max(res.RecheckBoundS, plan.RecheckBound(int(vp.GetPaths()), rate).Seconds())
		}
		if vp.GetProblem() != "" {
			if troubled++; troubled <= mostNamed {
				res.Problems = append(res.Problems, fmt.Sprintf("Vantage point %s: %s.", vp.GetName(), vp.GetProblem()))
			}
		}
	}
	if troubled > mostNamed {
		res.Problems = append(res.Problems, fmt.Sprintf("%d more vantage points have problems.", troubled-mostNamed))
	}
}

// ListVantagePoints returns every vantage point.
func (s *Server) ListVantagePoints(ctx context.Context, req *api.ListVantagePointsRequest) (*api.ListVantagePointsResponse, error) {
	v := s.survey(ctx, quorumWait)
	if v.refusal != nil {
		return nil, v.refusal
	}
	s.askServers(ctx, v)
	vps := slices.DeleteFunc(s.vantagePoints(v), func(vp *api.VantagePoint) bool { return !wire.HasLabels(vp.GetLabels(), req.GetLabels()) })
	return &api.ListVantagePointsResponse{AsOf: wire.Stamp(v.asOf), VantagePoints: vps}, nil
}

func (s *Server) vantagePoints(v *survey) (vps []*api.VantagePoint) {
	for index, census := range v.censuses {
		if census == nil {
			continue
		}
		probers := v.probersOf(index)
		for _, vp := range census.VPs {
			settings, policy, prober := v.rules.VPs[vp.Name], v.rules.Policy(vp.Name, s.cfg.Budget), probers[vp.Name]
			if settings.Removed && vp.Paths == 0 {
				continue
			}
			budget := policy.Allowance(0)
			if vp.Online {
				budget = policy.Allowance(prober.Limit)
			}
			vps = append(vps, &api.VantagePoint{
				Name: string(vp.Name), Shard: uint32(index), Budget: uint32(budget), Paused: policy.Paused, Labels: settings.Labels,
				Version: fmt.Sprintf("%.80s", prober.About.Release), Sources: sourcesOf(prober.About), Packets: fmt.Sprintf("%.80s", prober.About.Packets),
				Online: vp.Online, HeardAt: wire.Stamp(vp.Heard), ResultAt: wire.Stamp(vp.LastResult),
				Paths: uint32(vp.Paths), UnroutedPaths: uint32(vp.Unrouted - vp.Barred), Problem: v.problem(vp, prober),
				Probes: prober.Sent.Total(), ProbesByPurpose: prober.Sent.ByName(), BudgetSharedBy: uint32(max(prober.About.Sharers, 0)),
			})
		}
	}
	slices.SortFunc(vps, func(a, b *api.VantagePoint) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return vps
}

// probersOf returns what a shard's leader knows of probers, if it has answered.
func (v *survey) probersOf(index int) map[route.VP]lead.Prober {
	if leader := v.servers[v.node.Groups[replica.Shard(index)].Leader]; leader != nil {
		return leader.Probers
	}
	return nil
}

func (v *survey) problem(vp query.CensusVP, prober lead.Prober) string {
	switch {
	case v.rules.VPs[vp.Name].Removed:
		return "it was removed, and is not probed until it is added again"
	case vp.Heard == 0:
		return prober.Problem
	case !vp.Online && prober.Problem != "":
		return prober.Problem + ", so its routes are not current"
	case !vp.Online:
		return fmt.Sprintf("it has not been heard for %v", v.asOf.Sub(vp.Heard).Round(time.Second))
	case prober.Problem != "":
		return prober.Problem
	case prober.Withheld > 0:
		return fmt.Sprintf("it sends %d probes a second fewer than its budget, since others wait in its host for a next hop that does not answer", prober.Withheld)
	case v.asOf.Sub(prober.Rival) < shard.UnheardAfter && prober.Rival != 0:
		return "a second prober is asking to run under the same name"
	case vp.Paths == 0 && len(v.node.Losses) > 0:
		return "it has no destinations: add again any that were lost with its shard"
	case vp.Paths > vp.Barred && !v.rules.Policy(vp.Name, 0).Paused && v.asOf.Sub(max(vp.LastResult, prober.Excused)) > idleAfter:
		return "it is heard, but delivers no results"
	case v.shapes && prober.About.Release != "" && prober.About.Packets == "":
		return lead.ErrUnshaped.Error() + ", whatever the watchlist says"
	}
	return ""
}

func sourcesOf(p probe.About) []string {
	return wire.Addrs(slices.DeleteFunc([]route.Addr{p.V4, p.V6}, func(a route.Addr) bool { return !a.Answers() }))
}
