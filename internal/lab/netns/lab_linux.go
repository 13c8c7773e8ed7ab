package netns

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/server/auth"
)

const (
	// budget is each vantage point's probes a second.
	budget = 100
	// patience is how long the cluster has to agree with scamper.
	patience = 2 * time.Minute
)

// servers share a namespace that the probers reach by links of their own, so no routing event cuts them off.
var servers = []string{"10.0.0.1:7401", "10.0.0.1:7402", "10.0.0.1:7403"}

type lab struct {
	*Network
	out     io.Writer
	cluster *Host
	api     *client.Client
}

// Run runs the whole lab with the given changewatch binary, and tells of it on out. Logs and captures go to dir.
// It returns an error if Changewatch and scamper disagree, or a prober exceeds its budget.
func Run(ctx context.Context, binary, dir string, out io.Writer) error {
	if err := Missing(); err != nil {
		return err
	}
	network, err := Build(ctx, dir)
	if err != nil {
		return err
	}
	defer network.Close()
	l := &lab{Network: network, out: out}
	if l.cluster, err = NewHost("cluster", dir); err != nil {
		return err
	}
	defer l.cluster.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	key := auth.NewKey()
	if err := os.WriteFile(l.cluster.file("key"), key.PEM(), 0o600); err != nil {
		return err
	}
	if l.api, err = client.New(servers, client.Options{Token: key.FirstToken(), Dial: l.cluster.Dial}); err != nil {
		return err
	}
	defer l.api.Close()

	l.say("Started %d namespaces; waiting for OSPF and BGP.", len(nodes))
	routes, err := l.Converged(ctx)
	if err != nil {
		return err
	}
	if err := l.start(ctx, binary); err != nil {
		return err
	}
	if err := l.await(ctx, "Discovery", func() error { return l.compareRoutes(ctx, routes) }); err != nil {
		return err
	}
	l.say("  all %d routes equal scamper's", len(routes))
	if routes, err = l.play(ctx, "Link down", l.LinkDown, routes); err != nil {
		return err
	}
	if _, err = l.play(ctx, "Peering withdrawn", l.WithdrawPeering, routes); err != nil {
		return err
	}
	return l.checkBudgets()
}

func (l *lab) say(format string, args ...any) { fmt.Fprintf(l.out, format+"\n", args...) }

func (l *lab) start(ctx context.Context, binary string) error {
	err := l.cluster.IP(ctx, "link set lo up", "address add 10.0.0.1/32 dev lo")
	peers := strings.Join(servers, ",")
	for i, address := range servers {
		name := "server" + strconv.Itoa(i)
		err = errors.Join(err, l.cluster.Start(ctx, name, binary, "server", "--data", l.cluster.file(name),
			"--listen", address, "--peers", peers, "--cluster-key", l.cluster.file("key"), "--shards", "3", "--budget", strconv.Itoa(budget)))
	}
	if err != nil {
		return err
	}
	err = l.await(ctx, "A join token", func() error {
		join, err := l.api.CreateToken(ctx, &api.CreateTokenRequest{Name: "lab", Role: api.Role_ROLE_JOIN, RequestId: "lab"})
		return errors.Join(err, os.WriteFile(l.cluster.file("token"), []byte(join.GetSecret()), 0o600))
	})
	destinations := &api.UpdateDestinationsRequest{}
	for i, vp := range l.VPs {
		err = errors.Join(err, connect(ctx, l.cluster, vp.Host),
			l.cluster.IP(ctx, "link set to-"+vp.name+" up", fmt.Sprintf("route add 10.0.1.%d dev to-%s", i+1, vp.name)),
			vp.IP(ctx, "link set to-cluster up", fmt.Sprintf("address add 10.0.1.%d peer 10.0.0.1 dev to-cluster", i+1)),
			vp.capture(ctx),
			vp.Start(ctx, "prober", binary, "prober", "--name", vp.Name, "--servers", peers, "--data", vp.file("prober"),
				"--join-token-file", l.cluster.file("token"), "--raw", "--interface", "to-edge", "--protocol", vp.Protocol.String()))
		destinations.VantagePoints = append(destinations.VantagePoints, vp.Name)
	}
	if err != nil {
		return err
	}
	for _, dest := range l.Dests {
		destinations.Add = append(destinations.Add, &api.Destination{Address: dest.String()})
	}
	return l.await(ctx, "Three servers and three probers", func() error {
		if _, err := l.api.SetVantagePoints(ctx, &api.SetVantagePointsRequest{Names: destinations.VantagePoints}); err != nil {
			return err
		}
		_, err := l.api.UpdateDestinations(ctx, destinations)
		return err
	})
}

