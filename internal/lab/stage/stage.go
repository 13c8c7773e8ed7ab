// Package stage sets a scenario up on a real cluster: the simulator, the servers and a prober for each vantage
// point, each its own process, with the routes loaded through the public API. Then it plays the faults.
package stage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/rig"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// serverCores is the size of the server that Changewatch is meant for.
	serverCores = 8
	// Servers and probers give way to the simulator by one step of niceness for so many vantage points.
	probersEachNice = 40
	// patience bounds each wait for the cluster.
	patience = 2 * time.Minute
)

// Config says what to set up.
type Config struct {
	// Binary is the changewatch program, and Dir an empty directory for the data and logs.
	Binary, Dir string
	// File holds Scenario, all but its seed.
	File     string
	Scenario scenario.Scenario
	// Part is the share of the vantage points to run here. Stages on other machines run the rest, on the same Servers.
	Part network.Part
	// Servers are the addresses of a running, empty cluster. If there are none, the stage starts its own, with ServerArgs.
	Servers    []string
	ServerArgs []string
	// BMP is where those Servers listen for routers, and BMPFrom this machine's addresses for them to connect from, if not loopback.
	BMP     []string
	BMPFrom []netip.Addr
	// Listen, if set, has an address for each of those.
	Listen []string
	// RestartAfter, if set, is how long a server or prober that someone else has stopped stays down. Otherwise that is a failure.
	RestartAfter time.Duration
	// Token is an admin token, if those Servers need one.
	Token string
	// Audit, if set, reads a prober's audit log to its end, for each run of each prober.
	Audit    func(vp int, log io.Reader)
	Progress io.Writer
}

// Stage is a scenario that is set up.
type Stage struct {
	Net     *network.Network
	Client  *client.Client
	Servers []string
	// ServerProcesses is empty if the servers are not the stage's own.
	ServerProcesses []*rig.Process
	// Others holds the names of the vantage points that other parts run. Net has none of them.
	Others map[string]bool
	// ShardOf is the shard of each vantage point.
	ShardOf []int
	// PlaceInShard is how many of its shard's vantage points, of all parts, are listed before each.
	PlaceInShard []int
	// Load is how long the cluster took to load the routes, and Zero is when the scenario's clock starts.
	Load time.Duration
	Zero time.Time

	cfg     Config
	rig     *rig.Rig
	sim     simulator
	probers []*rig.Process
	saying  sync.Mutex
	bulk    bulk
	routers routers
	// meter is nil for servers of the stage's own.
	meter *meter
	// joinToken is empty if the servers need none.
	joinToken string
}

