package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/igp/frr"
	"changewatch.dev/changewatch/internal/server/wire"
)

func init() {
	command("topology", "Operate", "Give your OSPF or IS-IS topology, from which the routers inside tunnels are inferred.", &topologyCmd{})
}

type topologyCmd struct {
	Show  showTopologyCmd  `cmd:"" default:"withargs" help:"Show the links, and whether the topology is in use."`
	Load  loadTopologyCmd  `cmd:"" help:"Replace the topology with a dump of FRR's database."`
	Clear clearTopologyCmd `cmd:"" help:"Forget the topology."`
}

type showTopologyCmd struct{ remote }

func (c *showTopologyCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.GetTopology, &api.GetTopologyRequest{}, show.Topology)
}

type loadTopologyCmd struct {
	remote
	File     string        `arg:"" help:"The text of 'show ip ospf database router' and 'show ip ospf database network', or of 'show isis hostname' and 'show isis database detail'; - for standard input."`
	FreshFor time.Duration `help:"Set it aside if no other is loaded within this time from when the dump was written." default:"1h"`
}

func (c *loadTopologyCmd) Run(ctx context.Context) error {
	file, name, err := input.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	// A job that loads an old file over and over must not keep it fresh.
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		if age := time.Since(info.ModTime()).Truncate(time.Minute); age >= c.FreshFor {
			return fmt.Errorf("%s was written %s ago: dump the database again, or give a longer --fresh-for", name, age)
		} else if age > 0 {
			c.FreshFor = max(c.FreshFor-age, time.Minute)
		}
	}
	topology, err := frr.Read(file)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	req := &api.SetTopologyRequest{Topology: wire.Topology(topology), FreshFor: durationpb.New(c.FreshFor)}
	return answer(ctx, &c.remote, c.api.SetTopology, req, func(w io.Writer, _ *api.Ack) {
		fmt.Fprintf(w, "The topology has %s and %s.\n", show.Count(len(topology.Routers), "router"), show.Count(len(topology.Links), "link"))
	})
}

type clearTopologyCmd struct{ remote }

func (c *clearTopologyCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.SetTopology, &api.SetTopologyRequest{}, func(w io.Writer, _ *api.Ack) { fmt.Fprintln(w, "There is no topology now.") })
}
