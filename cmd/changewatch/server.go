package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/alecthomas/kong"

	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/config"
	"changewatch.dev/changewatch/internal/server/feed"
	"changewatch.dev/changewatch/internal/server/heap"
)

func init() { command("server", "Run", "Run a server.", &serverCmd{}) }

// clusterFlags say where a server keeps its data, and which cluster it belongs to.
type clusterFlags struct {
	settings
	Data       string   `required:"" help:"The directory for this server's data." placeholder:"DIR"`
	Listen     string   `help:"The one address for clients, probers and other servers." default:"127.0.0.1:7400" placeholder:"HOST:PORT"`
	Advertise  string   `help:"Where the others reach this server, if not at --listen. It names the server for life." placeholder:"HOST:PORT"`
	Peers      []string `help:"Every server of a new cluster, this one included; to join a running one, this one and any of its servers." placeholder:"HOST:PORT"`
	Replicas   int      `help:"How many servers hold each shard of a new cluster. By default all, or as in the backup."`
	ClusterKey string   `help:"The key that 'changewatch init' made. It turns on TLS and credentials, and is needed beyond loopback." placeholder:"FILE"`
}

// BeforeResolve is called by kong.
func (f *clusterFlags) BeforeResolve(ctx *kong.Context) error {
	return f.resolve(ctx, func(file *config.File) config.Section { return file.Server })
}

func (f clusterFlags) config() server.Config {
	return server.Config{Dir: f.Data, Listen: f.Listen, Advertise: f.Advertise, Peers: f.Peers, Replicas: f.Replicas, KeyFile: f.ClusterKey}
}

// serverCmd has these off by default:
//   - Found lets empty servers start a cluster with an old key. Wiped members would then found a second one, so it counts only
//     on the day that it names. Give it for a cluster that is truly new. See journal/founding.md.
//   - TrustDisk ends a wait for servers that will never answer. An old disk can then lose saved data, so give it only if they
//     are lost for good. See journal/recovery.md.
//   - BMP and syslog tell of changes that probes may take an hour to meet, and BGP-LS of routers that traces do not show. They
//     open ports that ask for no credentials, so turn them on where routers reach the server over a management network.
//     See journal/router-feeds.md and journal/hidden-cores.md.
type serverCmd struct {
	clusterFlags
	faultFlags
	Shards     int          `help:"How many shards a new cluster has. 'changewatch servers shards' adds more." default:"16"`
	Strategy   strategyFlag `help:"How probes are planned: changewatch, zones, dtrack or sweep." default:"changewatch"`
	Budget     int          `help:"Probes a second for vantage points that have no budget set. By default, 300."`
	HopCap     int          `help:"The most probes a second aimed at one router by all vantage points together. By default, 500."`
	RetainDays int          `help:"For how many days the cluster keeps history. By default, as it was last set, or 30."`
	Seed       uint64       `help:"Seeds the planner's sampling."`
	Found      dayFlag      `config:"-" placeholder:"YYYY-MM-DD" help:"If this is today's date, found a new, empty cluster if none of the peers has one, though the key is over a day old."`
	TrustDisk  bool         `config:"-" help:"Take part without hearing from servers that are lost for good. If this disk is old, saved data may be lost."`
	PageCert   string       `help:"A certificate for browsers that ask for one of its names, in place of the cluster's own." placeholder:"FILE"`
	PageKey    string       `help:"That certificate's key." placeholder:"FILE"`

	BMPListen     string   `group:"Router feeds" name:"bmp-listen" help:"Take BMP from routers at this address." placeholder:"HOST:PORT"`
	BMPSources    []string `group:"Router feeds" name:"bmp-sources" help:"The addresses or prefixes that may send BMP." placeholder:"PREFIX"`
	SyslogListen  string   `group:"Router feeds" help:"Take syslog from routers at this address, over UDP and TCP." placeholder:"HOST:PORT"`
	SyslogSources []string `group:"Router feeds" help:"The addresses or prefixes that may send syslog." placeholder:"PREFIX"`
	BGPLSListen   string   `group:"Router feeds" name:"bgpls-listen" help:"Take the IGP's topology by BGP-LS at this address." placeholder:"HOST:PORT"`
	BGPLSSources  []string `group:"Router feeds" name:"bgpls-sources" help:"The addresses or prefixes that may send BGP-LS." placeholder:"PREFIX"`
	logFlags
}

func (c *serverCmd) serverConfig() server.Config {
	cfg := c.config()
	cfg.Shards, cfg.Strategy, cfg.Budget, cfg.HopCap = c.Shards, c.Strategy.Strategy, c.Budget, c.HopCap
	cfg.RetainDays, cfg.Seed, cfg.Found, cfg.TrustDisk = c.RetainDays, c.Seed, c.Found.has(c.wallClock()), c.TrustDisk
	cfg.Dial, cfg.WallClock = c.dial, c.wallClock
	cfg.PageCert, cfg.PageKey, cfg.Alerts = c.PageCert, c.PageKey, c.file.Alerts
	cfg.Feeds.BMP = feed.Inlet{Listen: c.BMPListen, Sources: c.BMPSources}
	cfg.Feeds.Syslog = feed.Inlet{Listen: c.SyslogListen, Sources: c.SyslogSources}
	cfg.Feeds.BGPLS = feed.Inlet{Listen: c.BGPLSListen, Sources: c.BGPLSSources}
	return cfg
}

func (c *serverCmd) Run(ctx context.Context, line *kong.Context) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	lists, err := c.file.ReadAll()
	if err != nil {
		return err
	}
	heap.PreferHugePages()
	if os.Getenv("GOGC") == "" {
		go heap.TuneCollector(ctx)
	}
	runtime.SetMutexProfileFraction(20) // so that /debug/pprof/mutex can say who held a lock
	cfg := c.serverConfig()
	cfg.Log = c.log()
	s, err := server.Open(cfg)
	if err != nil {
		return err
	}
	go config.Reloader{
		Server: s, Started: c.file, Load: func() (*config.File, error) { return reloadServer(line.Args[1:]) },
		Name: cmp.Or(c.Advertise, c.Listen), Dir: c.Data, InForce: s.Metrics().ConfigInForce, Log: cfg.Log,
	}.Run(ctx, lists, hangups)
	return s.Run(ctx)
}

// reloadServer reads the file again, and refuses one with which the same command line could not start.
func reloadServer(args []string) (*config.File, error) {
	next := &serverCmd{}
	if _, err := kong.Must(next).Parse(args); err != nil {
		return nil, err
	}
	if err := next.serverConfig().Check(); err != nil {
		return nil, fmt.Errorf("%s: server: %w", next.Config, err)
	}
	return next.file, nil
}
