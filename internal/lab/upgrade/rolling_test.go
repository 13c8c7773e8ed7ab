package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/rig"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// cluster is three servers and their probers, as processes, in a simulated network.
type cluster struct {
	*testing.T
	rig             *rig.Rig
	dir             string
	released, today string
	servers         []*rig.Process
	addresses       []string
	client          *client.Client
	edits           int
}

func TestAnUpgradeFromTheLastReleaseRollsDuringAnEvent(t *testing.T) {
	if testing.Short() {
		t.Skip("a scenario plays in real time")
	}
	t.Parallel()
	needHistory(t)
	c := found(t)
	c.probe("testdata/rolling.yaml")
	var shared logs
	stop := func(server *rig.Process) {
		server.Stop()
		shared.extend(filepath.Join(c.dir, "data", server.Name))
	}
	c.edit()
	for _, server := range c.servers[:2] {
		stop(server)
		c.start(server, c.today)
		c.edit()
	}
	c.awaitAnotherRound()
	// Today's servers now lead every group, and must still log only what the third can follow.
	last := c.servers[2]
	stop(last)
	c.edit()
	c.awaitAnotherRound()
	c.start(last, c.released)
	before := c.agreedAnswers()
	stop(last)

	c.start(last, c.today)
	c.awaitStatus("the new cluster version", c.client, func(s *api.GetStatusResponse) bool { return s.GetClusterVersion() == roster.LatestVersion })
	after := c.agreedAnswers()
	for _, answer := range before.lasting {
		if !slices.Contains(after.lasting, answer) {
			t.Errorf("the upgrade lost %s", answer)
		}
	}
	c.run(c.released, "", "resume")
	c.edit()
	c.awaitAnotherRound()
	c.agreedAnswers()

	// Replaying would take cores from a cluster that goes by the real clock.
	c.rig.Close()
	shared.wantAppliedAs(t, func() ([]string, error) { return shared.digests(released) })
}

func found(t *testing.T) *cluster {
	c := &cluster{T: t, dir: t.TempDir()}
	c.released, c.today = both(t, released.changewatch, today.changewatch)
	c.rig = must(rig.New(c.released, c.dir, false))
	t.Cleanup(func() {
		if c.rig.Close(); c.rig.Err() != nil {
			t.Error(c.rig.Err())
		}
		for _, server := range c.servers {
			if t.Failed() {
				t.Logf("%s:\n%s", server.Name, must(os.ReadFile(server.LogFile())))
			}
		}
	})
	c.addresses = []string{must(c.rig.FreeAddress()), must(c.rig.FreeAddress()), must(c.rig.FreeAddress())}
	for i, address := range c.addresses {
		c.servers = append(c.servers, c.spawn(rig.Spec{Name: fmt.Sprint("server", i), Machine: true, Address: address, Args: []string{
			"server", "--listen", address, "--peers", strings.Join(c.addresses, ","), "--shards", fmt.Sprint(shards), "--budget", "100",
		}}))
	}
	c.client = c.dial(c.addresses...)
	c.awaitAllUp()
	return c
}

func (c *cluster) spawn(spec rig.Spec) *rig.Process {
	p := must(c.rig.Add(spec))
	return must(p, p.Start())
}

func (c *cluster) dial(addresses ...string) *client.Client {
	cl := must(client.New(addresses, client.Options{}))
	c.Cleanup(cl.Close)
	return cl
}

func (c *cluster) run(program, input string, args ...string) {
	output(c.T, []byte(input), program, append(args, "--servers", strings.Join(c.addresses, ","))...)
}

func (c *cluster) start(server *rig.Process, program string) {
	server.Binary = program
	must(0, server.Start())
	c.awaitAllUp()
}

func (c *cluster) awaitStatus(what string, at *client.Client, done func(*api.GetStatusResponse) bool) {
	servertest.Await(c, what, func() bool {
		status, _ := at.GetStatus(c.Context(), &api.GetStatusRequest{})
		return done(status)
	})
}

func (c *cluster) awaitAllUp() {
	for _, address := range c.addresses {
		c.awaitStatus("all servers to be up", c.dial(address), func(s *api.GetStatusResponse) bool {
			return s.GetReady() && !slices.ContainsFunc(s.GetServers(), func(s *api.Server) bool { return !s.GetCaughtUp() })
		})
	}
}

