package main

import (
	"context"
	"os"

	"changewatch.dev/changewatch/internal/server"
)

func init() { command("server", "Run", "Run a server.", &serverCmd{}) }

// clusterFlags say where a server keeps its data, and which cluster it belongs to.
type clusterFlags struct {
	Data      string   `required:"" help:"The directory for this server's data." placeholder:"DIR"`
	Listen    string   `help:"The one address for clients, probers and other servers." default:"127.0.0.1:7400" placeholder:"HOST:PORT"`
	Advertise string   `help:"Where the others reach this server, if not at --listen. It names the server for life." placeholder:"HOST:PORT"`
	Peers     []string `help:"Every server of a new cluster, this one included; to join a running one, this one and any of its servers." placeholder:"HOST:PORT"`
	Replicas  int      `help:"How many servers hold each shard of a new cluster. By default, all."`
}

func (f clusterFlags) config() server.Config {
	return server.Config{Dir: f.Data, Listen: f.Listen, Advertise: f.Advertise, Peers: f.Peers, Replicas: f.Replicas}
}

type serverCmd struct {
	clusterFlags
	faultFlags
	Shards     int    `help:"How many shards the cluster has. It is fixed for life." default:"16"`
	Strategy   string `help:"How probes are planned: changewatch, zones, dtrack or sweep." default:"changewatch"`
	Budget     int    `help:"Probes a second for vantage points that have no budget set. By default, 300."`
	HopCap     int    `help:"The most probes a second aimed at one hop by all vantage points together. By default, 1000."`
	RetainDays int    `help:"For how many days the cluster keeps history. By default, as it was last set, or 30."`
	Seed       uint64 `help:"Seeds the planner's sampling."`
	TrustDisk  bool   `help:"Take part without hearing from servers that are lost for good. If this disk is old, saved data may be lost."`
}

func (c *serverCmd) Run(ctx context.Context) error {
	cfg := c.config()
	cfg.Shards, cfg.Strategy, cfg.Budget, cfg.HopCap = c.Shards, c.Strategy, c.Budget, c.HopCap
	cfg.RetainDays, cfg.Seed, cfg.TrustDisk = c.RetainDays, c.Seed, c.TrustDisk
	cfg.Dial, cfg.WallClock = c.dial, c.wallClock
	if os.Getenv("GOGC") == "" {
		go server.TuneCollector(ctx)
	}
	s, err := server.Open(cfg)
	if err != nil {
		return err
	}
	return s.Run(ctx)
}
