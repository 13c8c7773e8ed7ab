// Package servertest runs small clusters inside a test, on loopback, with a toy network to probe.
package servertest

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/loopback"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth"
)

// patience bounds a wait that should take a few seconds. It only keeps a broken test from hanging.
const patience = 90 * time.Second

// TB is the part of testing.TB that this package uses.
type TB interface {
	Cleanup(func())
	TempDir() string
	Fatalf(string, ...any)
}

// Cluster is some servers in this process.
type Cluster struct {
	// Balanced has the ways of the network that Probe makes meet again, like equal-cost branches.
	Balanced  bool
	Addresses []string
	// Client knows all the servers that founded the cluster.
	Client *client.Client
	// Latest is the server that was started last.
	Latest *server.Server

	t       TB
	configs []server.Config
	stops   []func()
}

// Start founds a cluster of n servers set up like base, and waits until it is ready.
func Start(t TB, n int, base server.Config) *Cluster {
	c := Plan(t, n, base)
	for i := range n {
		c.Run(i)
	}
	c.AwaitReady()
	return c
}

// Plan gives n servers their addresses and directories, and starts none. Unless base says, there are 4 shards.
func Plan(t TB, n int, base server.Config) *Cluster {
	c := &Cluster{t: t}
	base.Shards = cmp.Or(base.Shards, 4)
	if base.Log == nil {
		base.Log = failOnPanic(t)
	}
	for range n {
		c.add(base)
	}
	for i := range n {
		c.configs[i].Peers = slices.Clone(c.Addresses)
	}
	c.Client = c.Dial(c.Addresses...)
	return c
}

// failOnPanic returns a log that fails the test if a server has had a panic, which it would otherwise outlive unseen.
func failOnPanic(t TB) *slog.Logger {
	var logged strings.Builder
	t.Cleanup(func() {
		for line := range strings.Lines(logged.String()) {
			if strings.Contains(line, " panic=") {
				t.Fatalf("%s", strings.ReplaceAll(line, `\n`, "\n"))
			}
		}
	})
	return slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError}))
}

func (c *Cluster) add(cfg server.Config) int {
	listener, err := net.Listen("tcp", FreeAddress(c.t))
	c.check(err)
	i := len(c.configs)
	cfg.Dir, cfg.Listener, cfg.Listen = c.t.TempDir(), listener, listener.Addr().String()
	c.Addresses, c.configs, c.stops = append(c.Addresses, cfg.Listen), append(c.configs, cfg), append(c.stops, func() { listener.Close() })
	// All stop before any address is free again. One that ran on would call another test's new server, and take it for its member.
	c.t.Cleanup(func() {
		for _, stop := range slices.Backward(c.stops) {
			stop()
		}
	})
	return i
}

// Join starts one more server that knows of the first, and returns its number. It is still to be added to the cluster.
func (c *Cluster) Join() int {
	i := c.add(c.configs[0])
	c.configs[i].Peers = []string{c.Addresses[0], c.Addresses[i]}
	c.Run(i)
	return i
}

// Config returns how a server is set up.
func (c *Cluster) Config(i int) server.Config { return c.configs[i] }

// Configure changes how a server is set up, from its next start.
func (c *Cluster) Configure(i int, change func(*server.Config)) { change(&c.configs[i]) }

// Run starts a server that is not running.
func (c *Cluster) Run(i int) {
	s, err := server.Open(c.configs[i])
	c.check(err)
	c.configs[i].Listener, c.Latest = nil, s
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- s.Run(ctx) }()
	c.stops[i] = sync.OnceFunc(func() {
		cancel()
		c.check(<-done)
	})
}

// Stop stops a server gracefully.
func (c *Cluster) Stop(i int) { c.stops[i]() }

// Dial returns a client of just these servers. If they have a key, it is an admin.
func (c *Cluster) Dial(addresses ...string) *client.Client {
	var opts client.Options
	if file := c.configs[0].KeyFile; file != "" {
		key, err := auth.LoadKey(file)
		c.check(err)
		opts.Token = key.HolderToken(time.Now())
	}
	cl, err := client.New(addresses, opts)
	c.check(err)
	c.t.Cleanup(cl.Close)
	return cl
}

// AwaitReady waits until every server says that it is ready.
func (c *Cluster) AwaitReady() {
	for _, address := range c.Addresses {
		cl := c.Dial(address)
		var status *api.GetStatusResponse
		var err error
		if !comesTrue(func() bool {
			status, err = cl.GetStatus(context.Background(), &api.GetStatusRequest{})
			return status.GetReady()
		}) {
			c.t.Fatalf("gave up waiting for %s to be ready: %v, %v", address, status, err)
		}
	}
}

func (c *Cluster) check(err error) {
	if err != nil {
		c.t.Fatalf("test cluster: %v", err)
	}
}

// FreeAddress returns a loopback address that nothing else takes until the test ends, even while no one listens on it.
func FreeAddress(t TB) string {
	address, claim, err := loopback.Claim()
	if err != nil {
		t.Fatalf("%v", err)
	}
	t.Cleanup(func() { claim.Close() })
	return address
}

// Await waits until done returns true.
func Await(t TB, what string, done func() bool) {
	if !comesTrue(done) {
		t.Fatalf("gave up waiting for %s", what)
	}
}

func comesTrue(done func() bool) bool {
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			return false
		}
	}
	return true
}
