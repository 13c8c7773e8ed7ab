package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/clock"
	"changewatch.dev/changewatch/internal/server/feed"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/store/shard"
)

// DefaultListen is on loopback, so that nothing is exposed until an operator says so.
const DefaultListen = "127.0.0.1:7400"

// Config sets up a server. Only Dir is required.
type Config struct {
	Dir string
	// Listen is the one host:port for clients, probers and other servers. Listener, if set, is used in its place.
	Listen   string
	Listener net.Listener
	// Advertise is where the others reach this server, and its name in the cluster. It defaults to Listen.
	Advertise string
	// Peers are the servers that found the cluster, or some of the one that it joins, and this one. Empty means it alone.
	Peers []string
	// Shards is how many a new cluster has. Replicas is how many servers hold each, or zero for all.
	Shards, Replicas int
	// Found lets empty servers found a cluster with a key that is no longer new.
	Found bool
	// TrustDisk lets the server take part without its peers having shown it what it may have forgotten.
	TrustDisk bool
	// KeepCredentials has Restore leave in force the backup's tokens and enrolments, even those revoked since.
	KeepCredentials bool

	// Strategy is nil but in the lab.
	Strategy lead.Strategy
	// Seed and HopCap go to each shard's planner.
	Seed   uint64
	HopCap int
	// Budget is the probes a second of vantage points for which no operator has set one.
	Budget int
	// RetainDays is how long history and closed events are kept. Zero leaves the cluster's setting as it is.
	RetainDays int
	// Alerts can be replaced later, with SetAlerts.
	Alerts alert.Config
	// Feeds are where routers tell of their own changes.
	Feeds feed.Config

	// KeyFile holds the cluster's key. Without one the server speaks plain HTTP, takes no credentials and keeps to loopback.
	KeyFile string
	// PageCert and PageKey are files that hold a certificate for browsers to see, in place of the cluster's own.
	PageCert, PageKey string

	Dial link.DialFunc
	// WallClock is this server's opinion of the time, which counts only when others share it.
	WallClock func() time.Time
	// Uptime is nil but in the lab, where time may be virtual.
	Uptime func() time.Duration
	Log    *slog.Logger

	// LatestVersion is zero but in tests, where it stands for another release's replica.LatestVersion.
	LatestVersion int
	// These are zero but in tests, where they stand for maxRouters and maxDestinations.
	MaxRouters, MaxDestinations int
	// fs is nil but in tests.
	fs vfs.FS
	// These are made from KeyFile. listenTLS secures the listener, and peerTLS the calls to other servers.
	key                *auth.Key
	listenTLS, peerTLS *tls.Config
}

// withDefaults fills in what is unset, and checks the rest.
func (c Config) withDefaults() (Config, error) {
	c.Listen = cmp.Or(c.Listen, DefaultListen)
	if c.Listener != nil {
		c.Listen = c.Listener.Addr().String()
	}
	c.Advertise = cmp.Or(c.Advertise, c.Listen)
	c.Shards = cmp.Or(c.Shards, shard.DefaultCount)
	c.MaxRouters = cmp.Or(c.MaxRouters, maxRouters)
	c.MaxDestinations = cmp.Or(c.MaxDestinations, maxDestinations)
	c.Log = cmp.Or(c.Log, slog.Default())
	if c.WallClock == nil {
		c.WallClock = time.Now
	}
	if c.Uptime == nil {
		c.Uptime = clock.NewUptime()
	}
	if c.Dial == nil {
		c.Dial = (&net.Dialer{}).DialContext
	}
	if len(c.Peers) == 0 {
		c.Peers = []string{c.Advertise}
	}
	if err := c.check(); err != nil {
		return c, err
	}
	return c.withKey()
}

func (c Config) withKey() (_ Config, err error) {
	if c.KeyFile == "" {
		return c, c.mayServe(append([]string{c.Listen}, c.Peers...)...)
	}
	if c.key, err = auth.LoadKey(c.KeyFile); err != nil {
		return c, fmt.Errorf("the cluster key: %w", err)
	}
	own, err := auth.WatchCertificate(c.PageCert, c.PageKey)
	if err != nil {
		return c, fmt.Errorf("the page's certificate: %w", err)
	}
	host, _, _ := net.SplitHostPort(c.Advertise)
	c.listenTLS, c.peerTLS = c.key.ServerTLS(host, own), c.key.PeerTLS()
	return c, nil
}

// mayServe refuses a server address beyond loopback, unless there is a key.
func (c Config) mayServe(addresses ...string) error {
	if address, ok := auth.Remote(addresses...); ok && c.KeyFile == "" {
		return fmt.Errorf("%s is beyond loopback, which needs TLS and credentials: make a key with `changewatch init DIR`, and give it to every server in --cluster-key", address)
	}
	return nil
}

// Check reports what is wrong with the configuration, without touching the data or the network.
func (c Config) Check() error {
	_, err := c.withDefaults()
	return err
}

func (c Config) check() error {
	for _, address := range append([]string{c.Advertise}, c.Peers...) {
		if err := checkAddress(address); err != nil {
			return err
		}
	}
	switch {
	case c.Dir == "":
		return errors.New("a server needs a data directory")
	case !slices.Contains(c.Peers, c.Advertise):
		return fmt.Errorf("the peers (%s) must include this server's advertised address, %s", strings.Join(c.Peers, ", "), c.Advertise)
	case c.Shards < 1 || c.Shards > replica.MaxShards:
		return fmt.Errorf("a cluster has 1 to %d shards, not %d", replica.MaxShards, c.Shards)
	case c.Replicas < 0 || c.RetainDays < 0 || c.HopCap < 0:
		return errors.New("replicas, the days of retention and the hop cap must not be negative")
	case c.Budget < 0 || c.Budget > maxBudget:
		return fmt.Errorf("a budget is 1 to %d probes a second, not %d", maxBudget, c.Budget)
	case (c.PageCert == "") != (c.PageKey == "") || c.PageCert != "" && c.KeyFile == "":
		return errors.New("a certificate for the page needs its key, and a cluster key")
	}
	return c.Feeds.Check()
}

// checkAddress accepts a host:port at which one server can reach another.
func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || strings.Contains(address, "/") {
		return fmt.Errorf("the server address %q is not of the form host:port", address)
	}
	if host == "" || port == "0" || port == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other servers cannot reach %q: advertise a particular host and port", address)
	}
	return nil
}

// release is set by the linker in a packaged build.
var release string

// Version names the running release.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
