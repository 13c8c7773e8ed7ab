package main

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

//go:embed scenario.yaml
var scenario []byte

const (
	budget = 50
	// lastChange is when the scenario's last event has had time to be found.
	lastChange = 300 * time.Second
	// settling lets the 30 s deadline of the last pending path pass.
	settling = 45 * time.Second
)

type options struct {
	binary, dir string
	old         string
	rolling     bool
	servers     int
	seed        uint64
	upkeep      bool
}

type rig struct {
	options
	rec     *record
	board   *switchboard
	network struct {
		VPs          []struct{ Name, IPv4 string } `json:"vantage_points"`
		Destinations []string
	}
	sim, spare       *process
	control, config  string
	cluster, probers []*process
	proberCount      atomic.Int32
	client           *client.Client
	direct           map[string]api.ChangewatchClient
}

func run(ctx context.Context, o options) (*record, error) {
	if err := os.Mkdir(o.dir, 0o700); err != nil {
		return nil, err
	}
	g := &rig{options: o, rec: &record{Servers: o.servers}, board: newSwitchboard(), direct: map[string]api.ChangewatchClient{}}
	g.startSimulator()
	g.startWebhook()
	g.startServers()
	for i := range g.network.VPs {
		g.probers = append(g.probers, g.startProber(i, ""))
	}
	err := g.exercise(ctx)
	for _, p := range append(append(g.probers, g.cluster...), g.sim) {
		p.kill()
	}
	for _, name := range must(filepath.Glob(filepath.Join(o.dir, "*.acks"))) {
		err = errors.Join(err, g.rec.readAcks(name))
	}
	return g.rec, errors.Join(err, ctx.Err())
}

func (g *rig) exercise(ctx context.Context) error {
	if err := g.discover(ctx); err != nil {
		return err
	}
	res, err := http.Post("http://"+g.control+"/start", "", nil)
	if err != nil {
		return err
	}
	need(res.Body.Close())
	began := time.Now()
	loading, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	var load, faults sync.WaitGroup
	g.startLoad(loading, &load)
	members, watched := g.follow(following), g.watch(following)

	breaking, stopBreaking := context.WithCancel(ctx)
	faults.Go(func() { g.breakProbers(breaking) })
	if g.rolling {
		sleep(ctx, 45*time.Second) // the old version sees the first event
		g.upgradeInTurn(ctx)
	}
	if g.upkeep {
		g.breakServers(ctx, g.upkeepMishaps(ctx))
	} else {
		g.breakServers(ctx, g.serverMishaps(ctx))
	}
	sleep(ctx, lastChange-time.Since(began))
	stopBreaking()
	faults.Wait()
	log.Print("settling")
	sleep(ctx, settling)
	stopLoad()
	load.Wait()
	g.finish(ctx, func() (*client.Members, map[uint64]*api.Event) { stopFollowing(); return <-members, <-watched })
	g.reopen(ctx)
	g.readAlerts(ctx)
	return nil
}

func (g *rig) process(name string, args func() []string) *process {
	p := &process{rec: g.rec, name: name, dir: filepath.Join(g.dir, name), args: args}
	p.binary.Store(new(cmp.Or(g.old, g.binary)))
	return p
}

func (g *rig) startSimulator() {
	file, seed := filepath.Join(g.dir, "scenario.yaml"), strconv.FormatUint(g.seed, 10)
	need(os.WriteFile(file, scenario, 0o600))
	need(json.Unmarshal(must(exec.Command(g.binary, "sim", file, "--seed", seed, "--describe").Output()), &g.network))
	tunnel := freeAddress()
	g.control = freeAddress()
	g.sim = g.process("sim", func() []string {
		return []string{"sim", file, "--seed", seed, "--wait", "--listen", tunnel, "--control", g.control}
	})
	g.sim.addr = tunnel
	g.sim.start()
}

func (g *rig) startServers() {
	var peers []string
	for range g.servers {
		peers = append(peers, freeAddress())
	}
	for i, addr := range peers {
		p := g.server(fmt.Sprint("server", i), addr, peers...)
		g.cluster, g.direct[p.name] = append(g.cluster, p), dial(addr)
	}
	spare := freeAddress()
	g.spare = g.server("server-spare", spare, spare, peers[0])
	each(g.cluster, (*process).start)
	g.client = must(client.New(peers, client.Options{}))
}

func (g *rig) server(name, addr string, peers ...string) *process {
	dir, via := filepath.Join(g.dir, name), g.board.listen(name)
	p := g.process(name, func() []string {
		return []string{"server", "--data", dir, "--listen", addr, "--peers", strings.Join(peers, ","),
			"--budget", strconv.Itoa(budget), "--via", via, "--clock-offset-file", dir + ".offset", "--config", g.config}
	})
	p.addr, g.board.servers[addr] = addr, name
	return p
}

func dial(addr string) api.ChangewatchClient {
	return api.NewChangewatchClient(&http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, "http://"+addr)
}

// startProber gives each start its own tap and audit log. A suffix makes a second prober for the vantage point.
func (g *rig) startProber(i int, suffix string) *process {
	vp := g.network.VPs[i]
	name := vp.Name + suffix
	dir, via := filepath.Join(g.dir, name), g.board.listen(name)
	var servers []string
	for j := range g.cluster {
		servers = append(servers, g.cluster[(i+j)%g.servers].addr)
	}
	p := g.process(name, func() []string {
		n := int(g.proberCount.Add(1))
		return []string{"prober", "--name", vp.Name, "--source", vp.IPv4, "--data", dir, "--servers", strings.Join(servers, ","),
			"--via", via, "--tunnel", openTap(g.rec, vp.Name, n, g.sim.addr), "--audit-log", fmt.Sprintf("%s.%d.acks", dir, n)}
	})
	p.start()
	return p
}

func (g *rig) discover(ctx context.Context) error {
	if !g.awaitReady(ctx) {
		return errors.New("the cluster did not form")
	}
	req := &api.UpdateDestinationsRequest{}
	for _, vp := range g.network.VPs {
		req.VantagePoints = append(req.VantagePoints, vp.Name)
	}
	for _, dest := range g.network.Destinations {
		req.Add = append(req.Add, &api.Destination{Address: dest})
	}
	if _, err := g.client.UpdateDestinations(ctx, req); err != nil {
		return err
	}
	log.Print("discovering routes")
	if !await(ctx, 4*time.Minute, func(ctx context.Context) bool {
		s, err := g.client.GetStatus(ctx, &api.GetStatusRequest{})
		return err == nil && s.GetReady() && s.GetPaths() > 0 && s.GetUnroutedPaths() == 0
	}) {
		return errors.New("discovery did not finish")
	}
	return nil
}

// awaitReady waits until every server says that it has caught up, as the manual asks between restarts.
func (g *rig) awaitReady(ctx context.Context) bool {
	return await(ctx, 90*time.Second, func(ctx context.Context) bool {
		for _, c := range g.direct {
			s, err := c.GetStatus(ctx, &api.GetStatusRequest{})
			if err != nil || !s.GetReady() {
				return false
			}
			for _, peer := range s.GetServers() {
				if !peer.GetCaughtUp() {
					return false
				}
			}
		}
		return true
	})
}

func await(ctx context.Context, limit time.Duration, done func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for ctx.Err() == nil {
		if done(ctx) {
			return true
		}
		sleep(ctx, 300*time.Millisecond)
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// freeAddress picks a port below the ephemeral range, so that no connection takes it while its server is down.
func freeAddress() string {
	for {
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 10000+rand.IntN(20000))); err == nil {
			need(l.Close())
			return l.Addr().String()
		}
	}
}