// Open starts everything but the probers, and loads the routes. The caller must Close the stage unless it fails.
func Open(ctx context.Context, cfg Config) (*Stage, error) {
	proxied := slices.ContainsFunc(cfg.Scenario.Faults, func(f scenario.Fault) bool {
		return f.Kind == scenario.Partition || f.Kind == scenario.OneWay || f.Kind == scenario.CutLink || f.Kind == scenario.SlowLink
	})
	r, err := rig.New(cfg.Binary, cfg.Dir, proxied)
	if err != nil {
		return nil, err
	}
	s := &Stage{cfg: cfg, rig: r, Servers: cfg.Servers}
	if err := s.open(ctx); err != nil {
		err = errors.Join(r.Err(), err)
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Stage) open(ctx context.Context) (err error) {
	if s.routers.listeners = s.cfg.BMP; s.hasFeeds() && len(s.Servers) > 0 && len(s.cfg.BMP) == 0 {
		return errors.New("the scenario has feeds: give --bmp, the addresses at which the servers listen for BMP")
	}
	if err := s.startSimulator(); err != nil {
		return err
	}
	if err := s.startServers(ctx); err != nil {
		return err
	}
	// Each part prefers another server.
	if s.Client, err = s.DialFrom(max(s.cfg.Part.N-1, 0) % len(s.Servers)); err != nil {
		return err
	}
	s.Sayf("building the network")
	if err := s.build(); err != nil {
		return err
	}
	for _, warning := range s.Net.Warnings {
		s.Sayf("warning: %s", warning)
	}
	imports := s.Net.Imports(route.TimeOf(time.Now().Add(-importAge))) // the simulator's work, so it is not timed
	s.Net.Stale()                                                      // it takes every core for a while, which must not be once the clock runs
	if err := s.prepareBulk(imports); err != nil {
		return err
	}
	if _, err := s.AwaitReady(ctx); err != nil {
		return err
	}
	if err := s.checkEmpty(ctx); err != nil {
		return err
	}
	s.Sayf("loading %d vantage points with %d destinations each", len(s.Net.VPs), len(s.Net.Dests))
	began := time.Now()
	err = s.load(ctx, imports)
	if s.Load = time.Since(began); err != nil {
		return err
	}
	return s.connectRouters(ctx)
}

func (s *Stage) startServers(ctx context.Context) (err error) {
	if len(s.Servers) > 0 {
		if s.rig.Admit(s.Servers); s.cfg.Part.N <= 1 {
			s.meter, err = startMeter(ctx, s.Servers, s.cfg.Token)
		}
		return err
	}
	for s.Servers = s.cfg.Listen; len(s.Servers) < s.cfg.Scenario.Cluster.Servers; {
		address, err := s.rig.FreeAddress()
		if err != nil {
			return err
		}
		s.Servers = append(s.Servers, address)
	}
	for i, address := range s.Servers {
		args := []string{"server", "--listen", address, "--peers", strings.Join(s.Servers, ",")}
		listening, err := s.listenToRouters()
		if err != nil {
			return err
		}
		p, err := s.start(rig.Spec{
			Name: "server" + strconv.Itoa(i), Args: slices.Concat(args, listening, s.cfg.ServerArgs), Machine: true, Address: address,
			Env: []string{"GOMAXPROCS=" + strconv.Itoa(min(serverCores, runtime.GOMAXPROCS(0)))},
		})
		if err != nil {
			return err
		}
		s.ServerProcesses = append(s.ServerProcesses, p)
	}
	return nil
}

func (s *Stage) start(spec rig.Spec) (*rig.Process, error) {
	// The simulator works for all the probers, but on full cores the system gives it the share of one.
	if spec.Machine {
		spec.Nice = min(s.cfg.Scenario.Network.VantagePoints/probersEachNice, 10)
	}
	if spec.Machine && s.cfg.RestartAfter > 0 {
		spec.Stopped = s.restart
	}
	p, err := s.rig.Add(spec)
	if err != nil {
		return nil, err
	}
	return p, p.Start()
}

func (s *Stage) restart(p *rig.Process) {
	s.Sayf("%s has been stopped; it starts again in %v", p.Name, s.cfg.RestartAfter)
	time.Sleep(s.cfg.RestartAfter)
	if err := p.Start(); err != nil {
		s.Sayf("%v", err)
	} else if pid := p.PID(); pid != 0 { // it stays down once the stage is closed
		s.Sayf("%s is back, as process %d", p.Name, pid)
	}
}

func (s *Stage) startProber(vp int, suffix string) (*rig.Process, error) {
	v := s.Net.VPs[vp]
	spec := rig.Spec{
		Name: "prober" + strconv.Itoa(vp) + suffix, Machine: true, Env: []string{"GOMAXPROCS=1"},
		Args: []string{"prober", "--name", string(v.Name), "--servers", strings.Join(s.Servers, ","), "--tunnel", s.sim.Tunnel},
	}
	if v.V4.Answers() {
		spec.Args = append(spec.Args, "--source", v.V4.String())
	}
	if v.V6.Answers() {
		spec.Args = append(spec.Args, "--source", v.V6.String())
	}
	if s.joinToken != "" {
		// The identity is kept off the disk that faults wipe, and a twin shares it.
		spec.Args = append(spec.Args, "--identity", filepath.Join(s.cfg.Dir, "identity"+strconv.Itoa(vp)+".pem"))
		spec.Env = append(spec.Env, "CHANGEWATCH_JOIN_TOKEN="+s.joinToken)
	}
	if s.cfg.Audit != nil {
		spec.Args = append(spec.Args, "--audit-log", "/dev/fd/3")
		spec.Tap = func(log *os.File) { s.cfg.Audit(vp, log) }
	}
	return s.start(spec)
}

// Start starts the probers, and returns when the warm-up is over and the scenario's clock is running.
func (s *Stage) Start(ctx context.Context) error {
	if err := s.await(ctx, "the simulator", patience, s.sim.listening); err != nil {
		return err
	}
	if err := s.awaitLoads(ctx); err != nil {
		return err
	}
	s.Sayf("loaded in %.1f s; starting %d probers", s.Load.Seconds(), len(s.Net.VPs))
	if s.cfg.Token != "" {
		name := "bench" + strconv.Itoa(s.cfg.Part.N)
		join, err := s.Client.CreateToken(ctx, &api.CreateTokenRequest{Name: name, Role: api.Role_ROLE_JOIN, RequestId: name})
		if err != nil {
			return fmt.Errorf("making a join token: %w", err)
		}
		s.joinToken = join.GetSecret()
	}
	for vp := range s.Net.VPs {
		p, err := s.startProber(vp, "")
		if err != nil {
			return err
		}
		s.probers = append(s.probers, p)
	}
	if err := s.await(ctx, "the probers", patience, s.probersOnline); err != nil {
		return err
	}
	Sleep(ctx, lease.Quiet) // no prober sends sooner
	if err := s.snapshot(); err != nil {
		return fmt.Errorf("copying the disks for a rollback: %w", err)
	}
	if err := s.meetOthers(ctx); err != nil {
		return err
	}
	zero, err := s.Simulator().Start(ctx)
	if err != nil {
		return fmt.Errorf("starting the simulator's clock: %w", err)
	}
	s.saying.Lock()
	s.Zero = zero
	s.saying.Unlock()
	s.routers.start(zero)
	Sleep(ctx, -s.Clock())
	return ctx.Err()
}

func (s *Stage) probersOnline(ctx context.Context) error {
	list, err := s.Client.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
	if err != nil {
		return err
	}
	byName, places, counts := map[string]*api.VantagePoint{}, map[string]int{}, map[uint32]int{}
	for _, vp := range list.VantagePoints {
		byName[vp.Name], places[vp.Name] = vp, counts[vp.Shard]
		counts[vp.Shard]++
	}
	s.ShardOf, s.PlaceInShard = s.ShardOf[:0], s.PlaceInShard[:0]
	for _, vp := range s.Net.VPs {
		if !byName[string(vp.Name)].GetOnline() {
			return fmt.Errorf("%s is not online", vp.Name)
		}
		s.ShardOf = append(s.ShardOf, int(byName[string(vp.Name)].Shard))
		s.PlaceInShard = append(s.PlaceInShard, places[string(vp.Name)])
	}
	return nil
}

// snapshot copies the disks that a rollback may come to need.
func (s *Stage) snapshot() error {
	var machines []*rig.Process
	for _, f := range s.Faults() {
		if f.Kind == scenario.Rollback && f.Target.HitsProbers() {
			machines = append(machines, s.probers...)
		} else if f.Kind == scenario.Rollback {
			machines = append(machines, s.ServerProcesses...)
		}
	}
	return rig.Snapshot(machines)
}

// AwaitReady waits until some server can answer about every shard.
func (s *Stage) AwaitReady(ctx context.Context) (status *api.GetStatusResponse, err error) {
	err = s.await(ctx, "the servers", patience, func(ctx context.Context) error {
		var err error
		for _, address := range s.Servers {
			if status, err = s.Status(ctx, address); status.GetReady() {
				return nil
			} else if err == nil {
				err = fmt.Errorf("%s is not ready: %s", address, strings.Join(status.Problems, "; "))
			}
		}
		return err
	})
	return status, err
}

// Dial returns a client of some of the servers.
func (s *Stage) Dial(servers ...string) (*client.Client, error) {
	return client.New(servers, client.Options{Token: s.cfg.Token})
}

// DialFrom returns a client of all the servers, which asks the one with this number first.
func (s *Stage) DialFrom(first int) (*client.Client, error) {
	return s.Dial(slices.Concat(s.Servers[first:], s.Servers[:first])...)
}

// Status asks one server, and no other, how it is.
func (s *Stage) Status(ctx context.Context, address string) (*api.GetStatusResponse, error) {
	c, err := s.Dial(address)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.GetStatus(ctx, &api.GetStatusRequest{})
}

// await tries until there is no error. It gives up early if a process has died.
func (s *Stage) await(ctx context.Context, what string, patience time.Duration, try func(context.Context) error) error {
	for began := time.Now(); ; {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if s.Err() != nil || time.Since(began) > patience {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
		if !Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// Clock returns the scenario's time.
func (s *Stage) Clock() time.Duration { return time.Since(s.Zero) }

// Sayf writes a line of progress, with the scenario's time once its clock runs.
func (s *Stage) Sayf(format string, args ...any) {
	s.saying.Lock()
	defer s.saying.Unlock()
	when := ""
	if !s.Zero.IsZero() {
		when = fmt.Sprintf("%.1fs", s.Clock().Seconds())
	}
	fmt.Fprintf(s.cfg.Progress, "%7s  %s\n", when, fmt.Sprintf(format, args...))
}

// Err reports the processes that ended without cause.
func (s *Stage) Err() error { return s.rig.Err() }

// Close stops every process.
func (s *Stage) Close() {
	s.routers.close()
	if s.meter != nil {
		s.meter.stop()
	}
	if s.Client != nil {
		s.Client.Close()
	}
	s.rig.Close()
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