// probe has the release's probers discover a scenario's routes, and then lets its events begin.
func (c *cluster) probe(scenario string) {
	var network struct {
		VPs          []struct{ Name, IPv4, IPv6 string } `json:"vantage_points"`
		Destinations []string
	}
	must(0, json.Unmarshal(output(c.T, nil, c.released, "sim", scenario, "--describe"), &network))
	sim := c.spawn(rig.Spec{Name: "sim", Args: []string{"sim", scenario, "--wait"}})
	var at struct{ Tunnel, Control string }
	servertest.Await(c, "the simulator's addresses", func() bool {
		return slices.ContainsFunc(bytes.Fields(must(os.ReadFile(sim.LogFile()))), func(word []byte) bool {
			return json.Unmarshal(word, &at) == nil
		})
	})
	c.run(c.released, strings.Join(network.Destinations, "\n"), "destinations", "add", "-")
	for _, vp := range network.VPs {
		c.spawn(rig.Spec{Name: vp.Name, Machine: true, Args: []string{
			"prober", "--name", vp.Name, "--servers", strings.Join(c.addresses, ","), "--tunnel", at.Tunnel, "--source", vp.IPv4, "--source", vp.IPv6,
		}})
	}
	// Discovery takes half of one wait's patience on a quick machine, so only a standstill counts against it.
	for known := 0; known < len(network.VPs)*len(network.Destinations); time.Sleep(time.Second / 2) {
		before := known
		servertest.Await(c, "discovery to go on", func() bool {
			a, _ := c.answersAt(c.client)
			known = len(a.routes)
			return known > before
		})
	}
	res, err := http.Post("http://"+at.Control+"/start", "", nil)
	must(0, err)
	res.Body.Close()
}

// edit makes the usual writes with both releases' command lines.
func (c *cluster) edit() {
	for _, program := range []string{c.released, c.today} {
		c.edits++
		vp := fmt.Sprint("extra", c.edits)
		run := func(input string, args ...string) {
			c.run(program, strings.ReplaceAll(input, "NET", fmt.Sprint("198.18.", 4*c.edits)), args...)
		}
		run("", "vantage-points", "set", vp, vp+"-gone", "--label", "region=eu", "--budget", "25")
		run("address,customer,weight\nNET.0/22,a,1\nNET.0/24,b,2\nNET.1/32,c,3\nNET.9,d,4\n", "destinations", "add", "-")
		run("NET.128/25\nNET.10\n", "destinations", "add", "--vp", vp, "-")
		run("traceroute to NET.11 (NET.11), 30 hops max\n 1  192.0.2.1  1.5 ms\n 2  NET.11  9.25 ms\n", "import", "--vp", vp, "-")
		run("NET.0/24\nNET.9\n", "destinations", "remove", "-")
		run("NET.10\n", "destinations", "remove", "--vp", vp, "-")
		run("", "exclusions", "add", fmt.Sprintf("198.18.%d.1/32", 4*c.edits))
		run("", "pause", vp)
		run("", "maintenance", "add", vp, "--for", "1h", "--hop", "192.0.2.1")
		run("", "vantage-points", "remove", vp+"-gone")
	}
}

// awaitAnotherRound waits until the flap has been seen to begin and to end.
func (c *cluster) awaitAnotherRound() {
	var since time.Time
	servertest.Await(c, "another round", func() bool {
		list, err := c.client.ListEvents(c.Context(), &api.ListEventsRequest{})
		if err == nil && since.IsZero() {
			since = list.GetAsOf().AsTime()
		}
		return slices.ContainsFunc(list.GetEvents(), func(e *api.Event) bool {
			return e.GetStatus() == api.EventStatus_EVENT_STATUS_UNDONE && e.GetBeganAt().AsTime().After(since) && e.GetTally().GetReported() > 0
		})
	})
}

// answers is what a server says, a line for each thing.
type answers struct {
	routes []string
	// lasting holds the destinations and the changes, which no probe takes away.
	lasting []string
}

func (c *cluster) answersAt(server *client.Client) (a answers, _ error) {
	for page, err := range server.Paths(c.Context(), &api.ListPathsRequest{Routes: true}) {
		if err != nil {
			return a, err
		}
		for _, p := range page.GetPaths() {
			path := p.GetVantagePoint() + " to " + p.GetDestination()
			if a.lasting = append(a.lasting, path); len(p.GetRoute().GetHops()) > 0 {
				a.routes = append(a.routes, fmt.Sprint(path, p.GetRoute().GetHops()))
			}
		}
	}
	for req := (&api.ListChangesRequest{}); ; {
		page, err := server.ListChanges(c.Context(), req)
		for _, change := range page.GetChanges() {
			a.lasting = append(a.lasting, fmt.Sprintln("a change", change.GetVantagePoint(), change.GetDestination(), change.GetRoute().GetMeasuredAt().AsTime()))
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return a, err
		}
	}
}

// agreedAnswers pauses the probers, and waits until all servers say the same.
func (c *cluster) agreedAnswers() (first answers) {
	c.run(c.released, "", "pause")
	servers := []*client.Client{c.dial(c.addresses[0]), c.dial(c.addresses[1]), c.dial(c.addresses[2])}
	servertest.Await(c, "the servers to agree", func() bool {
		first, _ = c.answersAt(servers[0])
		return !slices.ContainsFunc(servers, func(server *client.Client) bool {
			a, err := c.answersAt(server)
			return err != nil || !slices.Equal(a.routes, first.routes) || !slices.Equal(a.lasting, first.lasting)
		})
	})
	return first
}