// await returns once check passes, or with its last complaint once patience has run out.
func (l *lab) await(ctx context.Context, what string, check func() error) error {
	for began := time.Now(); ; {
		err := check()
		if err == nil {
			l.say("%s: done in %.1f s", what, time.Since(began).Seconds())
			return nil
		}
		if time.Sleep(250 * time.Millisecond); ctx.Err() != nil || time.Since(began) > patience {
			if d, ok := errors.AsType[disagreement](err); ok {
				l.tellOf(ctx, d.Path)
			}
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}

// play makes a routing event happen, and returns the routes after it.
func (l *lab) play(ctx context.Context, what string, cause func(context.Context) error, before Routes) (Routes, error) {
	earlier, err := l.openEvents(ctx)
	if err != nil {
		return nil, err
	}
	if err := cause(ctx); err != nil {
		return nil, err
	}
	after, err := l.settled(ctx)
	if err != nil {
		return nil, err
	}
	moved := maps.Clone(after)
	maps.DeleteFunc(moved, func(p Path, hops []string) bool { return slices.Equal(hops, before[p]) })
	if len(moved) == 0 {
		return nil, fmt.Errorf("%s moved no path", what)
	}
	var events []uint64
	err = l.await(ctx, what+", after scamper saw routing settle", func() (err error) {
		if events, err = l.openEvents(ctx); err != nil {
			return err
		}
		events = slices.DeleteFunc(events, func(id uint64) bool { return slices.Contains(earlier, id) })
		return errors.Join(l.compareEvents(ctx, events, before, moved), l.compareRoutes(ctx, after))
	})
	if err == nil {
		l.say("  events %v report the %d paths that scamper saw move, and no others; old and new routes equal scamper's", events, len(moved))
	}
	return after, err
}

// settled is Converged while the probers run. Scamper has to use their flows, and takes the replies to a
// prober's TCP probes for its own. So that prober stands still for scamper's rounds, once routing has settled for the rest.
func (l *lab) settled(ctx context.Context) (Routes, error) {
	tcp := slices.IndexFunc(l.VPs, func(vp VP) bool { return vp.Protocol == packet.TCP })
	if _, err := l.converged(ctx, slices.Delete(slices.Clone(l.VPs), tcp, tcp+1)); err != nil {
		return nil, err
	}
	prober := l.VPs[tcp].started["prober"]
	if err := prober.Signal(syscall.SIGSTOP); err != nil {
		return nil, err
	}
	routes, err := l.Converged(ctx)
	return routes, errors.Join(err, prober.Signal(syscall.SIGCONT))
}

func (l *lab) openEvents(ctx context.Context) (ids []uint64, err error) {
	list, err := l.api.ListEvents(ctx, &api.ListEventsRequest{Statuses: []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN}})
	for _, e := range list.GetEvents() {
		ids = append(ids, e.GetId())
	}
	return ids, err
}

// list adds to routes one route of each path in a listing.
func (l *lab) list(ctx context.Context, req *api.ListPathsRequest, routes Routes, pick func(*api.Path) *api.Route) error {
	for page, err := range l.api.Paths(ctx, req) {
		if err != nil {
			return err
		}
		for _, p := range page.GetPaths() {
			dest, err := netip.ParseAddr(p.GetDestination())
			if err != nil {
				return err
			}
			routes[Path{p.GetVantagePoint(), dest}] = pick(p).GetHops()
		}
	}
	return nil
}

func (l *lab) compareRoutes(ctx context.Context, want Routes) error {
	got := Routes{}
	if err := l.list(ctx, &api.ListPathsRequest{Routes: true}, got, (*api.Path).GetRoute); err != nil {
		return err
	}
	return compare("route", got, want)
}

func (l *lab) compareEvents(ctx context.Context, events []uint64, before, moved Routes) error {
	old, next, wantOld := Routes{}, Routes{}, Routes{}
	for _, id := range events {
		req := &api.ListPathsRequest{
			EventId: id, Routes: true,
			States: []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED},
		}
		if err := errors.Join(l.list(ctx, req, old, (*api.Path).GetOldRoute), l.list(ctx, req, next, (*api.Path).GetNewRoute)); err != nil {
			return err
		}
	}
	for p := range moved {
		wantOld[p] = before[p]
	}
	return errors.Join(compare("reported old route", old, wantOld), compare("reported new route", next, moved))
}

func compare(what string, got, want Routes) error {
	all := maps.Clone(got)
	maps.Copy(all, want)
	maps.DeleteFunc(all, func(p Path, _ []string) bool { return slices.Equal(got[p], want[p]) })
	for p := range all {
		return disagreement{p, fmt.Errorf("the %s of %d paths differs, such as %s to %s: Changewatch has %v, and scamper %v", what, len(all), p.VP, p.Dest, got[p], want[p])}
	}
	return nil
}

// disagreement is an error about a path.
type disagreement struct {
	Path
	error
}

// tellOf writes what the cluster will say of a path, to explain a failure.
func (l *lab) tellOf(ctx context.Context, p Path) {
	events, _ := l.api.ListEvents(ctx, &api.ListEventsRequest{})
	show.Events(l.out, events)
	history, _ := l.api.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: p.VP, Destination: p.Dest.String()})
	show.History(l.out, history)
	why, _ := l.api.ExplainPath(ctx, &api.ExplainPathRequest{VantagePoint: p.VP, Destination: p.Dest.String()})
	show.Why(l.out, why)
}
